package check

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"math"
	"slices"
	"strings"
)

const (
	hottest = 4 // keys of every slot that Porcupine always gets

	// mostJoint is the largest cluster that Porcupine gets whole. A larger one
	// has too many concurrent events, so it gets those keys one by one, each
	// with what the commands' results say about that key alone.
	mostJoint = 8
)

// secondOpinion chooses the keys that Porcupine searches.
func (s *slot) secondOpinion(clusters []*cluster) {
	chosen := s.sample()
	for _, c := range clusters {
		if len(c.keys) > mostJoint {
			s.searchEach(c, chosen)
		} else if c.unplaced || slices.ContainsFunc(c.keys, func(key int) bool { return chosen[key] }) {
			s.saw(Porcupine, len(c.events))
			moves := make([]*move, len(c.events))
			for i, e := range c.events {
				moves[i] = &move{event: e, action: &e.action}
			}
			s.searchKeys(c.keys, moves)
		}
	}
}

func (s *slot) sample() (chosen []bool) {
	chosen = make([]bool, len(s.keys))
	heat, byHeat := make([]int, len(s.keys)), make([]int, len(s.keys))
	for _, e := range s.events {
		for _, key := range e.keys {
			heat[key]++
		}
	}
	for key, name := range s.keys {
		h := fnv.New32a()
		h.Write([]byte(name))
		chosen[key], byHeat[key] = float64(h.Sum32()*2654435761) < s.Share*(math.MaxUint32+1), key
	}
	slices.SortStableFunc(byHeat, func(a, b int) int { return cmp.Compare(heat[b], heat[a]) })
	for _, key := range byHeat[:min(hottest, len(byHeat))] {
		chosen[key] = true
	}
	return chosen
}

func (s *slot) searchEach(c *cluster, chosen []bool) {
	moves := map[int][]*move{}
	for _, e := range c.events {
		searched := false
		for i, key := range e.keys {
			if !c.unplaced && !chosen[key] {
				continue
			}
			if a := e.on(i); a != nil {
				moves[key], searched = append(moves[key], &move{event: e, action: a}), true
			}
		}
		if searched {
			s.saw(Porcupine, 1)
		}
	}
	for _, key := range c.keys {
		if moves[key] != nil {
			s.searchKeys([]int{key}, moves[key])
		}
	}
}

// on returns what the action says about its i-th key alone; nil if nothing.
func (a *action) on(i int) *action {
	if len(a.keys) == 1 {
		return a
	}
	if a.parts != nil {
		return a.partsOn(i)
	}
	part := &action{keys: a.keys[i : i+1]}
	for _, t := range a.tests {
		if t.key == i && a.least == len(a.tests) {
			t.key = 0
			part.tests = append(part.tests, t)
		}
	}
	for _, u := range a.updates {
		if u.key == i {
			u.key = 0
			part.updates = append(part.updates, u)
		}
	}
	part.least, part.most = len(part.tests), len(part.tests)
	if part.tests == nil && part.updates == nil {
		return nil
	}
	return part
}

func (s *slot) searchKeys(keys []int, moves []*move) {
	s.report.Searched += len(keys)
	f := s.search(keys, moves, true)
	if f == nil {
		return
	}
	var names []string
	for _, key := range keys {
		names = append(names, s.keys[key])
	}
	text := fmt.Sprintf("%s\n%v", strings.Join(names, " "), f)
	// Of an open transaction, the search tries only one of the ways in which it may have gone.
	if f.undecided || slices.ContainsFunc(moves, func(m *move) bool { return m.action.mayLose }) {
		s.report.Results[Porcupine].Undecided++
		s.report.Results[Porcupine].cite("the search ran out of budget on %s", text)
	} else if s.search(keys, moves, false) == nil {
		s.fail(ConnectionOrder, "only an order that goes against a connection's explains %s", text)
	} else {
		s.fail(Porcupine, "no order explains %s", text)
	}
}
