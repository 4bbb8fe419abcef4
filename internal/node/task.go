package node

import "github.com/tallyhoe/verdict/internal/core/world"

// A task is work on a goroutine of its own, which [Node.Close] waits for.
type task struct {
	node *Node
	done chan struct{}
}

// startTask is [world.World.Go].
func (n *Node) startTask(work func()) world.Task {
	t := &task{n, make(chan struct{})}
	n.running.Go(func() {
		work()
		close(t.done)
		n.loop.inbox.signal()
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
