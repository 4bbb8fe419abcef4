package settle

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A herd is the clients of a cell of five nodes in the zones c, a, b, c and a. Node 6 stands for their homes in other cells.
type herd struct {
	clients  []*choice
	capacity [5]float64 // as shares of the cell's load
	view     View
	now      Time
	dice     *rand.Rand

	backlog [5]time.Duration
	replies [5][]herdReply
	share   [5]float64
}

type herdReply struct{ at, took time.Duration }

func newHerd(seed uint64, capacity [5]float64) *herd {
	h := &herd{capacity: capacity, now: time.Hour, dice: rand.New(rand.NewPCG(seed, 1))}
	for i := range uint64(470) {
		c := newChoice(ToHomes, 6, seed<<16+i)
		c.layout.Near = [][]cluster.NodeID{{2, 5}, {3}, {1, 4}}[i%3]
		c.layout.Alone = []cluster.NodeID{3}
		c.reviewed = c.now - time.Duration(h.dice.Int64N(int64(homeReview)))
		h.clients = append(h.clients, c)
	}
	return h
}

// run returns the longest backlog in d, and the least share of the clients that a node had.
func (h *herd) run(d time.Duration) (longest time.Duration, least float64) {
	const step, usual = 25 * time.Millisecond, 40 * time.Millisecond
	least = 1
	for end := h.now + d; h.now < end; h.now += step {
		h.share = [5]float64{}
		for _, c := range h.clients {
			home := slices.IndexFunc(c.homes.Order, func(n cluster.NodeID) bool { return n != 6 && h.view[n].good() })
			if home >= 0 {
				i := c.homes.Order[home] - 1
				h.share[i] += 1 / float64(len(h.clients))
				noise := 0.75 + h.dice.Float64()/2
				c.links[i].Heard, c.links[i].ReplyTime = h.now, time.Duration(noise*float64(usual+h.lastReply(int(i))))
			}
			c.links[5].Heard, c.links[5].ReplyTime = h.now, usual
			c.Poll(h.now, c.layout, c.links, h.view)
		}
		for i := range h.backlog {
			capacity := h.capacity[i] * (1 - min(h.backlog[i].Seconds(), 1)/10) // resends take some
			h.backlog[i] = max(h.backlog[i]+time.Duration(float64(step)*(h.share[i]/capacity-1)), 0)
			h.replies[i] = append(h.replies[i], herdReply{h.now + h.backlog[i], h.backlog[i]})
			if h.view[cluster.NodeID(i+1)].good() {
				longest, least = max(longest, h.backlog[i]), min(least, h.share[i])
			}
		}
	}
	return longest, least
}

// lastReply returns for how long node i's latest reply has queued, which is old news if that was long.
func (h *herd) lastReply(i int) time.Duration {
	for len(h.replies[i]) > 1 && h.replies[i][1].at <= h.now {
		h.replies[i] = h.replies[i][1:]
	}
	if len(h.replies[i]) == 0 {
		return 0
	}
	return h.replies[i][0].took
}

func TestTheSurvivorsOfAZoneShareItsClientsWithoutSwinging(t *testing.T) {
	for name, capacity := range map[string][5]float64{
		"alike":                      {0.4, 0.4, 0.4, 0.4, 0.4},
		"a weak one alone in a zone": {0.45, 0.5, 0.3, 0.45, 0.4},
		"the pair is weak":           {0.4, 0.3, 0.55, 0.4, 0.3},
		"little room":                {0.4, 0.4, 0.34, 0.4, 0.36},
	} {
		for seed := range uint64(2) {
			h := newHerd(seed, capacity)
			h.run(5 * time.Second)
			h.view = View{1: {Silent: true, Recovered: h.now}, 4: {Silent: true, Recovered: h.now}}
			for i := range h.backlog {
				h.backlog[i] = 2 * electionTimeout // that of the failover
			}
			first, _ := h.run(3 * time.Second)
			later, least := h.run(25 * time.Second)
			limit := 2 * electionTimeout
			if capacity[1]+capacity[4] < 2.0/3 { // the pair gets all displaced clients, and must pass some on
				limit += electionTimeout
			}
			if later > limit || least < 0.15 {
				t.Errorf("%s: backlogs of %v at first, and %v later; a node had only %.2f of the clients", name, first, later, least)
			}
		}
	}
}

func TestTheOnlyNodeOfAZoneTakesNoClientsFromASilentOne(t *testing.T) {
	h := newHerd(1, [5]float64{1, 1, 1, 1, 1})
	h.view = View{1: {Silent: true}, 4: {Silent: true}}
	if h.run(time.Second); slices.Max(h.share[:]) > 0.37 {
		t.Errorf("the nodes' shares of the clients are %.2f", h.share)
	}
}
