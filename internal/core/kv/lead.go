package kv

import (
	"errors"

	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// A lead is how far ahead of group time an ID may be dated: [outcome.MaxLead], less the narrowing. Both fields are in milliseconds.
//
//  1. It never grows, so a state knows the most that any later one has allowed. That is what lets [State.Reopen] fence off less.
//  2. It shrinks at half the speed of group time, so an ID that has been valid stays so.
type lead struct {
	narrowing, wanted int64
}

// advance takes in an entry that has moved time on from before, and the lead that it offers, or 0.
func (l *lead) advance(before, time, offered int64) {
	if offered != 0 {
		l.wanted = max(l.wanted, maxLead-offered)
	}
	l.narrowing = min(l.wanted, l.narrowing+time/2-before/2)
}

// Narrowing returns by how many milliseconds less than [outcome.MaxLead] an ID may be ahead.
func (c *clocks) Narrowing() int64 { return c.lead.narrowing }

// Ahead reports whether id is dated too far ahead to be valid yet.
func (c *clocks) Ahead(id outcome.ID) bool { return id.AheadOf(c.time - c.lead.narrowing) }

// A snapshot has these items only if the lead has been narrowed.
const (
	narrowingTag = 'n'
	wantedTag    = 'N'
	reopenedTag  = 'r'
)

// reopenedBy returns State.reopened for a fence of the whole lead.
func reopenedBy(fence int64) int64 { return max(fence-maxLead, 0) }

func (p *Snapshot) copyLead(c *chunker) bool {
	return c.number(narrowingTag, &p.lead.narrowing) && c.number(wantedTag, &p.lead.wanted) && c.number(reopenedTag, &p.reopened)
}

// loadNumber reads one from 0 to most.
func loadNumber(b []byte, n *int64, most int64) (rest []byte, err error) {
	const size = 8
	if len(b) < size {
		return nil, errShort
	}
	if le.Uint64(b) > uint64(most) {
		return nil, errors.New("the lead of IDs is out of range")
	}
	*n = int64(le.Uint64(b))
	return b[size:], nil
}
