package recovery

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/core/replica"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// silentPlacement takes a change, and does not learn whether it is committed.
type silentPlacement struct{ sent *cluster.Map }

func (p *silentPlacement) Edit(_ context.Context, change func(*cluster.Map) (*cluster.Map, error)) (err error) {
	m := &cluster.Map{Groups: []cluster.Group{{}}}
	if p.sent, err = change(m); err != nil {
		return err
	}
	return errors.New("no answer")
}

// A commit that was sent may land at any later time, so the result must say so. None is sent after the deadline.
func TestARecoveryHasBegunExactlyIfItsFirstCommitWasSent(t *testing.T) {
	for left, want := range map[time.Duration]bool{time.Hour: true, -time.Second: false} {
		ctx, cancel := context.WithTimeout(t.Context(), left)
		p := new(silentPlacement)
		c := Coordinator{Placement: p, Now: func() int64 { return 1 }, Log: slog.Default()}
		got := c.Recover(ctx, placement.See(&cluster.Map{Groups: []cluster.Group{{}}}, nil), []placement.Outage{{}})[0]
		cancel()
		if got.Err == nil || got.Begun != want || (p.sent != nil) != want {
			t.Errorf("with %v left, it sent %+v, and says %+v", left, p.sent, got)
		}
	}
}

// willing commits every change and obeys every call. It keeps the last seed.
type willing struct {
	m    *cluster.Map
	seed replica.Seed
}

func (w *willing) Edit(_ context.Context, change func(*cluster.Map) (*cluster.Map, error)) (err error) {
	w.m, err = change(w.m)
	return err
}

func (w *willing) Call(_ context.Context, _ cluster.NodeID, verb string, arg, reply any) error {
	if verb == VerbBootstrap {
		w.seed = arg.(BootstrapCall).Seed
	} else {
		reply.(*RetireReply).Copies = []placement.Copy{{Index: 9}}
	}
	return nil
}

// A later restore knows only the clock, so positions must follow that, and only the group's time may be ahead.
func TestTheSeedKeepsAGroupTimeThatIsAheadApartFromTheClock(t *testing.T) {
	const now, latest = 1 << 40, 1 << 41
	w := &willing{m: &cluster.Map{Groups: []cluster.Group{{}}}}
	c := Coordinator{Peers: w, Placement: w, Now: func() int64 { return now }, Log: slog.Default()}
	c.Recover(t.Context(), placement.See(w.m, nil), []placement.Outage{{LatestTime: latest}})
	if w.seed.Wall != now || w.seed.Latest != latest || w.seed.Generation != replica.NextGeneration(0, now) {
		t.Errorf("the seed is %+v", w.seed)
	}
}
