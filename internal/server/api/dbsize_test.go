package api

import (
	"slices"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// Two old cluster clients send no handshake, and add up what every master says.
func TestASizeThatMayBeAddedUpIsRefusedWithoutAHandshake(t *testing.T) {
	r := start(t)
	r.dial().expect("SET seat ann", "OK")
	r.editMap(func(m *cluster.Map) {
		m.Nodes = append(slices.Clone(m.Nodes), cluster.Node{ID: 3, Addr: "127.0.0.1:7003", Peer: "127.0.0.1:8003"})
		m.Groups[0].Leader = 3
	})
	if reply := r.dial().do("DBSIZE"); !strings.HasPrefix(reply, "-ERR") {
		t.Errorf("one master of several says %s", reply)
	}
}
