package check

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/history"
)

const never = math.MaxInt64

// A span is the time within which something happened.
type span struct{ call, ret int64 }

// A cell is what can be known of a key from outside.
//
//  1. Its deadline is not known exactly: the key expires at some moment from
//     soonest to latest. Either may be never.
//  2. A key that may or may not have expired counts as present until something
//     shows that it has. That loses no explanation, since it can still expire.
//  3. Its version is zero until it has been seen, and is above floor.
type cell struct {
	present         bool
	value           string
	soonest, latest int64
	version, floor  int64
}

func (c cell) gone() cell { return cell{floor: max(c.floor, c.version)} }

func (c cell) mayExpire(at span) bool { return c.present && at.ret >= c.soonest }

func (c cell) overdue(at span) bool { return c.present && at.call > c.latest }

func (c cell) String() string {
	switch {
	case !c.present:
		return "absent"
	case c.soonest == never:
		return history.Quote(c.value)
	}
	return history.Quote(c.value) + ", expiring no sooner than " + history.Clock(c.soonest)
}

// A test is a claim about one key.
type test struct {
	key   int // among its action's keys
	kind  testKind
	value string
	n     int64
}

type testKind uint8

const (
	isAbsent   testKind = iota
	isPresent           // whatever its value
	isValue             // value
	isVersion           // n
	isUnmade            // absent since a read gave it the negative version n; as a condition it may fail needlessly
	isLength            // n; an absent key has none
	isNumber            // n; an absent key is 0
	isNoNumber          // to which n can be added
	isAtLeast           // the number n
	isAtMost            // likewise
	isLasting           // present, with no deadline
	isExpiring          // present, with a deadline
	isLeftWith          // about n ms to live
)

// ttlSlack covers the rounding of TTL to seconds.
const ttlSlack = int64(time.Second)

func (t test) mayHold(c cell, at span) bool {
	switch t.kind {
	case isAbsent, isUnmade:
		return !c.present
	case isLength:
		return int64(history.Len(c.value)) == t.n
	case isNumber:
		n, ok := c.number()
		return ok && n == t.n
	case isAtLeast, isAtMost:
		n, ok := c.number()
		return ok && (n == t.n || (n > t.n) == (t.kind == isAtLeast))
	}
	return c.present && t.mayHoldOfPresent(c, at)
}

func (t test) mayHoldOfPresent(c cell, at span) bool {
	switch t.kind {
	case isValue:
		return c.value == t.value
	case isVersion:
		return c.version == t.n || c.version == 0 && t.n > c.floor
	case isNoNumber:
		n, ok := c.number()
		return !ok || (n+t.n > n) != (t.n > 0)
	case isLasting:
		return c.latest == never
	case isExpiring:
		return c.soonest != never
	case isLeftWith:
		return after(at.ret+ttlSlack, t.n) >= c.soonest && after(at.call-ttlSlack, t.n) <= c.latest && c.soonest != never
	}
	return true
}

func (t test) mayFail(c cell, at span) bool {
	uncertain := t.kind == isUnmade || t.kind == isVersion && c.version == 0 || t.kind == isExpiring && c.latest == never
	return uncertain || !t.mayHold(c, at)
}

func (c cell) number() (int64, bool) {
	if !c.present {
		return 0, true
	}
	n, err := strconv.ParseInt(c.value, 10, 64)
	return n, err == nil && strconv.FormatInt(n, 10) == c.value
}

// after adds milliseconds to a time, and stops just short of never.
func after(t, ms int64) int64 {
	if t > 0 && ms >= (never-1-t)/1e6 || ms >= never/1_000_000 {
		return never - 1
	}
	return t + ms*1e6
}

// An update is what a write does to one key.
type update struct {
	key   int
	kind  updateKind
	value string
	n     int64
}

type updateKind uint8

const (
	put      updateKind = iota // value, for n ms; for ever if n is 0
	remove                     // the key
	renew                      // its time to live, as put does
	replace                    // its value, keeping the deadline
	add                        // n, keeping the deadline
	lengthen                   // by value, keeping the deadline
)

