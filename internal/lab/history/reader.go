package history

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/klauspost/compress/zstd"
)

const largestBlock = 1 << 28

// The constructor fails only on bad options.
var decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(largestBlock))

var errUnfinished = errors.New("the file ends early, so writes are missing from it; its recorder must close it")

// Scan reads the files of one history, passes their ops to visit a block at a
// time, and returns their facts together. The ops are visit's to keep.
// Connections are renumbered so that those of different files differ, and
// ClockError is the largest that any file states.
func Scan(paths []string, visit func([]Op)) (Facts, error) {
	var all Facts
	for i, path := range paths {
		facts, err := scanFile(path, func(ops []Op) {
			for j := range ops {
				if op := &ops[j]; op.Conn != 0 {
					op.Conn = (op.Conn-1)*uint32(len(paths)) + uint32(i) + 1
				}
			}
			visit(ops)
		})
		if err != nil {
			return Facts{}, fmt.Errorf("reading history %s: %w", path, err)
		}
		all.merge(facts)
	}
	return all, nil
}

// Load reads the files of one history into memory.
func Load(paths ...string) (*History, error) {
	var ops []Op
	facts, err := Scan(paths, func(block []Op) { ops = append(ops, block...) })
	if err != nil {
		return nil, err
	}
	return &History{Facts: facts, Ops: ops}, nil
}

func (f *Facts) merge(g Facts) {
	f.ClockError = max(f.ClockError, g.ClockError)
	f.ElectionTimeout = max(f.ElectionTimeout, g.ElectionTimeout)
	f.Retention = max(f.Retention, g.Retention)
	if len(g.Nodes) > len(f.Nodes) {
		f.Nodes = g.Nodes
	}
	f.Faults = append(f.Faults, g.Faults...)
	f.Changes = append(f.Changes, g.Changes...)
	f.Members = append(f.Members, g.Members...)
}

func scanFile(path string, visit func([]Op)) (facts Facts, err error) {
	file, err := os.Open(path)
	if err != nil {
		return facts, err
	}
	defer file.Close()
	r := bufio.NewReader(file)
	if line, _ := r.ReadSlice('\n'); string(line) != magic {
		return facts, errors.New("not a history, or one of another version")
	}
	for {
		kind, block, err := readBlock(r)
		if err != nil {
			return facts, err
		}
		if kind == factsBlock {
			err = json.Unmarshal(block, &facts)
			return facts, err
		}
		ops, err := decodeBlock(block)
		if err != nil {
			return facts, err
		}
		visit(ops)
	}
}

func readBlock(r io.Reader) (kind byte, block []byte, err error) {
	var head [5]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return 0, nil, errUnfinished
	}
	kind, size := head[0], binary.LittleEndian.Uint32(head[1:])
	if kind != opsBlock && kind != factsBlock || size > largestBlock {
		return 0, nil, errors.New("damaged block header")
	}
	packed := make([]byte, size)
	if _, err := io.ReadFull(r, packed); err != nil {
		return 0, nil, errUnfinished
	}
	block, err = decompressor.DecodeAll(packed, nil)
	return kind, block, err
}
