package reactor

import (
	"slices"
	"testing"
)

func TestPreferringALoopsTaskKeepsTheOthersInOrder(t *testing.T) {
	for own := range 3 {
		l, tasks := new(loop), []*Task{{}, {}, {}, {}}
		tasks[own].lastLoop = l
		var q queue
		for _, task := range tasks[:3] {
			q.push(task)
		}
		q.prefer(l)
		q.push(tasks[3])
		for i, want := range slices.Concat(tasks[own:own+1], tasks[:own], tasks[own+1:], []*Task{nil}) {
			if q.pop() != want {
				t.Fatalf("with task %d preferred, place %d has the wrong one", own, i)
			}
		}
	}
}

func TestAPeerThatKeepsSendingLeavesTheShardsTheirTurns(t *testing.T) {
	p, worked := newPool(1, newRuntimeSource()), make(chan struct{})
	shard := p.NewTask(Work, func() { close(worked) })
	var reader *Task
	runs := 0
	reader = p.NewTask(Receive, func() {
		runs++
		if runs == 1 {
			shard.Wake()
		}
		select {
		case <-worked:
		default:
			reader.Wake()
		}
	})
	reader.Wake()
	<-worked
}