// An action is a command together with its result: tests, as many of which
// held as the result implies, and then updates.
type action struct {
	keys        []int // distinct, numbered within the slot
	tests       []test
	least, most int
	updates     []update

	// A transaction has no tests of its own, and its updates only list those of its parts.
	parts   []action
	mayLose bool // the results of the parts are not known

	pools []poolStep       // which the cells have no part in
	calls []collectionCall // likewise
}

// A model applies actions to cells, within its tolerances for expiry.
type model struct {
	early, late int64
	unwitnessed []history.Gap // in order
}

// deadline returns when a key must be gone that had ms to live at the time from.
func (m model) deadline(from, ms int64) int64 {
	end := after(from+m.late, ms)
	for _, gap := range m.unwitnessed {
		begin := max(gap.Start, from)
		if length := gap.End - begin; length > 0 && begin <= end {
			end += min(length, never-1-end)
			from = gap.End // the next may overlap it
		}
	}
	return end
}

// step applies a to cells, which are those of a.keys, and reports whether its
// result is possible. If not, the cells are spoilt.
func (m model) step(cells []cell, a *action, at span) bool {
	if a.parts != nil {
		return m.stepParts(cells, a, at)
	}
	for i, c := range cells {
		if c.overdue(at) {
			cells[i] = c.gone()
		}
	}
	if a.least == len(a.tests) && !allHold(cells, a.tests, at) || a.least < len(a.tests) && !someHold(cells, a, at) {
		return false
	}
	for _, u := range a.updates {
		c, ok := m.update(cells[u.key], u, a, at)
		if !ok {
			return false
		}
		cells[u.key] = c
	}
	return true
}

func allHold(cells []cell, tests []test, at span) bool {
	for _, t := range tests {
		c := &cells[t.key]
		if !t.mayHold(*c, at) {
			if !c.mayExpire(at) || !t.mayHold(c.gone(), at) {
				return false
			}
			*c = c.gone()
		}
		if t.kind == isVersion {
			c.version = t.n
		}
	}
	return true
}

// someHold judges a result that tells how many tests held, but not which.
func someHold(cells []cell, a *action, at span) bool {
	var mayHold, mustHold int
	var expiring []int // keys whose tests fail only if they have expired
	for _, t := range a.tests {
		c := cells[t.key]
		if t.mayHold(c, at) || c.mayExpire(at) && t.mayHold(c.gone(), at) {
			mayHold++
		}
		if t.mayFail(c, at) {
			continue
		}
		if c.mayExpire(at) && t.mayFail(c.gone(), at) {
			expiring = append(expiring, t.key)
		} else {
			mustHold++
		}
	}
	if mayHold < a.least || mustHold > a.most {
		return false
	}
	if mustHold == a.most {
		for _, key := range expiring {
			cells[key] = cells[key].gone()
		}
	}
	return true
}

func (m model) update(old cell, u update, a *action, at span) (c cell, ok bool) {
	c = old.gone()
	if u.kind == remove {
		return c, true
	}
	c.present, c.soonest, c.latest = true, never, never
	switch u.kind {
	case put, replace:
		c.value = u.value
	case renew:
		c.value = old.value
	case lengthen:
		c.value = history.Append(old.value, u.value)
	case add:
		n, ok := old.number()
		if !ok {
			return c, false
		}
		c.value = fmt.Sprint(n + u.n)
	}
	if u.kind == put || u.kind == renew {
		if u.n > 0 {
			c.soonest = after(at.call-m.early, u.n)
		}
		if u.n > 0 && at.ret != never {
			c.latest = m.deadline(at.ret, u.n)
		}
	} else if old.present {
		c.soonest, c.latest = old.soonest, old.latest
		if old.mayExpire(at) && !slices.ContainsFunc(a.tests, func(t test) bool { return t.key == u.key && !t.mayHold(old.gone(), at) }) {
			c.latest = never // it may have expired first, and been made anew
		}
	}
	return c, true
}
