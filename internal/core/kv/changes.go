package kv

import (
	"errors"
	"slices"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// KeptChanges is how many changes of members a State remembers, however old they are.
const KeptChanges = 64

// A Change is a committed change of members.
type Change struct {
	ID       outcome.ID       `json:"id"`
	Hash     command.Hash     `json:"hash"`
	Position outcome.Position `json:"position"`
}

// Changes is a group's latest changes of members. It gives their outcomes after the table has
// forgotten them. No write depends on it, so replicas that began from snapshots without it may
// differ in how far back it goes. It is a value: List is never modified in place.
//
//  1. List is in order of position, and has no gaps.
//  2. Every change that has committed so far under an ID dated Since or later is in List.
type Changes struct {
	List  []Change `json:"list"`
	Since int64    `json:"since"` // in Unix milliseconds
}

// Changes returns the latest changes of members.
func (s *State) Changes() Changes { return s.changes }

// Find returns the place in List of the change with the given ID, or -1.
func (cs Changes) Find(id outcome.ID) int {
	return slices.IndexFunc(cs.List, func(c Change) bool { return c.ID == id })
}

func (cs Changes) with(c Change) Changes {
	if len(cs.List) == KeptChanges {
		cs = Changes{List: cs.List[1:], Since: max(cs.Since, cs.List[0].ID.Time()+1)}
	}
	cs.List = append(slices.Clip(cs.List), c)
	return cs
}

// unknownChanges is the Changes of a State at the given group time whose past is not known.
func unknownChanges(time int64) Changes { return Changes{Since: Fence(time)} }

const (
	changesTag = 'M'

	changesSize = 2 * 8 // before the list
	changeSize  = 16 + 3*8
)

// copyChanges reports whether the changes have been copied, by this call or an earlier one.
func (p *Snapshot) copyChanges(c *chunker) bool {
	if p.changes == nil {
		return true
	}
	size := len(p.changes.List) * changeSize
	if !c.fits(changesSize + size) {
		return false
	}
	c.item(changesTag, uint64(p.changes.Since), uint64(size))
	for _, change := range p.changes.List {
		c.buf = append(c.buf, change.ID[:]...)
		for _, n := range []uint64{uint64(change.Hash), change.Position.Term, change.Position.Index} {
			c.buf = le.AppendUint64(c.buf, n)
		}
	}
	p.changes = nil
	return true
}

func (l *Loader) changes(b []byte) (rest []byte, err error) {
	list, rest, err := cutBody(b, changesSize)
	if err != nil {
		return nil, err
	}
	if len(list)%changeSize != 0 || len(list) > KeptChanges*changeSize {
		return nil, errors.New("the list of changes of members has a wrong size")
	}
	cs := Changes{Since: int64(le.Uint64(b))}
	for c := range slices.Chunk(list, changeSize) {
		at := outcome.Position{Group: l.state.entry.Group, Term: le.Uint64(c[24:]), Index: le.Uint64(c[32:])}
		cs.List = append(cs.List, Change{outcome.ID(c), command.Hash(le.Uint64(c[16:])), at})
	}
	l.state.changes = cs
	return rest, nil
}
