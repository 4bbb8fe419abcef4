package sim

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// The manual gives an ID two more seconds after a short outage, and the group serves for three.
func TestAnOldIDExpiresBetweenOutages(t *testing.T) {
	tellTimes(t, 2, 3, func(s *stage) {
		s.settings.Retention = 5 * time.Minute
		s.setRetention(2, s.settings.Retention, s.nodes...)
		s.pass(s.settings.Retention)
		for range 8 {
			s.stopFor(3 * time.Second)
			s.heal()
			s.pass(3 * time.Second)
			old := s.incr(0)
			old.id = s.newID(s.settings.Retention + 3*time.Second)
			s.expect(s.req(s.a, old), outcome.Expired)
		}
	})
}
