package readindex

import (
	"math"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// This file confirms direct reads: those that a replica serves for its own node after one round trip, whether or not it leads.
//
// The node keeps a copy of each peer's [Responders], which the answers to its checks bring up to date. A read is
// confirmed once, in answers to checks that were sent after it arrived:
//
//   - the leader of a term has named its commit index and its members, and
//   - a majority of those members has been trusted, and in that term.
//
// By the second, no later leader had been elected when the read arrived. By the first, the index covers all that this
// leader and the earlier ones had committed by then. The answers may have been made in any order. See journal 520.

// A tableCopy is a peer's rows, as they were when it answered the check with the given number.
type tableCopy struct {
	number  uint64
	version message.TableVersion
	steady  time.Duration
	rows    []*message.Row // by group
}

// take brings the copy up to an answer, and reports whether it could. It drops one that is out of order.
func (t *tableCopy) take(answer *message.NodeCheckResp) bool {
	whole := answer.Have.Start != answer.Version.Start
	sameStart := t.version.Start == answer.Version.Start
	switch {
	case !answer.WantsRows || answer.Number <= t.number:
		return false
	case sameStart && answer.Version.Changes < t.version.Changes:
		return false
	case whole:
		clear(t.rows)
	case !sameStart || t.version.Changes < answer.Have.Changes:
		return false
	}
	for i := range answer.Rows {
		row := &answer.Rows[i]
		if missing := int(row.Group) + 1 - len(t.rows); missing > 0 {
			t.rows = append(t.rows, make([]*message.Row, missing)...)
		}
		if t.rows[row.Group] == nil {
			t.rows[row.Group] = new(message.Row)
		}
		*t.rows[row.Group] = *row
	}
	t.number, t.version, t.steady = answer.Number, answer.Version, answer.Steady
	return true
}

// agreeing returns m's row, if that has the asker's generation, term and incarnations. Otherwise it returns nil.
// A process that has been replaced has other incarnations than any replica that knows of its replacement.
func (t *tableCopy) agreeing(a *Asker, m cluster.Member) *message.Row {
	if int(a.Group) >= len(t.rows) {
		return nil
	}
	row := t.rows[a.Group]
	if row == nil || row.Replica != m.Replica || row.Generation != a.Generation || row.Term != a.Term || row.Digest != a.Digest {
		return nil
	}
	return row
}

// An Asker is a trusted replica that has direct reads.
type Asker struct {
	Responder
	Group   cluster.GroupID
	Members *cluster.Members
	Reign   cluster.Reign // the latest that it has applied
	Leader  cluster.Member

	// If it leads:
	Lead   message.Lead
	Steady time.Duration
}

// A Confirmation serves the reads that arrived before the check with the given number was sent. The zero value serves none yet.
type Confirmation struct {
	Number    uint64
	Commit    message.EntryID
	Stopwatch int64 // the leader's reading

	Declined bool // the leader has answered, but not with an index that the asker can use
}

// Confirm returns what the answers to the check with the given number, and to later ones, confirm for a.
func (c *NodeChecks) Confirm(a *Asker, number uint64) Confirmation {
	c.mu.Lock()
	defer c.mu.Unlock()
	lead, steady, answered := a.Lead, a.Steady, uint64(math.MaxUint64)
	if a.Leader.Replica != a.Replica {
		table := &c.peer(a.Leader.Node).table
		if table.number < number {
			return Confirmation{}
		}
		row := table.agreeing(a, a.Leader)
		if row == nil {
			return Confirmation{Declined: true}
		}
		lead, steady, answered = row.Lead, table.steady, table.number
	}
	stopwatch := (lead.Offset + steady).Milliseconds()
	expiring := lead.Until != 0 && stopwatch >= lead.Until
	if lead.Commit.Term != a.Term || lead.Epoch != a.Members.Epoch || !lead.Reign.Same(a.Reign) || expiring {
		return Confirmation{Declined: true}
	}
	answered = min(answered, c.answeredByMajority(a), c.sent)
	if answered < number {
		return Confirmation{}
	}
	return Confirmation{Number: answered, Commit: lead.Commit, Stopwatch: stopwatch}
}

// answeredByMajority returns the latest check after which a majority has agreed with a.
func (c *NodeChecks) answeredByMajority(a *Asker) uint64 {
	agreed := func(m cluster.Member) uint64 {
		if m.Replica == a.Replica {
			return math.MaxUint64
		}
		if table := &c.peer(m.Node).table; table.agreeing(a, m) != nil {
			return table.number
		}
		return 0
	}
	c.votes = c.votes[:0]
	for vote := range cluster.Votes(*a.Members, agreed) {
		c.votes = append(c.votes, vote)
	}
	slices.Sort(c.votes)
	return c.votes[(len(c.votes)-1)/2]
}
