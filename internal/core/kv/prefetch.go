package kv

import (
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/sys/prefetch"
)

// A prefetcher brings a batch of keys into the cache together. Finding one key
// is a chain of misses, from slot to record; the same link of many chains can
// be waited for at once. Go has no prefetch instruction, so it reads a byte of
// each cache line, in loops short enough for the processor to run ahead.
type prefetcher struct {
	hashes []hash   // of the expected keys
	spans  [][]byte // to be touched next
	sum    byte     // of what was read, or the compiler would not read it
}

const (
	maxExpected = 512 // keys, whose records then fit in the L2 cache; more are ignored
	maxTouched  = 512 // bytes of a record; the processor foresees the rest
	cacheLine   = 64
)

// ExpectRead says that q is about to be read. Announcing a whole batch before
// the first Read makes it faster, and changes no answer.
func (s *State) ExpectRead(q command.Query) {
	if q.HasKeys() {
		for key := range q.Keys() {
			s.Expect(key)
		}
	}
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

func (p *prefetcher) fetchRecords(k *keyspace) {
	for _, h := range p.hashes {
		p.spans = append(p.spans, k.index.near(h))
	}
	p.touch()
	for _, h := range p.hashes {
		for r := range k.index.find(h) {
			rec := k.records.at(r)
			p.spans = append(p.spans, rec[:min(len(rec), maxTouched)])
			break
		}
	}
	p.touch()
}

func (p *prefetcher) touch() {
	sum := p.sum
	for _, span := range p.spans {
		for i := 0; i < len(span); i += cacheLine {
			sum += span[i]
		}
		sum += span[len(span)-1]
	}
	clear(p.spans)
	p.sum, p.spans = sum, p.spans[:0]
}
