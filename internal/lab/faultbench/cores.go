package faultbench

import (
	"errors"
	"fmt"
	"os/exec"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

// coresOf returns the cores that n is held to, or nil if it may use any.
func (t *trial) coresOf(n *local.Node) []int {
	if t.CoresEach == 0 {
		return t.nodeCores
	}
	first := (numberOf(n) - 1) * t.CoresEach % len(t.nodeCores) // a spare node shares the first's
	return t.nodeCores[first : first+t.CoresEach]
}

// numberOf returns the number in a node's name.
func numberOf(n *local.Node) (number int) {
	fmt.Sscanf(n.Name, "n%d", &number)
	return number
}

// busyLoop ends by itself if this process does, since its parent is then gone.
const busyLoop = `while kill -0 $PPID; do :; done`

// shareCores starts a busy loop on each of the victim's cores.
func shareCores(t *trial, victim *local.Node) (undo func() error, err error) {
	if t.CoresEach == 0 {
		return nil, errors.New("give --cores-each, so that the node has cores of its own")
	}
	var loops []*exec.Cmd
	stop := func() {
		for _, loop := range loops {
			loop.Process.Kill()
			loop.Wait()
		}
	}
	for _, core := range t.coresOf(victim) {
		loop := exec.CommandContext(t.ctx, "sh", "-c", busyLoop)
		err = loop.Start()
		if err == nil {
			loops = append(loops, loop)
			err = local.HoldToCores(loop.Process.Pid, core)
		}
		if err != nil {
			stop()
			return nil, err
		}
	}
	return withoutError(stop), nil
}
