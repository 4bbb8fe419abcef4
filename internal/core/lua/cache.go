package lua

import "sync"

// A program is a compiled source, or why there is none. It never changes.
type program struct {
	source string
	main   *code
	err    error
}

// A cache holds the programs of a process. It is emptied when it is full. No outcome depends on what it has.
type cache struct {
	mu       sync.RWMutex
	bySource map[string]*program
	bytes    int
}

const (
	maxCached       = 1 << 20 // bytes of source; compiled, it is up to 60 times as large
	programOverhead = 64
)

var programs cache

func (c *cache) get(source []byte) (p *program, cached bool) {
	c.mu.RLock()
	p = c.bySource[string(source)]
	c.mu.RUnlock()
	if p != nil {
		return p, true
	}
	p = &program{source: string(source)}
	p.main, p.err = compile(p.source)

	c.mu.Lock()
	defer c.mu.Unlock()
	if c.bySource == nil || c.bytes > maxCached {
		c.bySource, c.bytes = map[string]*program{}, 0
	}
	c.bySource[p.source] = p
	c.bytes += len(source) + programOverhead
	return p, false
}

// Check returns the error reply for a source that does not compile. Its time grows with the source, which the caller bounds.
func Check(source []byte) error {
	p, _ := programs.get(source)
	return p.err
}
