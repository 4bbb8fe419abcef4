package redisimport

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/redis/go-redis/v9"
)

// Load makes a Source of RDB files. Each is loaded by a server of its own, which runs program.
// If that is empty, it tries the usual ones, since neither reads all files of the other.
// Each file must have been saved in a later second than lastWrite, which must be given.
func Load(ctx context.Context, files []string, lastWrite time.Time, program string, db int) (*Source, error) {
	programs := []string{program}
	if program == "" {
		programs = slices.DeleteFunc([]string{"redis-server", "valkey-server"}, func(name string) bool {
			_, err := exec.LookPath(name)
			return err != nil
		})
	}
	if len(programs) == 0 {
		return nil, errors.New("--rdb needs redis-server or valkey-server to read the file; install the one that wrote it, or give --redis-server")
	}
	for _, file := range files {
		if err := checkFile(file, lastWrite); err != nil {
			return nil, fmt.Errorf("--rdb: %w", err)
		}
	}
	s := new(Source)
	for _, file := range files {
		if err := s.addFile(ctx, file, programs, db); err != nil {
			s.Close()
			return nil, err
		}
	}
	return s, nil
}

func (s *Source) addFile(ctx context.Context, file string, programs []string, db int) error {
	var failures []error
	for _, program := range programs {
		process := new(scratch)
		one, err := process.start(ctx, program, file, max(db, 0))
		if err == nil {
			s.scratches = append(s.scratches, process)
			one.name = file
			return cmp.Or(s.add(ctx, one, db), checkEnd(file))
		}
		process.stop()
		if ctx.Err() != nil {
			return ctx.Err()
		}
		failures = append(failures, fmt.Errorf("%s could not load %s: %w", program, file, err))
	}
	return errors.Join(failures...)
}

// A scratch is a server that has loaded a file, and serves only us. It has no limit on memory, and saves nothing.
// It sees the file through a link in a private folder, so even a save would replace only the link.
//
// Its janitor is a shell that waits for the end of its input, which comes however this process ends, also by SIGKILL.
// It then removes the folder and kills its own process group, which the server has joined.
type scratch struct {
	janitor *exec.Cmd
	leash   io.Closer     // the janitor's input
	exited  chan struct{} // closed once the server has; nil if it never started
}

// The server may create its socket during the first rm.
const janitorScript = `read _; rm -rf "$1" || rm -rf "$1"; kill -KILL 0`

// longestSocketPath is what macOS allows. Linux allows four more.
const longestSocketPath = 103

// start returns once the file is loaded. The caller must call stop, also after an error.
func (p *scratch) start(ctx context.Context, program, file string, db int) (*server, error) {
	dir, err1 := filepath.Abs(filepath.Join(os.TempDir(), "verdict-"+rand.Text()[:12]))
	file, err2 := filepath.Abs(file)
	if err := cmp.Or(err1, err2); err != nil {
		return nil, err
	}
	socket := filepath.Join(dir, "s")
	if len(socket) > longestSocketPath {
		return nil, fmt.Errorf("%s is too long for a Unix socket; set TMPDIR to a shorter path", socket)
	}
	if err := p.startJanitor(dir); err != nil {
		return nil, err
	}
	if err := os.Mkdir(dir, 0o700); err != nil {
		return nil, fmt.Errorf("%w; set TMPDIR to a folder that you can write to", err)
	}
	defer os.RemoveAll(dir) // our one connection outlasts it, so not even a power cut leaves it
	if err := os.Symlink(file, filepath.Join(dir, "dump.rdb")); err != nil {
		return nil, err
	}
	var log bytes.Buffer
	cmd := exec.Command(program, "--port", "0", "--unixsocket", socket, "--dir", dir, "--dbfilename", "dump.rdb",
		"--save", "", "--appendonly", "no", "--databases", "1024", "--loglevel", "warning")
	cmd.Stdout, cmd.Stderr = &log, &log
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: p.janitor.Process.Pid}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	p.exited = make(chan struct{})
	go func() {
		cmd.Wait()
		close(p.exited)
	}()
	for {
		if s, err := connectOnceLoaded(ctx, redis.Options{Network: "unix", Addr: socket, DB: db}); s != nil || err != nil {
			return s, err
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-p.exited:
			return nil, fmt.Errorf("%v. It needs memory for all keys, and must be as new as the server that wrote the file; see --redis-server. It said:\n%s", cmd.ProcessState, withoutWarnings(log.String()))
		case <-time.After(20 * time.Millisecond):
		}
	}
}

func (p *scratch) startJanitor(dir string) (err error) {
	janitor := exec.Command("/bin/sh", "-c", janitorScript, "sh", dir)
	janitor.Env, janitor.SysProcAttr = []string{"PATH=/usr/bin:/bin:" + os.Getenv("PATH")}, &syscall.SysProcAttr{Setpgid: true}
	if p.leash, err = janitor.StdinPipe(); err != nil {
		return err
	}
	if err := janitor.Start(); err != nil {
		return err
	}
	p.janitor = janitor
	return nil
}

// connectOnceLoaded returns neither a server nor an error while it is too early.
func connectOnceLoaded(ctx context.Context, options redis.Options) (*server, error) {
	s, err := connect(ctx, options)
	if _, refused := errors.AsType[redis.Error](err); refused && !redis.HasErrorPrefix(err, "LOADING") {
		return nil, err
	}
	if s != nil && s.first["loading"] != "0" {
		s.Close()
		return nil, nil
	}
	return s, nil
}

// withoutWarnings drops a server's advice on tuning the kernel.
func withoutWarnings(log string) string {
	lines := slices.DeleteFunc(slices.Collect(strings.Lines(log)), func(line string) bool { return strings.Contains(line, "# WARNING") })
	return strings.TrimSpace(strings.Join(lines, ""))
}

// stop returns once the server has gone.
func (p *scratch) stop() {
	if p.janitor == nil {
		return
	}
	syscall.Kill(-p.janitor.Process.Pid, syscall.SIGKILL) // start has removed the folder
	p.leash.Close()
	p.janitor.Wait()
	if p.exited != nil {
		<-p.exited
	}
}
