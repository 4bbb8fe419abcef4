package server

import (
	"context"
	"net"
	"net/netip"
	"testing"
)

// --join is one name with a record for each node, and all nodes have one port. The first record is the emptied node's own.
func TestAnEmptiedNodeJoinsThroughAnyRecordOfAName(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	_, port, _ := net.SplitHostPort(r.cfgs[0].Peer)
	var records []netip.Addr
	for i := range r.cfgs {
		r.stops[i]()
		records = append(records, netip.AddrFrom4([4]byte{127, 0, 0, byte(1 + i)}))
		r.cfgs[i].Peer = net.JoinHostPort(records[i].String(), port)
		r.start(i)
	}
	r.must(r.init(0))
	r.awaitReady(0, 1, 2)

	r.stops[0]()
	r.cfgs[0].Data, r.cfgs[0].Join = t.TempDir(), []string{"all.verdict.test:" + port}
	r.cfgs[0].Lookup = func(context.Context, string, string) ([]netip.Addr, error) { return records, nil }
	r.start(0)
	r.awaitReady(0)
}
