package kv

import (
	"maps"
	"math/big"
	"regexp"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// A model is the state machine said plainly, on Go maps.
type model struct {
	keys               map[string]modelKey
	outcomes           map[outcome.ID]modelOutcome
	time, floor, fence int64
	version            uint64
	full               bool
}

type modelKey struct {
	value    string
	version  uint64
	deadline int64
}

type modelOutcome struct {
	hash command.Hash
	outcome.Outcome
}

func newModel() *model {
	return &model{keys: map[string]modelKey{}, outcomes: map[outcome.ID]modelOutcome{}}
}

func (m *model) clone() *model {
	c := *m
	c.keys, c.outcomes = maps.Clone(m.keys), maps.Clone(m.outcomes)
	return &c
}

func (m *model) begin(at Stamp) {
	m.time, m.floor, m.full = max(m.time, at.Time), max(m.floor, at.Floor), at.Full
	maps.DeleteFunc(m.keys, func(_ string, k modelKey) bool { return k.deadline != 0 && k.deadline <= m.time })
}

func (m *model) reopen(now int64) {
	m.begin(Stamp{Time: now, Full: m.full})
	m.fence = m.time + 61_000
	m.version = max(m.version, uint64(m.time+1000)*1000)
}

func (m *model) lookup(id outcome.ID, h command.Hash) (outcome.Outcome, bool) {
	known, ok := m.outcomes[id]
	switch {
	case id.Time() < m.floor, !ok && id.Time() < m.fence:
		return outcome.Outcome{Status: outcome.Expired}, true
	case ok && h != 0 && known.hash != 0 && h != known.hash:
		return outcome.Outcome{Status: outcome.Reused}, true
	case !ok && id.Time() > m.time+60_000:
		return outcome.Outcome{Status: outcome.Ahead}, true
	}
	return known.Outcome, ok
}

// apply is State.Apply, or State.Reject if there is a reason.
func (m *model) apply(id outcome.ID, w command.Write, at outcome.Position, why outcome.Reason) (outcome.Outcome, bool) {
	o, ok := m.lookup(id, w.Hash())
	switch {
	case ok:
		return o, false
	case why != 0:
		o = outcome.Refusal(why)
	case w.Kind() == command.Void:
		o = outcome.Refusal(w.Reason())
	case w.Kind() == command.Change:
		o = outcome.Outcome{Status: outcome.Committed, Position: at, Result: value.Head{Kind: value.OK}}
	default:
		o = outcome.Outcome{Status: outcome.Committed, Position: at, Result: m.txn(w)}
	}
	m.outcomes[id] = modelOutcome{w.Hash(), o}
	return o, true
}

// txn works on a draft of the keys, and keeps it only if all goes well.
func (m *model) txn(w command.Write) value.Head {
	for step := range w.Steps() {
		if (step.Op == command.Set || step.Op == command.Expire) && !sum(m.time, step.N).IsInt64() {
			return value.Head{Kind: value.Overflow}
		}
	}
	draft, total := &model{keys: maps.Clone(m.keys), time: m.time, version: m.version}, int64(0)
	for step := range w.Steps() {
		before, existed := m.keys[string(step.Key)]
		if step.Op.IsCondition() {
			if holds(step, before, existed) {
				continue
			} else if w.Reply() == command.ReplyOK {
				return value.Head{Kind: value.Nil}
			}
			return value.Head{Kind: value.Integer}
		}
		r := draft.effect(step)
		if r.Kind != value.Integer {
			return r
		}
		after, exists := draft.keys[string(step.Key)]
		if m.full && exists && (!existed || len(after.value) > len(before.value)) {
			return value.Head{Kind: value.OutOfMemory}
		}
		total += r.N
	}
	m.keys, m.version = draft.keys, draft.version
	return map[command.Reply]value.Head{
		command.ReplyOK:   {Kind: value.OK},
		command.ReplyFlag: {Kind: value.Integer, N: 1},
		command.ReplySum:  {Kind: value.Integer, N: total},
	}[w.Reply()]
}

func holds(step command.Step, k modelKey, exists bool) bool {
	return map[command.Op]bool{
		command.IfAbsent:  !exists,
		command.IfPresent: exists,
		command.IfEqual:   exists && k.value == string(step.Value),
		command.IfVersion: k.version == uint64(step.N),
	}[step.Op]
}

var integer = regexp.MustCompile(`^(0|-?[1-9][0-9]{0,18})$`)

func (m *model) effect(step command.Step) value.Head {
	k, exists := m.keys[string(step.Key)]
	result := value.Head{Kind: value.Integer, N: 1}
	switch {
	case step.Op == command.Set:
		if k.value = string(step.Value); step.N == command.Forever {
			k.deadline = 0
		} else if step.N != command.KeepTTL {
			k.deadline = m.time + step.N
		}
	case step.Op == command.Add:
		n := new(big.Int)
		if exists && !integer.MatchString(k.value) {
			return value.Head{Kind: value.NotInteger}
		} else if exists {
			n.SetString(k.value, 10)
		}
		if !n.IsInt64() {
			return value.Head{Kind: value.NotInteger}
		}
		if n = sum(n.Int64(), step.N); !n.IsInt64() {
			return value.Head{Kind: value.Overflow}
		}
		k.value, result.N = n.String(), n.Int64()
	case step.Op == command.Append:
		if k.value += string(step.Value); len(k.value) > command.MaxValue {
			return value.Head{Kind: value.TooLarge}
		}
		result.N = int64(len(k.value))
	case !exists, step.Op == command.Persist && k.deadline == 0:
		return value.Head{Kind: value.Integer}
	case step.Op == command.Delete, step.Op == command.Expire && step.N <= 0:
		delete(m.keys, string(step.Key))
		return result
	case step.Op == command.Expire:
		k.deadline = m.time + step.N
	case step.Op == command.Persist:
		k.deadline = 0
	}
	m.version++
	k.version = m.version
	m.keys[string(step.Key)] = k
	return result
}

func sum(a, b int64) *big.Int { return new(big.Int).Add(big.NewInt(a), big.NewInt(b)) }

func (m *model) read(q command.Query, asOf int64) (items command.Items) {
	for key := range q.Keys() {
		k := m.keys[string(key)]
		item := command.Item{Version: k.version, Size: uint64(len(k.value))}
		if k.deadline != 0 {
			item.TTL = max(1, k.deadline-max(asOf, m.time))
		}
		if k.version == 0 {
			item.NextVersion = m.version + 1
		}
		if q.Kind() == command.Values {
			item.Value = []byte(k.value)
		}
		items = items.With(item)
	}
	return items
}

func (m *model) nextExpiry() (next int64) {
	for _, k := range m.keys {
		if k.deadline != 0 && (next == 0 || k.deadline < next) {
			next = k.deadline
		}
	}
	return next
}
