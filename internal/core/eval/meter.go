package eval

import (
	"cmp"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// Work is counted in bytes that are copied. These numbers, and where they are charged, decide what an entry does,
// so they belong to the log's format. See journal/bugs/commands-1-a-small-transaction-took-gigabytes.md.
const (
	MaxWork = 1 << 30 // of one write

	keptWork   = 32      // a byte that takes new memory
	keyWork    = 1 << 10 // a key that is named, or an effect
	effortWork = 32      // a byte of an entry's room for reads
	digitWork  = 256     // a digit of a float, read or written

	packedWork  = 32      // a member in a head that is opened
	changeWork  = 8 << 10 // a row that changes, besides its effect
	patternWork = 64      // a byte of a pattern after its first *, against a byte of a name
	compareWork = 4       // a byte of an element, against one of the same length
	searchReads = 4       // a search by order or by rank counts as so many members that are read

	maxChanged = 20_000  // rows, by one write: more than a command can name
	maxRead    = 250_000 // members, by one read or write
)

var (
	errManyChanges  = value.ErrorOf("ERR too much work: a write or transaction may change 20,000 members; nothing was changed, so do it in steps")
	errManyReads    = value.ErrorOf("ERR too much work: a command or transaction may read 250,000 members; nothing was changed, so read in steps")
	errLargeListing = value.ErrorOf("ERR reply too large: the limit for members is 4 MiB; nothing was changed, so read in steps")
)

var errTooMuchWork = value.ErrorOf("ERR too much work: a write or transaction may store or copy about 32 MiB, or make 1,000 changes to a value of 1 MiB; nothing was changed")

// A meter counts the work of one write, whatever commands that holds. The steps of scripts have their own budget.
type meter struct {
	work    int64
	limited bool
	replied int // bytes, which have a limit of their own

	changes, reads int          // of members
	passed         *value.Value // the error of a limit on members
	old            oldCharges

	mayGoOn func() bool // is asked once, when the work passes askAt
	askAt   int64
	refused bool
}

func (m *meter) charge(work int) {
	m.work += int64(work)
	if m.work > m.askAt && m.mayGoOn != nil {
		m.refused, m.mayGoOn = !m.mayGoOn(), nil
	}
}

func (m *meter) chargeForChange() {
	m.charge(changeWork)
	m.changes++
	m.mayChange(0)
}

// mayChange reports whether so many more rows may change. If not, the write fails.
func (m *meter) mayChange(n int) bool {
	if n > m.changesLeft() {
		m.passed = &errManyChanges
	}
	return !m.stopped()
}

func (m *meter) changesLeft() int { return maxChanged - m.changes }

func (m *meter) chargeForReads(n int) {
	m.charge(n * keyWork)
	m.reads += n
	if m.reads > maxRead {
		m.passed = &errManyReads
	}
}

// whyStopped returns the reply of a command that has been stopped.
func (m *meter) whyStopped() value.Value { return *cmp.Or(m.passed, &errTooMuchWork) }

func (m *meter) exceeded() bool { return m.work > MaxWork }

// stopped reports whether the write has failed, so that nothing that it yields from now on counts.
func (m *meter) stopped() bool { return m.limited && m.exceeded() || m.refused || m.passed != nil }

// Work returns that of the last Run, with the keeping of its reply.
func (e *Evaluator) Work() int64 { return e.tx.work + WorkOfBytes(e.tx.replied) }

// RowsChanged returns how many changes to rows the last Run has made.
func (e *Evaluator) RowsChanged() int { return e.tx.changes }

// Exceeded reports whether the last Run went past [MaxWork].
func (e *Evaluator) Exceeded() bool { return e.tx.exceeded() }

// Abridged reports whether the effects of the last Run lack values that later ones overwrite. They still leave the right state.
func (e *Evaluator) Abridged() bool { return e.tx.abridged }

// ReadEffort returns what the last evaluated read has done besides finding one key, as bytes of an answer that take as long to make.
func (e *Evaluator) ReadEffort() int { return int(max(e.tx.work-keyWork, 0) / effortWork) }

// WorkOfBytes returns the work of keeping so many bytes.
func WorkOfBytes(n int) int64 { return keptWork * int64(n) }

// WorkOf returns the work of applying e, which leaves a value of that size. The feed copies all of that value.
func WorkOf(e *effect.Effect, size int) int {
	return keyWork + keptWork*(len(e.Key)+len(e.Value)) + size
}

// UnforeseenWork returns the work to allow for w where its keys are not known: that with the largest value in each.
func UnforeseenWork(w command.Write) int64 {
	const keepsValue = keptWork * command.MaxValue
	work := keyWork + WorkOfBytes(len(w))
	switch w.Kind() {
	case command.General:
		work += keepsValue
	case command.Txn:
		for step := range w.Steps() {
			if step.Op == command.Append || step.Op == command.Expire || step.Op == command.Persist {
				work += command.MaxValue
			}
		}
	case command.Multi:
		_, queue := w.Multi()
		var values int64
		for q := range queue.All() {
			if q.Write != nil {
				work += UnforeseenWork(q.Write)
			} else if q.Query != nil && q.Query.Kind() != command.Facts {
				values += int64(q.Steps())
			}
		}
		work += min(values*keepsValue, keptWork*command.MaxResponse)
	}
	return work
}
