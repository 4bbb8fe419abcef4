package e2e

import (
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/lease"
)

// The large write has all of the proxy's credit for longer than a lease.
// A busy machine may end a lease too, but not every time. Each try has a new proxy, which has earned no credit.
func TestASlowDiskEndsNoLeaseBehindALargeWriteAtAProxy(t *testing.T) {
	if !local.CanSlowDisks() {
		t.Skip("this machine cannot slow a disk")
	}
	t.Parallel()
	c := startCluster(t, local.Config{Nodes: 1, Groups: 1, SlowDisks: true})
	eventually(t, "a plain write outwaits a large one", func() bool {
		conn := dial(t, startSidecar(t, c).addr)
		conn.expectInTime("OK", "SET", "{s}seat", "free")
		defer c.Nodes()[0].SlowDisk(2 * lease.Bound)()
		replies := typedReplies(conn, [][]any{{"SET", "{s}plan", strings.Repeat("x", 1<<20)}, {"MULTI"}, {"SET", "{s}seat", "ann"}, {"EXEC"}})
		large, small := replies[0].Value, replies[3].Value
		if isLate(large) || isLate(small) {
			t.Log("got", large, "and", small)
			return false
		}
		same(t, []any{large, small}, "[OK [OK]]")
		return true
	})
}
