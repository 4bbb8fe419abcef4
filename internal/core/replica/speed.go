package replica

import (
	"time"

	"github.com/tallyhoe/verdict/internal/model/flow"
)

// speedMemory is long beside a failover, so that one hardly lowers a speed.
const speedMemory = time.Second

// A speed is how fast a group has lately committed writes, under any leader.
type speed struct{ applied flow.Credit }

func (s *speed) note(now time.Duration, writes, bytes int) {
	s.applied.Served(now, 0, flow.WriteCost(writes, bytes), flow.Grant{Span: speedMemory})
}

// costIn returns the work that the group commits in d.
func (s *speed) costIn(now, d time.Duration) int {
	return int(float64(s.applied.Limit(now, flow.Grant{Span: speedMemory})) * d.Seconds() / speedMemory.Seconds())
}
