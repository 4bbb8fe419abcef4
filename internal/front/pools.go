package front

import (
	"sync"

	"github.com/tallyhoe/verdict/internal/model/command"
)

// pools keeps memory that any of a server's connections may use again.
type pools struct {
	// Class i is for calls that need up to 1 KiB << i, so that small commands
	// are not charged for large buffers. The last class is for all larger ones.
	calls [8]pool[Call]

	bundles pool[bundle]
	answers [8]pool[command.Items] // of minGuess << i bytes
	outputs pool[[]byte]
}

// A pool keeps values of one type. What a connection is charged depends on
// which it gets, so a simulation needs them in an order that repeats.
type pool[T any] struct {
	anyOrder sync.Pool
	stack    []*T
}

func (p *pool[T]) get(orderly bool) (v *T) {
	switch last := len(p.stack) - 1; {
	case !orderly: // even this would make the runtime keep a simulation's memory
		v, _ = p.anyOrder.Get().(*T)
	case last >= 0:
		v, p.stack = p.stack[last], p.stack[:last]
	}
	if v == nil {
		v = new(T)
	}
	return v
}

func (p *pool[T]) put(v *T, orderly bool) {
	if orderly {
		p.stack = append(p.stack, v)
	} else {
		p.anyOrder.Put(v)
	}
}
