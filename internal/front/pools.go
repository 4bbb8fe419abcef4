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

func (p *pool[T]) get() *T {
	if last := len(p.stack) - 1; last >= 0 {
		v := p.stack[last]
		p.stack = p.stack[:last]
		return v
	}
	if v, ok := p.anyOrder.Get().(*T); ok {
		return v
	}
	return new(T)
}

func (p *pool[T]) put(v *T, orderly bool) {
	if orderly {
		p.stack = append(p.stack, v)
	} else {
		p.anyOrder.Put(v)
	}
}
