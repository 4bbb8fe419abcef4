package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

// save returns a copy of the source's RDB file, alone in a folder.
func (r importRig) save() string {
	r.source.expect("OK", "SAVE")
	dir := r.source.do("CONFIG", "GET", "dir").([]any)[1].(string)
	file := filepath.Join(r.t.TempDir(), "my dump, 1.rdb")
	must(r.t, os.Rename(filepath.Join(dir, "dump.rdb"), file))
	return file
}

func TestImportFromRDBFiles(t *testing.T) {
	t.Parallel()
	withEachRedis(t, func(t *testing.T, r importRig) {
		r.source.expect("OK", "MSET", "seat", "sold", "binary\x00", "\xff")
		r.source.expect("OK", "SET", "hold", "ann", "EX", 3600)
		first := r.save()
		r.source.expect("OK", "FLUSHALL")
		r.source.expect("OK", "SET", "of another master", "x")
		second := r.save()
		before := textOf(t, first)

		r.imports("3 keys copied", "--rdb", first) // finds the program that can read it
		same(t, r.target.served("GET", "binary\x00"), "\xff")
		if left := r.target.served("TTL", "hold").(int64); left < 3000 || left > 3600 {
			t.Errorf("the hold has %d s left, of an hour", left)
		}
		r.imports("1 keys copied, 3 there already, 0 not copied; 0 differ, 0 surplus", "--rdb", first, "--rdb", second, "--redis-server", r.program)
		r.fails("3 surplus", "--rdb", second)
		same(t, textOf(t, first) == before, true)
		beside, _ := os.ReadDir(filepath.Dir(first))
		same(t, len(beside), 1)

		r.source.expect("OK", "SELECT", 7)
		r.source.expect("OK", "SET", "in seven", "x")
		r.fails("db7 has 1", "--rdb", r.save())
		r.imports("1 keys copied", "--rdb", r.save(), "--db", "7", "--surplus", "keep")

		// Were any of these taken for an empty database, the import would delete every key.
		bad := filepath.Join(t.TempDir(), "bad")
		r.fails("no such file", "--rdb", bad, "--surplus", "delete")
		r.fails("no regular file", "--rdb", filepath.Dir(bad), "--surplus", "delete")
		for _, text := range []string{"", "a text that is long enough", "REDIS0079" + before[9:], before[:len(before)-12], strings.Replace(before, "sold", "free", 1)} {
			must(t, os.WriteFile(bad, []byte(text), 0o400))
			r.fails("could not load", "--rdb", bad, "--surplus", "delete", "--redis-server", r.program)
			same(t, textOf(t, bad) == text, true)
			must(t, os.Remove(bad))
		}
		must(t, os.WriteFile(bad+".aof.1.base.rdb", []byte(before), 0o400))
		r.fails("append-only", "--rdb", bad+".aof.1.base.rdb")
		must(t, os.WriteFile(bad, []byte(before+"*2\r\n$3\r\nDEL\r\n$4\r\nhold\r\n"), 0o400)) // as Redis 6 appends to it
		r.fails("append-only", "--rdb", bad)
		r.fails("no-such-server", "--rdb", first, "--redis-server", "no-such-server")
		same(t, r.target.served("DBSIZE"), int64(5))
	})
}

// processesNaming counts those whose title has text.
func processesNaming(text string) (n int) {
	titles, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, file := range titles {
		if title, _ := os.ReadFile(file); strings.Contains(string(title), text) {
			n++
		}
	}
	return n
}

func TestAnImportOfAFileLeavesNothingBehind(t *testing.T) {
	t.Parallel()
	withEachRedis(t, func(t *testing.T, r importRig) {
		r.source.expect(nil, "EVAL", "for i = 1, 5000 do redis.call('SET', 'seat' .. i, 'sold') end", 0)
		file := r.save()
		slow := filepath.Join(t.TempDir(), "slow-server")
		must(t, os.WriteFile(slow, fmt.Appendf(nil, "%s \"$@\" --key-load-delay 20000 --loading-process-events-interval-bytes 1024\n", "#!/bin/sh\n"+r.program), 0o700))
		for _, signal := range []syscall.Signal{0, syscall.SIGINT, syscall.SIGHUP, syscall.SIGKILL} {
			tmp, err := os.MkdirTemp("", "") // short enough for a socket
			must(t, err)
			defer os.RemoveAll(tmp)
			cmd := exec.CommandContext(bounded(t), binary(t), "import", longAgo, "--rdb", file, "--addr", r.node, "--redis-server", r.program)
			cmd.Env, cmd.SysProcAttr = append(os.Environ(), "TMPDIR="+tmp), &syscall.SysProcAttr{Setpgid: true}
			if signal == 0 {
				must(t, cmd.Run())
			} else {
				cmd.Args[len(cmd.Args)-1] = slow
				must(t, cmd.Start())
				eventually(t, "the server listens", func() bool {
					sockets, _ := filepath.Glob(tmp + "/*/s")
					return len(sockets) == 1
				})
				same(t, processesNaming(tmp) > 0, true)
				must(t, syscall.Kill(-cmd.Process.Pid, signal))
				same(t, cmd.Wait() != nil, true)
			}
			eventually(t, fmt.Sprint("nothing is left after signal ", int(signal)), func() bool {
				left, _ := os.ReadDir(tmp)
				return len(left) == 0 && processesNaming(tmp) == 0
			})
		}
	})
}

// Any connection evicts keys there. So the file is the way, and an import that does connect must say what it may have cost.
func TestAnImportMakesARedisAtItsVeryLimitEvictNothing(t *testing.T) {
	t.Parallel()
	withEachRedis(t, func(t *testing.T, r importRig) {
		r.source.expect(nil, "EVAL", "for i = 1, 3000 do redis.call('SET', 'seat' .. i, ARGV[1], 'EX', 86400) end", 0, strings.Repeat("v", 1000))
		file := r.save()
		limitRedis(r.source, "noeviction", 1<<20) // the first use of each command takes memory
		r.source.do("DBSIZE")
		limitRedis(r.source, "volatile-lru", 4<<10)
		before := r.source.do("DBSIZE")
		r.imports("3000 keys copied", "--rdb", file)
		same(t, r.source.do("DBSIZE"), before)

		_, said, err := pipeThrough(t, nil, "import", hasRoom, r.url, "--addr", r.node)
		evicted := r.source.do("DBSIZE") != before
		if err == nil || !strings.Contains(said, "--rdb") || evicted && !strings.Contains(said, "has evicted") {
			t.Errorf("an import that connected (evicting: %v) ended with %v: %s", evicted, err, said)
		}
	})
}
