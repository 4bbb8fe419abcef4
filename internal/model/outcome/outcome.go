// Package outcome defines what can be said about a request: its ID, whether it
// took effect, where, and with what result.
package outcome

import (
	"fmt"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// An Outcome is the answer to a write, or to a question about one.
type Outcome struct {
	Status   Status
	Reason   Reason     // if NotApplied or Unknown
	Position Position   // if Committed
	Result   value.Head // if Committed: its reply, but for any body; zero if a sequence's origin could not get it for a part
}

// Status is the kind of an Outcome. Zero means that there is none yet.
type Status uint8

// The three outcomes, the fourth answer that FATE can give, and the errors that
// a request ID can earn.
const (
	Committed  Status = iota + 1 // in the log, and durable on a majority
	NotApplied                   // no attempt so far has taken effect or ever will
	Unknown                      // this node is cut off from the group
	Open                         // the term is not over and the ID is not in the log
	Expired                      // the ID is below the ID floor, where absence proves nothing
	Reused                       // the ID belongs to a different command
	Ahead                        // the ID is dated more than MaxLead ahead of group time

	Statuses // one more than the last
)

var statusNames = [...]string{"undecided", "committed", "not-applied", "unknown", "open", "expired", "id-reused", "id-ahead"}

func (s Status) String() string { return name(statusNames[:], s) }

// A Reason says why an outcome is NotApplied or Unknown.
type Reason uint8

// After the first three, the same ID may be sent again. From Cancelled on, the
// ID is void for good.
const (
	TermClosed Reason = iota + 1 // the attempt's term ended without it
	NoLeader                     // never sent: no leader is known for the term
	Overloaded                   // never sent: the group's queue is full
	CutOff                       // no way to a majority

	Cancelled     // CANCEL came first
	ChangePending // another membership change is still in the log
	ChangeInvalid // the change does not fit the group's members
	ChangeUnsafe  // the change would endanger the quorum
	Sealed        // the group takes no more writes, because its cluster is being salvaged
	NoRoom        // the group has no room to remember the outcome
	Late          // its lease has ended; no outcome has this, only replies to plain writes and the counts

	Reasons // one more than the last
)

// Taken is the reason of a hold that a client has not sent, because it saw a seat taken. No node gives it, so it is not among the Reasons.
const Taken Reason = 255

var reasonNames = [...]string{"", "term-closed", "no-leader", "overloaded", "cut-off", "cancelled", "change-pending", "change-invalid", "change-unsafe", "sealed", "no-room", "late"}

func (r Reason) String() string {
	if r == Taken {
		return "taken"
	}
	return name(reasonNames[:], r)
}

func name[T ~uint8](names []string, v T) string {
	if int(v) < len(names) {
		return names[v]
	}
	return fmt.Sprintf("invalid(%d)", uint8(v))
}

// Refusal returns the NotApplied outcome with the given reason.
func Refusal(why Reason) Outcome { return Outcome{Status: NotApplied, Reason: why} }

// A Position is a write's place in its group's log.
type Position struct {
	Group  cluster.GroupID `json:"group"`
	Term   uint64          `json:"term"`
	Index  uint64          `json:"index"`
	Offset uint16          `json:"offset"` // within the entry
}

func (p Position) String() string {
	return fmt.Sprintf("group %d, term %d, index %d, offset %d", p.Group, p.Term, p.Index, p.Offset)
}
