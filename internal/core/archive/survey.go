package archive

import (
	"slices"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A Survey is what an archiver tells every replica before each attempt at a cut.
type Survey struct {
	Archive uint64 `json:"archive"` // a random number, so that two archives of one cluster do not release each other's entries
	Stored  Tails  `json:"stored"`  // the replicas keep what follows, within their budgets
	Read    Tails  `json:"read"`
}

// A Holding is a replica's answer to a [Survey].
type Holding struct {
	Node    cluster.NodeID  `json:"node"`
	Group   cluster.GroupID `json:"group"`
	Applied message.EntryID `json:"applied"`
	Leads   bool            `json:"leads,omitempty"`
	Follows bool            `json:"follows,omitempty"` // it has applied the entry in Read, and has all later ones

	// Time is what a majority of the group's clocks show, in Unix milliseconds. Only a leader gives it.
	Time int64 `json:"time,omitempty"`
}

// Time returns the cluster's time at some instant of a survey: the median of its groups'. It returns 0 if none has told it.
func Time(holdings []Holding) int64 {
	var times []int64
	for _, h := range holdings {
		if h.Time != 0 {
			times = append(times, h.Time)
		}
	}
	if len(times) == 0 {
		return 0
	}
	slices.Sort(times)
	return times[(len(times)-1)/2]
}

// Settled reports whether each group has a leader from which the archiver can read on, so that no further answer is needed.
func Settled(groups int, holdings []Holding) bool {
	served := map[cluster.GroupID]bool{}
	for _, h := range holdings {
		if h.Leads && h.Follows {
			served[h.Group] = true
		}
	}
	return len(served) == groups
}

// Leaders returns the nodes that lead some group, and reports whether every group has a leader.
func Leaders(groups int, holdings []Holding) (nodes []cluster.NodeID, all bool) {
	led, listed := map[cluster.GroupID]bool{}, map[cluster.NodeID]bool{}
	for _, h := range holdings {
		if !h.Leads {
			continue
		}
		if !listed[h.Node] {
			nodes = append(nodes, h.Node)
		}
		led[h.Group], listed[h.Node] = true, true
	}
	return nodes, len(led) == groups
}

// chooseSource returns the replica from which to read a group's entries after read, or zero if none has answered that can.
// If that replica does not follow, the entries in between are gone.
func chooseSource(read message.EntryID, holdings []Holding) (best Holding) {
	rank := func(h Holding) int {
		switch ahead := h.Applied.Index > read.Index; {
		case h.Follows && h.Leads: // it is the first to apply the entry that confirms a cut
			return 4
		case h.Follows && ahead:
			return 3
		case ahead:
			return 2
		case h.Follows:
			return 1
		}
		return 0
	}
	for _, h := range holdings {
		if rank(h) > rank(best) || rank(h) == rank(best) && rank(h) > 0 && h.Applied.After(best.Applied) {
			best = h
		}
	}
	return best
}
