package origin

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/model/flow"
)

func TestAWriteWithinItsClientsCreditWaitsForNoSecondOne(t *testing.T) {
	for _, credited := range []bool{true, false} {
		b := newBusy()
		b.writes.credit.grant = flow.Initial() // which its writes have spent
		b.withRoom(1, 0, true).Credited = credited
		b.Flush()
		if forwarded := len(b.forwarded) > 0; forwarded != credited {
			t.Errorf("credited: %v; forwarded: %v", credited, forwarded)
		}
	}
}
