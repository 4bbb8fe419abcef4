package server

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// The source has made the new history durable, and dies before anyone hears of it. So the command says "failed".
func TestNoOldGroupElectsWhileTheSourceOfAFailedRecoveryIsSilent(t *testing.T) {
	bug := mark.OpenBug(t, "S141", "the old group has a leader")
	t.Parallel()
	r := survivors(t)
	plan := r.planFrom(0, 1)
	claim := plan.claimCall
	claim.Index = max(claim.Index, r.planFrom(1, 2).Index)
	r.must(r.tell(1, "claim", claim))
	r.stops[1]()
	plan.Holders = nil
	r.must(r.tell(0, "recover", plan))
	r.stops[0]()

	for i := 1; i < 5; i++ {
		r.restartAfter(i, func(string) {})
	}
	for began := time.Now(); time.Since(began) < 25*time.Second && sleep.For(r.ctx, 20*time.Millisecond); {
		for i := 1; i < 5; i++ {
			if own := ask[report](r, i, "report", nil).Replicas; len(own) > 0 && own[0].Group == 0 && own[0].Leading {
				bug.Errorf("the old group has a leader, whose writes are lost when the source starts")
				return
			}
		}
	}
}
