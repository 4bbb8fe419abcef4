package relay

import (
	"sync/atomic"

	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// Counts tallies the requests that have finished.
type Counts struct {
	Writes                  [outcome.Statuses]atomic.Int64
	Reads, Refused, Retries atomic.Int64
}

func (c *Counts) add(r *request.Request) {
	switch {
	case r.Kind == request.Write:
		c.Writes[r.Outcome.Status].Add(1)
	case r.Refused:
		c.Refused.Add(1)
	case r.Kind == request.Read:
		c.Reads.Add(1)
	}
}
