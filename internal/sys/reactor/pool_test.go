package reactor

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// eachPool runs test with one loop and with several, on each source of readiness that the system has.
func eachPool(t *testing.T, test func(*testing.T, *Pool)) {
	t.Run("runtime, one loop", func(t *testing.T) { test(t, newPool(1, newRuntimeSource())) })
	t.Run("runtime", func(t *testing.T) { test(t, newPool(4, newRuntimeSource())) })
	t.Run("native, one loop", func(t *testing.T) { test(t, newPool(1, newSource(64))) })
	t.Run("native", func(t *testing.T) { test(t, newPool(4, newSource(64))) })
}

func await[T any](t *testing.T, what string, c <-chan T) T {
	t.Helper()
	select {
	case v := <-c:
		return v
	case <-time.After(20 * time.Second): // less than longestWait, which would hide a lost wake
		t.Fatalf("gave up waiting until %s", what)
		panic("unreachable")
	}
}

func TestNoWakeIsLostAndNoTaskRunsTwiceAtOnce(t *testing.T) {
	test := func(t *testing.T, p *Pool) {
		var all sync.WaitGroup
		for i := range 3 * int(stages) {
			var asked, inside atomic.Int64
			seen, last := make(chan struct{}, 1), int64(0)
			var task *Task
			task = p.NewTask(Stage(i)%stages, func() {
				if inside.Add(1) > 1 {
					t.Error("a task runs twice at once")
				}
				defer inside.Add(-1)
				n := asked.Load()
				if n%7 == 0 {
					task.Leave()
				}
				if n > last {
					last = n
					seen <- struct{}{}
				}
			})
			all.Go(func() {
				for range 300 {
					asked.Add(1)
					task.Wake()
					await(t, "the task has run", seen)
				}
			})
		}
		all.Wait()
	}
	eachPool(t, test)
	t.Run("no pool", func(t *testing.T) { test(t, nil) })
	t.Run("paced", func(t *testing.T) {
		p := newPool(2, newSource(64))
		p.SetPace(Pace{Round: 100 * time.Microsecond, Intake: 400 * time.Microsecond})
		test(t, p)
	})
}

func TestStagesRunInOrderAndRepeatedWorkWaitsForTheNextRound(t *testing.T) {
	p, ran := newPool(1, newRuntimeSource()), make(chan Stage, 8)
	var work *Task
	reply := p.NewTask(Reply, func() { ran <- Reply })
	send := p.NewTask(Send, func() { ran <- Send })
	runs := 0
	work = p.NewTask(Work, func() {
		ran <- Work
		if runs++; runs == 1 {
			work.Wake()
		}
	})
	p.mu.Lock()
	for _, task := range []*Task{reply, send, work} {
		task.woken.Store(true)
		p.enqueue(task)
	}
	p.ring()
	p.watchdogDue = longestWait // or a slow machine might get a second loop
	p.watchdog.Stop()
	p.mu.Unlock()
	for i, want := range []Stage{Work, Send, Reply, Work} {
		if got := await(t, "a task runs", ran); got != want {
			t.Fatalf("run %d was of stage %d, want %d", i, got, want)
		}
	}
}

// The tasks that hold the loops give no warning, as a shard with an unusually long turn does not.
func TestASocketIsServedWhileEveryLoopIsHeld(t *testing.T) {
	eachPool(t, func(t *testing.T, p *Pool) {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer l.Close()
		client, err := net.Dial("tcp", l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		server, err := l.Accept()
		if err != nil {
			t.Fatal(err)
		}
		var sent atomic.Bool
		served := make(chan struct{})
		serve := sync.OnceFunc(func() { close(served) })
		reader := p.NewTask(Urgent, func() {
			if sent.Load() {
				serve()
			}
		})
		defer p.Watch(server.(*net.TCPConn), func(Events) { reader.Wake() }).Close()

		holding := make(chan struct{})
		for range p.limit {
			p.NewTask(Work, func() { holding <- struct{}{}; <-served }).Wake()
			await(t, "a loop is held", holding)
		}
		sent.Store(true)
		client.Write([]byte("ping"))
		await(t, "the socket is served", served)
	})
}

func TestAnAlarmWakesItsTaskAndReplacesTheLast(t *testing.T) {
	eachPool(t, func(t *testing.T, p *Pool) {
		ran := make(chan time.Time, 1)
		task := p.NewTask(Work, func() { ran <- time.Now() })
		task.WakeAt(time.Now().Add(time.Hour))
		due := time.Now().Add(5 * time.Millisecond)
		task.WakeAt(due)
		if at := await(t, "the alarm rings", ran); at.Before(due) {
			t.Errorf("it rang %v early", due.Sub(at))
		}
	})
}

func TestARoundReadsFromClientsForOnlySoLong(t *testing.T) {
	var s schedule
	first, second, work := &Task{stage: Intake}, &Task{stage: Intake}, &Task{stage: Work}
	s.add(first)
	s.add(second)
	s.add(work)
	s.beginRound(1)
	if s.take(1, nil) != first || s.take(1+intakeFor, nil) != work || s.take(1+intakeFor, nil) != nil {
		t.Fatal("the work waited for more clients to be read")
	}
	s.add(first)
	s.beginRound(2)
	if s.take(1, nil) != second || s.take(1, nil) != first {
		t.Error("the client that was left has lost its place")
	}
}

func TestShortenedRoundsReadFewerClientsForAWhile(t *testing.T) {
	for began, want := range map[time.Duration]Stage{1: Work, time.Second: Intake} {
		s := schedule{shortUntil: time.Second}
		for _, stage := range []Stage{Intake, Intake, Work} {
			s.add(&Task{stage: stage})
		}
		s.beginRound(1)
		s.take(began, nil)
		if got := s.take(began+shortIntake, nil).stage; got != want {
			t.Errorf("in a round at %v, the second task is of stage %d, want %d", began, got, want)
		}
	}
}

// A client that is left waits for a whole round, which takes 30 ms or more on a node that is short of cores.
func TestARoundReadsHundredsOfClientsBeforeItWorks(t *testing.T) {
	var s schedule
	const clients, each = 200, 50 * time.Microsecond
	s.add(&Task{stage: Work})
	for range clients {
		s.add(&Task{stage: Intake})
	}
	s.beginRound(1)
	for i := range time.Duration(clients) {
		if s.take(1+i*each, nil).stage != Intake {
			t.Fatalf("only %d were read", i)
		}
	}
}

func TestClientsAreReadOnceInEachPeriodOfTheWallClock(t *testing.T) {
	s := schedule{pace: Pace{Intake: 100}}
	client := &Task{stage: Intake}
	s.add(client)
	for _, round := range []struct {
		wall  time.Duration
		reads bool
	}{{170, true}, {199, false}, {200, true}, {250, false}, {50, true}} {
		s.beginRound(round.wall)
		read := s.take(1, nil) != nil
		if read != round.reads || s.take(1, nil) != nil {
			t.Fatalf("at %d: read %v", round.wall, read)
		}
		if read {
			s.add(client)
		}
	}
	s.unread = true
	if s.beginRound(51); s.take(1, nil) != client {
		t.Error("input that was left unread waits for the next period")
	}
}

func TestAPaceCallsLoopsSooner(t *testing.T) {
	pace := Pace{Share: share / 4}
	if !pace.needsLoop(share, 3) || pace.needsLoop(share, 4) || (Pace{}).needsLoop(share, 1) {
		t.Error("a loop is called for each share of the backlog, and for no less")
	}
}
