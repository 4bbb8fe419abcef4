package readindex

import (
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/quota"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// Responders is a node's table of what each of its replicas would say of itself, and answers checks by that.
// A group's row is its [Responder] and, at a leader, its read index.
//
// Invariants:
//  1. No edition is used twice, by this start or (but for a chance of 2^-40) by any other.
//  2. A row's read index, if it has one, covers every entry that its leader has applied or told anyone to be committed.
type Responders struct {
	mu      quota.Lock
	self    cluster.NodeID
	steady  func() time.Duration
	edition uint64 // rises with each change to a responder

	version message.TableVersion // rises with each change to a row
	rows    []message.Row
	changed []uint64       // for each row, the version's Changes when it last changed
	places  map[uint64]int // of the rows, by group
}

// NewResponders returns those of a start, which answer for no group. The first edition must be random.
// steady reads the clock by which the node's stopwatches run.
func NewResponders(mu quota.Lock, self cluster.NodeID, edition uint64, steady func() time.Duration) *Responders {
	edition = edition>>1 + 1
	return &Responders{mu: mu, self: self, steady: steady, edition: edition, version: message.TableVersion{Start: edition}, places: map[uint64]int{}}
}

// change returns g's row, and counts it as changed.
func (rs *Responders) change(g cluster.GroupID) *message.Row {
	i, ok := rs.places[uint64(g)]
	if !ok {
		i = len(rs.rows)
		rs.places[uint64(g)], rs.rows, rs.changed = i, append(rs.rows, message.Row{Group: g}), append(rs.changed, 0)
	}
	rs.version.Changes++
	rs.changed[i] = rs.version.Changes
	return &rs.rows[i]
}

// Set replaces g's responder. Call it before any message of the same turn leaves the node.
func (rs *Responders) Set(g cluster.GroupID, r Responder) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	row := rs.change(g)
	row.Generation, row.Replica, row.Term, row.Digest = r.Generation, r.Replica, r.Term, r.Digest
	rs.edition++
}

// SetLead replaces g's read index. Call it before anything is done with a later commit index.
func (rs *Responders) SetLead(g cluster.GroupID, lead message.Lead) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.change(g).Lead = lead
}

// Answer returns the reply to m, if that is a node check, or [Responder.Answer] has one.
func (rs *Responders) Answer(m *message.Message) (reply message.Message, ok bool) {
	switch check := m.Body.(type) {
	case *message.NodeCheck:
		return message.Message{From: rs.self, Route: message.Direct(m.From), Body: rs.answerNode(check)}, true
	case *message.LeaderCheck:
		rs.mu.Lock()
		defer rs.mu.Unlock()
		i, known := rs.places[uint64(m.Group)]
		if !known {
			return reply, false
		}
		row := &rs.rows[i]
		r := Responder{rs.self, row.Generation, row.Replica, row.Term, row.Digest}
		reply, ok = r.Answer(m)
		if ok {
			reply.Body.(*message.LeaderCheckResp).Edition = rs.edition
		}
	}
	return reply, ok
}

func (rs *Responders) answerNode(check *message.NodeCheck) *message.NodeCheckResp {
	answer := &message.NodeCheckResp{NodeCheck: *check}
	if check.WantsRows {
		answer.Steady = rs.steady()
	}
	rs.mu.Lock()
	defer rs.mu.Unlock()
	answer.Edition = rs.edition
	if check.WantsRows {
		answer.Version, answer.Rows = rs.version, rs.rowsSince(check.Have)
	}
	return answer
}

func (rs *Responders) rowsSince(have message.TableVersion) []message.Row {
	if have == rs.version {
		return nil
	}
	if have.Start != rs.version.Start {
		have.Changes = 0
	}
	n := 0
	for _, changed := range rs.changed {
		if changed > have.Changes {
			n++
		}
	}
	rows := make([]message.Row, 0, n)
	for i, changed := range rs.changed {
		if changed > have.Changes {
			rows = append(rows, rs.rows[i])
		}
	}
	return rows
}
