package client

import (
	"fmt"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A Flow shows why a Client holds back or refuses requests for a group. It is for logs, and its fields may change.
// All but Held are those of the group's node, whose window its groups share.
type Flow struct {
	Round    time.Duration // what answers have lately taken
	Span     time.Duration // what was served in so long may be outstanding
	Credit   int           // that amount, where a small read counts one
	Held     int           // requests that wait to be sent
	Refusing bool          // the node is overloaded, so only a short queue is kept
}

// Flow returns the present state for the group that holds key.
func (c *Client) Flow(key []byte) Flow { return Flow(c.engine.FlowState(cluster.Slot(key))) }

func (f Flow) String() string {
	return fmt.Sprintf("round=%dms span=%dms credit=%d held=%d refusing=%t", f.Round.Milliseconds(), f.Span.Milliseconds(), f.Credit, f.Held, f.Refusing)
}
