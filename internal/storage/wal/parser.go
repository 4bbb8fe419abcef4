package wal

import "sync"

// A parser has so many batches or bytes under way at most, besides the latest batch.
const (
	parsedBatches = 32
	parsedBytes   = 4 << 20
)

// A parser decodes batches beside the reading of their segment, and passes on those that are well formed, in order.
type parser struct {
	covered Covered
	visit   func(batch)

	queue []*parsing
	bytes int
	spare [][]byte
}

type parsing struct {
	done sync.WaitGroup
	batch
	ok    bool
	frees []byte // its buffer, once no later batch can lie in that
}

// add begins to decode body, which must stay as it is until its buffer has been given to exchange.
func (p *parser) add(h header, body []byte) {
	next := &parsing{batch: batch{header: h}}
	next.done.Go(func() { next.batch.records, next.ok = parseRecords(body, p.covered) })
	p.queue, p.bytes = append(p.queue, next), p.bytes+h.length
	for len(p.queue) > parsedBatches || p.bytes > parsedBytes {
		p.passOn()
	}
}

func (p *parser) passOn() {
	first := p.queue[0]
	first.done.Wait()
	p.queue[0], p.queue = nil, p.queue[1:]
	p.bytes -= first.length
	if first.frees != nil {
		p.spare = append(p.spare, first.frees)
	}
	if first.ok {
		p.visit(first.batch)
	}
}

// flush passes on all that has been added.
func (p *parser) flush() {
	for len(p.queue) > 0 {
		p.passOn()
	}
}

// exchange takes a buffer in which bodies may lie, and returns one that may be overwritten.
func (p *parser) exchange(used []byte) (free []byte) {
	if len(p.queue) == 0 || p.queue[len(p.queue)-1].frees != nil {
		return used
	}
	p.queue[len(p.queue)-1].frees = used
	if n := len(p.spare); n > 0 {
		free, p.spare = p.spare[n-1], p.spare[:n-1]
	}
	return free
}
