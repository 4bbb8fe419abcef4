package readindex

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func newTable(node cluster.NodeID, start uint64) *Responders {
	return NewResponders(new(sync.Mutex), node, start, func() time.Duration { return time.Second })
}

func answer(table *Responders, check message.Body) *message.NodeCheckResp {
	reply, _ := table.Answer(&message.Message{Body: check})
	return reply.Body.(*message.NodeCheckResp)
}

// fiveVoters is a group in term 7 on nodes 1 to 5. Node 1 leads, and node 2 asks.
type fiveVoters struct {
	checks *NodeChecks
	tables [6]*Responders
	asker  Asker
	lead   message.Lead
}

func newFiveVoters() *fiveVoters {
	members, reign := cluster.Founders([]cluster.NodeID{1, 2, 3, 4, 5}), cluster.Reign{Term: 7, First: 20, Fingerprint: 9}
	g := &fiveVoters{checks: NewNodeChecks(new(sync.Mutex), 1)}
	g.asker = Asker{Responder: Responder{2, 0, 2, 7, 3}, Group: 1, Members: &members, Reign: reign, Leader: members.List[0]}
	g.lead = message.Lead{Commit: message.EntryID{Term: 7, Index: 30}, Epoch: members.Epoch, Reign: reign, Offset: time.Second, Until: 2001}
	for _, m := range members.List {
		g.tables[m.Node] = newTable(m.Node, uint64(m.Node)<<40)
		g.tables[m.Node].Set(1, Responder{m.Node, 0, m.Replica, 7, 3})
	}
	return g
}

// check has the given nodes answer a new check, and returns its number.
func (g *fiveVoters) check(nodes ...cluster.NodeID) uint64 {
	g.tables[1].SetLead(1, g.lead)
	number := g.checks.AskForRows(nodes)
	answers := map[cluster.NodeID]*message.NodeCheckResp{}
	g.checks.Send(func(to cluster.NodeID, check message.Body) { answers[to] = answer(g.tables[to], check) })
	for from, answer := range answers {
		g.checks.Receive(from, answer)
	}
	return number
}

