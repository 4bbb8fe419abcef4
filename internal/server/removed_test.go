package server

import (
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A node was removed while it was down, and its name has been added again. It asks for news.
func TestARemovedNodeIsSentTheMapThoughItsNameIsInUseAgain(t *testing.T) {
	r := newRig(t, 2)
	r.must(r.init(0))
	m := ask[*cluster.Map](r, 0, "map", nil)
	removed := m.Nodes[1]
	removed.ID, removed.Peer = m.LastNode+1, "127.0.0.1:1" // any ID that the map does not list
	arg, err := Encode(application{Node: removed})
	r.must(err)
	text, err := r.peer.Call(r.ctx, r.cfgs[0].Peer, "join", arg)
	r.must(err)
	if strings.Contains(string(text), `"refusal"`) || !strings.Contains(string(text), `"map"`) {
		t.Errorf("got %s", text)
	}
}
