package origin

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/flow"
)

func TestOnlyANewLeadersOriginInheritsWhatItsGroupWasServed(t *testing.T) {
	allowance := flow.Initial().Allowance
	for _, c := range []struct {
		witnessed, want int
		leads           bool
	}{{3000, allowance, false}, {0, allowance, true}, {3000, allowance + 3000, true}, {1e6, mostInherited, true}} {
		var own credit
		own.witnessed.Served(time.Second, 0, c.witnessed, flow.Initial())
		own.beginTerm(time.Second, c.leads)
		if got := own.earned.Limit(time.Second, own.grant); got != c.want {
			t.Errorf("%+v: the limit is %d", c, got)
		}
	}
}
