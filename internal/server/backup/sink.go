package backup

import (
	"bytes"
	"io"
	"os"
)

// A sink takes a backup. What it has been given since the last keep can be dropped,
// so that a group can start over at another replica. Its errors are of type [*fs.PathError].
type sink interface {
	io.Writer
	keep() error
	drop() error
}

type fileSink struct {
	*os.File
	kept int64
}

func (s *fileSink) keep() (err error) {
	s.kept, err = s.Seek(0, io.SeekCurrent)
	return err
}

func (s *fileSink) drop() error {
	if _, err := s.Seek(s.kept, io.SeekStart); err != nil {
		return err
	}
	return s.Truncate(s.kept)
}

// A pipeSink holds one group in memory, since a pipe gives nothing back.
type pipeSink struct {
	bytes.Buffer
	out io.Writer
}

func (s *pipeSink) keep() error {
	_, err := s.WriteTo(s.out)
	return err
}

func (s *pipeSink) drop() error {
	s.Reset()
	return nil
}
