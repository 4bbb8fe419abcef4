package history

import (
	"bufio"
	"bytes"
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
// ClockError is the largest that any file states or that its readings leave.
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
	f.PromptLibrary = f.PromptLibrary || g.PromptLibrary
	if len(g.Nodes) > len(f.Nodes) {
		f.Nodes = g.Nodes
	}
	f.Faults = append(f.Faults, g.Faults...)
	f.Unwitnessed = append(f.Unwitnessed, g.Unwitnessed...)
	f.Changes = append(f.Changes, g.Changes...)
	f.Members = append(f.Members, g.Members...)
}

func scanFile(path string, visit func([]Op)) (facts Facts, err error) {
	file, err := os.Open(path)
	if err != nil {
		return facts, err
	}
	defer file.Close()
	start := bufio.NewReader(file)
	if b, _ := start.Peek(len(magic)); bytes.HasPrefix(b, []byte("{")) {
		d := json.NewDecoder(start)
		d.DisallowUnknownFields()
		err = d.Decode(&facts)
		return facts, err
	} else if string(b) != magic {
		return facts, errors.New("not a history, or one of another version")
	}
	blocks, end, err := index(file)
	if err != nil {
		return facts, err
	}
	text, err := unpack(end)
	if err == nil {
		err = json.Unmarshal(text, &facts)
	}
	if err == nil {
		err = scanOps(blocks, &facts, visit)
	}
	return facts, err
}

// scanOps visits the ops on the common clock, and leaves their error in facts.
func scanOps(blocks []*io.SectionReader, facts *Facts, visit func([]Op)) error {
	offsets, err := newOffsets(facts.Readings)
	if err != nil {
		return err
	}
	for _, packed := range blocks {
		block, err := unpack(packed)
		if err != nil {
			return err
		}
		ops, err := decodeBlock(block)
		if err != nil {
			return err
		}
		for i := 0; i < len(ops) && len(offsets) > 0; i++ {
			facts.ClockError = max(facts.ClockError, offsets.correct(&ops[i]))
		}
		visit(ops)
	}
	return nil
}

// index finds a file's blocks of ops, and its end, which must be read before them.
func index(file io.ReaderAt) (blocks []*io.SectionReader, end *io.SectionReader, err error) {
	for at := int64(len(magic)); ; {
		var head [5]byte
		if _, err := file.ReadAt(head[:], at); err != nil {
			return nil, nil, errUnfinished
		}
		kind, size := head[0], int64(binary.LittleEndian.Uint32(head[1:]))
		if kind != opsBlock && kind != factsBlock || size > largestBlock {
			return nil, nil, errors.New("damaged block header")
		}
		block := io.NewSectionReader(file, at+int64(len(head)), size)
		if kind == factsBlock {
			return blocks, block, nil
		}
		blocks, at = append(blocks, block), at+int64(len(head))+size
	}
}

func unpack(block *io.SectionReader) ([]byte, error) {
	packed := make([]byte, block.Size())
	if _, err := io.ReadFull(block, packed); err != nil {
		return nil, errUnfinished
	}
	return decompressor.DecodeAll(packed, nil)
}
