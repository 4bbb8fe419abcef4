package e2e

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tallyhoe/verdict/internal/server"
)

// What the tests of full memory and of full disks share.

// A seating is a set of held seats, to be read and released while there is no room.
type seating struct {
	operator
	released int
}

func (o operator) holdSeats() *seating {
	c := dial(o.t, o.Node("n1").Addr)
	for i := range 300 {
		c.commit(newID(), "SET", fmt.Sprint("seat", i), "ann")
	}
	return &seating{operator: o}
}

func (s *seating) release(n int) {
	c := dial(s.t, s.Node("n1").Addr)
	for seat := s.released; seat < s.released+n; seat++ {
		same(s.t, c.served("GET", fmt.Sprint("seat", seat)), "ann")
		same(s.t, resultOf(c.commit(newID(), "DELIFEQ", fmt.Sprint("seat", seat), "ann")), 1)
	}
	s.released += n
	for seat := range s.released {
		same(s.t, c.served("GET", fmt.Sprint("seat", seat)), nil)
	}
}

var seatMap = strings.Repeat("x", 500_000)

// addMaps tries to add n large values, and returns the keys of those that are not refused.
func (o operator) addMaps(n int) (keys []string) {
	c := dial(o.t, o.Node("n1").Addr)
	for i := range n {
		if got := resultOf(c.commit(newID(), "SET", fmt.Sprint("map", i), seatMap)); got == "OK" {
			keys = append(keys, fmt.Sprint("map", i))
		} else if !isError(got, "OOM") {
			o.t.Fatalf("map %d: %v", i, got)
		}
	}
	return keys
}

func (o operator) deleteMaps(keys []string) {
	c := dial(o.t, o.Node("n1").Addr)
	for _, key := range keys {
		same(o.t, c.served("STRLEN", key), len(seatMap))
		same(o.t, resultOf(c.commit(newID(), "DEL", key)), 1)
	}
}

func (o operator) awaitGrowth() {
	c := dial(o.t, o.Node("n1").Addr)
	eventually(o.t, "growth resumes", func() bool { return c.do("SET", newID(), "bob") == "OK" })
	eventually(o.t, "no node is short of room", func() bool {
		return !slices.ContainsFunc(o.status().Nodes, func(n server.NodeStatus) bool { return !n.Up || n.Room.Short != nil })
	})
}

func (o operator) awaitStatus(text string) {
	eventually(o.t, "status says "+text, func() bool {
		out, _ := o.Run(bounded(o.t), "status")
		return strings.Contains(string(out), text)
	})
}
