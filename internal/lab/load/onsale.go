package load

import (
	"fmt"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// This file has what only the workload [OnSale] needs.
//
// A show is one large section. The first opens when the warm-up ends, and the others follow
// in turn, each in a group of its own. The usual sections lie in the other groups, and
// are the quiet sale: they get the same small share of the rate before and after the opening.
const (
	showBlocks = 60_000 / blockSeats
	showTime   = 20 * time.Second
	mostShows  = 4
	quietShare = 0.05

	// With so many seats sold, and more of them held, nine holds in ten lose.
	showSold = 51_600

	showMapSeats = 100
)

// OnSaleMix returns w with the mix of [OnSale]. At 710,000 operations a second, the show gets 150,000 holds and 500,000 reads.
func (w Workload) OnSaleMix() Workload {
	w.ReadsPerWrite, w.MapShare = 2.93, 0.01
	return w
}

// newShows returns a show for each of the first groups, without their places in the venue. It leaves at least half of the groups free.
func newShows(groups int) []section {
	shows := make([]section, max(1, min(mostShows, groups/2)))
	for name, found := 0, 0; found < len(shows); name++ {
		s := newSection(fmt.Sprintf("seat:{show%d}:", name), groups)
		if s.group == cluster.GroupID(found) {
			shows[found] = s
			found++
		}
	}
	return shows
}

// crowded draws the show that an operation is for, if it falls due so long after the opening. It returns nil for the quiet sale.
func (v *venue) crowded(r *dice, sinceOpening time.Duration) *section {
	if len(v.shows) == 0 || r.Float64() < quietShare {
		return nil
	}
	return &v.shows[int(max(sinceOpening, 0)/showTime)%len(v.shows)]
}

// showMap draws the seats of a map of a show.
func showMap(r *dice, show *section) seats {
	s := wholeBlock(show.first + r.IntN(show.blocks-showMapSeats/blockSeats))
	s.beyond = showMapSeats - blockSeats
	return s
}

// A Split has the latencies of the show and of the quiet sale apart.
type Split struct {
	ShowRead    Latencies `json:"show_read"`
	ShowSettle  Latencies `json:"show_settle"`
	QuietRead   Latencies `json:"quiet_read"`
	QuietSettle Latencies `json:"quiet_settle"`
}

func (s *Split) record(show bool, kind Kind, took time.Duration) {
	switch {
	case show && kind == Read:
		s.ShowRead.Record(took)
	case show:
		s.ShowSettle.Record(took)
	case kind == Read:
		s.QuietRead.Record(took)
	default:
		s.QuietSettle.Record(took)
	}
}

// plus adds other to s, and returns the sum. Either may be nil.
func (s *Split) plus(other *Split) *Split {
	if other == nil {
		return s
	}
	if s == nil {
		s = new(Split)
	}
	s.ShowRead.Add(&other.ShowRead)
	s.ShowSettle.Add(&other.ShowSettle)
	s.QuietRead.Add(&other.QuietRead)
	s.QuietSettle.Add(&other.QuietSettle)
	return s
}