func TestADirectReadNeedsItsLeaderAndAMajorityThatAgree(t *testing.T) {
	confirmed, declined := Confirmation{Number: 1, Commit: message.EntryID{Term: 7, Index: 30}, Stopwatch: 2000}, Confirmation{Declined: true}
	for name, c := range map[string]struct {
		change func(*fiveVoters)
		want   Confirmation
	}{
		"all is well":                    {func(*fiveVoters) {}, confirmed},
		"a voter in a later term":        {func(g *fiveVoters) { g.tables[3].Set(1, Responder{3, 0, 3, 8, 3}) }, Confirmation{}},
		"a voter in doubt":               {func(g *fiveVoters) { g.tables[3].Set(1, Responder{}) }, Confirmation{}},
		"a voter of another generation":  {func(g *fiveVoters) { g.tables[3].Set(1, Responder{3, 1, 3, 7, 3}) }, Confirmation{}},
		"a voter of other incarnations":  {func(g *fiveVoters) { g.tables[3].Set(1, Responder{3, 0, 3, 7, 4}) }, Confirmation{}},
		"another replica on its node":    {func(g *fiveVoters) { g.tables[3].Set(1, Responder{3, 0, 9, 7, 3}) }, Confirmation{}},
		"an asker that is a learner":     {func(g *fiveVoters) { g.asker.Members.List[1].Learner = true }, Confirmation{}},
		"a leader that has stopped":      {func(g *fiveVoters) { g.tables[1].Set(1, Responder{}) }, declined},
		"a leader of other incarnations": {func(g *fiveVoters) { g.tables[1].Set(1, Responder{1, 0, 1, 7, 4}) }, declined},
		"a leader without an index":      {func(g *fiveVoters) { g.lead = message.Lead{} }, declined},
		"an index of another term":       {func(g *fiveVoters) { g.lead.Commit.Term++ }, declined},
		"a leader with other members":    {func(g *fiveVoters) { g.lead.Epoch++ }, declined},
		"a leader of another history":    {func(g *fiveVoters) { g.lead.Reign.Fingerprint++ }, declined},
		"a key that is due":              {func(g *fiveVoters) { g.lead.Until-- }, declined},
	} {
		g := newFiveVoters()
		c.change(g)
		if got := g.checks.Confirm(&g.asker, g.check(1, 3)); got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}

func TestADirectReadCountsNoAnswerToAnEarlierCheck(t *testing.T) {
	for _, later := range [][]cluster.NodeID{{1}, {3, 4, 5}} {
		g := newFiveVoters()
		first := g.check(1, 3, 4, 5)
		second := g.check(later...)
		if got := g.checks.Confirm(&g.asker, second); got != (Confirmation{}) {
			t.Errorf("%v alone gave %+v", later, got)
		}
		if got := g.checks.Confirm(&g.asker, first); got.Number != first {
			t.Errorf("%v: the first check gave %+v", later, got)
		}
	}
}

func TestAnAnswerHasOnlyTheRowsThatHaveChanged(t *testing.T) {
	table := newTable(1, 1)
	for g := range cluster.GroupID(1024) {
		table.Set(g, Responder{Replica: 1, Term: 2})
	}
	first := answer(table, &message.NodeCheck{WantsRows: true})
	table.SetLead(5, message.Lead{Epoch: 1})
	second := answer(table, &message.NodeCheck{WantsRows: true, Have: first.Version})
	third := answer(table, &message.NodeCheck{WantsRows: true, Have: second.Version})
	if len(first.Rows) != 1024 || len(second.Rows) != 1 || len(third.Rows) != 0 {
		t.Errorf("the answers had %d, %d and %d rows", len(first.Rows), len(second.Rows), len(third.Rows))
	}
}

// Checks and answers are lost, repeated and reordered, and two processes answer for one node.
func TestACopyOfATableIsAlwaysOneThatItsNodeHasHad(t *testing.T) {
	const groups = 6
	for seed := range uint64(200) {
		dice := rand.New(rand.NewPCG(seed, 0))
		checks, tables := NewNodeChecks(new(sync.Mutex), 1), []*Responders{newTable(1, 1<<40), newTable(1, 2<<40)}
		var sent []message.Body
		var answers []*message.NodeCheckResp
		terms, had, serving := [2][groups]uint64{}, map[message.TableVersion][groups]uint64{}, 0
		recent := func(n int) int { return max(n-1-dice.IntN(3), 0) }
		for step := range uint64(300) {
			switch roll := dice.IntN(21); {
			case roll < 5:
				g := dice.IntN(groups)
				terms[serving][g] = step + 1
				tables[serving].Set(cluster.GroupID(g), Responder{Term: step + 1})
			case roll < 10:
				checks.AskForRows([]cluster.NodeID{1})
				checks.Send(func(_ cluster.NodeID, check message.Body) { sent = append(sent, check) })
			case roll < 15 && len(sent) > 0:
				answers = append(answers, answer(tables[serving], sent[recent(len(sent))]))
				had[tables[serving].version] = terms[serving]
			case roll < 20 && len(answers) > 0:
				checks.Receive(1, answers[recent(len(answers))])
			case roll == 20:
				serving = 1 - serving
			}
			var got [groups]uint64
			table := &checks.peer(1).table
			for g, row := range table.rows {
				if row != nil {
					got[g] = row.Term
				}
			}
			if got != had[table.version] {
				t.Fatalf("seed %d, step %d: the copy has %v, and that version had %v", seed, step, got, had[table.version])
			}
		}
		if checks.peer(1).table.number == 0 {
			t.Fatalf("seed %d: no answer was taken", seed)
		}
	}
}
