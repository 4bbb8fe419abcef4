// Package room decides what a node is short of, from what it holds and what it may hold.
//
// A node tells the leaders of its groups, and a leader stamps each entry with what the group's
// members lack. So every replica refuses the same writes, and none consults a limit of its own.
package room

import "strings"

// A Shortage is a set of things for which there is no room. Its bits belong to the log's format.
type Shortage uint8

// A kept outcome is that of a client's request ID, and stays for the retention period.
// A brief outcome is that of an ID which a node made up, and may go earlier.
const (
	Keys     Shortage = 1 << iota // memory for more keys, or longer values
	Disk                          // disk for the same
	Outcomes                      // kept outcomes, but for those of confirms, releases and cancellations
	Reserve                       // kept outcomes, but for those of releases
	Brief                         // brief outcomes, with the exceptions of Outcomes
	OldBrief                      // the brief outcomes that no write waits for; this refuses nothing
)

// Has reports whether s includes any of t.
func (s Shortage) Has(t Shortage) bool { return s&t != 0 }

// StopsGrowth reports whether no key may be added, and no value lengthened.
func (s Shortage) StopsGrowth() bool { return s.Has(Keys | Disk) }

// Refusing returns the part of s for which writes are refused.
func (s Shortage) Refusing() Shortage { return s &^ OldBrief }

// A Cause is a shortage as operators see it.
type Cause struct {
	Name string
	Of   Shortage
}

// Causes lists every cause of refusals.
var Causes = []Cause{{"keys", Keys}, {"outcomes", Outcomes | Reserve | Brief}, {"disk", Disk}}

// Names returns the names of the causes in s.
func (s Shortage) Names() (names []string) {
	for _, c := range Causes {
		if s.Has(c.Of) {
			names = append(names, c.Name)
		}
	}
	return names
}

func (s Shortage) String() string { return strings.Join(s.Names(), ",") }

// A Use is what a node holds, in bytes.
type Use struct {
	Keys  int64 `json:"keys"`
	Kept  int64 `json:"kept_outcomes"`
	Brief int64 `json:"brief_outcomes"`

	DiskShort bool `json:"-"` // the disk has no room for them to grow
}

// Total returns the bytes of all kinds.
func (u Use) Total() int64 { return u.Keys + u.Kept + u.Brief }

// Add adds the bytes of v to u.
func (u *Use) Add(v Use) {
	u.Keys, u.Kept, u.Brief = u.Keys+v.Keys, u.Kept+v.Kept, u.Brief+v.Brief
}

// Limits are what a node may hold, in bytes. Zero is no limit.
type Limits struct {
	Memory  int64 // of keys and kept outcomes
	Disk    int64 // of the same, as far as the disk can take their snapshots
	Process int64 // all the memory that the process may use
}

// Shortage returns what a node with these limits lacks when it holds u.
func (l Limits) Shortage(u Use) (s Shortage) {
	if l.Memory > 0 && u.Total() >= l.Memory {
		s |= Keys
	}
	if u.DiskShort {
		s |= Disk
	}
	return s
}
