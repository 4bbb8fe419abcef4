package reactor

import (
	"cmp"
	"slices"
	"time"
)

// A round reads every client that is ready. Nothing times a request that is left unread, so credit would not bound that queue.
// Only after intakeFor, when heartbeats are due, do the rest keep their places for the next round.
const intakeFor = 20 * time.Millisecond

// shortIntake takes its place for a while after [Pool.ShortenRounds].
const shortIntake = 3 * time.Millisecond

// A round writes to clients for at most replyFor. The shards have one turn in a round, so
// heartbeats and votes would otherwise wait for a packet to each of thousands of clients.
// The next round then reads for only intakeBehind, since answers come before new work.
const replyFor, intakeBehind = 10 * time.Millisecond, time.Millisecond

const longestWait = time.Minute

// A Pace lets work gather. Both periods are counted by the wall clock, so the nodes of a cluster
// keep in step, and one round meets what all peers have sent. A wrong clock costs only speed.
// The zero Pace has no waits.
type Pace struct {
	Round  time.Duration // at most one round begins in each such period
	Intake time.Duration // and at most one of them reads from clients
	Share  time.Duration // the waiting work for which a further loop is called; 0 for the usual
}

func (p Pace) share() time.Duration { return cmp.Or(p.Share, share) }

// needsLoop reports whether a backlog is too much for so many loops that are in quick tasks.
func (p Pace) needsLoop(backlog time.Duration, quick int) bool {
	return backlog > p.share()*time.Duration(quick)
}

// RoundBegan returns when the latest round began, by the wall clock.
func (p *Pool) RoundBegan() time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Unix(0, int64(p.began))
}

// SetPace sets the pace from the next round on.
func (p *Pool) SetPace(pace Pace) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pace = pace
}

// ShortenRounds has each round read fewer clients, for so long. An exchange of several
// messages with peers then ends sooner at a saturated node, and clients wait longer to be read.
func (p *Pool) ShortenRounds(d time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.shortUntil = p.now() + d
}

// A schedule says which task is next.
type schedule struct {
	ready    [stages]queue
	deferred queue // until the next round
	pace     Pace

	round      uint64
	began      time.Duration // the round, by the wall clock
	emptied    time.Duration // the beginning of the last round that read all clients, likewise
	unread     bool          // see [Task.Continue]
	unanswered bool          // the last round has left replies
	turns      [stages]turn
	shortUntil time.Duration // see [Pool.ShortenRounds]
}

// A turn is the time that a stage has in a round. Only the two stages for clients ever use it up.
type turn struct {
	over  bool
	until time.Duration // 0 until its first task
}

// spend comes before each task.
func (t *turn) spend(now, length time.Duration) {
	if t.until == 0 {
		t.until = now + length
	}
	t.over = t.over || now >= t.until
}

func (s *schedule) add(t *Task) {
	if t.round == s.round && t.stage.oncePerRound(t.again) {
		s.deferred.push(t)
	} else {
		s.ready[t.stage].push(t)
	}
}

// take returns the next task for l, or nil if the round has no task left to start.
func (s *schedule) take(now time.Duration, l *loop) *Task {
	for stage := range stages {
		if !s.goesOn(stage, now) {
			continue
		}
		if stage == Work { // its tasks are few, and each runs once a round, so none is passed over for long
			s.ready[stage].prefer(l)
		}
		if t := s.ready[stage].pop(); t != nil {
			t.round = s.round
			return t
		}
	}
	return nil
}

// goesOn reports whether the round is to start another task of a stage, if there is one.
func (s *schedule) goesOn(stage Stage, now time.Duration) bool {
	switch t, waits := &s.turns[stage], s.ready[stage].head != nil; {
	case t.over:
	case stage == Intake && waits:
		t.spend(now, s.intakeTime(now))
	case stage == Intake:
		t.over = true
		if t.until != 0 {
			s.emptied = s.began
		}
	case stage == Reply && waits:
		t.spend(now, replyFor)
	}
	return !s.turns[stage].over
}

func (s *schedule) intakeTime(now time.Duration) time.Duration {
	switch {
	case s.unanswered:
		return intakeBehind
	case now < s.shortUntil:
		return shortIntake
	}
	return intakeFor
}

func (s *schedule) hasReady() bool {
	for stage := range stages {
		if s.ready[stage].head != nil && !s.turns[stage].over {
			return true
		}
	}
	return false
}

func (s *schedule) hasDeferred() bool {
	return s.deferred.head != nil || s.ready[Intake].head != nil || s.ready[Reply].head != nil
}

// backlog returns how long the round's remaining tasks should take.
func (s *schedule) backlog() (cost time.Duration) {
	for stage := range stages {
		if !s.turns[stage].over {
			cost += s.ready[stage].cost
		}
	}
	return cost
}

func (s *schedule) beginRound(wall time.Duration) {
	s.round, s.began = s.round+1, wall
	s.unanswered = s.turns[Reply].over
	s.turns = [stages]turn{Intake: {over: !s.unread && restOfPeriod(s.emptied, wall, s.pace.Intake) != 0}}
	s.unread = false
	for t := s.deferred.pop(); t != nil; t = s.deferred.pop() {
		s.add(t)
	}
}

// restOfPeriod returns what is left at now of the period that includes then.
func restOfPeriod(then, now, period time.Duration) time.Duration {
	if period == 0 || then/period != now/period {
		return 0
	}
	return period - now%period
}

func wallClock() time.Duration { return time.Duration(time.Now().UnixNano()) }

// awaitRound rests as the pace demands, waits until there is work, and begins a round.
func (p *Pool) awaitRound(now time.Duration) {
	p.active--
	if rest := restOfPeriod(p.began, wallClock(), p.pace.Round); rest > 0 {
		p.polling = true
		p.mu.Unlock()
		p.source.rest(rest)
		p.mu.Lock()
		now = p.now()
	}
	wait := longestWait
	for _, t := range p.alarms {
		wait = min(wait, t.alarm-now)
	}
	if p.hasReady() || p.hasDeferred() {
		wait = 0
	}
	if wait > 0 {
		p.waitsUntil = now + wait
		p.restWatchdog()
	}
	p.poll(max(wait, 0))
	p.idled = p.polled-now > overdue/2
	p.active++
	p.beginRound(wallClock())
}

// poll wakes the tasks whose sockets are ready or whose time has come. It waits at most so long for one.
func (p *Pool) poll(wait time.Duration) {
	p.polling = true
	p.mu.Unlock()
	p.source.wait(wait)
	p.mu.Lock()
	p.waitsUntil, p.polled = 0, p.now()
	p.mu.Unlock()
	p.source.report()
	p.mu.Lock()
	p.polling = false
	p.alarms = slices.DeleteFunc(p.alarms, func(t *Task) bool {
		if t.alarm > p.polled {
			return false
		}
		t.alarm = 0
		if !t.woken.Swap(true) {
			p.enqueue(t)
		}
		return true
	})
}
