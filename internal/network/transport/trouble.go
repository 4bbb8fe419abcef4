package transport

import (
	"log/slog"
	"regexp"
	"slices"
	"sync"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// maxReasons is how many different failures are logged between two connections to a peer.
const maxReasons = 8

// localEnd is the part of a socket's error that differs at each dial.
var localEnd = regexp.MustCompile(`\S+->`)

// A trouble logs why a peer cannot be reached: each reason once, until a dial works.
type trouble struct {
	log  *slog.Logger
	node cluster.NodeID
	addr string

	mu      sync.Mutex
	reasons []string
}

// note takes the result of a dial on any of the peer's lanes.
func (t *trouble) note(err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if err == nil {
		if len(t.reasons) > 0 {
			t.log.Info("connected to a peer again", "node", t.node, "addr", t.addr)
		}
		t.reasons = nil
		return
	}
	reason := localEnd.ReplaceAllString(err.Error(), "")
	if len(t.reasons) < maxReasons && !slices.Contains(t.reasons, reason) {
		t.reasons = append(t.reasons, reason)
		t.log.Warn("cannot connect to a peer", "node", t.node, "addr", t.addr, "err", reason)
	}
}
