package fastexit

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const estate = 64 << 20

// TestMain also plays the process that is to die.
func TestMain(m *testing.M) {
	if os.Getenv("FASTEXIT_TEST") == "" {
		os.Exit(m.Run())
	}
	pid, err := Start()
	if err != nil {
		panic(err)
	}
	memory := bytes.Repeat([]byte{1}, estate)
	fmt.Println(pid)
	io.Copy(io.Discard, os.Stdin)
	runtime.KeepAlive(memory)
}

// A client is a process that has started a memory holder.
type client struct {
	*exec.Cmd
	in     io.Closer // it exits when this is closed
	out    io.Reader
	holder procfs.Proc
}

func start(t *testing.T) (c client) {
	c.Cmd = exec.Command(os.Args[0])
	c.Env, c.Stderr = append(os.Environ(), "FASTEXIT_TEST=1"), os.Stderr
	c.in, _ = c.StdinPipe()
	c.out, _ = c.StdoutPipe()
	if err := c.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Process.Kill(); c.Wait() })
	var pid int
	_, err := fmt.Fscanln(c.out, &pid)
	if err == nil {
		c.holder, err = procfs.NewProc(pid)
	}
	if err != nil {
		t.Fatal(err)
	}
	await(t, "the memory holder to hold only its pipe", func() bool {
		files, _ := c.holder.FileDescriptorsLen()
		return files == 1
	})
	return c
}

func (c client) stat() procfs.ProcStat {
	stat, _ := c.holder.Stat() // zero once it has gone
	return stat
}

func (c client) buried() bool { return c.stat().State == "" || c.stat().State == "Z" }

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited in vain for %s", what)
		}
	}
}

func TestFilesCloseBeforeMemoryIsFreed(t *testing.T) {
	c := start(t)
	unix.Kill(c.holder.PID, unix.SIGSTOP)
	await(t, "the memory holder to stop", func() bool { return c.stat().State == "T" })

	c.Process.Kill()
	io.Copy(io.Discard, c.out)
	if held := c.stat().ResidentMemory(); held < estate {
		t.Errorf("the files are closed, and the memory holder holds %d bytes, not %d", held, estate)
	}
	unix.Kill(c.holder.PID, unix.SIGCONT)
	await(t, "the memory holder to exit", c.buried)
}

func TestHolderIgnoresSignalsAndFollowsACleanExit(t *testing.T) {
	c := start(t)
	for _, sig := range []unix.Signal{unix.SIGTERM, unix.SIGINT, unix.SIGHUP, unix.SIGQUIT, unix.SIGURG, unix.SIGSTOP} {
		unix.Kill(c.holder.PID, sig)
	}
	await(t, "the memory holder to live to be stopped", func() bool { return c.stat().State == "T" })
	unix.Kill(c.holder.PID, unix.SIGCONT)
	if stat := c.stat(); stat.Comm != Name || stat.PGRP != stat.PID {
		t.Errorf("the memory holder is called %q, and is in process group %d", stat.Comm, stat.PGRP)
	}

	c.in.Close()
	if err := c.Wait(); err != nil {
		t.Error(err)
	}
	await(t, "the memory holder to exit", c.buried)
}

func TestProcessOutlivesItsHolder(t *testing.T) {
	c := start(t)
	unix.Kill(c.holder.PID, unix.SIGKILL)
	await(t, "the memory holder to die", c.buried)
	c.in.Close()
	if err := c.Wait(); err != nil {
		t.Error(err)
	}
}
