package wal

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/syncmark"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
)

// Options configure a Log. Its writer calls the functions, of which only Counts and AwaitRoom may block.
type Options struct {
	// Counts, if set, is called before the first batch of this run that gives these groups
	// a replica that is neither blank nor removed. An error stops the log.
	Counts func([]cluster.GroupID) error

	// AwaitRoom, if set, is told that the disk is full, and reports whether to try again. If not, the log stops.
	AwaitRoom func(error) (again bool)

	// Hold, if set, is asked before each batch. While it says so, records wait, and only releases are written.
	Hold func() bool

	// Refuse, if set, is asked next, with the most that the batch can exceed its segment by. It may say that the disk
	// is full. Records then wait as for Hold, and as long as AwaitRoom says.
	Refuse func(excess int64) error

	// Budget returns the size within which snapshots are meant to keep the log.
	Budget func() int64

	// Ended, if set, is told where each durable batch ends, before anyone can learn that it is durable.
	Ended func(syncmark.End)

	// Erode, if set, takes a large file that durably has no name, to free it by degrees and close it.
	Erode func(vfs.File)

	// Synced is told of each batch once it is durable.
	Synced func(bytes int, took time.Duration)

	// Changed is called once a new segment, a new snapshot index or the end of a
	// replica is durable.
	Changed func(View)

	// Failed is told why the log has stopped for good. Anyone may be the caller.
	Failed func(error)

	// CopyFailed, if set, is told why the log's end is no longer kept in a second place. The log goes on.
	CopyFailed func(error)
}

// again reports whether work that ended with err is to be done again, from its start.
func (o *Options) again(err error) bool {
	return vfs.NoRoom(err) && o.AwaitRoom != nil && o.AwaitRoom(err)
}

// maxQueue bounds the records that wait for the disk. Raft's flow control keeps
// them far fewer; a disk that falls this far behind has failed.
const maxQueue = 1 << 20

// ErrClosed is the error of a log that has been closed.
var ErrClosed = errors.New("log is closed")

// A Log takes records from any goroutine, and leaves all work on them to its writer.
type Log struct {
	opts Options

	mu       sync.Mutex
	progress sync.Cond // durable or holds has risen, or err is set
	queue    []step
	issued   disk.Ticket
	dropping bool // a record was dropped, so all later ones must be
	closing  bool
	releases releases
	holds    int // times that the writer has paused for Options.Hold
	roles    map[cluster.GroupID]role

	durable   atomic.Uint64
	err       atomic.Pointer[error] // set once
	busySince atomic.Pointer[time.Time]
	size      atomic.Int64

	kick chan struct{}
	done chan struct{}
}

// A step is a disk.Record, news of a snapshot of Group and State.Replica, or something to do.
type step struct {
	disk.Record
	snapshot uint64
	do       func(*writer)
}

// Append queues r. A record of a replica that has been superseded has no effect.
func (l *Log) Append(r disk.Record) disk.Ticket { return l.enqueue(step{Record: r}) }

func (l *Log) enqueue(s step) disk.Ticket {
	l.mu.Lock()
	l.issued++
	ticket, full := l.issued, len(l.queue) == maxQueue
	l.dropping = l.dropping || full || l.Err() != nil
	l.noteRole(&s.Record, ticket)
	if !l.dropping {
		l.queue = append(l.queue, s)
	}
	l.mu.Unlock()
	if full {
		l.Fail(fmt.Errorf("the disk has fallen %d records behind", maxQueue))
	}
	return ticket
}

// Kick has the queue written and synced.
func (l *Log) Kick() {
	l.mu.Lock()
	idle := len(l.queue) == 0
	l.mu.Unlock()
	if !idle {
		l.wake()
	}
}

func (l *Log) wake() {
	select {
	case l.kick <- struct{}{}:
	default:
	}
}

// Durable returns the ticket up to which every record would survive a power loss.
func (l *Log) Durable() disk.Ticket { return disk.Ticket(l.durable.Load()) }

// Sync waits until all that has been queued is durable, and Changed knows of it.
func (l *Log) Sync() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	records, releases := l.issued, l.releases.issued
	return l.await(func() bool { return l.Durable() >= records && l.releases.durable >= releases })
}

// await waits until done says so, or the log has stopped. The caller holds mu.
func (l *Log) await(done func() bool) error {
	l.wake()
	for !done() && l.Err() == nil {
		l.progress.Wait()
	}
	return l.Err()
}

// Fail stops the log for good. After a failed write or sync nobody knows what
// the disk holds, and a second sync may well succeed without the data.
func (l *Log) Fail(err error) {
	l.mu.Lock()
	first := l.err.CompareAndSwap(nil, &err)
	l.progress.Broadcast()
	l.mu.Unlock()
	if first && err != ErrClosed {
		l.opts.Failed(err)
	}
	l.wake()
}

// Err returns why the log has stopped, or nil.
func (l *Log) Err() error {
	if err := l.err.Load(); err != nil {
		return *err
	}
	return nil
}

// Busy returns how long the batch under way has been waiting for the disk.
func (l *Log) Busy() time.Duration {
	if since := l.busySince.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}

// Size returns the bytes in the segments that are needed.
func (l *Log) Size() int64 { return l.size.Load() }

// Close writes what is queued, and waits for the disk however long that takes.
func (l *Log) Close() error {
	l.mu.Lock()
	l.closing = true
	l.mu.Unlock()
	l.wake()
	<-l.done
	if err := l.Err(); err != ErrClosed {
		return err
	}
	return nil
}

// take empties the queue, and gives it the memory of spent.
func (l *Log) take(spent []step) (steps []step, closing bool) {
	clear(spent)
	l.mu.Lock()
	defer l.mu.Unlock()
	steps, l.queue = l.queue, spent[:0]
	return steps, l.closing
}

// advance makes so many more tickets and releases durable, unless the log has failed meanwhile.
func (l *Log) advance(tickets, releases int) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.Err() == nil {
		l.durable.Add(uint64(tickets))
		l.releases.durable += releases
		l.progress.Broadcast()
	}
	return l.Err()
}
