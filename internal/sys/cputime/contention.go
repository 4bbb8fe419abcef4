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
func (c *Contention) Lap() (ran, denied time.Duration) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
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
	var busy, steal time.Duration // of the cores that the process may use
	for _, core := range status.CpusAllowedList {
		if then, known := before.cores[int64(core)]; known {
			now := c.cores[int64(core)]
			stolen := seconds(now.Steal - then.Steal)
			busy += c.at.Sub(before.at) - seconds(now.Idle+now.Iowait-then.Idle-then.Iowait) - stolen
			steal += stolen
		}
	}
	if busy <= 0 {
		return ran, 0
	}
	// Threads also wait for each other, so the wait counts only as far as something else has used those cores.
	// Steal time is not kept by process. This one has its share, by the time that it ran.
	byPrograms := min(waited, max(busy-ran, 0))
	byHost := time.Duration(float64(steal) * min(float64(ran)/float64(busy), 1))
	return ran, byPrograms + byHost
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
