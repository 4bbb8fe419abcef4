package load

import (
	"strconv"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/history"
)

// This file has what only the workload [Crowded] needs. It is [OnSale], but the show's holds read first, and its maps are bits.

// someone is what a map of bits shows of a seat that is taken.
const someone = garbled - 2

// HasShows reports whether w is [OnSale] or [Crowded].
func (w Workload) HasShows() bool { return w.Name == OnSale || w.Name == Crowded }

// looksFirst reports whether o is a hold that reads its seats first.
func (s *Sale) looksFirst(o order) bool {
	return o.kind == Hold && s.cfg.Name == Crowded && s.venue.inShow(o.seats.block)
}

// readsBits reports whether o is a read of a map as bits.
func (s *Sale) readsBits(o order) bool { return o.seats.beyond > 0 && s.cfg.Name == Crowded }

// sectionOf returns the seats of a show's map as one row.
func (v *venue) sectionOf(s seats) client.Section {
	show := v.section(s.block)
	first := (s.block - show.first) * blockSeats
	return client.Section{Prefix: show.prefix, Rows: []string{strconv.Itoa(first) + "-" + strconv.Itoa(first+s.len()-1)}}
}

func (e *gatewayCall) startSeatMap() {
	c := e.call
	e.gateway.Client.StartSeatMap(c.worker.sale.venue.sectionOf(c.seats), func(bits client.SeatMap, err error) {
		if err != nil {
			e.onRead(nil, err)
			return
		}
		for i := range min(len(c.marks), 8*len(bits)) {
			if bits.Taken(i) {
				c.marks[i].seen = someone
			}
			c.seen++
		}
		if c.recorded {
			c.items = history.Bits(bits)
		}
		c.Finish(Answer{Kind: history.Served})
	})
}

// taken reports whether a is that of a hold which saw a seat taken.
func (a Answer) taken() bool { return a.Kind == history.NotApplied && a.Reason == history.Taken }
