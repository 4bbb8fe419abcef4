// Package twin records and judges the use of collections, blocking pops, messages, rows of seats, carts and archives.
// It was written from the documents alone, and imports nothing of Verdict's.
//
// The judge has no model of the commands. It replays each tag's committed writes, in the order of their positions,
// in a real Redis, the twin (oracle.go), and fits every read between them (replay.go).
// Messages (messages.go), plain pops (jobs.go) and carts (carts.go) are judged apart.
package twin

import (
	"encoding/json"
	"fmt"
	"strings"
	"time"
)

// A Record is all that the clients sent and got. Times are Unix nanoseconds.
type Record struct {
	Calls         []*Call
	Subscriptions []*Subscription
	Jobs          Jobs
	Sale          Sale
	Restores      []*Restore
	Upgraded      bool // the cluster began at the level before, which lacks collections
}

// The ways in which a call's commands are sent.
const (
	alone   = ""
	multi   = "multi"
	script  = "script"
	failing = "failing" // a script that ends with an error, and so must change nothing
)

// A Call is one read or write. A write has an ID, and an answer for each copy and question.
type Call struct {
	Tag      string
	Commands [][]string
	Wrap     string `json:",omitempty"`
	ID       string `json:",omitempty"`
	Once     bool   `json:",omitempty"` // its prefix is ONCE, and not REQ
	Watched  string `json:",omitempty"` // what its first command gave just after a WATCH of that key
	Sent     int64
	Answers  []Answer

	after *Call // the call before it in a pipeline, if both were answered there
}

// What an answer says.
const (
	committed  = "committed"
	replied    = "replied" // to a read, or to a write with ONCE
	notApplied = "not-applied"
	expired    = "expired"
	open       = "open" // nothing definite
)

// An Answer is one reply, or its absence.
type Answer struct {
	Door     string
	Done     int64
	Status   string
	Position [4]int64 // group, term, index and offset
	Result   any
}

func (c *Call) isRead() bool { return c.ID == "" }

// verdict returns the first answer that has a position, or nil.
func (c *Call) verdict() *Answer {
	for i := range c.Answers {
		if c.Answers[i].Status == committed {
			return &c.Answers[i]
		}
	}
	return nil
}

func (c *Call) String() string {
	text, _ := json.Marshal(c)
	return fmt.Sprintf("%.1500s", text)
}

// A Restore is what a cluster had that was made from an archive. Its cut must lie between From and Until.
type Restore struct {
	Check       string
	From, Until int64
	Regrouped   bool
	Dumps       []*Call // one for each tag
	Resends     []Resend
	Sale        *Stock
}

// A Resend is the answer of a restored cluster to an old write.
type Resend struct {
	ID     string
	Answer Answer
}

// An Expect counts one case of a check.
type Expect func(check string, held bool, format string, args ...any)

// Judge runs every check, with the Redis at this address as the twin. It empties that Redis.
func Judge(r *Record, redis string, expect Expect) error {
	o, err := newOracle(redis)
	if err != nil {
		return err
	}
	defer o.close()
	o.upgraded = r.Upgraded
	byTag := map[string][]*Call{}
	for _, c := range r.Calls {
		checkAnswers(c, expect)
		byTag[c.Tag] = append(byTag[c.Tag], c)
	}
	cuts := newCuts(r.Restores)
	for tag, calls := range byTag {
		writes := inOrder(calls)
		received := checkMessages(tag, writes, r.Subscriptions, expect)
		replay(o, calls, writes, received, cuts.of(tag), expect)
	}
	cuts.check(r.Calls, expect)
	r.Jobs.check(expect)
	r.Sale.check(expect)
	for _, restore := range r.Restores {
		if restore.Sale != nil {
			r.Sale.checkRestored(restore, expect)
		}
	}
	return o.err
}

// checkAnswers checks that a write was decided, and that all its answers agree.
func checkAnswers(c *Call, expect Expect) {
	if c.isRead() {
		return
	}
	v, decided := c.verdict(), false
	for _, a := range c.Answers {
		switch a.Status {
		case notApplied:
			decided = true
			expect("twin-not-applied", v == nil || hadNoRoom(v.Result), "a write was called not applied, and committed: %v", c)
		case committed:
			decided = true
			expect("twin-same-answer", a.Position == v.Position && text(a.Result) == text(v.Result), "two answers differ: %v", c)
		case replied:
			// An error may come of a copy that was never begun, such as one at a node of the earlier release.
			_, failed := a.Result.(Error)
			expect("twin-once", v != nil && text(a.Result) == text(v.Result) || v == nil && failed, "the reply to ONCE is not the verdict's: %v", c)
		}
	}
	if v != nil && c.Watched != "" && len(elements(v.Result)) > 0 {
		expect("twin-watch", normal(c.Commands[0][0], elements(v.Result)[0]) == c.Watched, "a transaction ran, though its watched key had changed: %v", c)
	}
	expect("twin-decided", decided, "a write has no verdict: %v", c)
}

// hadNoEffect reports whether a write that committed says that none of its commands took effect.
func (c *Call) hadNoEffect(result any) bool {
	return c.Wrap == failing || hadNoRoom(result) || c.Watched != "" && result == nil
}

// hadNoRoom reports whether a write's result says that it changed nothing, for lack of memory.
func hadNoRoom(result any) bool { return isError(result, "OOM") }

// tooNew reports whether a script's command was refused, because an upgrade had not been finalized.
func tooNew(results []any, i int) bool {
	return i < len(results) && isError(results[i], "ERR Unknown Redis command called from script")
}

// text returns a reply in a form that can be compared. Of an error, only the code counts.
func text(reply any) string {
	switch reply := reply.(type) {
	case Error:
		return "-" + reply.code()
	case string:
		return fmt.Sprintf("%q", reply)
	case []any:
		texts := make([]string, len(reply))
		for i, element := range reply {
			texts[i] = text(element)
		}
		return "[" + strings.Join(texts, " ") + "]"
	}
	return fmt.Sprint(reply)
}

func now() int64 { return time.Now().UnixNano() }
