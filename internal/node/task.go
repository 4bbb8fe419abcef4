package node

import (
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/sys/reactor"
)

// A task is work on a goroutine of its own, which [Node.Close] waits for.
type task struct {
	node *Node
	done chan struct{}
}

// startTask is [world.World.Go]. It wakes owner when the work is done.
func (n *Node) startTask(owner *reactor.Task, work func()) world.Task {
	t := &task{n, make(chan struct{})}
	n.running.Go(func() {
		work()
		close(t.done)
		owner.Wake()
	})
	return t
}

func (t *task) Done() bool {
	select {
	case <-t.done:
		return true
	default:
		return false
	}
}

func (t *task) Abandon(cleanUp func()) {
	t.node.running.Go(func() {
		<-t.done
		cleanUp()
	})
}
