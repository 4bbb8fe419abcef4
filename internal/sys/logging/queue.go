package logging

import (
	"io"
	"log/slog"
	"os"
	"sync/atomic"
	"time"
)

const (
	queuedLines = 4096
	flushWait   = time.Second

	// A line is waited for, so that a crash right after it does not lose it. An ordinary
	// file gets longer, since only a stalled disk keeps it from taking a line.
	lineWait     = time.Millisecond
	fileLineWait = 50 * time.Millisecond
)

// A Queue passes lines to a writer that may stall, and waits only briefly, and only while that
// keeps up. When it is full it drops them, and says how many once the writer has taken the rest.
type Queue struct {
	wait    time.Duration // for a line that has none before it
	lines   chan queued
	backlog atomic.Int64 // lines that are queued or being written
	dropped atomic.Int64
	log     atomic.Pointer[slog.Logger]
}

type queued struct {
	text    []byte
	reached chan struct{} // if not nil, is closed once the text is written
}

// NewQueue returns a Queue for w, which lasts as long as the process.
func NewQueue(w io.Writer) *Queue {
	q := &Queue{wait: lineWait, lines: make(chan queued, queuedLines)}
	if f, ok := w.(*os.File); ok {
		if info, err := f.Stat(); err == nil && info.Mode().IsRegular() {
			q.wait = fileLineWait
		}
	}
	go q.drain(w)
	return q
}

// ReportTo names the log that is told of dropped lines.
func (q *Queue) ReportTo(log *slog.Logger) { q.log.Store(log) }

func (q *Queue) drain(w io.Writer) {
	for line := range q.lines {
		if line.text != nil {
			w.Write(line.text) // there is nowhere to report a failure
		}
		if log := q.log.Load(); log != nil && len(q.lines) == 0 && q.dropped.Load() > 0 {
			log.Warn("the reader of this log did not keep up, so lines were dropped", "lines", q.dropped.Swap(0))
		}
		if line.text != nil {
			q.backlog.Add(-1) // only now, or that warning would wait for itself
		}
		if line.reached != nil {
			close(line.reached)
		}
	}
}

func (q *Queue) Write(text []byte) (int, error) {
	line := queued{text: append([]byte{}, text...)}
	if q.backlog.Add(1) == 1 {
		line.reached = make(chan struct{})
	}
	select {
	case q.lines <- line:
	default:
		q.backlog.Add(-1)
		q.dropped.Add(1)
		return len(text), nil
	}
	if line.reached != nil {
		select {
		case <-line.reached:
		case <-time.After(q.wait):
		}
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
