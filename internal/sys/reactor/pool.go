// Package reactor runs a process's sockets and shards as tasks, on as few threads as the load needs.
//
// Waking a thread costs as much as dozens of operations. So the goroutine that finds a socket
// ready, a loop, also reads it, does the work and sends the result. Loops go in rounds:
//
//	rest ─▶ poll the sockets ─▶ Receive ─▶ Intake ─▶ Work ─▶ Send ─▶ Reply
//
// The stages give an order, and are no barriers: a loop takes the next task whatever the
// others are doing, and a round begins once no task of the last is left to start.
// A further loop is called only for work that would otherwise wait long. See journal 103.
package reactor

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// share is the waiting work for each loop that is worth waking another for, unless the [Pace] says otherwise.
	share = 2 * time.Millisecond

	// pollEvery is how often the sockets are polled within a long round, for the sake of urgent tasks.
	pollEvery = time.Millisecond

	// A task that has run for overdue is treated as if it had called [Task.Leave].
	overdue = 4 * time.Millisecond

	// maxSpare is how many loops without work are kept.
	maxSpare = 16
)

// A Pool is a set of loops, and the tasks that are ready for them.
//
// Invariants:
//  1. A task that has been woken is in one queue, or is running and has again set.
//  2. Some loop is active or polls, or has been called.
//  3. At most one loop polls.
type Pool struct {
	source  source
	started time.Time

	dedicated atomic.Int32 // loops that stay with one task; it changes under the mutex

	mu sync.Mutex
	schedule
	alarms []*Task

	limit   int     // of active loops
	active  int     // loops that run tasks, or have been called to
	slow    int     // those of them whose task is expected to take more than share
	running []*loop // those of them that are in a task
	spare   []*loop

	polling    bool
	polled     time.Duration // when the last poll ended
	waitsUntil time.Duration // the poll that is under way, unless it is rung; otherwise 0

	burstEnds time.Duration // see ExpectBurst

	watchdog    *time.Timer
	watchdogDue time.Duration
	idled       bool // the last round came after a long wait
}

// A loop is a goroutine that runs tasks.
type loop struct {
	called    chan struct{}
	since     time.Duration // its task began then
	slow      bool
	dismissed bool // it no longer counts as active
}

// Shared returns the process's pool.
var Shared = sync.OnceValue(func() *Pool {
	processors := runtime.GOMAXPROCS(0)
	return newPool(processors, newSource(processors))
})

func newPool(processors int, s source) *Pool {
	p := &Pool{source: s, limit: processors, started: time.Now()}
	p.round = 1
	p.mu.Lock()
	defer p.mu.Unlock()
	p.watchdog = time.AfterFunc(overdue, p.dismissOverdue)
	p.call()
	return p
}

func (p *Pool) now() time.Duration { return time.Since(p.started) }

// ExpectBurst says that for so long, a task may take far more than it has before.
// No task then waits behind another while there is a processor for it, which costs more waking.
func (p *Pool) ExpectBurst(d time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.burstEnds = p.now() + d
}

// enqueue takes a task that has just been woken.
func (p *Pool) enqueue(t *Task) {
	t.wokenAt = p.now()
	if t.loop != nil {
		t.again = true
	} else {
		p.add(t)
	}
}

// ringIfUnattended ends the wait for input, unless an active loop will soon come for the next task.
func (p *Pool) ringIfUnattended() {
	if p.active == p.slow {
		p.ring()
	}
}

func (p *Pool) ring() {
	if p.waitsUntil != 0 {
		p.waitsUntil = 0
		p.source.ring()
	}
}

// call adds an active loop.
func (p *Pool) call() {
	p.active++
	if n := len(p.spare); n > 0 {
		p.spare[n-1].called <- struct{}{}
		p.spare = p.spare[:n-1]
	} else {
		go p.serve(&loop{called: make(chan struct{}, 1)})
	}
}

// serve is the life of a loop. It holds the mutex except in a task, a poll or a wait.
func (p *Pool) serve(l *loop) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for {
		for p.active <= p.limit && p.step(l) {
		}
		p.active--
		if len(p.spare) >= maxSpare {
			return
		}
		p.spare = append(p.spare, l)
		p.mu.Unlock()
		<-l.called
		p.mu.Lock()
	}
}

// step does one thing, and reports whether there was anything for l to do.
func (p *Pool) step(l *loop) bool {
	now := p.now()
	if !p.polling && now-p.polled >= pollEvery && p.hasReady() {
		p.poll(0)
	}
	if t := p.take(now, l); t != nil {
		p.run(l, t, now)
		return true
	}
	if p.polling {
		if p.hasDeferred() {
			p.ring()
		}
		return false
	}
	p.awaitRound(now)
	return true
}

func (p *Pool) run(l *loop, t *Task, now time.Duration) {
	t.loop, t.lastLoop, t.waited = l, l, now-t.wokenAt
	t.woken.Store(false)
	l.since, l.slow = now, t.cost > p.pace.share() || now < p.burstEnds
	p.running = append(p.running, l)
	if l.slow {
		p.slow++
	}
	p.callIfNeeded()
	p.setWatchdog(now)
	crowded := p.active >= p.limit

	p.mu.Unlock()
	t.run()
	took := p.now() - now
	if took >= pollEvery {
		p.source.yield()
	} else if crowded && t.stage >= Work && took >= share/8 {
		runtime.Gosched() // the log's writer, for one, may be waiting for a processor
	}
	p.mu.Lock()

	if t.usage != nil {
		p.stayIfBusy(l, t, now, took)
	}
	if l.dismissed {
		l.dismissed = false
		p.active++
	} else {
		p.stopCounting(l)
	}
	t.loop, t.cost = nil, (3*t.cost+min(took, overdue))/4
	if t.again {
		p.add(t)
		t.again = false
	}
}

// callIfNeeded gets help if the ready tasks would wait long, or nobody would look at the sockets.
func (p *Pool) callIfNeeded() {
	quick := p.active - p.slow
	unattended := quick == 0 && (!p.polling || p.hasReady())
	if p.active >= p.limit || !unattended && !p.pace.needsLoop(p.backlog(), quick) {
		return
	}
	if p.waitsUntil != 0 {
		p.ring()
	} else {
		p.call()
	}
}

func (p *Pool) stopCounting(l *loop) {
	i := slices.Index(p.running, l)
	p.running = slices.Delete(p.running, i, i+1)
	if l.slow {
		p.slow--
	}
}

// dismiss lets l go on with its task, but no longer as one of the active loops.
func (p *Pool) dismiss(l *loop) {
	if !l.dismissed {
		l.dismissed = true
		p.stopCounting(l)
		p.active--
		p.callIfNeeded()
		if p.hasDeferred() {
			p.ringIfUnattended()
		}
	}
}

// setWatchdog seldom moves the timer, since that can wake a thread.
func (p *Pool) setWatchdog(now time.Duration) {
	if p.watchdogDue-now < overdue/2 {
		p.watchdogDue = now + overdue
		p.watchdog.Reset(overdue)
	}
}

// restWatchdog stops the timer if the pool seems to be idle, or it would wake a thread after each round.
func (p *Pool) restWatchdog() {
	if p.idled && len(p.running) == 0 {
		p.watchdogDue = 0
		p.watchdog.Stop()
	}
}

func (p *Pool) dismissOverdue() {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := p.now()
	for _, l := range slices.Clone(p.running) {
		if now-l.since >= overdue/2 {
			p.dismiss(l)
		}
	}
	if len(p.running) > 0 {
		p.watchdogDue = 0
		p.setWatchdog(now)
	}
}
