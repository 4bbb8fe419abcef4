package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

// A reply of over 4 MiB reaches a node without a replica in pieces. Each value must arrive in its place.
func TestALargeReplyIsWholeAtEveryNode(t *testing.T) {
	heavy(t)
	t.Parallel()
	untimed(t)
	c := startCluster(t, local.Config{Nodes: 6, Groups: 1})
	conn, mget := dial(t, c.Nodes()[0].Addr), []any{"MGET"}
	var values []string
	for i := range 12 {
		values, mget = append(values, strings.Repeat(fmt.Sprintf("%02d-", i), 300_001+i)), append(mget, fmt.Sprint("{A}", i))
		conn.commit(newID(), "SET", mget[i+1], values[i])
	}
	for _, n := range c.Nodes() {
		got, _ := dial(t, n.Addr).served(mget...).([]any)
		if len(got) != len(values) {
			t.Fatalf("%s gave %d values", n.Name, len(got))
		}
		for i := range values {
			if fmt.Sprintf("%s", got[i]) != values[i] {
				t.Errorf("%s gave a wrong value %d", n.Name, i)
			}
		}
	}
}
