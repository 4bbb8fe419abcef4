package kv

import (
	"errors"
	"math"
	"slices"
)

// creationBuckets decides what an entry does, so it belongs to the log's format.
const creationBuckets = 4096

// creations tells whether an absent key may have been present since some version. Keys
// share buckets by their hashes, so it can say yes needlessly, but never no wrongly.
//
//  1. No key of bucket b, other than a row, has been created with a version above both since and latest[b].
type creations struct {
	kept   bool     // from the first entry that has a level, so that all replicas begin at one place
	since  uint64   // the group's version then, or at the last Reopen
	latest []uint64 // nil until a key is created
}

// restart forgets which keys were created up to version.
func (c *creations) restart(version uint64) { *c = creations{kept: true, since: version} }

func (c *creations) note(h hash, version uint64) {
	if !c.kept {
		return
	}
	if c.latest == nil {
		c.latest = make([]uint64, creationBuckets)
	}
	c.latest[h%creationBuckets] = version
}

// last returns a version after which no key of the bucket has been created.
func (c *creations) last(bucket int) uint64 {
	switch {
	case !c.kept:
		return math.MaxUint64
	case c.latest == nil:
		return c.since
	}
	return max(c.since, c.latest[bucket])
}

const (
	creationsTag  = 'C'
	creationsSize = 2 * 8 // before the buckets
	creationSize  = 2 + 8
)

// savedCreations is what a Snapshot has yet to copy: the buckets from next on, if kept.
type savedCreations struct {
	creations
	next int
}

func (c creations) save() savedCreations {
	c.latest = slices.Clone(c.latest)
	return savedCreations{creations: c}
}

// copyTo reports whether it got to the end.
func (s *savedCreations) copyTo(c *chunker) bool {
	if !s.kept || !c.fits(creationsSize+creationSize) {
		return !s.kept
	}
	var body []byte
	for room := max(c.room()-creationsSize, creationSize); s.next < len(s.latest) && len(body)+creationSize <= room; s.next++ {
		if version := s.latest[s.next]; version != 0 {
			body = le.AppendUint64(le.AppendUint16(body, uint16(s.next)), version)
		}
	}
	c.item(creationsTag, s.since, uint64(len(body)))
	c.buf = append(c.buf, body...)
	s.kept = s.next < len(s.latest)
	return !s.kept
}

func (l *Loader) creations(b []byte) (rest []byte, err error) {
	body, rest, err := cutBody(b, creationsSize)
	if err != nil {
		return nil, err
	}
	if len(body)%creationSize != 0 {
		return nil, errors.New("a list of creations ends in the middle of one")
	}
	c := &l.state.keys.creations
	c.kept, c.since = true, le.Uint64(b)
	for creation := range slices.Chunk(body, creationSize) {
		c.note(hash(le.Uint16(creation)), le.Uint64(creation[2:]))
	}
	return rest, nil
}
