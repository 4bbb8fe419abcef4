package transport

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/network/socket"
)

// This file gets frames through a path that drops large packets and passes small ones.
//
// On such a path a connection stops at its first large packet, but a new one can be dialled.
// So when a link replaces a connection whose bytes did not arrive, all lanes to that peer
// change to small packets. They change back once a large call has got through.
// After an ordinary partition, that is at the first try.

const (
	// smallPacket is the most that a small packet carries. With its headers, it fits in
	// the least MTU of IPv6. A TLS handshake fits in TCP's first window of ten such packets.
	smallPacket = 1000

	trialSize    = 10 << 10 // more than a jumbo frame
	trialTimeout = 4 * time.Second
	trialPause   = time.Second // after one that failed
)

// A path is what the lanes to one peer know of the way there.
type path struct {
	small  atomic.Bool // large packets may not get through
	trying atomic.Bool // a trial is under way, or has just failed
}

// A wire is a socket that sends small packets during the handshake, and while its path needs them.
type wire struct {
	*socket.Conn
	path   atomic.Pointer[path] // nil until the handshake is over
	filled int                  // bytes since the last end of a packet; small frames may still share one
}

func (w *wire) small() bool {
	p := w.path.Load()
	return p == nil || p.small.Load()
}

func (w *wire) Write(b []byte) (n int, err error) {
	for n < len(b) && err == nil {
		var wrote int
		if w.small() {
			room := smallPacket - w.filled
			wrote, err = w.WritePart(b[n:min(n+room, len(b))], len(b)-n >= room)
			w.filled = (w.filled + wrote) % smallPacket
		} else {
			wrote, err = w.Conn.Write(b[n:])
		}
		n += wrote
	}
	return n, err
}

// checkPath starts a trial of large packets, if one is due.
func (l *link) checkPath() {
	if !l.path.small.Load() || l.silent() || l.path.trying.Swap(true) {
		return
	}
	l.t.wg.Go(func() {
		defer l.path.trying.Store(false)
		if l.passesLargePackets() {
			l.path.small.Store(false)
			return
		}
		select {
		case <-time.After(trialPause):
		case <-l.t.ctx.Done():
		}
	})
}

// passesLargePackets makes a large call without a verb, which the peer's transport answers by itself.
func (l *link) passesLargePackets() bool {
	ctx, cancel := context.WithTimeout(l.t.ctx, trialTimeout)
	defer cancel()
	connected := false
	_, err := l.t.CallTo(ctx, Callee{Addr: l.addr, Node: l.to, Connected: func() { connected = true }}, "", make([]byte, trialSize))
	if err != nil && connected && ctx.Err() == context.DeadlineExceeded {
		l.t.warn("large packets do not reach a peer, so small ones are used; check the path's MTU", "node", l.to)
	}
	return err == nil
}
