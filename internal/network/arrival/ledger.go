package arrival

import (
	"time"

	"github.com/tallyhoe/verdict/internal/model/lease"
)

const (
	// longestPipeline is how much a client's machine is taken to keep, while its input is being read steadily. It may
	// keep mostKept. But a bulk load always has that much waiting, and would never seem young.
	longestPipeline = 1 << 20
	mostKept        = 4 << 20

	// Input is read steadily if the last read is less than standstill ago.
	standstill = time.Second

	maxMarks = 256
)

// A ledger dates input for timeouts. A lease can be renewed, so it does with the date of its whole burst.
// A timeout cannot, so it needs to know how much of the input can have been sent by each time.
//
// Invariant: the marks rise in both fields.
type ledger struct {
	read  int64         // bytes
	date  time.Duration // of the next
	marks []mark
}

// A mark says that the input from an offset on was sent after a date.
type mark struct {
	offset int64
	date   time.Duration
}

// restart says that all further input was sent after date.
func (l *ledger) restart(date time.Duration) { l.date, l.marks = max(l.date, date), nil }

// note says that by now at most so many more bytes have been sent.
func (l *ledger) note(now time.Duration, ahead int) {
	m := mark{l.read + int64(ahead), now}
	for len(l.marks) > 0 && l.marks[len(l.marks)-1].offset >= m.offset {
		l.marks = l.marks[:len(l.marks)-1]
	}
	if len(l.marks) < maxMarks {
		l.marks = append(l.marks, m)
	}
}

// guess is note for a number that is not certain, and so corrects no earlier one.
func (l *ledger) guess(now time.Duration, ahead int) {
	if n := len(l.marks); n == 0 || l.marks[n-1].offset <= l.read+int64(ahead) && now-l.marks[n-1].date >= lease.Beat {
		l.note(now, ahead)
	}
}

// next returns how many of the next n bytes have one date, which it makes the ledger's.
func (l *ledger) next(n int) int {
	for ; len(l.marks) > 0; l.marks = l.marks[1:] {
		if before := l.marks[0].offset - l.read; before > 0 {
			return min(n, int(before))
		}
		l.date = max(l.date, l.marks[0].date)
	}
	return n
}

// Came returns the date from which to time a command that has been read since [Conn.Advance]. It needs [Conn.Timed].
func (c *Conn) Came() time.Duration { return c.came }

// markBacklog sees to it that input which comes later does not count as older than now.
func (c *Conn) markBacklog(now time.Duration) {
	unread := c.kernel.Unread()
	if unread == 0 && now-c.lastRead >= Lull {
		c.flood = flood{}
	}
	backlog := unread
	if c.burst.open {
		backlog += c.burst.bytes
	}
	switch {
	case backlog < windowFull:
		c.ledger.note(now, unread)
	case now-c.lastRead < standstill:
		// The next read will tell whether this is a standstill.
	default:
		c.ledger.guess(now, unread+mostKept)
	}
}
