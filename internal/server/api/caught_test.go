package api

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

func TestWritesWithIDsThatAnElectionCatchesUnreadAreReadWithoutCredit(t *testing.T) {
	const writes = 200
	r := startNarrow(t)
	r.stall("a", true)
	var commands []string
	for i := range writes {
		commands = append(commands, fmt.Sprint("REQ ", outcome.NewID(time.Now().UnixMilli(), 0, uint64(i)<<2), " INCR a"))
	}
	r.dial().flood(times(writes, "INCR a")...)
	r.waitUnread(1)
	plain := r.get(&r.submitted)
	r.dial().flood(commands...)
	r.waitUnread(2)

	// The timeout is not in the map, where it would raise the credit.
	m := *testMap()
	m.Groups = append([]cluster.Group(nil), m.Groups...)
	m.Groups[cluster.GroupOf(cluster.Slot([]byte("a")), testGroups)].Term++
	r.elect(&m, 3*time.Second)
	eventually(t, "all but the plain writes are submitted", func() bool { return r.get(&r.submitted) == plain+writes })
	r.stall("a", false)
}

// elect has the server hear of m's leaders, with an election timeout that is not in the map.
func (r *rig) elect(m *cluster.Map, timeout time.Duration) {
	r.ElectionTimeout = timeout
	r.Adopt(m)
}
