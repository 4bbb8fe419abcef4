package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestAnImportTakesNoFileFromBeforeTheLastWrite(t *testing.T) {
	t.Parallel()
	withEachRedis(t, func(t *testing.T, r importRig) {
		r.source.expect("OK", "SET", "seat", "free")
		written := time.Now()
		before := written.UTC().Format(time.RFC3339)
		eventually(t, "a later second has begun for Redis", func() bool {
			r.source.expect("OK", "SAVE")
			return r.source.do("LASTSAVE").(int64) > written.Unix()
		})
		file := r.save()
		saved := time.Unix(r.source.do("LASTSAVE").(int64), 0)
		after, copied := time.Now().Add(time.Second), time.Now().Add(time.Hour)
		must(t, os.Chtimes(file, copied, copied))
		exitsWith(t, "say with --last-write", "import", "--addr", r.node, "--rdb", file)
		r.fails("before --last-write", "--rdb", file, "--last-write", after.Format(time.RFC3339))
		r.fails("in the same second", "--rdb", file, "--last-write", saved.Format(time.RFC3339))
		same(t, r.target.served("DBSIZE"), int64(0))
		r.imports("1 keys copied", "--rdb", file, "--last-write", before)
	})
}

func TestAnImportTakesNoAppendOnlyFileUnderAnotherName(t *testing.T) {
	t.Parallel()
	withEachRedis(t, func(t *testing.T, r importRig) {
		r.source.expect("OK", "SET", "seat", "free")
		saved, renamed := textOf(t, r.save()), filepath.Join(t.TempDir(), "dump.rdb")
		for _, tail := range []string{"$7\r\n\xffabcdef\r\n", "$4\r\nso"} { // like the end of an RDB file, and cut short
			must(t, os.WriteFile(renamed, []byte(saved+"*3\r\n$3\r\nSET\r\n$4\r\nseat\r\n"+tail), 0o600))
			r.fails("append-only", "--rdb", renamed)
		}

		r.source.expect("OK", "CONFIG", "SET", "appendonly", "yes")
		eventually(t, "the base is written", func() bool {
			info := r.source.do("INFO", "persistence").(string)
			return strings.Contains(info, "aof_rewrite_in_progress:0") && strings.Contains(info, "aof_rewrite_scheduled:0")
		})
		bases, _ := filepath.Glob(r.source.do("CONFIG", "GET", "dir").([]any)[1].(string) + "/appendonlydir/*.base.rdb")
		must(t, os.Rename(bases[0], renamed))
		r.fails("append-only", "--rdb", renamed)
		same(t, r.target.served("DBSIZE"), int64(0))
	})
}

func TestAnImportThatSucceedsLeavesNoSurplusHold(t *testing.T) {
	t.Parallel()
	withEachRedis(t, func(t *testing.T, r importRig) {
		r.target.served("SET", "hold", "of a rehearsal", "PX", 3000)
		r.imports("0 surplus", r.url)
		if left := r.target.served("PTTL", "hold").(int64); left > 500 {
			t.Errorf("the hold lasts %d ms longer", left)
		}
	})
}

func TestAnImportConnectsToNoRedisUnasked(t *testing.T) {
	t.Parallel()
	withEachRedis(t, func(t *testing.T, r importRig) {
		r.source.expect("OK", "CONFIG", "RESETSTAT")
		exitsWith(t, hasRoom, "import", r.url, "--addr", r.node)
		same(t, strings.Contains(r.source.do("INFO", "stats").(string), "total_connections_received:0\r"), true)
	})
}
