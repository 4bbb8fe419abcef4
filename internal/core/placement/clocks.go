package placement

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/core/kv"
)

// A Clock is what one machine's clock showed, at an instant common to all that are compared.
type Clock struct {
	Name string
	Time int64 // in Unix milliseconds
}

// AgreedTime returns the latest of clocks, of which there must be some, if they agree
// within the fence's margin. Its error is for an operator.
//
// A recovery that accepts loss, like a restore, takes this time for the end of the
// old history. If it is too early, a lost request can be executed again. If it is
// too late, fresh IDs expire. Too few machines may be left to outvote a wrong clock.
func AgreedTime(clocks []Clock) (int64, error) {
	byTime := func(a, b Clock) int { return cmp.Compare(a.Time, b.Time) }
	earliest, latest := slices.MinFunc(clocks, byTime), slices.MaxFunc(clocks, byTime)
	gap := time.Duration(latest.Time-earliest.Time) * time.Millisecond
	if gap > kv.MaxClockError {
		return 0, fmt.Errorf("the clock of %s is %v behind that of %s, and they must agree within %v; set the wrong one right, and try again",
			earliest.Name, gap, latest.Name, kv.MaxClockError)
	}
	return latest.Time, nil
}
