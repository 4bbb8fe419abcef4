package transport

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// maxRequest bounds a call's body, which may come from a stranger.
const maxRequest = 2 << 20

// A Callee is the receiver of a call.
type Callee struct {
	Addr string
	Node cluster.NodeID // if not zero, any other member of the cluster refuses the call

	// Connected, if set, is called between the handshake and the request, by the caller's goroutine.
	Connected func()
}

// Call asks the Serve function of the node at addr, over a connection of its
// own. An error of Serve comes back with its text unchanged.
func (t *Transport) Call(ctx context.Context, addr, verb string, body []byte) ([]byte, error) {
	return t.CallTo(ctx, Callee{Addr: addr}, verb, body)
}

// CallTo is Call with more said about the receiver.
func (t *Transport) CallTo(ctx context.Context, to Callee, verb string, body []byte) ([]byte, error) {
	c, err := t.dial(ctx, to.Addr, to.Node, Calls)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	defer context.AfterFunc(ctx, func() { c.Close() })()
	if to.Connected != nil {
		to.Connected()
	}

	failure, reply, err := c.exchange(verb, body)
	if err != nil {
		if ctx.Err() != nil {
			err = ctx.Err()
		}
		return nil, fmt.Errorf("no answer from %s: %w", to.Addr, err)
	}
	if len(failure) > 0 {
		return nil, errors.New(string(failure))
	}
	return reply, nil
}

func (c *conn) exchange(verb string, body []byte) (failure, reply []byte, err error) {
	if err := c.confirm(); err != nil {
		return nil, nil, err
	}
	if err := writeFrames(c, []byte(verb), body); err != nil {
		return nil, nil, err
	}
	return c.readPair(MaxFrame)
}

// readPair reads a short text and then a body of at most limit bytes.
func (c *conn) readPair(limit int) (text, body []byte, err error) {
	if text, err = readFrame(c, nil, maxText); err == nil {
		body, err = readFrame(c, nil, limit)
	}
	return text, body, err
}

type callerKey struct{}

// Vet judges the caller again, if ctx is that of a call. Before [Transport.Join] every
// caller is welcome, so a Serve function that finds the node joined must ask before it acts.
func (t *Transport) Vet(ctx context.Context) error {
	if p, ok := ctx.Value(callerKey{}).(Preamble); ok {
		return t.vet(p)
	}
	return nil
}

// answer serves one call, which leaves the lobby once its request has come.
func (t *Transport) answer(c *conn, leave func()) error {
	verb, body, err := c.readPair(maxRequest)
	if err != nil {
		return err
	}
	leave()
	c.SetDeadline(time.Time{})
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	t.wg.Go(func() {
		c.Read(make([]byte, 1)) // returns when either side hangs up
		cancel()
	})

	ctx = context.WithValue(ctx, callerKey{}, c.preamble)
	var failure, reply []byte
	if err = t.Vet(ctx); err == nil && len(verb) > 0 { // see passesLargePackets
		reply, err = t.cfg.Serve(ctx, string(verb), body)
	}
	if err != nil {
		failure, reply = []byte(err.Error()), nil
	}
	c.SetWriteDeadline(time.Now().Add(greetTimeout))
	return writeFrames(c, failure[:min(len(failure), maxText)], reply)
}
