package e2e

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// A cluster is restored, loses its majority, is recovered, and is then restored from the same backup.
func TestPositionsRiseThroughARestoreThatFollowsARecovery(t *testing.T) {
	heavy(t)
	t.Parallel()
	o, path := operate(t, local.Config{Nodes: 1, Groups: 1}), filepath.Join(t.TempDir(), "backup")
	o.run("backup", path)
	o.Close()
	position := func(o operator) (term, index int64) {
		c, reply := dial(t, o.Node("n1").Addr), any(nil)
		eventually(t, "a new ID is taken", func() bool { // the latest that is allowed is the first to clear the fence
			reply = c.do("REQ", outcome.NewID(time.Now().Add(outcome.MaxLead-time.Second/2).UnixMilli(), 1, 2), "INCR", "sold")
			return verdictOf(reply) == "committed"
		})
		return reply.([]any)[2].(int64), reply.([]any)[3].(int64)
	}

	o = operate(t, local.Config{Groups: 1, Backup: path, Grace: time.Second})
	o.setPlacementApart()
	o.loseDataGroups(o.Nodes()[1:3]...)
	o.run("recover", "--yes", "--accept-data-loss", o.gone())
	lostTerm, lostIndex := position(o)
	o.Close()

	term, index := position(operate(t, local.Config{Groups: 1, Backup: path}))
	if term <= lostTerm || index <= lostIndex {
		t.Errorf("after term %d and index %d come term %d (%+d) and index %d (%+d)", lostTerm, lostIndex, term, term-lostTerm, index, index-lostIndex)
	}
}
