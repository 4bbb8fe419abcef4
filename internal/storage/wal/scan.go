package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/tallyhoe/verdict/internal/storage/vfs"
)

// A scan describes the intact batches in one segment file, whatever lies between them.
// A file that has not been read, or cannot be, looks empty.
type scan struct {
	number, salt uint64 // a salt of zero matches any
	known        bool   // the file has been read, or is not to be
	fileSize     int64
	batches      int
	first, last  header
	unreadable   error
}

func (s *scan) add(h header) {
	if s.batches == 0 {
		s.first = h
	}
	s.batches, s.last = s.batches+1, h
}

type batch struct {
	header
	records []record
}

func (h header) end() int64 { return h.offset + int64(vfs.RoundUp(headerSize+h.length)) }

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
	for i, number := range numbers {
		if i > 0 && number != numbers[i-1]+1 {
			claimed = s.oldest // a log that is begun afresh does not show that the batch before it was finished
		}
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

// scans returns a scan for each segment, with none read yet.
func (s *survey) scans(numbers []uint64) []scan {
	scans := make([]scan, len(numbers))
	for i, n := range numbers {
		scans[i] = scan{number: n, salt: s.saltOf(n), unreadable: s.unreadable[n], known: n < s.oldest || s.unreadable[n] != nil}
	}
	return scans
}

// read fills in s, and passes each intact batch to visit. If the file proves unreadable, some may have been passed already.
func (f folder) read(s *scan, covered Covered, visit func(batch)) error {
	empty := scan{number: s.number, salt: s.salt, known: true}
	*s = empty
	file, err := f.fs.Open(f.path(s.number))
	if err == nil {
		defer file.Close()
		s.fileSize, err = file.Size()
	}
	if err == nil {
		err = s.find(file, covered, visit)
	}
	if vfs.Unreadable(err) {
		*s = empty
		s.unreadable = err
	} else if err != nil {
		return fmt.Errorf("%s: %w", f.path(s.number), err)
	}
	return nil
}

// find looks for batches in file.
func (s *scan) find(file io.ReaderAt, covered Covered, visit func(batch)) error {
	w := window{file: file, size: s.fileSize}
	defer w.close()
	for at := int64(0); at < s.fileSize && w.err == nil; {
		next := at + vfs.Block
		h, err := parseHeader(w.peek(headerSize))
		if err != errNoHeader && h.segment == s.number && h.offset == at && (h.salt == s.salt || s.salt == 0) {
			if err != nil {
				return err // a later release has added to the segment
			}
			if b, ok := parseBatch(h, w.peek(headerSize+h.length), covered); ok {
				s.add(h)
				visit(b)
				next = h.end()
			}
		}
		w.skip(int(next - at))
		at = next
	}
	return w.err
}

func parseBatch(h header, data []byte, covered Covered) (batch, bool) {
	body, ok := h.records(data)
	if !ok {
		return batch{}, false
	}
	records, ok := parseRecords(body, covered)
	return batch{h, records}, ok
}
