package reactor

import (
	"sync/atomic"
	"time"
)

// A Stage says when in a round a task runs. Of the tasks that are ready, those of the earliest stage start first.
type Stage uint8

const (
	Urgent  Stage = iota // answers pings; it waits for no round
	Receive              // reads from peers
	Intake               // reads from clients
	Work                 // deals with what has been read
	Send                 // writes to peers and to the disk
	Reply                // writes to clients
	stages
)

// oncePerRound reports whether a task that is woken again waits for the next round, so that its input gathers.
// A peer's input has gathered at the peer, and may hold checks that reads wait for. It waits only if it keeps coming.
func (s Stage) oncePerRound(whileRunning bool) bool {
	return s == Intake || s == Work || s == Receive && whileRunning
}

// A Task is a function that runs each time that it is woken, and never twice at once.
// Wakes that come before it starts count as one.
type Task struct {
	pool  *Pool // nil if each run has a goroutine of its own
	run   func()
	stage Stage
	woken atomic.Bool // since it last started

	// The pool's mutex guards the rest.
	next     *Task // in a queue
	loop     *loop // that runs it now
	lastLoop *loop
	again    bool // it was woken while it ran
	round    uint64
	cost     time.Duration // of a run, lately
	usage    *usage        // see KeepThreadWhileBusy
	wokenAt  time.Duration
	waited   time.Duration
	alarm    time.Duration // see WakeAt

	runs atomic.Int32 // that are owed, if there is no pool
}

// NewTask returns a task that has not been woken. If p is nil, the task may block as it likes.
func (p *Pool) NewTask(stage Stage, run func()) *Task {
	return &Task{pool: p, run: run, stage: stage}
}

// Wake has t run. It never blocks.
func (t *Task) Wake() {
	if t.woken.Load() || t.woken.Swap(true) {
		return
	}
	p := t.pool
	if p == nil {
		if t.runs.Add(1) == 1 {
			go t.runAlone()
		}
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.enqueue(t)
	p.ringIfUnattended()
}

// Continue is Wake for a running task that has left input unread. Waiting for more would gain nothing, so the next round reads from clients whatever the pace.
func (t *Task) Continue() {
	if p := t.pool; p != nil {
		p.mu.Lock()
		p.unread = true
		p.mu.Unlock()
	}
	t.Wake()
}

func (t *Task) runAlone() {
	for owed := true; owed; owed = t.runs.Add(-1) > 0 {
		t.woken.Store(false)
		t.run()
	}
}

// WakeAt has t woken at the given time, in place of any that was given before. It is for a few lasting tasks of a pool.
func (t *Task) WakeAt(when time.Time) {
	p := t.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	if t.alarm == 0 {
		p.alarms = append(p.alarms, t)
	}
	t.alarm = max(when.Sub(p.started), 1)
	if t.alarm < p.waitsUntil {
		p.ring()
	}
}

// Leave must come before the running task blocks, or does long work that can be put off. The task
// keeps its goroutine until it returns, and another takes the loop's place. Any goroutine may call it.
func (t *Task) Leave() {
	p := t.pool
	if p == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if t.loop != nil {
		p.dismiss(t.loop)
	}
}

// AwaitIntake returns once every client that is waiting to be read has had its turn. It is for
// a goroutine that makes work for many connections, which so takes only a share of a busy node.
func (p *Pool) AwaitIntake() {
	done := make(chan struct{})
	p.NewTask(Intake, func() { close(done) }).Continue()
	<-done
}

// Waited returns for how long the present run had to wait for a loop. It is for the task itself.
func (t *Task) Waited() time.Duration { return t.waited }

// A queue holds tasks in the order of their coming.
type queue struct {
	head, tail *Task
	cost       time.Duration
}

func (q *queue) push(t *Task) {
	if q.head == nil {
		q.head = t
	} else {
		q.tail.next = t
	}
	q.tail, q.cost = t, q.cost+t.cost
}

// prefer moves to the front the first task that l ran last time, since its memory may still be in that processor's cache.
func (q *queue) prefer(l *loop) {
	if q.head == nil || q.head.lastLoop == l {
		return
	}
	for before := q.head; before.next != nil; before = before.next {
		t := before.next
		if t.lastLoop != l {
			continue
		}
		if q.tail == t {
			q.tail = before
		}
		before.next, t.next, q.head = t.next, q.head, t
		return
	}
}

// pop returns nil if q is empty.
func (q *queue) pop() *Task {
	t := q.head
	if t != nil {
		q.head, t.next, q.cost = t.next, nil, q.cost-t.cost
	}
	if q.head == nil {
		q.tail = nil
	}
	return t
}
