package transport

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// This file ends the silence of all lanes together when a cut heals. Only the control lane to a neighbour
// looks for that moment closely. A sign of life there makes the other lanes dial at once, at both ends.

// probeInterval is the time between the short dials of a control lane, while the neighbour's machine does not answer.
const probeInterval = dialInterval / 8

// probe makes those dials until ctx ends. It rests while reached says that the latest long dial has found the machine.
func (l *link) probe(ctx context.Context, reached *atomic.Bool) {
	for ticks := time.Tick(probeInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if !reached.Load() && l.toNeighbour() && !l.patient() {
			l.t.wg.Go(func() {
				short, cancel := context.WithTimeout(ctx, dialInterval)
				defer cancel()
				l.dialOnce(short, func() { reached.Store(true) })
			})
		}
	}
}

// peerIsBack makes each lane to node that needs a connection dial now.
func (t *Transport) peerIsBack(node cluster.NodeID) {
	if p := (*t.peers.Load())[node]; p != nil {
		for lane := range Calls {
			p.links[lane].dialNow()
		}
	}
}

// dialNow makes one extra dial. Until it ends, a stalled link holds its frames for the new connection:
// the peer is answering on another lane, so what is sent now is no stale work, and to drop it would cost a retry.
func (l *link) dialNow() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.stopDialling == nil || l.holding || !l.needsConn() {
		return
	}
	l.holding = true
	ctx := l.dialling
	l.t.wg.Go(func() {
		l.dialOnce(ctx, func() {})
		l.mu.Lock()
		defer l.mu.Unlock()
		l.holding, l.held = false, nil
	})
}

// hold keeps a frame for the next connection, if one is expected and there is room.
func (l *link) hold(h [headerSize]byte, parts [][]byte) {
	if l.holding && len(l.held) < keptBuffer {
		l.held = append(l.held, h[:]...)
		for _, part := range parts {
			l.held = append(l.held, part...)
		}
	}
}
