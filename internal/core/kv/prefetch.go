package kv

import (
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/sys/prefetch"
)

// A prefetcher brings a batch of keys into the cache together. Finding one key
// is a chain of misses, from slot to record; the same link of many chains can
// be waited for at once.
type prefetcher struct {
	hashes []hash // of the keys that have been announced since begin
	refs   []ref  // for each key before that, its likely record or 0
	taken  int    // of refs, by next
}

const (
	maxExpected = 512 // keys, whose records then fit in the L2 cache; more are ignored
	lookahead   = 8   // records; asking for more at once only stalls the processor
	cacheLine   = 64
)

// ExpectRead says that q is about to be read. Announcing a whole batch before
// the first Read makes it faster, and changes no answer. It returns the number of q's keys.
func (s *State) ExpectRead(q command.Query) (keys int) {
	if q.HasKeys() {
		for key := range q.Keys() {
			s.prefetcher.add(hashOf(key, s.keys.salt))
			keys++
		}
	}
	return keys
}

// Prefetch brings the keys that have been announced into the cache.
func (s *State) Prefetch() { s.prefetcher.fetch(&s.keys) }

// ExpectID says that id is about to be looked up. Each new ID goes to a place of its own in the table, which is seldom in the cache.
func (s *State) ExpectID(id outcome.ID) {
	t := &s.outcomes
	if i, ok := t.search(bucketDate(id)); ok && len(t.buckets[i].index.dir) > 0 {
		prefetch.Bytes(t.buckets[i].index.near(hashOf(id[:], t.seed)))
	}
}

// ExpectPut announces a key that may be created.
func (s *State) ExpectPut(key []byte) {
	h := hashOf(key, s.keys.salt)
	s.prefetcher.add(h)
	if latest := s.keys.creations.latest; latest != nil {
		prefetch.Object(&latest[h%creationBuckets])
	}
}

// Expect announces one key.
func (s *State) Expect(key []byte) {
	p, h := &s.prefetcher, hashOf(key, s.keys.salt)
	if n := len(p.hashes); n == 0 || p.hashes[n-1] != h {
		p.add(h)
	}
}

func (p *prefetcher) add(h hash) {
	if len(p.hashes) < maxExpected {
		p.hashes = append(p.hashes, h)
	}
}

// fetch asks for all the records that have been announced.
func (p *prefetcher) fetch(k *keyspace) {
	for p.begin(k); p.taken < len(p.refs); p.taken++ {
		p.ask(k, p.taken+lookahead)
	}
}

// begin looks up the keys that have been announced, and asks for the first records.
// It has a pass for each link of the chain: the segment, its slots, the page and the record.
func (p *prefetcher) begin(k *keyspace) {
	hashes := p.hashes
	p.hashes = p.hashes[:0]
	if len(hashes) <= 1 || k.count == 0 {
		return
	}
	for _, h := range hashes {
		prefetch.Shared(k.index.segment(h))
	}
	for _, h := range hashes {
		prefetch.Bytes(k.index.near(h))
	}
	p.refs, p.taken = p.refs[:0], 0
	for _, h := range hashes {
		var first ref
		for first = range k.index.find(h) {
			prefetch.Shared(k.records.classes[first.class()].pageOf(first.number()))
			break
		}
		p.refs = append(p.refs, first)
	}
	for _, r := range p.refs { // one line each, so that the look-ups of their pages overlap
		if r != 0 {
			prefetch.Bytes(k.records.at(r)[:1])
		}
	}
	for i := range lookahead {
		p.ask(k, i)
	}
}

// next asks for one more record, and returns a guess at that of the next key that was announced, or nil.
func (p *prefetcher) next(k *keyspace) record {
	p.ask(k, p.taken+lookahead)
	p.taken++
	return p.guess(k, p.taken-1)
}

func (p *prefetcher) ask(k *keyspace, i int) {
	if rec := p.guess(k, i); rec != nil {
		prefetch.Bytes(rec)
	}
}

// guess returns the current record of some key, or nil, whatever has changed since begin.
func (p *prefetcher) guess(k *keyspace, i int) record {
	if i >= len(p.refs) || !k.records.has(p.refs[i]) {
		return nil
	}
	return k.records.at(p.refs[i])
}
