package twin

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// Jobs are elements that plain writes push and pop. Such writes have no position, so the elements are counted.
type Jobs struct {
	Pushed, Refused []string // as the replies said; the pushes of others are in doubt
	Popped          []string // with those that were left at the end
	Doubts          int      // pops that may have taken an element whose reply was lost
}

const jobQueues = 4

// notRun reports whether an error says that a plain write was not executed.
func notRun(e Error) bool {
	return slices.Contains([]string{"NOTREADY", "NOTAPPLIED", "OOM", "ERR"}, e.code())
}

func (l *Load) pushJobs(ctx context.Context) {
	cl := client{}
	defer cl.close()
	for ; ctx.Err() == nil; time.Sleep(rand.N(30 * time.Millisecond)) {
		job := fmt.Sprint("job", l.serial.Add(1))
		e, failed := cl.at(l.doors(), time.Second).do(words("RPUSH {jobs%d} %s", rand.N(jobQueues), job)).(Error)
		l.note(func(r *Record) {
			if !failed {
				r.Jobs.Pushed = append(r.Jobs.Pushed, job)
			} else if notRun(e) {
				r.Jobs.Refused = append(r.Jobs.Refused, job)
			}
		})
	}
}

// popJobs waits long for each reply, so that few pops are in doubt.
func (l *Load) popJobs(ctx context.Context, queue int) {
	cl := client{}
	defer cl.close()
	for ctx.Err() == nil {
		c := cl.at(l.doors(), 20*time.Second)
		if c.do(words("PING")) != "PONG" {
			time.Sleep(10 * time.Millisecond)
			continue
		}
		reply := c.do(words("BLPOP {jobs%d} 0.3", queue))
		l.note(func(r *Record) {
			if e, failed := reply.(Error); failed && !notRun(e) {
				r.Jobs.Doubts++
			} else if popped := elements(reply); popped != nil {
				r.Jobs.Popped = append(r.Jobs.Popped, fmt.Sprint(popped[1]))
			}
		})
	}
}

func (j Jobs) check(expect Expect) {
	popped, missing := map[string]bool{}, 0
	for _, job := range j.Popped {
		expect("plain-pops", !popped[job], "%s was popped twice", job)
		popped[job] = true
	}
	for _, job := range j.Refused {
		expect("plain-pops", !popped[job], "the push of %s was refused, and it was popped", job)
	}
	for _, job := range j.Pushed {
		if !popped[job] {
			missing++
		}
	}
	expect("plain-pops", missing <= j.Doubts, "%d jobs have gone, and only %d pops lost their replies", missing, j.Doubts)
}
