package logging

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"sync/atomic"
	"time"
)

const (
	queuedLines = 4096
	flushWait   = time.Second
)

// A Queue passes lines to a writer that may stall, and never blocks. When it is full it
// drops them, and says how many once the writer has taken the rest.
type Queue struct {
	file    *os.File // if the writer is an ordinary file
	lines   chan queued
	dropped atomic.Int64
	log     atomic.Pointer[slog.Logger]
}

type queued struct {
	text    []byte
	reached chan struct{} // for Flush
}

// NewQueue returns a Queue for w, which lasts as long as the process. An ordinary file has no
// reader that could stall, so it gets each line at once, and a crash then loses none.
func NewQueue(w io.Writer) *Queue {
	q := &Queue{lines: make(chan queued, queuedLines)}
	if f, ok := w.(*os.File); ok {
		if info, err := f.Stat(); err == nil && info.Mode().IsRegular() {
			q.file = f
		}
	}
	go q.drain(w)
	return q
}

// ReportTo names the log that is told of dropped lines.
func (q *Queue) ReportTo(log *slog.Logger) { q.log.Store(log) }

func (q *Queue) drain(w io.Writer) {
	for line := range q.lines {
		if line.reached != nil {
			close(line.reached)
		} else {
			w.Write(line.text) // there is nowhere to report a failure
		}
		if log := q.log.Load(); log != nil && len(q.lines) == 0 && q.dropped.Load() > 0 {
			log.Warn("the reader of this log did not keep up, so lines were dropped", "lines", q.dropped.Swap(0))
		}
	}
}

func (q *Queue) Write(text []byte) (int, error) {
	if q.file != nil {
		return q.file.Write(text)
	}
	select {
	case q.lines <- queued{text: bytes.Clone(text)}:
	default:
		q.dropped.Add(1)
	}
	return len(text), nil
}

// Flush waits a moment for the lines so far to be written.
func (q *Queue) Flush() {
	reached, late := make(chan struct{}), time.After(flushWait)
	select {
	case q.lines <- queued{reached: reached}:
	case <-late:
		return
	}
	select {
	case <-reached:
	case <-late:
	}
}
