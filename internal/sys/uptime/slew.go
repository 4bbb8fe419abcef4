package uptime

import "time"

// A Slew measures what a time daemon adds to the monotonic clocks by making them run fast. By default chrony adds up to a twelfth. The zero value is ready.
type Slew struct {
	gained time.Duration
	lead   time.Duration // of the monotonic clock over the raw one, when that last moved by a step
	began  time.Time
	read   time.Time
}

// slewStep is the least change that counts, so that the noise of reading two clocks does not add up. It is also the time between two readings.
const slewStep = time.Millisecond

// Gained returns all that has been added since its first call. Spells in which the clocks ran slow take nothing off.
func (s *Slew) Gained(now time.Time) time.Duration {
	if now.Sub(s.read) < slewStep {
		return s.gained
	}
	raw, ok := rawClock()
	if !ok || time.Since(now) > slewStep/8 { // the two readings are too far apart
		return s.gained
	}
	if s.began.IsZero() {
		s.began, s.lead = now, -raw
	}
	s.read = now
	s.note(now.Sub(s.began) - raw)
	return s.gained
}

func (s *Slew) note(lead time.Duration) {
	if change := lead - s.lead; change.Abs() >= slewStep {
		s.gained, s.lead = s.gained+max(change, 0), lead
	}
}
