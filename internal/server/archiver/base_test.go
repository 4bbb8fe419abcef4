package archiver

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhoe/verdict/internal/core/archive"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/server"
)

// A slowNode has two groups, gives no entries, and never ends a copy.
type slowNode struct {
	mu          sync.Mutex
	applied     uint64        // in both groups
	oldest      [2]uint64     // entry after which each group's log has all
	asked       archive.Tails // for the entries after these, last
	begun, open int           // copies
}

func (n *slowNode) with(f func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	f()
}

func (n *slowNode) ask(ctx context.Context, _, verb string, arg, reply any) error {
	switch verb {
	case "status":
		*reply.(*server.Status) = server.Status{
			Level: cluster.NewestLevel, Nodes: []server.NodeStatus{{Node: cluster.Node{ID: 1, Name: "n1", Addr: "n1"}, Up: true}},
			Groups: []server.GroupStatus{{ID: 0, Voters: []string{"n1"}}, {ID: 1, Voters: []string{"n1"}}},
		}
	case "archive-cut":
		found := reply.(*server.ArchiveFindings)
		found.Addrs = map[cluster.NodeID]string{1: "n1"}
		n.with(func() {
			for g := range cluster.GroupID(2) {
				follows := arg.(server.ArchiveSurvey).Read[g].Index >= n.oldest[g]
				found.Holdings = append(found.Holdings, archive.Holding{Node: 1, Group: g, Applied: message.EntryID{Term: 1, Index: n.applied}, Leads: true, Follows: follows})
			}
		})
	case "archive-read":
		n.with(func() { n.asked = arg.(server.ArchiveRead).After })
	case "backup":
		if ctx.Err() == nil {
			n.with(func() { n.begun, n.open = n.begun+1, n.open+1 })
			<-ctx.Done()
			n.with(func() { n.open-- })
		}
		return ctx.Err()
	}
	return nil
}

func TestAGapEndsTheBaseAndTheBacklogAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, store := &slowNode{applied: 10, oldest: [2]uint64{1, 1}}, Folder(t.TempDir())
		ctx, stop := context.WithCancel(t.Context())
		ended := make(chan error)
		go func() {
			ended <- Run(ctx, Config{Store: store, Ask: n.ask, Every: time.Second, BaseEvery: time.Hour, Keep: time.Hour, Logger: slog.New(slog.DiscardHandler)})
		}()
		expect := func(after time.Duration, bases int, read uint64) {
			t.Helper()
			time.Sleep(after)
			n.with(func() {
				if n.begun != bases || n.open != 1 {
					t.Errorf("%d copies were begun, and %d are open; want %d and 1", n.begun, n.open, bases)
				}
				if n.asked[0].Index != read || n.asked[1].Index != read {
					t.Errorf("it reads after %v, want %d in both groups", n.asked, read)
				}
			})
			if files, _ := store.List(ctx); len(files) != 1 {
				t.Errorf("the store has %q, want one unfinished base", files)
			}
		}
		expect(time.Second, 1, 10)
		n.with(func() { n.applied = 500 })
		expect(time.Minute, 1, 10)
		n.with(func() { n.oldest[1] = 100 })
		expect(2*time.Second, 2, 500)
		stop()
		must(t, <-ended)
	})
}
