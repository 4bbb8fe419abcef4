package sim

import (
	"fmt"
	"math/rand/v2"

	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// This file has the buyers who use rows of seats.

func drawRowShape(dice *rand.Rand) shape {
	sh := drawShape(dice)
	sh.rows, sh.level, sh.buyerGap = true, cluster.CollectionLevel, 3*sh.buyerGap
	sh.oneSeedIn = 11 // it adds nothing to the other scripts but three commands
	return sh
}

// seatRows are eight seats. The first row lies in two of a replica's blocks.
const seatRows = "A:62-66 B:1-3"

// takeBestSeats holds the best seats, frees or sells others, and reads the rows.
func (s *sim) takeBestSeats(g cluster.GroupID) {
	prefix, ttl := key(g, "rows:"), s.between(timeout/4, 8*timeout).Milliseconds()
	s.later(timeout/2, func() {
		s.serial++
		j := s.spelt(g, "HOLDBEST %s t%d %d PX %d %s", prefix, s.serial, 1+s.rand.IntN(3), ttl, seatRows)
		j.room = replyRoom
		s.attemptSomehow(j)
	})
	for range 2 {
		s.later(timeout/2, func() {
			seat := prefix + pick(s.rand, fmt.Sprint("A:", 62+s.rand.IntN(5)), fmt.Sprint("B:", 1+s.rand.IntN(3)))
			s.attemptSomehow(s.spelt(g, pick(s.rand, "DEL %s", "DEL %s", "DEL %s", "SET %s sold XX", "PEXPIRE %s 20"), seat))
		})
		s.later(timeout, func() {
			j := s.spelt(g, "%s %s %s", pick(s.rand, "SEATMAP", "SEATSLEFT"), prefix, seatRows)
			s.send(s.anyNode(), newCall(j, history.Plain, 0), nil)
		})
	}
}
