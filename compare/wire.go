package main

import (
	"context"
	"net"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/network/resp"
)

// A wire is a bare RESP connection, for asking one node rather than the cluster.
// One goroutine may send while another receives.
type wire struct {
	net.Conn
	out, in []byte
}

// dial returns a wire that is closed when ctx ends, and never waits beyond all patience.
func dial(ctx context.Context, addr string) (*wire, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	return &wire{Conn: conn}, conn.SetDeadline(time.Now().Add(patience))
}

func (w *wire) queue(args ...string) {
	w.out = resp.AppendArray(w.out, len(args))
	for _, arg := range args {
		w.out = resp.AppendBulk(w.out, arg)
	}
}

// flush sends what is queued. If that fails, so does receive.
func (w *wire) flush() {
	if _, err := w.Write(w.out); err != nil {
		w.Close()
	}
	w.out = w.out[:0]
}

func (w *wire) receive() (resp.Reply, error) {
	for {
		if size, err := resp.ReplySize(w.in); size > 0 || err != nil {
			reply := w.in[:size]
			w.in = w.in[size:]
			return reply, err
		}
		w.in = slices.Grow(w.in, 8<<10)
		n, err := w.Read(w.in[len(w.in):cap(w.in)])
		if err != nil {
			return nil, err
		}
		w.in = w.in[:len(w.in)+n]
	}
}

func (w *wire) ask(args ...string) (resp.Reply, error) {
	w.queue(args...)
	w.flush()
	return w.receive()
}
