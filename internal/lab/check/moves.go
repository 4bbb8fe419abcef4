package check

import (
	"cmp"
	"encoding/binary"
	"slices"
)

// A move is an event as Porcupine gets it: for some of its keys, with times
// reduced to ranks.
type move struct {
	*event
	action *action

	// One move returned before another was called if its end is below the other's start.
	start, end int

	after  *move // must come first, by their connection's order, though they overlap
	isNext bool  // some move has this one as its after
}

// prepare returns fresh moves, sorted by start, without those that add nothing
// to the search but its length. They must come in the order of their calls.
func prepare(given []*move, ordered bool) []*move {
	moves := make([]*move, 0, len(given))
	expiring := slices.ContainsFunc(given, func(m *move) bool {
		return slices.ContainsFunc(m.action.updates, func(u update) bool { return u.n > 0 && u.kind != add })
	})
	for _, m := range given {
		moves = append(moves, &move{event: m.event, action: m.action})
		if a := m.action; expiring && m.ret == never && len(a.updates) == 1 && a.updates[0].kind >= add {
			// What an open INCR or APPEND leaves depends on whether the key had expired.
			moves = append(moves, &move{event: m.event, action: &action{keys: a.keys, tests: []test{{}}, least: 1, most: 1}})
		}
	}
	rank(moves)
	if ordered {
		chain(moves)
	}
	// Porcupine tries moves in the order given, and those that returned first
	// tend to have happened first.
	slices.SortStableFunc(moves, func(a, b *move) int { return cmp.Or(cmp.Compare(a.start, b.start), cmp.Compare(a.ret, b.ret)) })
	return withoutImplied(moves)
}

// rank gives the same start to calls with no return between them.
func rank(moves []*move) {
	byReturn := slices.SortedFunc(slices.Values(moves), func(a, b *move) int { return cmp.Compare(a.ret, b.ret) })
	now := 0
	for _, m := range moves {
		if byReturn[0].ret < m.call {
			for ; byReturn[0].ret < m.call; byReturn = byReturn[1:] {
				byReturn[0].end = now
			}
			now++
		}
		m.start = now
	}
	for _, m := range byReturn {
		m.end = now
		if m.ret == never {
			m.end = endless
		}
	}
}

func chain(moves []*move) {
	last := map[uint32]*move{}
	for _, m := range moves {
		if !m.ordered {
			continue
		}
		if before := last[m.op.Conn]; before != nil && before.end >= m.start {
			m.after, before.isNext = before, true
		}
		last[m.op.Conn] = m
	}
}

// withoutImplied drops each move that changes nothing, if another with the
// same result lies within it: it can always go right beside that one. This is
// what makes a hot key searchable, whose events are mostly reads and lost holds.
func withoutImplied(moves []*move) []*move {
	type kept struct{ index, start, end int }
	tightest := map[string]kept{}
	var signature []byte
	for i, m := range slices.Backward(moves) {
		if len(m.action.updates) > 0 || m.action.parts != nil || m.after != nil || m.isNext || m.end == endless {
			continue
		}
		signature = m.action.appendSignature(signature[:0])
		other, ok := tightest[string(signature)]
		if ok && other.end <= m.end {
			moves[i] = nil
			continue
		}
		if ok && other.start == m.start {
			moves[other.index] = nil
		}
		tightest[string(signature)] = kept{i, m.start, m.end}
	}
	return slices.DeleteFunc(moves, func(m *move) bool { return m == nil })
}

func (a *action) appendSignature(b []byte) []byte {
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(a.least)), uint64(a.most))
	for _, t := range a.tests {
		b = binary.AppendUvarint(append(b, byte(t.kind)), uint64(a.keys[t.key]))
		b = binary.AppendVarint(b, t.n)
		b = append(binary.AppendUvarint(b, uint64(len(t.value))), t.value...)
	}
	return b
}
