package main

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"syscall"

	"github.com/tallyhoe/verdict/internal/lab/netns"
)

// A machine is a network namespace, a folder and the servers in them, which fail together.
// Its methods must not overlap.
type machine struct {
	name, dir string
	host      *netns.Host
	servers   []*exec.Cmd
	running   sync.WaitGroup
}

func (m *machine) addr(port int) string { return net.JoinHostPort(m.host.IP, strconv.Itoa(port)) }

func (m *machine) logFile() string { return filepath.Join(m.dir, "log") }

// start starts a server, which dies with this process.
func (m *machine) start(argv ...string) error {
	log, err := os.OpenFile(m.logFile(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Stdout, cmd.Stderr = log, log
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	started := make(chan error)
	m.running.Go(func() {
		runtime.LockOSThread() // for good, since it leaves our namespace; and Pdeathsig is sent when it ends
		err := m.host.Enter()
		if err == nil {
			err = cmd.Start()
		}
		started <- err
		_ = cmd.Wait() // a server ends only by our signal, or with the cause in its log
	})
	if err := <-started; err != nil {
		return fmt.Errorf("starting a server on %s: %w", m.name, err)
	}
	m.servers = append(m.servers, cmd)
	return nil
}

// signal signals the servers and their children.
func (m *machine) signal(sig syscall.Signal) {
	for _, cmd := range m.servers {
		_ = syscall.Kill(-cmd.Process.Pid, sig) // it may have ended
	}
}

// kill ends the servers, and returns what starts them again.
func (m *machine) kill() (restart func() error) {
	m.signal(syscall.SIGKILL)
	m.running.Wait()
	killed := m.servers
	m.servers = nil
	return func() error {
		for _, cmd := range killed {
			if err := m.start(cmd.Args...); err != nil {
				return err
			}
		}
		return nil
	}
}
