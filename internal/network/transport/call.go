package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync"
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

	// Keep leaves the connection open for the next such call, which saves its handshake. If a kept
	// connection turns out to be closed, the call is made again on a new one. So it must be safe to repeat.
	Keep bool
}

// Call asks the Serve function of the node at addr, over a connection of its
// own. An error of Serve comes back with its text unchanged.
func (t *Transport) Call(ctx context.Context, addr, verb string, body []byte) ([]byte, error) {
	return t.CallTo(ctx, Callee{Addr: addr}, verb, body)
}

// CallTo is Call with more said about the receiver.
func (t *Transport) CallTo(ctx context.Context, to Callee, verb string, body []byte) ([]byte, error) {
	key := t.keyFor(to)
	if to.Keep {
		if c := t.kept.take(key); c != nil {
			reply, err := t.callOn(ctx, c, key, to, verb, body)
			if !errors.Is(err, errNoAnswer) || ctx.Err() != nil {
				return reply, err
			}
		}
	}
	c, err := t.dial(ctx, to.Addr, to.Node, Calls)
	if err != nil {
		return nil, err
	}
	c.confirm() // an empty socket takes so little at once; if it fails, so does the request
	return t.callOn(ctx, c, key, to, verb, body)
}

var errNoAnswer = errors.New("no answer")

// callOn makes a call on c, and then keeps or closes c.
func (t *Transport) callOn(ctx context.Context, c *conn, key keptKey, to Callee, verb string, body []byte) ([]byte, error) {
	stop := context.AfterFunc(ctx, func() { c.Close() })
	if to.Connected != nil {
		to.Connected()
	}
	failure, reply, err := c.exchange(verb, body)
	if open := stop(); open && err == nil && to.Keep {
		t.kept.put(key, c)
	} else {
		c.Close()
	}
	if err != nil {
		return nil, fmt.Errorf("%w from %s: %w", errNoAnswer, to.Addr, cmp.Or(ctx.Err(), err))
	}
	if len(failure) > 0 {
		return nil, errors.New(string(failure))
	}
	return reply, nil
}

func (c *conn) exchange(verb string, body []byte) (failure, reply []byte, err error) {
	if err := writeFrames(c, []byte(verb), body); err != nil {
		return nil, nil, err
	}
	return c.readPair(MaxFrame)
}

// readPair reads a short text and then a body of at most limit bytes.
func (c *conn) readPair(limit int) (text, body []byte, err error) {
	text, err = readFrame(c, nil, maxText)
	if err == nil {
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

// answer serves the calls that come on c, one after the other. c leaves the guest limiter once
// it has shown a certificate and a verb or, without TLS, once the first request has come.
func (t *Transport) answer(c *conn, leave func()) error {
	verb, err := readFrame(c, nil, maxText)
	if err != nil {
		return err
	}
	if c.preamble.TLS {
		leave()
	}
	body, err := readFrame(whileMoving{c}, nil, maxRequest)
	if err != nil {
		return err
	}
	leave()
	var serving sync.WaitGroup
	defer serving.Wait()
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	for {
		c.SetDeadline(time.Time{})
		thisVerb, thisBody := verb, body
		serving.Go(func() {
			if t.answerOne(ctx, c, thisVerb, thisBody) != nil {
				c.Close()
			}
			c.SetReadDeadline(time.Now().Add(idleLimit))
		})
		verb, body, err = c.readPair(maxRequest) // it also returns when either side hangs up
		if err != nil || c.preamble.TLS && !stillTrusted(c.Conn.(*tls.Conn), t.tls().ClientCAs) {
			return nil
		}
		serving.Wait()
	}
}

func (t *Transport) answerOne(ctx context.Context, c *conn, verb, body []byte) (err error) {
	ctx = context.WithValue(ctx, callerKey{}, c.preamble)
	var failure, reply []byte
	err = t.Vet(ctx)
	if err == nil && len(verb) > 0 { // see passesLargePackets
		reply, err = t.cfg.Serve(ctx, string(verb), body)
	}
	if err != nil {
		failure, reply = []byte(err.Error()), nil
	}
	return writeFrames(whileMoving{c}, failure[:min(len(failure), maxText)], reply)
}

// callStall is how long a request or a reply may stand still. On a full link, TCP can back off for many seconds.
const callStall = 30 * time.Second

// whileMoving lets a transfer take as long as its link needs. Only the caller knows how long is too long.
type whileMoving struct{ c *conn }

func (m whileMoving) Read(b []byte) (int, error) {
	m.c.SetReadDeadline(time.Now().Add(callStall))
	return m.c.Read(b)
}

func (m whileMoving) Write(b []byte) (sent int, err error) {
	for piece := range slices.Chunk(b, 64<<10) {
		m.c.SetWriteDeadline(time.Now().Add(callStall))
		n, err := m.c.Write(piece)
		sent += n
		if err != nil {
			return sent, err
		}
	}
	return sent, nil
}
