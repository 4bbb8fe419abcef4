package load

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallyhoe/verdict/audit/record"
	"github.com/tallyhoe/verdict/client"
)

// confirmInTurn confirms a seat again and again, each time from the value that the last confirm left.
// No overload may refuse one, and each that commits must win. Only one that is sent as others are refused counts as a case.
func (s *Surge) confirmInTurn(ctx context.Context, c *client.Client, seat string) (results []record.Observation) {
	value := func(n int) string { return fmt.Sprintf("%08d", n) }
	if !c.Hold(ctx, seat, value(0), holdTime).Won() {
		return nil
	}
	for n := 0; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		overloaded := record.Now()-record.Time(s.lastRefusal.Load()) < 20*time.Millisecond
		o := c.Confirm(context.Background(), seat, value(n), value(n+1))
		detail := fmt.Sprintf("confirm %d of %s: %v", n, seat, o)
		refused := errors.Is(o.Err, client.ErrOverloaded) && !errors.Is(o.Err, client.ErrMaxPending)
		if overloaded || refused {
			results = append(results, record.Observation{Check: "confirms-first", Held: !refused, Detail: detail})
		}
		switch o.Status {
		case client.Unknown:
			return results
		case client.Committed:
			results = append(results, record.Observation{Check: "surge-counts", Held: o.Won(), Detail: detail})
			n++
		}
	}
	return results
}
