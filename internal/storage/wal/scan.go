package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhoe/verdict/internal/storage/vfs"
)

// readers is the number of segments read at once, each into a buffer of its size.
const readers = 8

// A scan is every intact batch in one segment file, whatever lies between them.
type scan struct {
	number     uint64
	fileSize   int64
	batches    []batch
	unreadable error
	tooNew     error // a later release has added to the segment
}

type batch struct {
	header
	records []record
}

func (b *batch) end() int64 { return b.offset + int64(vfs.RoundUp(headerSize+b.length)) }

// A survey is what the first blocks of the segment files say about the log.
// A first block never holds a client's bytes, so it needs no salt to be believed.
type survey struct {
	salt   uint64            // in the last file that has one; zero if unknown
	salts  map[uint64]uint64 // by segment, where its own log has shown one
	oldest uint64            // no segment before this is needed

	unreadable map[uint64]error
}

func (f folder) survey(numbers []uint64) (s survey, err error) {
	block := vfs.Buffer(vfs.Block)
	s.salts, s.unreadable = map[uint64]uint64{}, map[uint64]error{}
	var claimed uint64
	for _, number := range numbers {
		h, err := f.firstHeader(number, block)
		if err == errNoHeader {
			continue
		} else if vfs.Unreadable(err) {
			s.unreadable[number] = err
			continue
		} else if err != nil {
			return s, fmt.Errorf("%s: %w", f.path(number), err)
		}
		s.salt = h.salt
		// The newest header may be of a torn batch, so take the word of the one before.
		if h.segment == number {
			s.oldest, claimed = claimed, h.oldest
			s.salts[number] = h.salt
		}
	}
	s.shareSalts(numbers)
	return s, nil
}

// shareSalts gives all segments with consecutive numbers the salt of the last that has its own header.
// A log that is begun afresh skips a number, and has a new salt if the old one could not be read.
func (s *survey) shareSalts(numbers []uint64) {
	for len(numbers) > 0 {
		n, salt := 0, uint64(0)
		for ; n < len(numbers) && numbers[n] == numbers[0]+uint64(n); n++ {
			salt = cmp.Or(s.salts[numbers[n]], salt)
		}
		for _, number := range numbers[:n] {
			s.salts[number] = salt
		}
		numbers = numbers[n:]
	}
}

// saltOf returns the salt of a segment's batches, or zero if it is unknown.
func (s *survey) saltOf(number uint64) uint64 { return cmp.Or(s.salts[number], s.salt) }

func (f folder) firstHeader(number uint64, block []byte) (header, error) {
	file, err := f.fs.Open(f.path(number))
	if err != nil {
		return header{}, err
	}
	defer file.Close()
	n, err := file.ReadAt(block, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return header{}, err
	}
	return parseHeader(block[:n])
}

// scanAll reads the segments that may be needed. One that cannot be read
// looks empty, and is marked.
func (f folder) scanAll(numbers []uint64, s survey, covered Covered) ([]scan, error) {
	scans := make([]scan, len(numbers))
	buffers := make(chan []byte, readers)
	for range readers {
		buffers <- nil
	}
	var all errgroup.Group
	for i, number := range numbers {
		scans[i].number = number
		scans[i].unreadable = s.unreadable[number]
		if number < s.oldest || scans[i].unreadable != nil {
			continue
		}
		buf := <-buffers
		all.Go(func() error {
			data, err := vfs.ReadFile(f.fs, f.path(number), buf)
			defer func() { buffers <- data }()
			if vfs.Unreadable(err) {
				scans[i].unreadable = err
				return nil
			} else if err != nil {
				return err
			}
			scans[i] = scanSegment(data, number, s.saltOf(number), covered)
			if err := scans[i].tooNew; err != nil {
				return fmt.Errorf("%s: %w", f.path(number), err)
			}
			return nil
		})
	}
	return scans, all.Wait()
}

// scanSegment finds the batches in data. A salt of zero matches any.
func scanSegment(data []byte, number, salt uint64, covered Covered) scan {
	s := scan{number: number, fileSize: int64(len(data))}
	for at := int64(0); at < s.fileSize; {
		h, err := parseHeader(data[at:])
		if err != errNoHeader && h.segment == number && h.offset == at && (h.salt == salt || salt == 0) {
			if err != nil {
				s.tooNew = err
				return s
			}
			if b, ok := parseBatch(h, data[at:], covered); ok {
				s.batches = append(s.batches, b)
				at = b.end()
				continue
			}
		}
		at += vfs.Block
	}
	return s
}

func parseBatch(h header, data []byte, covered Covered) (batch, bool) {
	body, ok := h.records(data)
	if !ok {
		return batch{}, false
	}
	records, ok := parseRecords(body, covered)
	return batch{h, records}, ok
}
