//go:build pebblestate

package kv

import (
	"encoding/binary"
	"errors"
	"maps"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallyhoe/verdict/internal/cluster"
	"github.com/tallyhoe/verdict/internal/outcome"
)

// ChunkSize is the size at which a chunk takes no further item.
const ChunkSize = 256 << 10

// A chunk is a run of items: tag | len(name):4 | len(value):4 | name | value.
const (
	headerTag, keyTag, rowTag, endTag = 'H', 'K', 'R', 'E'
	hollowTag                         = 'X' // the content has been left to Pebble
	itemHeader                        = 9
)

// A Snapshot copies a State out of Pebble's own snapshots.
type Snapshot struct {
	head    []byte // yet to be sent
	sources []*pebble.Snapshot
	spans   []span
	iter    *pebble.Iterator // over spans[0]
}

type span struct {
	tag          byte
	source       *pebble.Snapshot
	lower, upper []byte
}

func appendItem(b []byte, tag byte, name, value []byte) []byte {
	b = le.AppendUint32(le.AppendUint32(append(b, tag), uint32(len(name))), uint32(len(value)))
	return append(append(b, name...), value...)
}

// Snapshot opens a Snapshot of s.
func (s *State) Snapshot() *Snapshot {
	s.commit()
	var header []byte
	for _, n := range []uint64{uint64(s.time), uint64(s.floor), uint64(s.fence), s.keys.version} {
		header = le.AppendUint64(header, n)
	}
	keys, rows, owner := keyDB.NewSnapshot(), outcomeDB.NewSnapshot(), s.keys.owner
	p := &Snapshot{head: appendItem(nil, headerTag, nil, header), sources: []*pebble.Snapshot{keys, rows}}
	p.spans = []span{{keyTag, keys, binary.BigEndian.AppendUint32(nil, owner), binary.BigEndian.AppendUint32(nil, owner+1)}}
	for _, date := range slices.Sorted(maps.Keys(s.outcomes.dates)) {
		p.spans = append(p.spans, span{rowTag, rows, dated(nil, date, owner), dated(nil, date, owner+1)})
	}
	return p
}

var hollow = os.Getenv("PEBBLE_HOLLOW_CHECKPOINTS") != ""

// Checkpoint opens the Snapshot that lets the log be cut. A finished design
// would wait for Pebble's flush and copy nothing. A hollow checkpoint costs no
// more than that, but a node cannot start from it.
func (s *State) Checkpoint() *Snapshot {
	if hollow {
		return &Snapshot{head: appendItem(nil, hollowTag, nil, nil)}
	}
	return s.Snapshot()
}

// Next makes the next chunk in buf's memory.
func (p *Snapshot) Next(buf []byte) (chunk []byte, last bool) {
	chunk, p.head = append(buf[:0], p.head...), nil
	for len(p.spans) > 0 {
		sp := p.spans[0]
		if p.iter == nil {
			var err error
			p.iter, err = sp.source.NewIter(&pebble.IterOptions{LowerBound: sp.lower, UpperBound: sp.upper})
			must(err)
			p.iter.First()
		}
		for ; p.iter.Valid(); p.iter.Next() {
			name, value := p.iter.Key()[len(sp.lower):], p.iter.Value()
			if len(chunk) > 0 && len(chunk)+2*itemHeader+len(name)+len(value) > ChunkSize {
				return chunk, false
			}
			chunk = appendItem(chunk, sp.tag, name, value)
		}
		must(p.iter.Close())
		p.iter, p.spans = nil, p.spans[1:]
	}
	p.Close()
	return appendItem(chunk, endTag, nil, nil), true
}

// Close abandons the Snapshot, if it has not ended already.
func (p *Snapshot) Close() {
	if p.iter != nil {
		must(p.iter.Close())
	}
	for _, source := range p.sources {
		must(source.Close())
	}
	*p = Snapshot{}
}

// Closed reports whether the Snapshot has ended.
func (p *Snapshot) Closed() bool { return p.sources == nil && p.head == nil }

// A Loader builds a State from the chunks of a [Snapshot], which it trusts.
type Loader struct {
	state *State
	ended bool
}

// NewLoader returns a Loader for a State with the arguments of [New].
func NewLoader(g cluster.GroupID, mem Memory, seed uint64) *Loader {
	return &Loader{state: New(g, mem, seed)}
}

// Load takes in the next chunk, and does not keep it.
func (l *Loader) Load(chunk []byte) error {
	s := l.state
	for len(chunk) > 0 {
		tag, n, m := chunk[0], le.Uint32(chunk[1:]), le.Uint32(chunk[5:])
		name, value := chunk[itemHeader:][:n], chunk[itemHeader+n:][:m]
		switch chunk = chunk[itemHeader+n+m:]; tag {
		case headerTag:
			s.time, s.floor, s.fence = int64(le.Uint64(value)), int64(le.Uint64(value[8:])), int64(le.Uint64(value[16:]))
			s.keys.version = le.Uint64(value[24:])
		case keyTag:
			rec := record(value)
			s.keys.store(place{key: name}, name, edit{tail: rec.value(), deadline: rec.deadline()}, rec.version())
		case rowTag:
			s.outcomes.put(outcome.ID(name), value)
		case endTag:
			l.ended = true
		default:
			return errors.New("kv: the snapshot is hollow, or not of a state in Pebble")
		}
	}
	s.commit()
	return nil
}

// Finish closes the Loader, and returns the State if the snapshot was whole.
func (l *Loader) Finish() (s *State, err error) {
	defer l.Close()
	if !l.ended {
		return nil, errors.New("kv: the snapshot breaks off")
	}
	s, l.state = l.state, nil
	return s, nil
}

// Close deletes what has been loaded, unless Finish has returned it.
func (l *Loader) Close() {
	if l.state != nil {
		l.state.Close()
		l.state = nil
	}
}
