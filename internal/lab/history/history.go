// Package history is the record of what clients sent and got back, and of
// what was done to the cluster meanwhile. Package check judges it. Neither
// shares any code with the server.
//
// A history can be judged if its recorders keep four rules:
//
//  1. Its keys were absent when it began, and every write to them is in it,
//     also one that was never answered. Any reads may be left out.
//  2. Call is taken before the command is sent, and Return after the reply
//     has arrived.
//  3. Values, in commands and in results, have passed through [Value].
//  4. It should end by settling every open request ID, and then reading its
//     keys back with Final set. An open write is legal but costly to judge.
//
// A simulator fills in a [History]. Real clients use a [Writer], one file a
// process, and the files are judged together.
//
// A file is a line of magic followed by blocks, in no order of time:
//
//	file  = "verdict history 1\n" block* end
//	block = 'o' length:u32 zstd(op*)       op: see appendOp
//	end   = 'f' length:u32 zstd(JSON of Facts)
//
// A file without its end lacks writes, so it is refused. Whoever records no
// operations, such as a script that makes faults, may write just the JSON.
package history

import (
	"cmp"
	"slices"
	"time"
)

// A History is a whole record in memory. Its Ops may be in any order.
type History struct {
	Facts
	Ops []Op
}

// Facts are everything in a history but its operations.
type Facts struct {
	// ClockError is how far the recorder's clock may be from the other
	// recorders' common time: zero if there is only one recorder.
	ClockError time.Duration `json:"clock_error,omitempty"`

	// Readings of a common clock, in order, are for a recorder that cannot vouch
	// for its own. [Scan] corrects its ops by them, and works out the ClockError.
	Readings []Reading `json:"readings,omitempty"`

	// The cluster's settings. Without one, what depends on it is not judged.
	ElectionTimeout time.Duration `json:"election_timeout,omitempty"`
	Retention       time.Duration `json:"retention,omitempty"`

	// Nodes names every node. A group with no Members recorded is taken to
	// have all of them as voters.
	Nodes []string `json:"nodes,omitempty"`

	// PromptLibrary holds the Go client to the two election timeouts, as if it
	// were a node in the majority. It can keep them only while it reaches one.
	PromptLibrary bool `json:"prompt_library,omitempty"`

	Faults  []Fault   `json:"faults,omitempty"`
	Changes []Change  `json:"changes,omitempty"`
	Members []Members `json:"members,omitempty"`

	Unwitnessed []Gap `json:"unwitnessed,omitempty"`
}

// A Gap is a time in which keys did not age, because no machine is known to have held their group's last entry.
type Gap struct {
	Start  int64   `json:"start"`
	End    int64   `json:"end"`
	Groups []int64 `json:"groups,omitempty"` // all of them, if it is empty
}

// UnwitnessedIn returns the gaps of one group, by their start.
func (f *Facts) UnwitnessedIn(group int64) []Gap {
	gaps := slices.DeleteFunc(slices.Clone(f.Unwitnessed), func(g Gap) bool {
		return len(g.Groups) > 0 && !slices.Contains(g.Groups, group)
	})
	slices.SortFunc(gaps, func(a, b Gap) int { return cmp.Compare(a.Start, b.Start) })
	return gaps
}

var epoch = time.Now()

// Now is the time as a history states it: Unix nanoseconds, but never set back
// or forward while the process runs.
func Now() int64 { return At(time.Now()) }

// At converts a reading of time.Now to the scale of [Now].
func At(t time.Time) int64 { return epoch.UnixNano() + int64(t.Sub(epoch)) }

// A Fault is something done to a node, or to a link, from Start to End.
type Fault struct {
	Kind  FaultKind `json:"kind"`
	Node  string    `json:"node"`
	Peer  string    `json:"peer,omitempty"` // for Cut and Delayed; empty means every peer
	Start int64     `json:"start"`
	End   int64     `json:"end"`            // zero if it never ended
	Note  string    `json:"note,omitempty"` // for people: "SIGKILL, disk wiped"

	// Restarted is when a node that was Down answered again, with its disk as it
	// left it. From then until End it was rejoining. Zero if that is not known.
	Restarted int64 `json:"restarted,omitempty"`
}

// A FaultKind says what a fault takes away.
type FaultKind string

const (
	Down    FaultKind = "down"    // stopped, or with a failed disk; ends when the node has rejoined, not when it starts
	Paused  FaultKind = "paused"  // frozen
	Cut     FaultKind = "cut"     // what Node sends to Peer may be lost; with no Peer, both ways
	Delayed FaultKind = "delayed" // the same traffic is late, or Node is slow, by too little to cut anyone off
	Hidden  FaultKind = "hidden"  // clients cannot reach Node; its peers can
)

// A Change is one attempt at a membership change, and its answer.
type Change struct {
	ID       ID       `json:"id"`
	Group    uint32   `json:"group"`
	Step     Step     `json:"step"`
	Node     string   `json:"node"` // whose replica is changed
	Call     int64    `json:"call"`
	Return   int64    `json:"return"`
	Answer   Answer   `json:"answer"`
	Reason   string   `json:"reason,omitempty"`
	Position Position `json:"position,omitzero"`
}

// A Step is what a Change does to a node's replica.
type Step string

const (
	AddLearner Step = "add-learner"
	Promote    Step = "promote"
	Remove     Step = "remove"
)

// Members is a group's membership at a moment when no change was in flight.
// Record it before the first change and after the last, at the least.
type Members struct {
	Group    uint32   `json:"group"`
	At       int64    `json:"at"`
	Voters   []string `json:"voters"`
	Learners []string `json:"learners,omitempty"`

	// Unrecorded names the nodes whose replica someone else, such as the
	// placement controller, may have changed since the group's previous Members.
	Unrecorded []string `json:"unrecorded,omitempty"`
}

// NoteRestart notes that a node whose fault of kind Down has not ended answers again.
func (f *Facts) NoteRestart(node string) {
	for i, fault := range f.Faults {
		if fault.Kind == Down && fault.Node == node && fault.End == 0 {
			f.Faults[i].Restarted = Now()
		}
	}
}
