package feed

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// A trio is a group whose third replica alone has the change of entry 2. The others have restarted since.
type trio struct {
	servers [4]*Server // by node
	members cluster.Members
	paused  cluster.NodeID
	network []func()
	now     time.Duration
}

func newTrio() *trio {
	g := new(trio)
	for node := cluster.NodeID(1); node <= 3; node++ {
		g.members.List = append(g.members.List, cluster.Member{Node: node})
		g.restart(node, 2)
	}
	g.restart(3, 1)
	g.servers[3].Record(outcome.Position{Index: 2}, effect.Delete, []byte("seat"), kv.Key{})
	g.servers[3].Reach(After(2))
	return g
}

func (g *trio) restart(node cluster.NodeID, applied uint64) {
	g.servers[node] = NewServer(New(newBudget(1<<20, 1), kv.Heap, After(applied)), func(to cluster.NodeID, body message.Body) {
		if to == g.paused {
			return
		}
		g.network = append(g.network, func() {
			if request, asks := body.(*message.FeedRequest); asks {
				g.servers[to].Give(node, request)
			} else {
				g.servers[to].Take(node, body.(*message.FeedReply))
			}
		})
	})
}

func (g *trio) run(timeouts int) {
	for range 4 * timeouts {
		g.now += time.Second / 4
		for _, m := range g.members.List {
			g.servers[m.Node].Announce(m.Node, g.members, g.now, time.Second)
			g.servers[m.Node].Fetch(m.Node, g.members, g.now, time.Second)
		}
		for ; len(g.network) > 0; g.network = g.network[1:] {
			g.network[0]()
		}
	}
}

func (g *trio) read(node cluster.NodeID) Status {
	q := command.NewPage(nil, command.Changes, command.Page{WholeGroup: true, Cursor: After(1).Index})
	q.SetLimit(1 << 16)
	return Page(g.servers[node].Answer(nil, q).First().Value).Status()
}

// await reads at the first replica so many times, a timeout apart, until it has an answer.
func (g *trio) await(reads int) (s Status) {
	for s = g.read(1); s == Fetching && reads > 0; s, reads = g.read(1), reads-1 {
		g.run(1)
	}
	return s
}

func TestAReplicaThatIsSilentOrBehindMayStillHaveTheChanges(t *testing.T) {
	for _, paused := range []cluster.NodeID{3, 0} {
		g := newTrio()
		g.restart(1, 3)
		g.paused = paused
		if s := g.await(20); s != Fetching {
			t.Errorf("with node %d paused, the status is %v", paused, s)
		}
		g.paused = 0
		g.servers[3].Reach(After(3))
		if s := g.await(20); s != Complete {
			t.Errorf("afterwards it is %v", s)
		}
	}
}

func TestAReaderWaitsForADeadReplicaOnlyUntilItIsReplaced(t *testing.T) {
	ends := map[string]func(*trio){
		"removed":         func(g *trio) { g.members.List = g.members.List[:2] },
		"started, empty,": func(g *trio) { g.restart(3, 2); g.paused = 0 },
	}
	for name, end := range ends {
		for _, pause := range []int{0, 1, 1000} {
			g := newTrio()
			g.paused = 3
			g.await(5)
			g.run(pause)
			end(g)
			if s := g.await(5); s != Trimmed {
				t.Errorf("it was %s %d timeouts after a read, and the status is %v", name, pause, s)
			}
		}
	}
}

func TestACursorInUseOutlivesTheReplicaThatServedIt(t *testing.T) {
	g := newTrio()
	g.read(3)
	g.run(2)
	g.restart(3, 2)
	if s := g.await(20); s != Complete {
		t.Errorf("the status is %v", s)
	}
}

func TestNoPauseOfAReplicaTrimsTheChangesThatItKeeps(t *testing.T) {
	g := newTrio()
	g.restart(1, 3)
	g.paused = 3
	during := g.await(500)
	g.paused = 0
	g.servers[3].Reach(After(3))
	g.run(10)
	if after := g.await(20); during != Fetching || after != Complete {
		t.Errorf("the status is %v during the pause, and %v after it", during, after)
	}
}

func TestAChangeOfMembersSkipsNoneOfThem(t *testing.T) {
	g := newTrio()
	g.read(1)
	g.servers[1].Fetch(1, g.members, g.now, time.Second) // asks the second
	g.members.List = slices.Delete(g.members.List, 1, 2)
	if s := g.await(20); s != Complete {
		t.Errorf("the status is %v", s)
	}
}

func TestAReplicaAsksAgainAfterASnapshot(t *testing.T) {
	g := newTrio()
	g.servers[1].want(After(0)) // which none has
	g.run(3)
	g.servers[3].Reach(After(3))
	g.servers[1].Restart(After(3))
	if s := g.await(20); s != Complete {
		t.Errorf("the status is %v", s)
	}
}
