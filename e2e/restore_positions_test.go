package e2e

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/server"
	"github.com/tallyhoe/verdict/internal/server/backup"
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

// The backup is of a cluster whose clocks were once far ahead.
func TestARestoreResumesAboveTheBackupsTermInEveryGroup(t *testing.T) {
	t.Parallel()
	const term = 1 << 52
	o, path := operate(t, local.Config{Nodes: 1, Groups: 2}), filepath.Join(t.TempDir(), "backup")
	_, err := backup.Take(bounded(t), func(ctx context.Context, _, verb string, arg, reply any) error {
		err := o.askFirst(ctx, verb, arg, reply)
		if p, ok := reply.(*server.Piece); ok {
			p.Term = term
		}
		return err
	}, path, func(int, int) {})
	must(t, err)
	o.Close()
	for _, g := range operate(t, local.Config{Nodes: 1, Groups: 2, Backup: path}).status().Groups {
		if g.Term <= term {
			t.Errorf("group %d is back at term %d", g.ID, g.Term)
		}
	}
}
