package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/tallyhoe/verdict/internal/sys/wholefile"
)

// A lineOutput sees to it that each line is in the output whole, though an earlier run may have ended within a line.
type lineOutput struct {
	out  io.Writer
	file *os.File // out, if that is a regular file
	back *os.File // the same file, for reading, if that is possible

	// repeatFirst is for an output that may end in part of a line, and cannot be looked at.
	// That part would swallow the next line, so the line goes out twice.
	repeatFirst bool
}

func newLineOutput(out io.Writer, mayBeTorn bool) *lineOutput {
	o := &lineOutput{out: out}
	if file, ok := out.(*os.File); ok {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			o.file = file
			o.back, _ = os.Open(fmt.Sprint("/dev/fd/", file.Fd())) // a shell opens it for writing alone
		}
	}
	o.repeatFirst = mayBeTorn && o.back == nil
	return o
}

// atomicWrite is how much a pipe takes whole or not at all, so that a kill leaves no part of a line in it.
const atomicWrite = 4096

func (o *lineOutput) write(lines []byte) error {
	if len(lines) == 0 {
		return nil
	}
	if o.repeatFirst {
		o.repeatFirst = false
		lines = append(bytes.Clone(lines[:bytes.IndexByte(lines, '\n')+1]), lines...)
	}
	if o.file != nil {
		return wholefile.WithLock(o.file, func() error { // other exports may share the file, and be killed at any time
			if err := o.mendEnd(); err != nil {
				return err
			}
			return o.appendLines(lines)
		})
	}
	for len(lines) > 0 {
		n := bytes.LastIndexByte(lines[:min(len(lines), atomicWrite)], '\n') + 1
		n = max(n, bytes.IndexByte(lines, '\n')+1)
		if _, err := o.out.Write(lines[:n]); err != nil {
			return err
		}
		lines = lines[n:]
	}
	return nil
}

// appendLines takes back only part of a line, if not all fits. A loader may already have read the whole ones.
func (o *lineOutput) appendLines(lines []byte) error {
	size, err := o.file.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	if n, err := o.file.Write(lines); err != nil {
		return errors.Join(err, o.file.Truncate(size+int64(bytes.LastIndexByte(lines[:n], '\n')+1)))
	}
	return nil
}

// longestLine is more than a value takes if each of its bytes is escaped.
const longestLine = 7 << 20

// mendEnd makes the file end in a newline. It cuts off part of an export's line, or the zeros that a power cut has
// left, since no cursor has passed those. Other text is kept, and so is all of a file that may only be appended to.
func (o *lineOutput) mendEnd() error {
	info, err := o.file.Stat()
	if err != nil || o.back == nil || info.Size() == 0 {
		return err
	}
	size, tail := info.Size(), make([]byte, 1)
	if _, err := o.back.ReadAt(tail, size-1); err != nil || tail[0] == '\n' {
		return err
	}
	tail = make([]byte, min(size, longestLine))
	if _, err := o.back.ReadAt(tail, size-int64(len(tail))); err != nil {
		return err
	}
	part := tail[bytes.LastIndexByte(tail, '\n')+1:]
	text, start := bytes.TrimRight(part, "\x00"), []byte(`{"kind":"`)
	ours := bytes.HasPrefix(text, start) || bytes.HasPrefix(start, text)
	if ours && o.file.Truncate(size-int64(len(part))) == nil {
		return o.mendEnd() // there may be more zeros
	}
	return wholefile.Append(o.file, []byte("\n"))
}

func (o *lineOutput) sync() error {
	if o.file == nil {
		return nil
	}
	return o.file.Sync()
}
