package kv

import (
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// clocks is what the stamps of the entries so far have settled. The stamps alone decide it.
type clocks struct {
	time, floor, mark int64
	stopwatch         int64 // in milliseconds
	excess            int64 // of the last entry
	retention         retention
	lead              lead
	level             cluster.Level // whose rules the last entry follows
}

// advance takes in the next entry's stamp, and reports whether the floor or the mark has risen.
func (c *clocks) advance(at Stamp) (risen bool) {
	// A new leader's node may not have heard yet that the cluster's level has risen.
	if c.level.Old() || at.Level > c.level {
		c.level = at.Level
	}
	c.lead.advance(c.time, max(c.time, at.Time), at.Lead)
	c.time, c.excess = max(c.time, at.Time), at.Excess
	c.stopwatch = max(c.stopwatch, at.Reading())
	c.retention.advance(c.time, at.Retention)
	if c.retention.inForce != 0 {
		due := c.time - c.retention.inForce
		if !at.FloorHeld || due < at.Floor {
			at.Floor = due
		}
	}
	risen = at.Floor > c.floor || at.Mark > c.mark
	c.floor, c.mark = max(c.floor, at.Floor), max(c.mark, at.Mark)
	return risen
}

func (c *clocks) expired(id outcome.ID) bool {
	return id.Time() < c.floor || id.Time() < c.mark && id.Brief()
}

const (
	excessTag  = 'x'
	excessSize = 8
)

func (l *Loader) excess(b []byte) (rest []byte, err error) {
	if len(b) < excessSize {
		return nil, errShort
	}
	l.state.excess = int64(le.Uint64(b))
	return b[excessSize:], nil
}
