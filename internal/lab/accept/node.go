package accept

import (
	"fmt"
	"os"
	"os/exec"
	"sync"
	"syscall"
)

// A node is a server's process, through its restarts.
type node struct {
	argv   []string
	log    *os.File
	exited func(error) // is told if the process ends by itself

	mu      sync.Mutex
	process *os.Process // nil once it has been killed
	gone    chan struct{}
}

func (n *node) start() error {
	cmd := exec.Command(n.argv[0], n.argv[1:]...)
	cmd.Stdout, cmd.Stderr = n.log, n.log
	if err := cmd.Start(); err != nil {
		return err
	}
	gone := make(chan struct{})
	n.mu.Lock()
	defer n.mu.Unlock()
	n.process, n.gone = cmd.Process, gone
	go func() {
		defer close(gone)
		cmd.Wait() // the state says how it ended
		if n.pid() == cmd.Process.Pid {
			n.exited(fmt.Errorf("the node ended by itself: %v", cmd.ProcessState))
		}
	}()
	return nil
}

func (n *node) pid() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == nil {
		return 0
	}
	return n.process.Pid
}

func (n *node) signal(s syscall.Signal) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process != nil {
		n.process.Signal(s) // if it has ended, exited is told
	}
}

func (n *node) kill() {
	n.mu.Lock()
	process, gone := n.process, n.gone
	n.process = nil
	n.mu.Unlock()
	if process != nil {
		process.Kill()
		<-gone
	}
}
