package server

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/network/transport"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// This file keeps the election timeout long enough for the links. Under one that is too
// short no leader stays in office, and without a leader the setting cannot be changed.

const (
	// timeoutTrips is the shortest election timeout, in round trips. A vote gets half a
	// timeout, and needs one round trip and two writes to disk.
	timeoutTrips = 4

	// measureFor is time for three pings on an idle link.
	measureFor = 3 * time.Second
)

// electionTimeout returns the timeout that this node uses.
func (me *identity) electionTimeout() time.Duration {
	return max(me.settings().ElectionTimeout, me.cfg.MinElectionTimeout)
}

// checkRoundTrips returns an error if some link within a group is too slow for timeout.
func (s *surveyor) checkRoundTrips(ctx context.Context, timeout time.Duration) error {
	meter := tripMeter{}
	meter.observe(s.survey(ctx)) // only later pings count, and on slow links a survey takes seconds
	for began := time.Now(); time.Since(began) < measureFor; {
		meter.observe(s.survey(ctx))
		if _, trip := meter.slowest(); meter.complete() && timeoutTrips*trip <= timeout {
			return nil
		}
		if !sleep.For(ctx, busyInterval(s.cached())) {
			return ctx.Err()
		}
	}
	slowest, trip := meter.slowest() // a node that is down must not block the change
	return checkTrip(s.cached(), slowest, trip, timeout)
}

// checkRoundTrips is the surveyor's, for nodes that have no cluster yet, and so send no pings.
func (f *founder) checkRoundTrips(ctx context.Context, m *cluster.Map) error {
	neighbours := map[cluster.NodeID][]cluster.Node{} // each link once
	for _, g := range m.GroupIDs() {
		for _, from := range m.Group(g).Intended {
			for _, id := range m.Group(g).Intended {
				if to, _ := m.Node(id); from < id && !slices.Contains(neighbours[from], to) {
					neighbours[from] = append(neighbours[from], to)
				}
			}
		}
	}
	timeout := m.Settings.ElectionTimeout
	_, errs := eachOf(foundingCalls, m.Nodes, func(n cluster.Node) (none, error) {
		// A node that is down fails the founding later.
		slowest, _ := call[timedTrip](ctx, f.calls, workTimeout, n.Peer, "trips", tripsRequest{neighbours[n.ID], timeout / timeoutTrips})
		return none{}, checkTrip(m, link{n.ID, slowest.To}, slowest.Trip, timeout)
	})
	return cmp.Or(errs...)
}

type tripsRequest struct {
	To     []cluster.Node `json:"to"`
	Enough time.Duration  `json:"enough_ns"` // a link that has been as fast is not timed again
}

type timedTrip struct {
	To   cluster.NodeID `json:"to"`
	Trip time.Duration  `json:"trip_ns"`
}

// findSlowLink times calls to some nodes, and returns one whose least round trip is too long, if there is any.
func (f *founder) findSlowLink(ctx context.Context, req tripsRequest) (timedTrip, error) {
	const atOnce = 16
	for nodes := range slices.Chunk(req.To, atOnce) {
		trips, _ := each(nodes, func(n cluster.Node) (time.Duration, error) { return f.leastTrip(ctx, n.Peer, req.Enough) })
		if worst := slices.Max(trips); worst > req.Enough {
			return timedTrip{nodes[slices.Index(trips, worst)].ID, worst}, nil
		}
	}
	return timedTrip{}, nil
}

func (f *founder) leastTrip(ctx context.Context, addr string, enough time.Duration) (time.Duration, error) {
	const leastTries = 3
	least := time.Duration(math.MaxInt64)
	for began, tries := time.Now(), 0; least > enough && (tries < leastTries || time.Since(began) < measureFor); tries++ {
		_, sent, err := timedCall[description](ctx, f.calls, 5*askTimeout, transport.Callee{Addr: addr}, "describe", nil)
		if err != nil {
			return 0, err
		}
		least = min(least, time.Since(sent))
	}
	return least, nil
}

func checkTrip(m *cluster.Map, slowest link, trip, timeout time.Duration) error {
	if timeoutTrips*trip <= timeout {
		return nil
	}
	least := (timeoutTrips * trip).Truncate(time.Millisecond) + time.Millisecond
	return fmt.Errorf("election-timeout must be at least %v, not %v: a round trip between %s and %s takes %v, and a leader needs %d to be elected and stay in office; ten are advised",
		least, timeout, placement.NodeName(m, slowest.from), placement.NodeName(m, slowest.to), trip.Round(10*time.Microsecond), timeoutTrips)
}

// A tripMeter finds the least round trip of each link, among the pings that end after its first
// report. Earlier pings may be from before the link changed, and load would raise a mean.
type tripMeter map[link]linkTrips

type link struct{ from, to cluster.NodeID }

type linkTrips struct {
	before int           // how many pings had been timed at the first report
	timed  bool          // another has been since
	least  time.Duration // of those
}

func (m tripMeter) observe(reports []placement.Report) {
	for _, report := range reports {
		for _, neighbour := range report.Neighbours {
			l := link{report.Node, neighbour.Node}
			trips, known := m[l]
			switch {
			case !known:
				trips.before = neighbour.Trips
			case neighbour.Trips > trips.before && (!trips.timed || neighbour.Trip < trips.least):
				trips.timed, trips.least = true, neighbour.Trip
			}
			m[l] = trips
		}
	}
}

// complete reports whether every link has been timed.
func (m tripMeter) complete() bool {
	for _, trips := range m {
		if !trips.timed {
			return false
		}
	}
	return true
}

// slowest returns the link whose least round trip is the longest, and that round trip.
func (m tripMeter) slowest() (slowest link, trip time.Duration) {
	for l, trips := range m {
		if trips.least > trip {
			slowest, trip = l, trips.least
		}
	}
	return slowest, trip
}
