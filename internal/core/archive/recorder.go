package archive

import (
	"maps"
	"slices"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A Base is a copy of every group, each from an instant of its own.
type Base struct {
	Name  string            `json:"name"`
	From  uint64            `json:"from"` // the first segment that may have an entry which the base lacks
	Tie   cluster.ReplicaID `json:"tie"`  // the random number in its header
	Level cluster.Level     `json:"level"`
	Began int64             `json:"began_ms"` // since 1970, by the cluster's clocks, as all times here

	// Patches take the place of the groups that have had a gap since. The map is replaced, and never changed.
	Patches map[cluster.GroupID]Patch `json:"patches,omitempty"`
}

// A Patch is a later copy of one group.
type Patch struct {
	Name string            `json:"name"`
	Tie  cluster.ReplicaID `json:"tie"`
}

// Files returns the names of the base and of its patches.
func (b Base) Files() (names []string) {
	if b.Name != "" {
		names = append(names, b.Name)
	}
	for _, g := range slices.Sorted(maps.Keys(b.Patches)) {
		names = append(names, b.Patches[g].Name)
	}
	return names
}

// A Cut is an instant to which an archive can be restored: from Base, with the segments from Base.From to To.
type Cut struct {
	Base  Base   `json:"base"`
	To    uint64 `json:"to"`
	Tails Tails  `json:"tails"`
	Asked int64  `json:"asked_ms"` // it has every write that was acknowledged before this
	Found int64  `json:"found_ms"` // and none that was sent after this

	Own int64 `json:"own_ms,omitempty"` // Found by the archiver's clock, if that differed from the cluster's
}

// A Head is the state of an archive after one of its segments.
type Head struct {
	Number uint64 `json:"number"` // of that segment; the first is 1
	Tails  Tails  `json:"tails"`
	Base   Base   `json:"base,omitzero"` // the latest, unless some group has had a gap since its copy was begun
	Cut    Cut    `json:"cut,omitzero"`  // the latest
}

// maxOpenCuts bounds the cuts that wait while the entries are read too slowly to confirm them.
const maxOpenCuts = 64

// A Recorder gathers a cluster's entries and cuts into segments. Entries are read all the time, also
// while a base is taken, since no log would keep them for that long.
//
// Invariants:
//  1. Between two of a group's gaps, each of its runs begins where the one before has ended.
//  2. A cut's base, with its patches, was finished before the cut was asked for, so no group's copy is beyond the cut.
//  3. No group has had a gap between the beginning of its copy and the cut's confirmation.
type Recorder struct {
	// Patching says that gaps in a minority of the groups are mended by copies of those alone.
	Patching bool

	head    Head             // of the segment that is being gathered
	sources []cluster.NodeID // by group; 0 if none is known
	gaps    []int            // by group, how many it has had
	base    Base             // the latest, unless it is past mending
	copied  []int            // gaps, as each group's copy in base was begun
	copying []int            // gaps, as the last base was begun, finished or not
	open    []Cut            // not yet confirmed, oldest first
	runs    []Run
	bytes   int
}

// NewRecorder goes on after the segment with the given head, which is zero for a new archive.
func NewRecorder(groups int, last Head) *Recorder {
	r := &Recorder{head: last, sources: make([]cluster.NodeID, groups), gaps: make([]int, groups), base: last.Base, copied: make([]int, groups)}
	r.head.Number++
	r.head.Tails = Tails{}
	maps.Copy(r.head.Tails, last.Tails)
	return r
}

// A Mark is a recorder's state at the beginning of something that takes time.
type Mark struct {
	Head
	gaps []int
}

// Mark returns the present state.
func (r *Recorder) Mark() Mark {
	m := Mark{r.head, slices.Clone(r.gaps)}
	m.Tails = maps.Clone(m.Tails)
	return m
}

// Route takes the answers to a survey that was begun at m. It returns the groups that have lost entries, and so need a new copy.
// If that takes a whole base, all groups skip to the present: that base will have their unread entries, and a group that stayed behind could spoil it with a gap of its own.
func (r *Recorder) Route(m Mark, holdings []Holding) (gaps []cluster.GroupID) {
	byGroup := map[cluster.GroupID][]Holding{}
	for _, h := range holdings {
		byGroup[h.Group] = append(byGroup[h.Group], h)
	}
	present := Tails{}
	for g := range cluster.GroupID(len(r.sources)) {
		source := chooseSource(m.Tails[g], byGroup[g])
		switch {
		case source.Follows:
			r.sources[g], present[g] = source.Node, source.Applied
		case source.Node != 0 && r.head.Tails[g] == m.Tails[g]: // otherwise the reading has gone on meanwhile
			if m.Tails[g].Index != 0 {
				gaps = append(gaps, g)
			}
			r.sources[g], r.head.Tails[g] = source.Node, source.Applied
			r.head.Base, r.open = Base{}, nil
			r.gaps[g]++
		}
	}
	if !r.mendable(r.copied) {
		r.base = Base{}
	}
	if len(gaps) > 0 && r.base.Name == "" && !r.mendable(r.copying) {
		for g, at := range present {
			if at.Index > r.head.Tails[g].Index {
				r.head.Tails[g] = at
				r.gaps[g]++
			}
		}
	}
	return gaps
}

// brokenSince returns the groups that have had more gaps than these.
func (r *Recorder) brokenSince(gaps []int) (groups []cluster.GroupID) {
	for g := range r.gaps {
		if gaps == nil || gaps[g] != r.gaps[g] {
			groups = append(groups, cluster.GroupID(g))
		}
	}
	return groups
}

// mendable reports whether copies that were begun after so many gaps are worth more than a new base.
func (r *Recorder) mendable(gaps []int) bool {
	broken := len(r.brokenSince(gaps))
	return broken == 0 || r.Patching && 2*broken < len(r.gaps)
}

// Wanted returns the entries after which node should be read.
func (r *Recorder) Wanted(node cluster.NodeID) Tails {
	wanted := Tails{}
	for g := range cluster.GroupID(len(r.sources)) {
		if r.sources[g] == node {
			wanted[g] = r.head.Tails[g]
		}
	}
	return wanted
}

// Add takes the runs that are their groups' next. Any other was asked for before its group changed its source.
func (r *Recorder) Add(runs []Run) {
	for _, run := range runs {
		if at, begun := r.head.Tails[run.Group]; begun && run.After == at && len(run.Data) > 0 {
			r.runs, r.bytes = append(r.runs, run), r.bytes+len(run.Data)
			r.head.Tails[run.Group] = run.Last
		}
	}
	r.confirm()
}

// Offer takes the tails that leaders have given in an attempt at a cut, which was begun at m. Of cut, it takes the dates.
func (r *Recorder) Offer(m Mark, tails Tails, cut Cut) {
	if m.Base.Name != "" && r.Unbroken(m) && len(tails) == len(r.sources) && len(r.open) < maxOpenCuts {
		cut.Base, cut.Tails = m.Base, tails
		r.open = append(r.open, cut)
		r.confirm()
	}
}

func (r *Recorder) confirm() {
	for len(r.open) > 0 {
		holds, refuted := judge(r.open[0].Tails, r.head.Tails)
		if !holds && !refuted {
			return
		}
		if holds {
			r.head.Cut = r.open[0]
			r.head.Cut.To = r.head.Number
		}
		r.open = slices.Delete(r.open, 0, 1)
	}
}

// Undecided reports whether some cut waits for the entries that confirm or refute it.
func (r *Recorder) Undecided() bool { return len(r.open) > 0 }

// Unbroken reports whether every group has been read without a gap since m.
func (r *Recorder) Unbroken(m Mark) bool {
	return slices.Equal(m.gaps, r.gaps) && len(m.Tails) == len(r.sources)
}

// BeginBase returns the mark of a base that is begun now. Every group must be being read; see [Recorder.Unbroken].
func (r *Recorder) BeginBase() Mark {
	r.copying = slices.Clone(r.gaps)
	return r.Mark()
}

// Spoilt reports whether a base that was begun at m has had too many gaps to be of use.
func (r *Recorder) Spoilt(m Mark) bool { return !r.mendable(m.gaps) }

// SetBase takes a finished base that was begun at m, and reports whether it is of use. It may need patches.
func (r *Recorder) SetBase(m Mark, b Base) bool {
	if r.Spoilt(m) {
		return false
	}
	r.base, r.copied = b, slices.Clone(m.gaps)
	r.base.From = m.Number
	r.adoptBase()
	return true
}

// NeedsPatches returns the groups that must be copied again before the base can bear a cut.
func (r *Recorder) NeedsPatches() []cluster.GroupID {
	if r.base.Name == "" {
		return nil
	}
	return r.brokenSince(r.copied)
}

// SetPatch takes a finished copy of g that was begun at m, and reports whether it is of use.
func (r *Recorder) SetPatch(m Mark, g cluster.GroupID, p Patch) bool {
	if r.base.Name == "" || m.gaps[g] != r.gaps[g] {
		return false
	}
	patches := map[cluster.GroupID]Patch{}
	maps.Copy(patches, r.base.Patches)
	patches[g] = p
	r.base.Patches, r.copied[g] = patches, m.gaps[g]
	r.adoptBase()
	return true
}

func (r *Recorder) adoptBase() {
	if len(r.NeedsPatches()) == 0 {
		r.head.Base = r.base
	}
}

// Bytes returns the size of the entries in the segment that is being gathered.
func (r *Recorder) Bytes() int { return r.bytes }

// HasCut reports whether that segment completes a cut.
func (r *Recorder) HasCut() bool { return r.head.Cut.To == r.head.Number }

// Seal ends the segment, and begins the next.
func (r *Recorder) Seal() (Head, []Run) {
	head, runs := r.Mark().Head, r.runs
	r.head.Number++
	r.runs, r.bytes = nil, 0
	return head, runs
}
