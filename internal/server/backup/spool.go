package backup

import (
	"bytes"
	"io"
	"net"
	"os"
	"path/filepath"
)

// A spool holds one group's copy until it is whole, and the groups before it are written.
// So a copy can start over at another replica. Its errors are of type [*fs.PathError].
type spool interface {
	io.WriteCloser
	io.WriterTo
}

// A fileSpool is a file without a name, so that no failure leaves it behind.
type fileSpool struct{ *os.File }

// spoolsBeside returns a maker of spools on the volume that holds file.
func spoolsBeside(file *os.File) func() (spool, error) {
	return func() (spool, error) {
		f, err := os.CreateTemp(filepath.Dir(file.Name()), filepath.Base(file.Name())+"-")
		if err != nil {
			return nil, err
		}
		if err := os.Remove(f.Name()); err != nil {
			f.Close()
			return nil, err
		}
		return fileSpool{f}, nil
	}
}

func (s fileSpool) WriteTo(w io.Writer) (int64, error) {
	if _, err := s.Seek(0, io.SeekStart); err != nil {
		return 0, err
	}
	return s.File.WriteTo(w)
}

// A memorySpool is for a backup to a pipe, which may run where there is no disk.
type memorySpool struct{ net.Buffers }

func newMemorySpool() (spool, error) { return new(memorySpool), nil }

func (s *memorySpool) Write(b []byte) (int, error) {
	s.Buffers = append(s.Buffers, bytes.Clone(b))
	return len(b), nil
}

func (s *memorySpool) Close() error { return nil }
