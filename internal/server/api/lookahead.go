package api

import (
	"bytes"
	"io"
	"net"
	"time"
)

// maxLookahead is how much input a reader takes from the socket while it waits.
const maxLookahead = busyInput

// lookaheadCost is the most that its buffer takes.
const lookaheadCost = 2 * maxLookahead

// A lookahead holds the input that a reader took while it waited. It tells a client that
// is only slow to read from one that may be blocked in a write: no write stays blocked
// unless the lookahead is full. It belongs to the reader, and has a buffer only while it holds input.
type lookahead struct {
	input bytes.Buffer
}

func (l *lookahead) full() bool { return l.input.Len() >= maxLookahead }

func (l *lookahead) empty() bool { return l.input.Len() == 0 }

func (l *lookahead) size() int { return l.input.Cap() }

// fillDuring takes input from sock for as long as wait runs, and raises filled if the lookahead
// becomes full. It leaves sock's read deadline in the past. Errors are left to the next read.
func (l *lookahead) fillDuring(wait func(), sock net.Conn, filled signal) (taken int64) {
	ended := make(chan struct{})
	sock.SetReadDeadline(time.Time{})
	go func() {
		defer close(ended)
		taken, _ = io.CopyN(&l.input, sock, int64(maxLookahead-l.input.Len()))
		if l.full() {
			filled.raise()
		}
	}()
	wait()
	sock.SetReadDeadline(time.Now())
	<-ended
	if l.input.Len() == 0 {
		l.input = bytes.Buffer{}
	}
	return taken
}

// read reads from sock, after the input that was taken from it earlier.
func (l *lookahead) read(sock net.Conn, dst []byte) (int, error) {
	if l.input.Len() == 0 {
		return sock.Read(dst)
	}
	n, err := l.input.Read(dst)
	if l.input.Len() == 0 {
		l.input = bytes.Buffer{}
	}
	return n, err
}
