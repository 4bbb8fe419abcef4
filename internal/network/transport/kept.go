package transport

import (
	"crypto/tls"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// keptFor is how long a caller keeps a connection for its next call. The listener waits for idleLimit, which is longer.
const keptFor = idleLimit / 2

// keptConns holds at most one idle connection for each callee; see [Callee.Keep].
type keptConns struct{ conns sync.Map } // from keptKey to *keptConn

type keptKey struct {
	addr string
	node cluster.NodeID
	tls  *tls.Config // so that no connection outlasts the certificates that it was made with
}

func (t *Transport) keyFor(to Callee) keptKey { return keptKey{to.Addr, to.Node, t.tls()} }

type keptConn struct {
	*conn
	expiry *time.Timer
}

// take returns the connection to a callee, or nil.
func (k *keptConns) take(key keptKey) *conn {
	kept, ok := k.conns.LoadAndDelete(key)
	if !ok || !kept.(*keptConn).expiry.Stop() {
		return nil
	}
	return kept.(*keptConn).conn
}

func (k *keptConns) put(key keptKey, c *conn) {
	kept := &keptConn{conn: c}
	kept.expiry = time.AfterFunc(keptFor, func() {
		k.conns.CompareAndDelete(key, kept)
		c.Close()
	})
	if old, had := k.conns.Swap(key, kept); had {
		old.(*keptConn).Close()
	}
}

func (k *keptConns) close() {
	for _, kept := range k.conns.Range {
		kept.(*keptConn).Close()
	}
}
