package transport

import (
	"crypto/tls"
	"crypto/x509"
	"slices"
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

	lanes := func() (open []any) {
		for out := range a.outbound.Range {
			open = append(open, out)
		}
		return open
	}
	renew := func(cfg *tls.Config, dialsAgain bool) {
		t.Helper()
		before := lanes()
		ofA.Store(cfg)
		ofB.Store(cfg)
		b.RenewTLS()
		a.RenewTLS()
		if kept := slices.Contains(lanes(), before[0]); kept == dialsAgain {
			t.Errorf("the lane has kept its connection: %v", kept)
		}
	}
	next, trusting := mutualTLS(t).Certificates, ofA.Load().Clone()
	authority, _ := x509.ParseCertificate(next[0].Certificate[0])
	trusting.RootCAs = trusting.RootCAs.Clone()
	trusting.RootCAs.AddCert(authority)
	trusting.ClientCAs = trusting.RootCAs
	renew(trusting, false)
	renewed := trusting.Clone()
	renewed.Certificates = next
	renew(renewed, true)
	sendUntilHeard(t, a, b, "after")

	ofB.Store(mutualTLS(t))
	b.RenewTLS()
	for e := b.next(t); e.frame != nil; e = b.next(t) {
		if string(e.frame) != "after" {
			t.Fatalf("got %q, and not the end of the lane", e.frame)
		}
	}
}
