package bulk

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"iter"
	"regexp"
	"slices"

	"github.com/tallyhoe/verdict/internal/sys/textfile"
)

// A File is CSV or JSON lines that has been read once, and found right.
type File struct {
	Keys  int
	Notes []string // what is left out

	// Bookmark is the key that says how far its load has come. It is named after the records, however they were saved.
	Bookmark string

	in    io.ReadSeeker
	tags  []string // the patterns of those that it restores, if it is an [Extract]
	lacks int      // so many lines of its extracts; negative if the last line of one is gone
}

// headBytes is where the format shows: the first object, or a header below any title.
const headBytes = 64 << 10

var jsonStart = regexp.MustCompile(`^\s*(\{\s*["}]|\[\s*[{\]])`)

// A reader passes each record to visit, until that returns false.
type reader func(text *bufio.Reader, note func(string), visit func(*record) bool) error

// records reads f from its start. An error is the last thing that it yields.
func (f *File) records(note func(string)) iter.Seq2[*record, error] {
	return func(yield func(*record, error) bool) {
		if _, err := f.in.Seek(0, io.SeekStart); err != nil {
			yield(nil, err)
			return
		}
		text := bufio.NewReaderSize(textfile.Decode(f.in), headBytes)
		head, _ := text.Peek(headBytes) // the next read repeats an error
		read := reader(readCSV)
		if jsonStart.Match(head) {
			read = readJSON
		}
		if bytes.IndexByte(head, 0) >= 0 {
			yield(nil, errors.New("it is not text; save it as CSV in UTF-8, and unpack it if it is compressed"))
			return
		}
		if bytes.Contains(head, []byte("\r")) && !bytes.Contains(head, []byte("\n")) {
			text = bufio.NewReaderSize(macLines{text}, headBytes)
		}
		if err := read(text, note, func(r *record) bool { return yield(r, nil) }); err != nil {
			yield(nil, err)
		}
	}
}

// macLines reads lines that end with a carriage return alone.
type macLines struct{ io.Reader }

func (m macLines) Read(b []byte) (int, error) {
	n, err := m.Reader.Read(b)
	copy(b, bytes.ReplaceAll(b[:n], []byte("\r"), []byte("\n")))
	return n, err
}

// errEncoding is for text in a code page, which a file does not name.
var errEncoding = errors.New("it is not UTF-8; save the file as UTF-8")

func onLine(line int, err error) error { return fmt.Errorf("line %d: %w", line, err) }

// Check reads all of in, and keeps 16 bytes for each key meanwhile.
func Check(ctx context.Context, in io.ReadSeeker) (*File, error) {
	type place struct {
		hash uint64
		line int
	}
	f, sum, seed := &File{in: in}, sha256.New(), maphash.MakeSeed()
	var places []place
	for r, err := range f.records(func(text string) { f.Notes = append(f.Notes, text) }) {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		if err := r.check(); err != nil {
			return nil, onLine(r.line, err)
		}
		if r.tags != nil {
			f.lacks += r.lines - 1
		}
		for _, tag := range r.tags {
			if !slices.Contains(f.tags, tag) {
				f.tags = append(f.tags, tag)
			}
		}
		fmt.Fprintf(sum, "%q %d %q\n", r.key, r.ttl, r.steps)
		places = append(places, place{maphash.String(seed, r.key), r.line})
	}
	slices.SortFunc(places, func(a, b place) int { return cmp.Or(cmp.Compare(a.hash, b.hash), a.line-b.line) })
	for i := 1; i < len(places); i++ {
		if places[i].hash == places[i-1].hash {
			return nil, fmt.Errorf("lines %d and %d have the same key; keep one of them", places[i-1].line, places[i].line)
		}
	}
	if len(places) == 0 {
		return nil, errors.New("it has no keys")
	}
	f.Keys, f.Bookmark = len(places), "verdict/load:"+hex.EncodeToString(sum.Sum(nil)[:16])
	return f, nil
}
