package load

import "time"

// A schedule says when one worker's operations fall due: evenly spaced, and
// without regard to any answer.
type schedule struct {
	next                 float64 // a moment, kept unrounded
	gap, surgeGap        float64
	surgeFrom, surgeTill moment
}

// newSchedule returns the turns of worker i of n, in a sale that opens at the given moment.
func newSchedule(cfg *Config, opens moment, i, n int) schedule {
	gap := float64(n) * float64(time.Second) / cfg.Rate
	s := schedule{next: float64(opens) + gap*float64(i)/float64(n), gap: gap}
	if cfg.Surge.Factor != 0 {
		s.surgeGap = gap / cfg.Surge.Factor
		s.surgeFrom = opens + cfg.Warmup + cfg.Surge.At
		s.surgeTill = s.surgeFrom + cfg.Surge.For
	}
	return s
}

func (s *schedule) due() moment { return moment(s.next) }

func (s *schedule) advance() {
	if s.surgeFrom <= s.due() && s.due() < s.surgeTill {
		s.next += s.surgeGap
	} else {
		s.next += s.gap
	}
}
