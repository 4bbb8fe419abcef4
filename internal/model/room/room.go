// Package room decides what a node is short of, from what it holds and what it may hold.
//
// A node tells the leaders of its groups, and a leader stamps each entry with what the group's
// members lack. So every replica refuses the same writes, and none consults a limit of its own.
package room

import (
	"math"
	"strings"
)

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

	DiskShort bool `json:"-"` // something else has filled the disk
}

// Total returns the bytes of all kinds.
func (u Use) Total() int64 { return u.Keys + u.Kept + u.Brief }

// Add adds the bytes of v to u.
func (u *Use) Add(v Use) {
	u.Keys, u.Kept, u.Brief = u.Keys+v.Keys, u.Kept+v.Kept, u.Brief+v.Brief
}

// Limits are what a node may hold, in bytes. Zero is no limit.
type Limits struct {
	Memory  int64 // of keys, and of the kept outcomes beyond their own share
	Disk    int64 // of the same; see [Volumes]
	Process Plan
}

const (
	// leastDisk is what outcomes reckon with while something else fills the disk.
	leastDisk = 16 << 20
	// leastKept is room for some 25,000 outcomes.
	leastKept = 1 << 20
)

// whole returns the lower of the two limits.
func (l Limits) whole() int64 {
	disk := max(l.Disk, leastDisk)
	if l.Disk == 0 || l.Memory != 0 && l.Memory < disk {
		return l.Memory
	}
	return disk
}

// Kept returns the budget of the kept outcomes beside so many bytes of keys, or 0 if there is no limit. They have
// their own share and what the keys leave unused, but never so much that no key fits.
func (l Limits) Kept(keys int64) int64 {
	whole := l.whole()
	return min(l.ownShare()+max(whole-keys, 0), whole/4*3)
}

func (l Limits) ownShare() int64 { return max(l.whole()/8, leastKept) }

// keys returns what a limit leaves for the keys beside so many bytes of kept outcomes, or 0 if it is none.
// Only what those have borrowed counts, or refusals could take the room that a delete has freed.
func (l Limits) keys(limit, kept int64) int64 {
	if limit == 0 {
		return 0
	}
	borrowed := min(kept, l.Kept(0)) - l.ownShare()
	return max(limit-max(borrowed, 0), 1)
}

// briefBacklog returns what the outcomes of brief IDs may take beyond their share, while the mark cannot pass them.
// Snapshots hold them, so with the other bytes they must stay within what [Volumes] allows those.
func (l Limits) briefBacklog(other int64) int64 {
	if l.Disk == 0 {
		return l.Process.brief()
	}
	return min(l.Process.brief(), max(withOutcomes(l.Disk)-other, leastDisk))
}

// Shortage returns what a node with these limits lacks when it holds u.
func (l Limits) Shortage(u Use) (s Shortage) {
	add := func(t Shortage, lacks bool) {
		if lacks {
			s |= t
		}
	}
	// Releases pass every shortage. What their outcomes take beyond the limits counts as keys, or
	// keys could be made and released without end.
	var excess int64
	if whole := l.whole(); whole > 0 {
		kept, brief := l.Kept(u.Keys), min(max(whole-u.Keys-u.Kept, whole/16), whole/4)
		add(Outcomes, u.Kept >= kept)
		add(Reserve, u.Kept >= kept+whole/8)
		add(OldBrief, u.Brief >= brief)
		excess = max(u.Kept-l.Kept(0)-whole/8, 0)
		if over := u.Brief - brief - l.briefBacklog(u.Keys+u.Kept+brief); l.Process > 0 && over >= 0 {
			s, excess = s|Brief, excess+over
		}
	}
	add(Keys, l.Memory > 0 && u.Keys+excess >= l.keys(l.Memory, u.Kept))
	add(Disk, l.Disk > 0 && u.Keys+excess >= l.keys(l.Disk, u.Kept) || u.DiskShort)
	return s
}

// leastHeadroom lets a replica that is only a little behind catch up on any node.
const leastHeadroom = 4 << 20

// Headroom returns by how much a node's replicas may grow in catching up. Their groups have grown without it, so it may pass its
// limits. But it must keep room to store the deletes that end the shortage. Its replicas hold u, in blocks of allocated bytes.
func (l Limits) Headroom(u Use, allocated int64) int64 {
	bytes := int64(math.MaxInt64)
	if l.Process > 0 {
		bytes = (l.Process.Ceiling() - allocated) / 4 * 3
	}
	if l.Disk > 0 {
		bytes = min(bytes, l.Disk/2*3-u.Total())
	}
	return max(bytes, leastHeadroom)
}
