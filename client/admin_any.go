package client

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// adminStagger is how long a node has to answer its greeting before the next is greeted too.
const adminStagger = 300 * time.Millisecond

// ErrNotSent is wrapped by the error of [AdminAny] if no node could be reached.
var ErrNotSent = errors.New("nothing was sent")

// AdminAny is [Admin] at the first of addrs that answers a greeting. It tries them in order, and does not wait
// long for one that is silent. The verb goes to another node only after a NOTREADY, which says that it was not run.
// It calls arg just before each sending, so that the argument can say what time it is.
func AdminAny(ctx context.Context, addrs []string, o Options, verb string, arg func() []byte) ([]byte, error) {
	type greeted struct {
		addr   string
		socket *socket
		err    error
	}
	greetings, waiting := make(chan greeted, len(addrs)), 0
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		cancel()
		for range waiting {
			if g := <-greetings; g.err == nil {
				g.socket.Close()
			}
		}
	}()

	var notReady error
	unreached := ErrNotSent
	for len(addrs) > 0 || waiting > 0 {
		var tooLong <-chan time.Time
		if len(addrs) > 0 {
			go func(addr string) {
				s, err := open(ctx, addr, &o)
				greetings <- greeted{addr, s, err}
			}(addrs[0])
			addrs, waiting, tooLong = addrs[1:], waiting+1, time.After(adminStagger)
		}
		var g greeted
		select {
		case g = <-greetings:
			waiting--
		case <-tooLong:
			continue
		}
		var reply []byte
		err := g.err
		if err == nil {
			reply, err = g.socket.callOnce(ctx, g.addr, adminWords(verb, arg())...)
		}
		refusal, refused := errors.AsType[ServerError](err)
		switch {
		case refused && refusal.Code() == "NOTREADY":
			notReady = fmt.Errorf("%s: %w", g.addr, err)
		case refused || err == nil:
			return reply, err
		case g.err == nil:
			return nil, fmt.Errorf("no answer from %s, which may have acted all the same: %w", g.addr, err)
		default:
			unreached = fmt.Errorf("%w; %w", unreached, err)
		}
	}
	if notReady != nil {
		return nil, notReady
	}
	return nil, unreached
}
