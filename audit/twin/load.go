package twin

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// HiddenTag is the tag that [Doors.Tagged] add.
const HiddenTag = "app"

const tags, callers, watchers, buyers = 10, 24, 3, 4

// Doors are the addresses to which the load is sent.
type Doors struct {
	Nodes   func() []string
	Proxies []string
	Tagged  []string // proxies with --tag
}

// A Load is the clients, and their record.
type Load struct {
	to      Doors
	shelves []*shelf
	serial  atomic.Int64
	settled int // how many of the record's calls are

	stopCallers, stopListeners, giveUp context.CancelFunc
	callers, listeners                 sync.WaitGroup
	patient                            context.Context // ends if the cluster has not recovered

	mu     sync.Mutex
	record Record
	err    error
}

// Start offers the load until Finish. See [Record.Upgraded].
func Start(to Doors, upgraded bool) *Load {
	l := &Load{to: to, record: Record{Upgraded: upgraded}}
	l.record.Sale.Outbox = map[string][]string{}
	var calling, listening context.Context
	calling, l.stopCallers = context.WithCancel(context.Background())
	listening, l.stopListeners = context.WithCancel(context.Background())
	l.patient, l.giveUp = context.WithCancel(context.Background())
	for i := range tags {
		s := &shelf{tag: fmt.Sprintf("{twin%d}", i)}
		if i == 0 {
			s = &shelf{tag: "{" + HiddenTag + "}", hidden: true}
		}
		s.lastID.Store(new("0-1"))
		l.shelves = append(l.shelves, s)
		for i := range 3 {
			l.listeners.Go(func() { l.subscribe(listening, s, i == 0) })
		}
	}
	repeat := func(count int, pause time.Duration, step func(client)) {
		for range count {
			l.callers.Go(func() {
				cl := client{}
				defer cl.close()
				for ; calling.Err() == nil; time.Sleep(rand.N(pause)) {
					step(cl)
				}
			})
		}
	}
	repeat(callers, 20*time.Millisecond, l.pipeline)
	repeat(watchers, 20*time.Millisecond, l.watch)
	repeat(buyers, 50*time.Millisecond, l.buy)
	for i := range 2 * jobQueues {
		l.callers.Go(func() { l.popJobs(calling, i%jobQueues) })
	}
	for range 2 {
		l.callers.Go(func() { l.pushJobs(calling) })
	}
	l.callers.Go(func() { l.settleInTime(calling) })
	for n := range outboxes {
		l.listeners.Go(func() { l.work(listening, n) })
	}
	return l
}

func (l *Load) note(change func(*Record)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change(&l.record)
}

func (l *Load) fail(err error) { l.note(func(*Record) { l.err = cmp.Or(l.err, err) }) }

func (l *Load) doors() []string { return slices.Concat(l.to.Nodes(), l.to.Proxies, l.to.Proxies) }

func (l *Load) doorsOf(s *shelf) []string {
	if s.hidden {
		return l.to.Tagged
	}
	return l.doors()
}

// patience returns how long to wait for a reply. Sometimes it is so short that the reply is lost.
func patience() time.Duration {
	return pick(time.Millisecond<<rand.N(6), 300*time.Millisecond, time.Second, time.Second, time.Second, 3*time.Second)
}

// pipeline sends a few calls on one tag together. It resends or cancels those that get no answer, and a few that do.
func (l *Load) pipeline(cl client) {
	s := pick(l.shelves...)
	door, key := cl.at(l.doorsOf(s), patience()), s.prefix()+"count"
	calls := make([]*Call, pick(1, 1, 2, 4, 12))
	var wire [][]string
	for i := range calls {
		calls[i] = pick(s.read, s.write, s.write)()
		calls[i].Sent, wire = now(), append(wire, calls[i].wire(key)...)
	}
	door.send(wire...)
	var before *Call
	for _, c := range calls {
		a := answerTo(c, c.Once, door.addr, door.last(len(c.wire(key))))
		c.Answers = append(c.Answers, a)
		if a.Status == committed || a.Status == replied {
			c.after, before = before, c
		}
		if id, ok := a.Result.(string); ok && c.Commands[0][0] == "XADD" {
			s.lastID.Store(&id)
		}
	}
	for _, c := range calls {
		if !c.isRead() && (c.Answers[0].Status == open || rand.N(12) == 0) {
			l.again(cl, s, c, rand.N(3) == 0)
		}
	}
	l.note(func(r *Record) { r.Calls = append(r.Calls, calls...) })
}

// watch reads a collection that it watches, and then reads it again in a transaction. That is never resent, since a copy has no watch.
func (l *Load) watch(cl client) {
	s := pick(l.shelves...)
	door, read := cl.at(l.doorsOf(s), 3*time.Second), s.fill(pick(dumpForms[:14]...))
	door.send([]string{"WATCH", read[1]}, read)
	watching, seen := door.last(1), door.last(1)
	if _, failed := seen.(Error); failed || watching != "OK" {
		door.close()
		return
	}
	time.Sleep(rand.N(100 * time.Millisecond))
	c := &Call{Tag: s.tag, Wrap: multi, ID: newID(), Once: rand.N(2) == 0, Watched: normal(read[0], seen), Sent: now()}
	c.Commands = [][]string{read, s.fill(pick(writeForms...)), s.fill(words("PUBLISH ~news !"))}
	c.Answers = []Answer{answerTo(c, c.Once, door.addr, door.do(c.wire("")...))}
	l.note(func(r *Record) { r.Calls = append(r.Calls, c) })
}

