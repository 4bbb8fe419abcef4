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
	hashes []hash // of the expected keys
	refs   []ref  // of those that have a record
}

const (
	maxExpected = 512 // keys, whose records then fit in the L2 cache; more are ignored
	cacheLine   = 64
)

// ExpectRead says that q is about to be read. Announcing a whole batch before
// the first Read makes it faster, and changes no answer. It returns the number of q's keys.
func (s *State) ExpectRead(q command.Query) (keys int) {
	if q.HasKeys() {
		for key := range q.Keys() {
			s.Expect(key)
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

// Expect announces one key.
func (s *State) Expect(key []byte) {
	p, h := &s.prefetcher, hashOf(key, s.keys.salt)
	if n := len(p.hashes); n == 0 || n < maxExpected && p.hashes[n-1] != h {
		p.hashes = append(p.hashes, h)
	}
}

// fetch deals with whatever has been announced.
func (p *prefetcher) fetch(k *keyspace) {
	if len(p.hashes) > 1 && k.count > 0 {
		p.fetchRecords(k)
	}
	p.hashes = p.hashes[:0]
}

// fetchRecords has a pass for each link of the chain: the segment, its slots, the page and the record.
func (p *prefetcher) fetchRecords(k *keyspace) {
	for _, h := range p.hashes {
		prefetch.Shared(k.index.segment(h))
	}
	for _, h := range p.hashes {
		prefetch.Bytes(k.index.near(h))
	}
	p.refs = p.refs[:0]
	for _, h := range p.hashes {
		for r := range k.index.find(h) {
			prefetch.Shared(k.records.classes[r.class()].pageOf(r.number()))
			p.refs = append(p.refs, r)
			break
		}
	}
	for _, r := range p.refs {
		prefetch.Bytes(k.records.at(r))
	}
}
