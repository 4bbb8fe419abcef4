package history

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"
)

const (
	magic      = "verdict history 1\n"
	opsBlock   = 'o'
	factsBlock = 'f'
	blockSize  = 64 << 10

	// drainers is how many blocks are compressed at once. One keeps up with about 700,000 operations a second.
	drainers = 4
)

// The constructor fails only on bad options.
var compressor, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(2*blockSize))

// A Writer records a history in a file. It is safe for concurrent use. When
// the disk falls behind, Record waits: nothing is ever left out.
type Writer struct {
	file *os.File
	size atomic.Int64

	lanes [8]lane     // several, so that recorders seldom meet at a lock
	full  chan []byte // blocks on their way to the file
	done  chan error  // each drainer's first failure to write, once full is closed

	mu    sync.Mutex
	facts Facts
}

type lane struct {
	sync.Mutex
	block []byte
	call  int64 // of the last op in block
	_     [64]byte
}

// Create starts a history file with the facts that are known at the outset.
func Create(path string, facts Facts) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	w := &Writer{file: file, facts: facts, full: make(chan []byte, 256), done: make(chan error, drainers)}
	_, err = file.WriteString(magic)
	for range drainers {
		go w.drain(err)
	}
	return w, nil
}

// Record adds op to the history. It keeps nothing that op refers to.
func (w *Writer) Record(op *Op) {
	l := &w.lanes[rand.N(len(w.lanes))]
	l.Lock()
	defer l.Unlock()
	if l.block == nil {
		l.block, l.call = make([]byte, 0, blockSize+blockSize/8), 0
	}
	l.block = appendOp(l.block, op, l.call)
	l.call = op.Call
	if len(l.block) >= blockSize {
		w.full <- l.block
		l.block = nil
	}
}

// Note lets edit add to the history's facts: a fault, a change, a membership.
func (w *Writer) Note(edit func(*Facts)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	edit(&w.facts)
}

// Size is the number of bytes written so far.
func (w *Writer) Size() int64 { return w.size.Load() }

// Close completes the file, after the last Record and Note have returned.
func (w *Writer) Close() error {
	for i := range w.lanes {
		if block := w.lanes[i].block; block != nil {
			w.full <- block
		}
	}
	close(w.full)
	var err error
	for range drainers {
		err = cmp.Or(err, <-w.done)
	}
	if err == nil {
		err = w.writeFacts()
	}
	return errors.Join(err, w.file.Close())
}

// drain writes blocks until there is an error, and then discards them.
func (w *Writer) drain(err error) {
	for block := range w.full {
		if err == nil {
			err = w.write(opsBlock, block)
		}
	}
	w.done <- err
}

func (w *Writer) writeFacts() error {
	text, err := json.Marshal(w.facts)
	if err != nil {
		return err
	}
	return w.write(factsBlock, text)
}

func (w *Writer) write(kind byte, block []byte) error {
	b := compressor.EncodeAll(block, make([]byte, 5, 5+len(block)*2/3))
	b[0] = kind
	binary.LittleEndian.PutUint32(b[1:], uint32(len(b)-5))
	n, err := w.file.Write(b)
	w.size.Add(int64(n))
	return err
}

// Save writes a history that is in memory to a file.
func (h *History) Save(path string) error {
	w, err := Create(path, h.Facts)
	if err != nil {
		return err
	}
	for i := range h.Ops {
		w.Record(&h.Ops[i])
	}
	return w.Close()
}
