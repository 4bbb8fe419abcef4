package sim

// A memory hands blocks out again as soon as they are freed, as the server's
// arena does, so that a use after Free spoils someone's data.
type memory struct{ free map[int][][]byte }

// A memoryShare is one process's share of the memory.
type memoryShare struct {
	from  *memory
	bytes int
}

func (l *memoryShare) Alloc(n int) []byte {
	l.bytes += n
	blocks := l.from.free[n]
	if len(blocks) == 0 {
		return make([]byte, n)
	}
	l.from.free[n] = blocks[:len(blocks)-1]
	return blocks[len(blocks)-1]
}

func (l *memoryShare) Free(block []byte) {
	if l.from.free == nil {
		l.from.free = map[int][][]byte{}
	}
	clear(block)
	l.bytes -= len(block)
	l.from.free[len(block)] = append(l.from.free[len(block)], block)
}
