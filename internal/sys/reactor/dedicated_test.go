package reactor

import (
	"testing"
	"time"
)

func TestABusyTaskLosesNoWakeAsItGetsAThreadAndGivesItBack(t *testing.T) {
	p := newPool(processorsForOne, newSource(64))
	work, done := make(chan time.Duration, 1), make(chan struct{}, 2)
	task := p.NewTask(Work, func() {
		time.Sleep(<-work)
		done <- struct{}{}
	})
	task.KeepThreadWhileBusy()
	other := p.NewTask(Work, func() { done <- struct{}{} })
	runUntil := func(busy bool, each time.Duration) {
		for began := time.Now(); p.HasBusyTask() != busy; time.Sleep(time.Millisecond) {
			if time.Since(began) > 20*time.Second {
				t.Fatalf("HasBusyTask does not become %v", busy)
			}
			work <- each
			task.Wake()
			other.Wake()
			await(t, "one task has run", done)
			await(t, "both have", done)
		}
	}
	for range 10 {
		runUntil(true, usageWindow)
		runUntil(false, 0)
	}
	runUntil(true, usageWindow)
	p.SetPace(Pace{Intake: 2 * slowestIntake})
	runUntil(false, usageWindow)
}