// again sends a write again, or cancels it, at any door.
func (l *Load) again(cl client, s *shelf, c *Call, cancel bool) Answer {
	door, key := cl.at(l.doorsOf(s), time.Second), s.prefix()+"count"
	wire := c.wire(key)
	if cancel {
		wire = [][]string{{"CANCEL", key, c.ID}}
	}
	a := answerTo(c, c.Once && !cancel, door.addr, door.do(wire...))
	c.Answers = append(c.Answers, a)
	return a
}

// settleInTime settles the writes so far once a minute, so that no ID expires in a long run.
func (l *Load) settleInTime(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Minute):
		}
		var calls []*Call
		l.note(func(r *Record) { calls = r.Calls[l.settled:] })
		inParallel(calls, l.settle)
		l.settled += len(calls)
	}
}

// settle cancels a write, unless it has a position. So a write that was called not applied is asked about again.
func (l *Load) settle(cl client, c *Call) {
	s := l.shelves[slices.IndexFunc(l.shelves, func(s *shelf) bool { return s.tag == c.Tag })]
	for !c.isRead() && c.verdict() == nil && l.patient.Err() == nil && l.again(cl, s, c, true).Status == open {
		time.Sleep(20 * time.Millisecond)
	}
}

// Finish ends the load, settles every write and reads every key. The cluster must serve.
func (l *Load) Finish() error {
	defer time.AfterFunc(90*time.Second, l.giveUp).Stop()
	l.stopCallers()
	l.callers.Wait()
	inParallel(l.record.Calls[l.settled:], l.settle)
	cl := client{}
	defer cl.close()
	for _, s := range l.shelves {
		for last := new(Call); last.verdict() == nil && l.patient.Err() == nil; {
			last = &Call{Tag: s.tag, ID: newID(), Sent: now(), Commands: [][]string{{"PUBLISH", s.prefix() + "news", lastMessage}}}
			l.again(cl, s, last, false)
			l.settle(cl, last)
			l.note(func(r *Record) { r.Calls = append(r.Calls, last) })
		}
	}
	dumps, stock := l.dumpAll(l.doors), l.takeStock(l.doors)
	time.Sleep(3 * time.Second) // for the last messages
	l.stopListeners()
	l.listeners.Wait()
	l.record.Calls, l.record.Sale.Stock = append(l.record.Calls, dumps...), *stock
	for queue := range jobQueues {
		for _, job := range elements(l.ask(cl, l.doors, words("LRANGE {jobs%d} 0 -1", queue))) {
			l.record.Jobs.Popped = append(l.record.Jobs.Popped, fmt.Sprint(job))
		}
	}
	return l.err
}

// Record returns the record, once Finish has returned.
func (l *Load) Record() *Record { return &l.record }

func (l *Load) dumpAll(doors func() []string) (dumps []*Call) {
	cl := client{}
	defer cl.close()
	for _, s := range l.shelves {
		c := dump(s.tag)
		c.Sent = now()
		var results []any
		for _, command := range c.Commands {
			results = append(results, l.ask(cl, doors, command))
		}
		c.Answers = []Answer{{Done: now(), Status: replied, Result: results}}
		dumps = append(dumps, c)
	}
	return dumps
}

// ReadLoaded records the tags of a cluster into which those of an archive's cut were loaded. It follows Finish.
func (l *Load) ReadLoaded(from, until time.Time) error {
	defer time.AfterFunc(90*time.Second, l.giveUp).Stop()
	r := &Restore{Check: "archive-tags", From: from.UnixNano(), Until: until.UnixNano(), Dumps: l.dumpAll(l.to.Nodes)}
	l.record.Restores = append(l.record.Restores, r)
	return l.err
}

// ReadRestored resends the writes from around an archive's cut to a cluster that was restored to it, and then records all that this has.
// A restore to other groups keeps no outcomes.
func (l *Load) ReadRestored(from, until time.Time, regrouped bool) error {
	defer time.AfterFunc(90*time.Second, l.giveUp).Stop()
	r := &Restore{Check: "archive-state", From: from.UnixNano(), Until: until.UnixNano(), Regrouped: regrouped}
	inParallel(l.record.Calls, func(cl client, c *Call) {
		if c.isRead() || c.Watched != "" || c.Tag == l.shelves[0].tag || c.Sent < r.From-1e9 || c.Sent > r.Until+3e9 {
			return
		}
		resend, a := *c, Answer{Status: open}
		for resend.Once = false; a.Status == open && l.patient.Err() == nil; time.Sleep(time.Millisecond) {
			door := cl.at(l.to.Nodes(), 6*time.Second)
			a = answerTo(c, false, door.addr, door.do(resend.wire(c.Tag+"count")...))
		}
		l.note(func(*Record) { r.Resends = append(r.Resends, Resend{c.ID, a}) })
	})
	r.Dumps, r.Sale = l.dumpAll(l.to.Nodes), l.takeStock(l.to.Nodes)
	l.record.Restores = append(l.record.Restores, r)
	return l.err
}

func inParallel[T any](items []T, do func(client, T)) {
	var workers sync.WaitGroup
	var next atomic.Int64
	for range 64 {
		workers.Go(func() {
			cl := client{}
			defer cl.close()
			for i := next.Add(1) - 1; i < int64(len(items)); i = next.Add(1) - 1 {
				do(cl, items[i])
			}
		})
	}
	workers.Wait()
}
