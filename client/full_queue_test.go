package client_test

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A gatedConn writes nothing while its gate is locked.
type gatedConn struct {
	net.Conn
	gate *sync.RWMutex
}

func (c gatedConn) Write(p []byte) (int, error) {
	c.gate.RLock()
	defer c.gate.RUnlock()
	return c.Conn.Write(p)
}

// More writes are started than a connection may queue, before its link carries any. No node has a fault.
func TestAFullQueueIsNotTakenForAFailedNode(t *testing.T) {
	const writes = 80
	f := startFake(3, 1)
	f.editMap(func(m *cluster.Map) {
		m.Settings = cluster.Settings{ElectionTimeout: time.Minute, SuspectAfter: time.Minute}
	})
	var sent atomic.Int64
	o := client.Options{Patient: true, Timeout: 5 * time.Minute}
	o.Observe = func(e client.Event) {
		if e.Kind == client.Attempted || e.Kind == client.Asked {
			sent.Add(1)
		}
	}
	c, gate := dialGated(t, f, o)

	outcomes := make(chan client.Outcome, writes)
	cmd := new(client.Command).Set([]byte("map"), make([]byte, 1<<20), 0)
	gate.Lock()
	for range writes {
		c.Start(cmd, func(o client.Outcome) { outcomes <- o })
	}
	gate.Unlock()
	for range writes {
		expect(t, <-outcomes, client.Committed, true, nil)
	}
	if sent.Load() != writes {
		t.Errorf("%d writes took %d attempts and questions", writes, sent.Load())
	}
}
