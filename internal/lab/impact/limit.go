package impact

import (
	"fmt"
	"time"
)

// judgeLimit holds one surge to what must be true at the cluster's limits. No write is unknown, and every confirm and release commits.
// 80% of capacity is served, no healthy leader is deposed, and latency is usual again after 2 s. If a node fails, no verdict is late.
//
// A generator that falls an election timeout behind has offered another load than it was asked for, so that run proves nothing.
func (s *Sale) judgeLimit(row *Row) {
	f, total := row.Faults[0], &s.result.Total
	during := s.result.Between(f.Start, f.End)
	share := float64(during.ReadsDone+during.WritesDone) / f.End.Sub(f.Start).Seconds() / s.Capacity
	unknown, again := total.Unknown+total.Unanswered, s.usualP99Again(f.End, row.UsualP99)
	row.Note = fmt.Sprintf("serves %.0f%% of capacity; %d unknown; %d deposed; usual after %.0f ms; %v; the generator lagged by %v",
		100*share, unknown, f.Deposed, float64(MillisOf(again)), f.Surge, f.Surge.SendDelay)
	row.Require("usual", row.UsualP99.within(Pair{MillisOf(2 * s.ElectionTimeout), MillisOf(2 * s.ElectionTimeout)})) // or any latency would pass for it
	row.Require("unknown", unknown == 0)
	row.Require("confirms", f.Surge.EndsRefused == 0)
	row.Require("served", share >= 0.8)
	row.Require("deposed", f.Deposed == 0)
	row.Require("usual-again", again <= 2*time.Second)
	row.Require("generator", f.Surge.SendDelay <= MillisOf(s.ElectionTimeout) && total.Dropped == 0)
	if f.Failover != nil {
		row.Note += fmt.Sprint("; ", f.Failover)
		row.Require("verdict", f.Failover.Across > 0 && f.Failover.Late() == 0)
	}
}

// usualP99Again returns how long after from the last half second ended whose p99 was over twice the usual, and 50 ms.
// If the usual itself is that calls are refused, nothing passes for it.
func (s *Sale) usualP99Again(from time.Time, usual Pair) (after time.Duration) {
	const step = 500 * time.Millisecond
	margin := 50 + MillisOf(3*s.RoundTrip)
	for end := step; !from.Add(end).After(s.result.Start.Add(s.result.Duration)); end += step {
		p99 := Quantile(s.result.Between(from.Add(end-step), from.Add(end)), 0.99)
		if max(p99.Write, p99.Read) == never || !p99.within(Pair{2*usual.Write + margin, 2*usual.Read + margin}) {
			after = end
		}
	}
	return after
}
