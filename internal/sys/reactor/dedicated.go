package reactor

import (
	"runtime"
	"time"

	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// A shard that is busy for much of the time gets a thread of its own. Among the loops it would move to
// another processor at nearly every run, and find none of its memory in the caches there. See journal 161.

const (
	// A task is dedicated once it has run for dedicateAt of a usageWindow. That ends when it has run
	// for less than releaseAt of each for releaseAfter, so that a pause of its clients does not end it.
	usageWindow           = 8 * time.Millisecond
	dedicateAt, releaseAt = 0.4, 0.15
	releaseAfter          = 50 * time.Millisecond

	// One in so many processors may be dedicated.
	processorsForOne = 4

	// At a slower pace the load is on many groups, and a shard that left the rounds would take more, smaller turns.
	slowestIntake = time.Millisecond

	// A dedicated thread looks for work this often. So whoever wakes its task makes no system call.
	dedicatedRest = 50 * time.Microsecond
)

// A usage is the share of the time for which a task runs.
type usage struct {
	began, used time.Duration // the current window
	share       float64       // of the last
}

// add counts a run that has just ended, or none.
func (u *usage) add(now, took time.Duration) {
	u.used += took
	if age := now - u.began; age >= usageWindow {
		*u = usage{began: now, share: float64(u.used) / float64(age)}
	}
}

// KeepThreadWhileBusy lets t have a thread of its own, and then run outside the rounds. It must come before the first Wake.
func (t *Task) KeepThreadWhileBusy() { t.usage = new(usage) }

// HasBusyTask reports whether some task has a thread of its own.
func (p *Pool) HasBusyTask() bool { return p.dedicated.Load() > 0 }

// stayIfBusy follows a run of t. For as long as t is busy, l leaves the rounds, and runs t whenever that has been woken.
func (p *Pool) stayIfBusy(l *loop, t *Task, began, took time.Duration) {
	t.usage.add(began+took, took)
	others := int(p.dedicated.Load())
	hasProcessor := (others+1)*processorsForOne <= p.limit+others
	if !hasProcessor || !p.deservesThread(t, dedicateAt) {
		return
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	p.dedicated.Add(1)
	p.limit--
	p.dismiss(l)
	for busy := t.usage.began; t.usage.began-busy < releaseAfter; {
		p.runOrRest(t)
		if p.deservesThread(t, releaseAt) {
			busy = t.usage.began
		}
	}
	p.dedicated.Add(-1)
	p.limit++
}

// deservesThread reports whether t runs for at least such a share of the time, at a pace that lets it leave the rounds.
func (p *Pool) deservesThread(t *Task, least float64) bool {
	return t.usage.share >= least && p.pace.Intake <= slowestIntake
}

func (p *Pool) runOrRest(t *Task) {
	began, woken := p.now(), t.again
	if woken {
		t.again, t.waited = false, began-t.wokenAt
		t.woken.Store(false)
	}
	p.mu.Unlock()
	defer p.mu.Lock()
	var took time.Duration
	if woken {
		t.run()
		took = p.now() - began
	} else {
		sleep.InThread(dedicatedRest)
	}
	t.usage.add(began+took, took)
}
