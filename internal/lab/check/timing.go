package check

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/history"
)

// A noted op is one that is judged against the faults, once all slots are done.
// It holds on to none of its part's memory.
type noted struct {
	span
	held      span // the part in which it had been sent, and had no verdict
	node      string
	conn, seq uint32
	group     int64
	proposal  bool
	text      string
}

// timed reports whether the promise of a prompt answer can apply to op.
func (j *judge) timed(op *history.Op) bool {
	return op.Node != "" || op.Form == history.Library && j.facts.PromptLibrary
}

func (s *slot) note(ops []*history.Op) {
	for _, op := range ops {
		// EXPIRED for an ID that was young when it was sent tells its client no more than unknown does.
		unknown := op.Answer == history.Unknown || op.Answer == history.Expired && isAttempt(op) && age(op) < s.facts.Retention/2
		slow := s.timed(op) && op.Return-op.Call > 2*int64(s.facts.ElectionTimeout)
		if s.facts.ElectionTimeout == 0 || !unknown && !slow {
			continue
		}
		n := noted{s.span(op), s.held(op), strings.Clone(op.Node), op.Conn, op.Seq, s.group,
			isAttempt(op) && !op.IsRead() && (op.Form != history.Library || s.facts.PromptLibrary), op.String()}
		if unknown && op.Node != "" {
			s.unknowns = append(s.unknowns, n)
		}
		if slow {
			s.slow = append(s.slow, n)
		}
	}
}

func (j *judge) held(op *history.Op) span {
	whole := j.span(op)
	if op.Held == nil {
		return whole
	}
	return span{whole.call + int64(op.Held.From), whole.ret - (op.Return - op.Call) + int64(op.Held.Until)}
}

// cutOffOnly checks who said unknown. The promise has a node wait two election
// timeouts; it counts from when it last heard, so one since the fault will do. A node
// may be slow to notice the end of a fault, but not at the cost of a call that came after it.
func (j *judge) cutOffOnly(r, exact *reach) {
	j.saw(CutOffOnly, len(j.unknowns))
	for _, n := range j.unknowns {
		if d := r.cutOff(n.node, n.group, n.span); d < j.facts.ElectionTimeout {
			j.fail(CutOffOnly, "unknown from a node that had been cut off from group %d for %v at most:\n%s%s",
				n.group, d, n.text, j.faultsDuring(n.span))
		} else if exact.cutOff(n.node, n.group, n.span) == 0 {
			j.fail(CutOffOnly, "unknown from a node that was in touch with group %d throughout the call:\n%s%s", n.group, n.text, j.faultsDuring(n.span))
		}
	}
}

// prompt checks that a write held by a node in the majority was answered within
// two election timeouts of a new leader. From outside, the leader's first
// acknowledged write stands for its election, which makes the check lenient.
//
// The Go client may keep a write in its queue, or send it again after a verdict. Its two timeouts then
// begin when it is sent, and the rest of the call shows in [Report.Settling].
func (j *judge) prompt(r *reach) {
	leaders := map[int64][]int64{}
	for _, g := range slices.Sorted(maps.Keys(j.marks)) {
		leaders[int64(g)] = j.newLeaders(j.marks[g])
	}
	slices.SortStableFunc(j.slow, func(a, b noted) int { return cmp.Or(cmp.Compare(a.call, b.call), cmp.Compare(a.seq, b.seq)) })
	timeout, clockError := int64(j.facts.ElectionTimeout), 2*int64(j.facts.ClockError)
	blockedUntil := map[uint32]int64{}
	for _, n := range j.slow {
		blocked := blockedUntil[n.conn] // replies come in order, so an earlier one may be to blame
		if n.conn != 0 {
			blockedUntil[n.conn] = n.ret
		}
		times := leaders[n.group]
		i, _ := slices.BinarySearch(times, n.call+clockError)
		if n.proposal && i < len(times) && times[i] < n.ret {
			j.report.Settling.add(n, times[i])
		}
		for ; n.proposal && i < len(times); i++ {
			elected, due := times[i], max(times[i], n.held.call)+2*timeout+clockError
			if n.held.ret <= due || blocked > due || i+1 < len(times) && times[i+1] < due+timeout || j.excused(r, n, span{elected, due}) {
				continue
			}
			from, since := elected, "later"
			if n.held.call > elected {
				from, since = n.held.call, "after it was sent to a node"
			}
			j.fail(Prompt, "group %d had a new leader by %s, but this was still unanswered %v %s:\n%s%s", n.group,
				history.Clock(elected), time.Duration(n.held.ret-from), since, n.text, j.faultsDuring(n.span))
			break
		}
	}
}

// Settling describes the writes that were open at an election, and whose calls took more than two election timeouts.
// It includes those that [Prompt] excuses.
type Settling struct {
	Writes int           `json:"writes"`
	Held   time.Duration `json:"held_ns"`  // the longest wait for a verdict, from the election, of those that a node had then
	After  time.Duration `json:"after_ns"` // and from sending, of those that were sent after it
	Call   time.Duration `json:"call_ns"`  // the longest, of them all
}

func (s *Settling) add(n noted, elected int64) {
	s.Writes++
	if n.held.call < elected {
		s.Held = max(s.Held, time.Duration(n.held.ret-elected))
	} else {
		s.After = max(s.After, time.Duration(n.held.ret-n.held.call))
	}
	s.Call = max(s.Call, time.Duration(n.ret-n.call))
}

// newLeaders returns when each term but the first acknowledged its first write.
func (j *judge) newLeaders(marks []mark) (times []int64) {
	for i, m := range marks {
		if i > 0 && m.Term != marks[i-1].Term {
			times = append(times, m.ret)
		} else if n := len(times); n > 0 {
			times[n-1] = min(times[n-1], m.ret)
		}
	}
	slices.Sort(times)
	for _, m := range marks {
		if i, _ := slices.BinarySearch(times, m.call); m.timed && i < len(times) && times[i] <= m.ret {
			j.saw(Prompt, 1)
		}
	}
	return times
}

// excused reports whether n's node was out of the majority or out of its
// client's reach, or whether a further fault struck while the answer was due.
// The election was a little before due begins. For a node, a fault in that moment
// is a further one too, unless nothing else can have caused the election.
func (j *judge) excused(r *reach, n noted, due span) bool {
	justBefore := due.call - int64(j.facts.ElectionTimeout)/4
	return r.cutOff(n.node, n.group, due) > 0 || slices.ContainsFunc(j.facts.Faults, func(f history.Fault) bool {
		if f.Start > due.ret {
			return false
		}
		away := f.Node == n.node && f.Kind != history.Cut && f.Kind != history.Delayed && (f.End == 0 || f.End > n.call)
		return away || f.Start > due.call || n.node != "" && f.Start > justBefore && j.followsAnother(f)
	})
}

func (j *judge) followsAnother(f history.Fault) bool {
	return slices.ContainsFunc(j.facts.Faults, func(g history.Fault) bool { return f.Start-recovery < g.Start && g.Start < f.Start })
}

func (j *judge) faultsDuring(at span) (text string) {
	for _, f := range j.facts.Faults {
		if felt(f).call <= at.ret && at.call <= felt(f).ret {
			text += "\n" + f.String()
		}
	}
	return text
}
