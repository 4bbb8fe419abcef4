package reactor

import (
	"testing"
	"time"
)

// Each client is written to again as soon as it has been, as when elections follow each other.
func TestAShardHasItsTurnsHoweverManyClientsAreWrittenTo(t *testing.T) {
	const clients, each = 6000, 50 * time.Microsecond
	var s schedule
	s.add(&Task{stage: Work})
	for range clients {
		s.add(&Task{stage: Intake})
		s.add(&Task{stage: Reply})
	}
	runs, worked := map[*Task]int{}, time.Duration(0)
	for now := each; now < 10*time.Second; now += each {
		task := s.take(now, nil)
		if task == nil {
			s.beginRound(now)
			continue
		}
		runs[task]++
		s.add(task)
		if task.stage == Work {
			worked = now
		} else if now-worked > 35*time.Millisecond {
			t.Fatalf("the shard has waited for %v", now-worked)
		}
	}
	var total [stages]int
	for task, n := range runs {
		total[task.stage] += n
	}
	if len(runs) != 1+2*clients || total[Reply] < 5*total[Intake] {
		t.Errorf("%d tasks have run, by stage %v times; all should, and replies first", len(runs), total)
	}
}

func TestAwaitIntakeReturnsAfterTheClientsThatWait(t *testing.T) {
	p, read := newPool(1, newRuntimeSource()), make(chan int, 100)
	p.mu.Lock()
	p.watchdogDue = longestWait // or a slow machine might get a second loop
	p.watchdog.Stop()
	for i := range cap(read) {
		task := p.NewTask(Intake, func() { time.Sleep(10 * time.Microsecond); read <- i })
		task.woken.Store(true)
		p.enqueue(task)
	}
	p.mu.Unlock()
	if p.AwaitIntake(); len(read) != cap(read) {
		t.Errorf("only %d had been read", len(read))
	}
}
