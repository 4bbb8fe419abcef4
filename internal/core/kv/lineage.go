package kv

import (
	"cmp"
	"errors"
	"slices"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

const (
	lineageTag = 'L'
	reignSize  = 4 * 8
	maxReigns  = 1 << 10
)

// A Lineage is a group's latest reigns, oldest first. It tells two histories apart when their entries are long gone.
type Lineage []cluster.Reign

// Lineage is empty while the entries are [cluster.Level.Old]. It is good until the next entry.
func (s *State) Lineage() Lineage { return s.lineage }

// Latest returns the last reign, if there is one.
func (l Lineage) Latest() cluster.Reign {
	if len(l) == 0 {
		return cluster.Reign{}
	}
	return l[len(l)-1]
}

func (l Lineage) with(term, index uint64, at Stamp) Lineage {
	if len(l) == 0 { // replicas may begin theirs at different entries, after snapshots that had none
		return Lineage{{Term: term, First: index, Last: index}}
	}
	if l.Latest().Term >= term {
		l[len(l)-1].Last = index
		return l
	}
	if len(l) == maxReigns {
		l = slices.Delete(l, 0, 1)
	}
	return append(l, reignFrom(term, index, at))
}

// reignFrom returns the reign that every replica begins at this entry.
func reignFrom(term, index uint64, at Stamp) cluster.Reign {
	const odd = 0x9e3779b97f4a7c15
	return cluster.Reign{Term: term, First: index, Last: index, Fingerprint: (uint64(at.Time)*odd+uint64(at.Stopwatch))*odd>>32 | 1}
}

// Contradicts reports whether a history that has reached other is neither a part of this one, nor can go on from it.
func (l Lineage) Contradicts(other cluster.Reign) bool {
	if len(l) == 0 || other.Term == 0 {
		return false
	}
	i, found := slices.BinarySearchFunc(l, other.Term, func(r cluster.Reign, term uint64) int { return cmp.Compare(r.Term, term) })
	switch {
	case found:
		return !l[i].Same(other) || i < len(l)-1 && other.Last > l[i].Last
	case i == len(l):
		return other.First <= l.Latest().Last
	}
	whole := l[0].Fingerprint != 0 && len(l) < maxReigns
	return i > 0 || whole
}

// copyLineage reports whether the lineage, if there is one, has been copied.
func (p *Snapshot) copyLineage(c *chunker) bool {
	for ; len(p.lineage) > 0 && c.fits(reignSize); p.lineage = p.lineage[1:] {
		r := p.lineage[0]
		c.item(lineageTag, r.Term, r.First, r.Last, r.Fingerprint)
	}
	return len(p.lineage) == 0
}

func (l *Loader) reign(b []byte) (rest []byte, err error) {
	if len(b) < reignSize {
		return nil, errShort
	}
	s, r := l.state, cluster.Reign{Term: le.Uint64(b), First: le.Uint64(b[8:]), Last: le.Uint64(b[16:]), Fingerprint: le.Uint64(b[24:])}
	if n := len(s.lineage); n == maxReigns || n > 0 && r.Term <= s.lineage.Latest().Term {
		return nil, errors.New("the reigns are too many, or out of order")
	}
	s.lineage = append(s.lineage, r)
	return b[reignSize:], nil
}
