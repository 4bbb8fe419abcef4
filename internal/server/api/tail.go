package api

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/core/feed"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/front"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
)

const (
	tailInterval = 20 * time.Millisecond // between two reads of a feed that has been read to its end
	tailLinger   = time.Second           // for which a tail outlasts its readers
	tailsSize    = 16 << 20              // bytes of all tails, at most; and an eighth of the server's budget
)

// tails serves the readers that BLOCK. However many follow a group, one goroutine reads that group's
// feed into a tail, and they read from there. So they cost the group's replicas no more than one reader does.
type tails struct {
	mu      sync.Mutex
	byGroup map[cluster.GroupID]*tail
	budget  feed.Budget
}

// A tail is a copy of the end of a group's feed.
type tail struct {
	readers atomic.Int64
	used    atomic.Bool // a reader has come since it was last cleared

	mu     sync.RWMutex
	copy   *feed.Feed
	closed bool

	waking  sync.Mutex               // for those that hold mu only to read
	waiting map[uint64]chan struct{} // by the hash of a tag, or wholeGroup; each is closed to wake its readers

	pages sharedPages
}

const wholeGroup = 1 << 32

// start gives g a tail unless it has one. A replica has just said that its feed ends at head.
func (ts *tails) start(s *Server, g cluster.GroupID, head feed.Position) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if ts.byGroup == nil {
		ts.byGroup = map[cluster.GroupID]*tail{}
		ts.budget = feed.Budget{Size: min(tailsSize, s.Budget.Total/8), Feeds: s.Groups, Used: new(atomic.Int64)}
	}
	if ts.byGroup[g] == nil {
		ts.byGroup[g] = &tail{copy: feed.New(&ts.budget, kv.Heap, head), waiting: map[uint64]chan struct{}{}}
		go ts.fill(ts.byGroup[g], s, g)
	}
}

// join returns the tail of g, or nil.
func (ts *tails) join(g cluster.GroupID) *tail {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	t := ts.byGroup[g]
	if t != nil {
		t.readers.Add(1)
		t.used.Store(true)
	}
	return t
}

// await returns a page that has changes for f. It returns nil at end, or when f must ask a replica. A cursor that
// no replica has just given, and that lies beyond the tail, may be of another history; known says that one has.
// Any other gives the tail only a little time to reach it. Without that, the reader of a busy tag would stay ahead of the tail for ever.
func (ts *tails) await(f *follower, end time.Time, known bool) feed.Page {
	if feed.Start(f.page) == feed.Now {
		return nil
	}
	t := ts.join(f.group)
	if t == nil {
		return nil
	}
	defer t.readers.Add(-1)
	if soon := time.Now().Add(2 * tailInterval); !known && soon.Before(end) && t.isBehind(f) {
		end = soon
	}
	timeout := time.NewTimer(time.Until(end))
	defer timeout.Stop()
	for over := false; ; {
		page, woken := t.read(f)
		if page != nil || woken == nil || over {
			return page
		}
		select {
		case <-woken:
		case <-timeout.C:
			over = true
		case <-f.unblock:
			over = true
		}
	}
}

func (t *tail) isBehind(f *follower) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.copy.Head().Before(feed.Start(f.page))
}

// read returns a page that has changes for f, or else a channel to wait on. It returns neither if it cannot serve f.
func (t *tail) read(f *follower) (feed.Page, <-chan struct{}) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	from := feed.Start(f.page)
	if t.closed || from.Before(t.copy.Floor()) {
		return nil, nil
	}
	for feed.Start(f.page).Before(t.copy.Head()) {
		page := t.pages.read(t.copy, f.page, f.limit-command.ItemOverhead)
		if isAnswer(page) {
			return page, nil
		}
		f.moveTo(page.Next())
	}
	topic := uint64(feed.TagHash(f.page.Tag))
	if f.page.WholeGroup {
		topic = wholeGroup
	}
	t.waking.Lock()
	defer t.waking.Unlock()
	if t.waiting[topic] == nil {
		t.waiting[topic] = make(chan struct{})
	}
	return nil, t.waiting[topic]
}

// fill reads the feed into t, until that fails or t has no more readers.
func (ts *tails) fill(t *tail, s *Server, g cluster.GroupID) {
	defer ts.close(t, g)
	ticker := time.NewTicker(tailInterval)
	defer ticker.Stop()
	unseen := 0 // bytes since all readers were woken
	for checked := time.Now(); !s.Stopping.Load(); {
		head := t.copy.Head()
		page, served := s.readFeed(g, command.Page{WholeGroup: true, Count: maxChanges, Cursor: head.Index, Skip: head.Skip}, front.LargeReply, 0)
		if !served || !page.Valid() || page.Status() == feed.Trimmed {
			return
		}
		// Readers of quiet tags must move on too, before their cursors are too old.
		unseen += len(page.Changes())
		due := time.Since(checked) >= tailLinger
		t.append(page, due || unseen >= command.PageBytes)
		unseen %= command.PageBytes
		if due {
			checked = time.Now()
			if !t.used.Swap(false) && t.readers.Load() == 0 {
				return
			}
		}
		if page.Status() != feed.Partial {
			<-ticker.C
		}
	}
}

// append adds a page, and wakes the readers that it concerns, or all.
func (t *tail) append(page feed.Page, all bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if all {
		t.copy.Shrink()
		t.wakeAll()
	}
	t.copy.Append(page)
	t.pages.clear()
	for change := range page.Changes().All() {
		t.wake(uint64(change.TagHash()))
		t.wake(wholeGroup)
	}
}

func (t *tail) wake(topic uint64) {
	if woken := t.waiting[topic]; woken != nil {
		close(woken)
		delete(t.waiting, topic)
	}
}

func (t *tail) wakeAll() {
	for topic := range t.waiting {
		t.wake(topic)
	}
}

// close sends t's readers to the replicas.
func (ts *tails) close(t *tail, g cluster.GroupID) {
	ts.mu.Lock()
	delete(ts.byGroup, g)
	ts.mu.Unlock()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.closed = true
	t.copy.Restart(t.copy.Head())
	t.wakeAll()
}
