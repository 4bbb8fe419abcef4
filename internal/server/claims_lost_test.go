package server

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/lab/mark"
)

// A survivor agrees to a recovery, so the source may have gone on and taken writes. It restarts while the source is silent.
func TestNoSecondRecoveryBeginsAtASurvivorThatHasNoRecordOfTheFirst(t *testing.T) {
	for _, disk := range []string{"had failed", "is damaged"} {
		t.Run(disk, func(t *testing.T) {
			bug := mark.OpenBug(t, "M101", "a second history was begun")
			t.Parallel()
			r := survivors(t)
			first, second := r.planFrom(0, 1).claimCall, r.planFrom(1, 2)
			first.Index, second.Holders = max(first.Index, second.Index), nil
			r.stops[0]()

			claims := filepath.Join(r.cfgs[1].Data, claimsFile)
			lost := []string{claims, filepath.Join(r.cfgs[1].Data, "snapshots", "0.spare")}
			if disk == "had failed" {
				lost = []string{claims + ".tmp"}
				r.must(os.Mkdir(lost[0], 0o700)) // so the claims cannot be saved
				if r.tell(1, "claim", first) == nil {
					t.Fatal("the disk has not failed")
				}
				r.until(func() bool { return ask[report](r, 1, "report", nil).DiskFailing })
				first.Nonce, first.Abandoned = 3, []uint64{first.Nonce}
			}
			r.must(r.tell(1, "claim", first))
			r.restartAfter(1, func(string) {
				for _, path := range lost {
					r.must(os.Remove(path))
				}
			})

			r.until(func() bool { return len(ask[report](r, 1, "report", nil).Replicas) == 3 })
			o := r.outageAt(1)
			second.Index = o.Index
			if o.Remedy != placement.Claimed && r.tell(1, "recover", second) == nil {
				bug.Errorf("the group needs %s, and a second history was begun, though the first was not abandoned", o.Remedy)
			}
		})
	}
}
