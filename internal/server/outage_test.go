package server

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/network/names"
)

func acceptingLoss(gone ...string) RecoverRequest {
	return RecoverRequest{Yes: true, AcceptDataLoss: true, Gone: gone, Level: cluster.NewestLevel, Clock: time.Now().UnixMilli()}
}

// silentAt names the nodes that do not answer node i, as an operator would who takes them all for dead.
func (r *rig) silentAt(i int) []string {
	pending, err := operate[Pending](r, i, "pending", nil)
	r.must(err)
	return pending.Silent
}

// How a nameServer answers: with one of DNS's response codes, or not at all.
const (
	dnsWorks   = 0
	dnsFails   = 2
	dnsNoName  = 3
	dnsSilence = -1
)

// nameServer returns a resolver that asks only a server of the test's own. While that works, every name is 127.0.0.1.
func nameServer(t *testing.T, mode *atomic.Int32) *net.Resolver {
	server, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { server.Close() })
	go func() {
		const headerSize, typeA = 12, 1
		for query := make([]byte, 1500); ; {
			_, from, err := server.ReadFrom(query)
			if err != nil {
				return
			}
			code, nameEnd := mode.Load(), headerSize+slices.Index(query[headerSize:], 0)+1
			reply := slices.Clone(query[:nameEnd+4])
			copy(reply[2:], []byte{0x81, 0x80 | byte(code), 0, 1, 0, 0, 0, 0, 0, 0})
			if code == dnsWorks && binary.BigEndian.Uint16(query[nameEnd:]) == typeA {
				reply[7] = 1
				reply = append(reply, 0xc0, headerSize, 0, typeA, 0, 1, 0, 0, 0, 0, 0, 4, 127, 0, 0, 1)
			}
			if code != dnsSilence {
				server.WriteTo(reply, from)
			}
		}
	}()
	return &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("udp", server.LocalAddr().String())
	}}
}

// withBrokenNames runs test on three nodes that know each other by name, for each way in which the name server then breaks.
func withBrokenNames(t *testing.T, test func(r *rig, mode *atomic.Int32)) {
	t.Parallel()
	for name, fault := range map[string]int32{"fails": dnsFails, "has no such name": dnsNoName, "is silent": dnsSilence} {
		t.Run("the name server "+name, func(t *testing.T) {
			t.Parallel()
			var mode atomic.Int32
			r := newRig(t, 3)
			for i := range r.cfgs {
				r.stops[i]()
				cfg := &r.cfgs[i]
				_, port, _ := net.SplitHostPort(cfg.Peer)
				cfg.AdvertisePeer, cfg.Lookup = net.JoinHostPort(cfg.Name+".verdict.test", port), nameServer(t, &mode).LookupNetIP
				r.start(i)
			}
			r.must(r.init(0))
			r.awaitReady(0, 1, 2)
			r.until(func() bool {
				kept, _ := os.ReadFile(filepath.Join(r.cfgs[0].Data, names.File))
				return bytes.Contains(kept, []byte("n1.")) && bytes.Contains(kept, []byte("n2."))
			})
			mode.Store(fault)
			test(r, &mode)
		})
	}
}

// expectNoLossForNames checks that n0 blames the name service for the others' silence.
func (r *rig) expectNoLossForNames() {
	status, err := operate[Status](r, 0, "status", nil)
	r.must(err)
	text, _ := json.Marshal(status)
	if len(status.Outages) == 0 || !status.Nodes[1].Unresolved || strings.Contains(string(text), "accept-data-loss") || strings.Contains(string(text), "salvage") {
		r.t.Fatalf("status says %s", text)
	}
	for _, o := range status.Outages {
		if o.Remedy != placement.Resolve || strings.Contains(o.Why, "down") || !strings.Contains(o.Advice, "n2 (n2.verdict.test: ") {
			r.t.Errorf("status says %+v", o)
		}
	}
	recoveries, err := operate[[]Recovery](r, 0, "recover", acceptingLoss("n1", "n2"))
	r.must(err)
	for _, x := range recoveries {
		if x.Outcome != "failed" || !strings.Contains(x.Reason, "n1.verdict.test") {
			r.t.Fatalf("recover says %+v", x)
		}
	}
	if err := r.admin(0, "salvage", SalvageRequest{Gone: []string{"n1", "n2"}}); err == nil || !strings.Contains(err.Error(), "n1.verdict.test") {
		r.t.Fatalf("the salvage says %v", err)
	}
}

// Every node runs, with its disk. n0 restarts without its kept addresses, so it neither reaches nor hears the others.
func TestNoLossIsAdvisedOrAcceptedWhileNamesDoNotResolve(t *testing.T) {
	withBrokenNames(t, func(r *rig, mode *atomic.Int32) {
		r.stops[0]()
		r.must(os.Remove(filepath.Join(r.cfgs[0].Data, names.File)))
		r.start(0)
		r.awaitMember(0)
		r.expectNoLossForNames()
		mode.Store(dnsWorks)
		r.awaitReady(0, 1, 2)
	})
}

// For all that n0 can tell, the others run at new addresses.
func TestSilenceAtAKeptAddressIsNoReasonForALoss(t *testing.T) {
	withBrokenNames(t, func(r *rig, _ *atomic.Int32) {
		for _, stop := range r.stops {
			stop()
		}
		r.start(0)
		r.awaitMember(0)
		r.expectNoLossForNames()
	})
}
