package check

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// A Check is one promise, as it can be judged from outside.
type Check uint8

// The checks; docs/testing.md ties them to the promises.
const (
	Record Check = iota
	Linearizable
	Porcupine
	Durable
	NotApplied
	AtMostOnce
	SameAnswer
	Fence
	IDRules
	Positions
	ConnectionOrder
	OneOwner
	AllOrNone
	Versions
	Expiry
	CutOffOnly
	Prompt
	Membership
	SafeErrors
	Transactions
	Pools
	Scripts
	Feed
	Collections
	Seats
	numChecks
)

var checks = [numChecks]struct{ name, cases string }{
	Record:          {"record", "operations"},
	Linearizable:    {"linearizable", "operations replayed by position"},
	Porcupine:       {"porcupine", "operations searched without positions"},
	Durable:         {"durable", "final reads of written keys"},
	NotApplied:      {"not-applied", "not-applied answers"},
	AtMostOnce:      {"at-most-once", "committed requests that were sent again"},
	SameAnswer:      {"same-answer", "repeated answers"},
	Fence:           {"fence", "attempts fenced to a term"},
	IDRules:         {"id-rules", "IDs too old, too new or reused"},
	Positions:       {"positions", "positions"},
	ConnectionOrder: {"connection-order", "pipelined commands"},
	OneOwner:        {"one-owner", "holds"},
	AllOrNone:       {"all-or-none", "writes of several keys"},
	Versions:        {"versions", "versions read"},
	Expiry:          {"expiry", "keys seen to expire"},
	CutOffOnly:      {"cut-off-only", "unknown answers"},
	Prompt:          {"prompt", "writes pending across an election"},
	Membership:      {"membership", "membership changes"},
	SafeErrors:      {"safe-errors", "error replies"},
	Transactions:    {"transactions", "transactions"},
	Pools:           {"pools", "operations on pools"},
	Scripts:         {"scripts", "scripts"},
	Feed:            {"feed", "changes compared with their writes"},
	Collections:     {"collections", "operations on collections"},
	Seats:           {"seats", "operations on rows, and holds that saw a seat taken"},
}

// All returns every check but the given ones, and but Collections and Seats, for which the usual load of chaos has no cases.
func All(except ...Check) (all []Check) {
	for c := range numChecks {
		if c != Collections && c != Seats && !slices.Contains(except, c) {
			all = append(all, c)
		}
	}
	return all
}

func (c Check) String() string { return checks[c].name }

// MarshalText returns the check's name.
func (c Check) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText finds the check with the given name.
func (c *Check) UnmarshalText(name []byte) error {
	for *c = range numChecks {
		if c.String() == string(name) {
			return nil
		}
	}
	return fmt.Errorf("no check is called %q; there are %v", name, All())
}

// A Status is how a check ended. Only Passed says that the promise was kept.
type Status string

const (
	Passed    Status = "passed"
	Violated  Status = "VIOLATED"
	Undecided Status = "UNDECIDED" // a search ran out of budget
	Missed    Status = "NO CASE"   // expected to see a relevant case, and saw none
	Idle      Status = "no case"   // saw none, and was not expected to
	Skipped   Status = "skipped"
)

// A Result is what one check found.
type Result struct {
	Check      Check    `json:"check"`
	Status     Status   `json:"status"`
	Cases      int      `json:"cases"`
	Violations int      `json:"violations"`
	Undecided  int      `json:"undecided,omitempty"`
	Evidence   []string `json:"evidence,omitempty"` // for the first few
}

const mostEvidence = 3

func (r *Result) cite(format string, args ...any) {
	if len(r.Evidence) < mostEvidence {
		r.Evidence = append(r.Evidence, fmt.Sprintf(format, args...))
	}
}

// A Report is the judgement of a history.
type Report struct {
	Results  []Result `json:"results"` // indexed by Check
	Keys     int      `json:"keys"`
	Searched int      `json:"keys_searched"` // by Porcupine
	Open     int      `json:"open_writes"`   // whose outcome the history does not tell
	Settling Settling `json:"settling,omitzero"`

	// ClockError was allowed at both ends of every operation.
	ClockError time.Duration `json:"clock_error_ns,omitempty"`
}

func newReport() *Report {
	r := &Report{Results: make([]Result, numChecks)}
	for c := range numChecks {
		r.Results[c].Check = c
	}
	return r
}

func (r *Report) absorb(other *Report) {
	r.Keys += other.Keys
	r.Searched += other.Searched
	r.Open += other.Open
	for c, theirs := range other.Results {
		ours := &r.Results[c]
		ours.Cases += theirs.Cases
		ours.Violations += theirs.Violations
		ours.Undecided += theirs.Undecided
		for _, text := range theirs.Evidence {
			ours.cite("%s", text)
		}
	}
}

func (r *Report) conclude(o Options) {
	for c := range numChecks {
		switch result := &r.Results[c]; {
		case slices.Contains(o.Skip, c):
			*result = Result{Check: c, Status: Skipped}
		case result.Violations > 0:
			result.Status = Violated
		case result.Undecided > 0:
			result.Status = Undecided
		case result.Cases > 0:
			result.Status = Passed
		case c == Record || slices.Contains(o.Expect, c):
			result.Status = Missed
		default:
			result.Status = Idle
		}
	}
}

// Violations is the number of broken promises that were found.
func (r *Report) Violations() (n int) {
	for _, result := range r.Results {
		n += result.Violations
	}
	return n
}

// Err is nil if the history passes, and otherwise names the checks that did not.
func (r *Report) Err() error {
	var bad []string
	for _, result := range r.Results {
		if s := result.Status; s == Violated || s == Undecided || s == Missed {
			bad = append(bad, fmt.Sprintf("%v: %s", result.Check, strings.ToLower(string(s))))
		}
	}
	if bad == nil {
		return nil
	}
	return fmt.Errorf("the history does not pass (%s)", strings.Join(bad, "; "))
}

// String renders the report as a table, followed by the evidence.
func (r *Report) String() string {
	var b strings.Builder
	for _, result := range r.Results {
		fmt.Fprintf(&b, "%-17v %-9s %10d %s", result.Check, result.Status, result.Cases, checks[result.Check].cases)
		if n := result.Violations + result.Undecided; n > 0 {
			fmt.Fprintf(&b, "; %d violations, %d undecided", result.Violations, result.Undecided)
		}
		b.WriteByte('\n')
	}
	fmt.Fprintf(&b, "Porcupine searched %d of %d keys, the hottest of every slot among them. %d writes were left open.\n",
		r.Searched, r.Keys, r.Open)
	if s := r.Settling; s.Writes > 0 {
		fmt.Fprintf(&b, "%d writes across an election took over two timeouts from their calls, and at most %v. "+
			"Those that a node held then had their verdicts %v after it at most, and those that were sent later %v after that.\n",
			s.Writes, s.Call.Round(time.Millisecond), s.Held.Round(time.Millisecond), s.After.Round(time.Millisecond))
	}
	if r.ClockError > 0 {
		fmt.Fprintf(&b, "Clocks were allowed an error of %v.\n", r.ClockError.Round(time.Microsecond))
	}
	for _, result := range r.Results {
		for _, text := range result.Evidence {
			fmt.Fprintf(&b, "\n%v: %s\n", result.Check, strings.ReplaceAll(text, "\n", "\n    "))
		}
	}
	return b.String()
}
