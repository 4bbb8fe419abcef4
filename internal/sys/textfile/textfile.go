// Package textfile reads the files that people edit.
package textfile

import (
	"bytes"
	"io"
	"os"
	"sync"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// A Reader is [Read], or gives what that returned earlier.
type Reader func(path string) ([]byte, error)

// Read returns the file as UTF-8, without the byte order mark that some editors add.
func Read(path string) ([]byte, error) {
	text, err := readBytes(path)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(Decode(bytes.NewReader(text)))
}

// Decode is [Read] for a file that may be large.
func Decode(saved io.Reader) io.Reader {
	return transform.NewReader(saved, unicode.BOMOverride(transform.Nop))
}

var pipes sync.Map // from a path to a function that gives its bytes

// readBytes remembers what came through a pipe, such as a shell's <(…), which can be read only once.
func readBytes(path string) ([]byte, error) {
	if info, err := os.Stat(path); err != nil || info.Mode()&os.ModeNamedPipe == 0 {
		return os.ReadFile(path)
	}
	read, _ := pipes.LoadOrStore(path, sync.OnceValues(func() ([]byte, error) { return os.ReadFile(path) }))
	return read.(func() ([]byte, error))()
}

// NextLine returns what to append to a file that holds saved, to give it one more line of ASCII in its own encoding.
func NextLine(saved []byte, line string) []byte {
	format := encoding.Nop
	switch {
	case bytes.HasPrefix(saved, []byte("\xff\xfe")):
		format = unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM)
	case bytes.HasPrefix(saved, []byte("\xfe\xff")):
		format = unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM)
	}
	encode := func(text string) []byte {
		encoded, _ := format.NewEncoder().Bytes([]byte(text))
		return encoded
	}
	if len(saved) > 0 && !bytes.HasSuffix(saved, encode("\n")) {
		line = "\n" + line
	}
	return encode(line + "\n")
}
