package load

import (
	"context"
	"sync"
	"syscall"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// Progress is a glance at a sale that is running.
type Progress struct {
	Elapsed    time.Duration // since the end of the warm-up, so negative during it
	Second     *Tally        // what is known so far of the last second's operations
	Total      Counts        // of all so far, the warm-up's included
	Violations int64
	Flow       client.Flow // of the first Go client, if any, for the hottest group
}

// Cost is what the measured part of a run took. The servers' is zero if unknown.
type Cost struct {
	GeneratorCPU float64 `json:"generator_cpu_seconds"`
	ServerCPU    float64 `json:"server_cpu_seconds,omitempty"`
	ServerRSS    int64   `json:"server_rss_bytes,omitempty"` // at the end
}

// watch reports progress until the sale closes, and notes the time and cost of
// its measured part.
func (s *Sale) watch(ctx context.Context, opens, begins, closes moment) {
	var reporter sync.WaitGroup
	defer reporter.Wait()
	reporter.Go(func() {
		for at := opens + time.Second; s.cfg.Progress != nil && at <= closes && sleep.For(ctx, at+2*publishEvery-s.clock.now()); at += time.Second {
			p := Progress{Elapsed: at - begins}
			p.Second, p.Total = s.timeline.glance(at-time.Second, at)
			s.violations.Lock()
			p.Violations = s.violations.Count
			s.violations.Unlock()
			if gateways, ok := s.target.(Gateways); ok {
				p.Flow = gateways[0].Client.Flow([]byte(s.HottestKey()))
			}
			s.cfg.Progress(p)
		}
	})

	sleep.For(ctx, begins-s.clock.now())
	before := s.cost()
	sleep.For(ctx, closes-s.clock.now())
	after := s.cost()
	s.result.Start = s.clock.time(begins).Round(time.Microsecond)
	s.result.Duration = max(0, min(closes, s.clock.now())-begins)
	s.result.Cost = Cost{after.GeneratorCPU - before.GeneratorCPU, after.ServerCPU - before.ServerCPU, after.ServerRSS}
}

func (s *Sale) cost() (c Cost) {
	var own syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &own) == nil {
		c.GeneratorCPU = time.Duration(own.Utime.Nano() + own.Stime.Nano()).Seconds()
	}
	if s.cfg.ServerUsage != nil {
		c.ServerCPU, c.ServerRSS = s.cfg.ServerUsage()
	}
	return c
}
