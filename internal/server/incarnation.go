package server

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"slices"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// This file chooses the incarnation of an empty folder that takes a listed node's name.
//
// The number must exceed that of every earlier folder, even one that stopped before
// it told anyone, or that one could return and displace this one. So a number is
// reserved on the other nodes before it is used. A reservation only raises the next
// number. It displaces nobody, since the folder may never use it.

// reservationsFile holds the highest number that has been reserved for each node.
const reservationsFile = "incarnations"

// A new number is the next multiple of a step, plus random bits that tell apart two
// folders that start at once. A number that only a minority has heard of takes the
// small step, so that it stays below the next one that a majority chooses without knowing of it.
const (
	minorityStep = 1 << 20
	majorityStep = 1 << 40
)

type reservation struct {
	Node   cluster.NodeID `json:"node"`
	Number uint64         `json:"number"` // zero only asks for the highest
}

// chooseIncarnation returns a number for a folder that replaces old, once the other
// nodes of m that answer have stored it. It does not wait for a majority of the nodes,
// since only the voters of old's own groups must be up.
func (s *server) chooseIncarnation(ctx context.Context, m *cluster.Map, old cluster.Node) uint64 {
	others := slices.DeleteFunc(slices.Clone(m.Nodes), func(n cluster.Node) bool { return n.ID == old.ID })
	majority := len(others)/2 + 1
	answered, highest := s.reserveOn(ctx, others, reservation{Node: old.ID})
	step := uint64(minorityStep)
	if len(answered) >= majority {
		step = majorityStep
	}
	number := (max(highest, old.Incarnation)/step+1)*step + rand.Uint64N(minorityStep)
	stored, _ := s.reserveOn(ctx, answered, reservation{old.ID, number})
	if len(stored) < majority {
		s.log.Warn("only a minority knows of this replacement; make sure that no earlier folder of the node starts again",
			"node", old.Name, "stored", len(stored), "of", len(others))
	}
	return number
}

// reserveOn sends r to nodes, and returns those that took it and the highest number that they know.
func (s *server) reserveOn(ctx context.Context, nodes []cluster.Node, r reservation) (answered []cluster.Node, highest uint64) {
	numbers, errs := each(nodes, func(n cluster.Node) (uint64, error) {
		return callNode[uint64](ctx, s, askTimeout, n, "reserve", r)
	})
	for i, n := range nodes {
		if errs[i] == nil {
			answered, highest = append(answered, n), max(highest, numbers[i])
		}
	}
	return answered, highest
}

// reserveIncarnation stores r durably, and returns the highest number that this node knows for r's.
func (s *server) reserveIncarnation(_ context.Context, r reservation) (uint64, error) {
	listed, _ := s.cached().Node(r.Node)
	if r.Number == 0 {
		return max(listed.Incarnation, s.readReservations()[r.Node]), nil
	}
	s.reserving.Lock()
	defer s.reserving.Unlock()
	reserved := s.readReservations()
	reserved[r.Node] = max(reserved[r.Node], listed.Incarnation, r.Number)
	text, err := json.Marshal(reserved)
	if err != nil {
		return 0, err
	}
	return reserved[r.Node], s.store.WriteFile(reservationsFile, text)
}

// readReservations takes a file that is missing or damaged for an empty one. The other nodes have copies.
func (s *server) readReservations() map[cluster.NodeID]uint64 {
	reserved := map[cluster.NodeID]uint64{}
	if text, err := s.store.ReadFile(reservationsFile); err == nil {
		_ = json.Unmarshal(text, &reserved)
	}
	return reserved
}
