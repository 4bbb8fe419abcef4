package transport

import (
	"crypto/tls"
	"sync/atomic"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func TestALaneOutlivesARenewalButNotItsAuthority(t *testing.T) {
	var ofA, ofB atomic.Pointer[tls.Config]
	ofA.Store(mutualTLS(t))
	ofB.Store(ofA.Load())
	a, b := start(t, 1, Config{TLS: ofA.Load}), start(t, 2, Config{TLS: ofB.Load})
	a.SetPeers(map[cluster.NodeID]string{2: b.Addr()})
	sendUntilHeard(t, a, b, "before")

	ofA.Store(ofA.Load().Clone())
	ofB.Store(ofA.Load())
	b.RenewTLS()
	a.RenewTLS()
	sendUntilHeard(t, a, b, "after")

	ofB.Store(mutualTLS(t))
	b.RenewTLS()
	for e := b.next(t); e.frame != nil; e = b.next(t) {
		if string(e.frame) != "after" {
			t.Fatalf("got %q, and not the end of the lane", e.frame)
		}
	}
}
