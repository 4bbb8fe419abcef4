package local

import (
	"fmt"
	"os/exec"
	"syscall"
)

// A reaper kills a cluster's processes when this one ends, however it ends. It
// is a shell that leads their process group and waits for the end of a pipe from
// us. The separate group also keeps a terminal's Ctrl-C away from the nodes.
type reaper struct{ shell *exec.Cmd }

func newReaper() (*reaper, error) {
	// The kernel sends HUP to an orphaned group that has a paused member.
	shell := exec.Command("/bin/sh", "-c", "trap '' HUP; read line; kill -KILL 0")
	shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if _, err := shell.StdinPipe(); err != nil { // shell keeps our end open
		return nil, err
	}
	if err := shell.Start(); err != nil {
		return nil, fmt.Errorf("starting the shell that cleans up after a local cluster: %w", err)
	}
	return &reaper{shell}, nil
}

// adopt puts a command that has not yet started in the reaper's care.
func (r *reaper) adopt(cmd *exec.Cmd) {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: r.shell.Process.Pid}
}

func (r *reaper) close() {
	if r.shell.ProcessState == nil {
		_ = syscall.Kill(-r.shell.Process.Pid, syscall.SIGKILL)
		_ = r.shell.Wait() // reports the signal just sent
	}
}
