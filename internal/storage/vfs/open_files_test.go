package vfs

import (
	"log/slog"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

// A logLine is told of each line of a log.
type logLine func(string)

func (f logLine) Write(line []byte) (int, error) {
	f(string(line))
	return len(line), nil
}

// The process has no file to spare until it has logged why it waits.
func TestALackOfFilesIsWaitedOutAndLogged(t *testing.T) {
	dir := t.TempDir()
	var real syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &real); err != nil {
		t.Fatal(err)
	}
	defer syscall.Setrlimit(syscall.RLIMIT_NOFILE, &real)
	var said string
	fs := OS{Logger: slog.New(slog.NewTextHandler(logLine(func(line string) {
		said = line
		syscall.Setrlimit(syscall.RLIMIT_NOFILE, &real)
	}), nil))}
	closed := func(f File, err error) error {
		if err != nil {
			return err
		}
		return f.Close()
	}
	for i, use := range []func() error{
		func() error { return closed(fs.Create(filepath.Join(dir, "a"))) },
		func() error { return closed(fs.Open(filepath.Join(dir, "a"))) },
		func() error { return fs.SyncDir(dir) },
		func() error { return fs.MkdirAll(filepath.Join(dir, "b")) },
		func() error { _, err := fs.List(dir); return err },
	} {
		said = ""
		if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 0, Max: real.Max}); err != nil {
			t.Fatal(err)
		}
		if err := use(); err != nil || !strings.Contains(said, "too many open files") {
			t.Errorf("use %d gave %v, and the log says %q", i, err, said)
		}
	}
}
