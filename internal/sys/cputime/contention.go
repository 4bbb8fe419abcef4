package cputime

import (
	"time"

	"github.com/prometheus/procfs"
)

// A Contention measures how much processor time other programs, or other virtual machines, keep from this process.
// It finds none where the system has no /proc. The zero value is ready, and is not safe for concurrent use.
type Contention struct {
	at      time.Time
	threads map[int]threadTime
	cores   map[int64]procfs.CPUStat
}

type threadTime struct{ ran, waited time.Duration }

// Lap returns, since the last call, for how long the process's threads ran, and for how long they were denied a core.
// Of the latter, scaling is the part that would grow with the process's load.
func (c *Contention) Lap() (ran, denied, scaling time.Duration) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0, 0
	}
	self, _ := fs.Self()
	status, _ := self.NewStatus()
	machine, _ := fs.Stat()
	before := *c
	*c = Contention{time.Now(), readThreads(fs, self.PID), machine.CPU}

	var waited time.Duration
	for id, now := range c.threads {
		if then, known := before.threads[id]; known && now.ran >= then.ran {
			ran, waited = ran+now.ran-then.ran, waited+now.waited-then.waited
		}
	}
	var whole, busy, steal time.Duration // of the cores that the process may use
	for _, core := range status.CpusAllowedList {
		if then, known := before.cores[int64(core)]; known {
			now := c.cores[int64(core)]
			stolen := seconds(now.Steal - then.Steal)
			busy += c.at.Sub(before.at) - seconds(now.Idle+now.Iowait-then.Idle-then.Iowait) - stolen
			steal += stolen
			whole += c.at.Sub(before.at)
		}
	}
	denied, scaling = denial(threadTime{ran, waited}, whole, busy, steal)
	return ran, denied, scaling
}

// denial takes the times of the process's threads, and those of its cores: in all, busy and stolen.
func denial(own threadTime, whole, busy, steal time.Duration) (denied, scaling time.Duration) {
	if busy <= 0 {
		return 0, 0
	}
	// Threads also wait for each other, so the wait counts only as far as something else has used those cores.
	// Steal time is not kept by process. This one has its share, by the time that it ran.
	others := max(busy-own.ran, 0)
	byPrograms := min(own.waited, others)
	byHost := time.Duration(float64(steal) * min(float64(own.ran)/float64(busy), 1))
	// An idle process may wait longer at each wake-up than it then runs. A busy one would lose only the others' share of the cores.
	atMost := time.Duration(float64(own.ran) * float64(others) / float64(whole))
	return byPrograms + byHost, min(byPrograms, atMost) + byHost
}

func readThreads(fs procfs.FS, pid int) map[int]threadTime {
	times := map[int]threadTime{}
	threads, _ := fs.AllThreads(pid)
	for _, thread := range threads {
		if s, err := thread.Schedstat(); err == nil {
			times[thread.PID] = threadTime{time.Duration(s.RunningNanoseconds), time.Duration(s.WaitingNanoseconds)}
		}
	}
	return times
}

func seconds(s float64) time.Duration { return time.Duration(max(s, 0) * float64(time.Second)) }
