package impact

import (
	"fmt"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/load"
)

// A Surge is what became of the writes that fell due in one.
type Surge struct {
	Settle      [2]Millis `json:"settle_ms"`     // the median and the p99 of those that committed, from when they fell due
	Verdict     Millis    `json:"verdict_ms"`    // the longest from sending one until its verdict
	Refusal     Millis    `json:"refusal_ms"`    // the median of those that did not commit, from the call
	Ends        int       `json:"ends"`          // confirms and releases
	EndsRefused int       `json:"ends_refused"`  // of those
	SendDelay   Millis    `json:"send_delay_ms"` // the p99 of how long the generator itself kept one
}

// JudgeSurge looks at the writes that fell due between two times.
func JudgeSurge(writes []load.Write, from, to time.Time) *Surge {
	s := new(Surge)
	var settled, refused, delayed load.Latencies
	for _, w := range writes {
		if w.Due.Before(from) || !w.Due.Before(to) {
			continue
		}
		s.Verdict = max(s.Verdict, MillisOf(between(w.Held.From, w.Held.Until)))
		delayed.Record(w.SendDelay)
		if w.EndsHold {
			s.Ends++
		}
		if w.Committed {
			settled.Record(w.Took)
			continue
		}
		refused.Record(between(w.SendDelay, w.Took))
		if w.EndsHold {
			s.EndsRefused++
		}
	}
	s.Settle = [2]Millis{MillisOf(settled.Quantile(0.5)), MillisOf(settled.Quantile(0.99))}
	s.Refusal = MillisOf(refused.Quantile(0.5))
	s.SendDelay = MillisOf(delayed.Quantile(0.99))
	return s
}

func (s *Surge) String() string {
	return fmt.Sprintf("settled in %v, p99 %v; slowest verdict %v; refused in %v; %d of %d confirms and releases refused",
		s.Settle[0], s.Settle[1], s.Verdict, s.Refusal, s.EndsRefused, s.Ends)
}
