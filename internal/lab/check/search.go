package check

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"math"
	"slices"
	"strings"

	"github.com/anishathalye/porcupine"
)

// Porcupine's memory grows with the square of a history's length, so it gets
// a stretch at a time:
//
//  1. A move that is still running when a stretch ends, or that is open, need
//     not be part of that stretch's order.
//  2. The last moves of the order found are taken back, and start the next
//     stretch: what comes later may show that they went another way.
//  3. If a stretch has no order, an earlier choice may be to blame. The search
//     goes back twice as far each time, to the very start if it must.
const (
	stretch  = 256
	takeBack = 48
	longest  = 32 << 10 // stretch that is worth going back for
	endless  = math.MaxInt
)

// A world is Porcupine's state: the keys' cells after some order of moves.
type world struct {
	cells   []cell
	waiting []*move // made, but the move that is after them is not
	over    bool    // the search has ended, and anything goes

	last     *move // how the world came about
	previous *world
	depth    int
}

var seed = maphash.MakeSeed()

// hash keeps a step's cost constant. Without it, Porcupine compares each world
// with all that other orders of the same moves have led to.
func (w *world) hash() uint64 {
	var h maphash.Hash
	h.SetSeed(seed)
	for _, c := range w.cells {
		maphash.WriteComparable(&h, c)
	}
	return h.Sum64()
}

// A checkpoint is where a stretch starts.
type checkpoint struct {
	*world
	carried []*move // from earlier stretches, and not yet made
	next    int
}

// A searcher finds an order for the moves on some keys.
type searcher struct {
	model
	keys   []int
	budget int // steps left for this stretch

	found, deepest *world
}

// A failure is where the search got stuck.
type failure struct {
	undecided bool
	deepest   *world
	left      []*move
}

// search returns nil if the moves are linearizable.
func (s *slot) search(keys []int, given []*move, ordered bool) *failure {
	moves := prepare(given, ordered)
	path := []checkpoint{{world: &world{cells: make([]cell, len(keys))}}}
	var stuck *failure
	for end, back := 0, 1; ; {
		from := path[len(path)-1]
		if stuck == nil {
			end, back = min(from.next+stretch, len(moves)), 1
		}
		horizon := endless
		if end < len(moves) {
			horizon = moves[end].start
		}
		open := append(slices.Clone(from.carried), moves[from.next:end]...)
		sr := &searcher{model: s.model, keys: keys, budget: s.Budget}
		switch sr.run(from.world, open, horizon); {
		case sr.found != nil && end == len(moves):
			return nil
		case sr.found != nil:
			path, stuck = append(path, keep(sr.found, open, end)), nil
			continue
		case stuck == nil:
			stuck = &failure{deepest: sr.deepest, left: unmade(sr.deepest, open)}
		}
		stuck.undecided = sr.budget < 0 || len(path) > 1 && len(open) > longest
		if stuck.undecided || len(path) == 1 {
			return stuck
		}
		path, back = path[:max(len(path)-back, 1)], 2*back
	}
}

// keep makes a checkpoint of all but the last moves that led to w.
func keep(w *world, moves []*move, next int) checkpoint {
	for range min(takeBack, w.depth) {
		w = w.previous
	}
	return checkpoint{&world{cells: w.cells, waiting: w.waiting}, unmade(w, moves), next}
}

func unmade(w *world, moves []*move) []*move {
	made := map[*move]bool{}
	for ; w.last != nil; w = w.previous {
		made[w.last] = true
	}
	return slices.DeleteFunc(slices.Clone(moves), func(m *move) bool { return made[m] })
}

// run has Porcupine order the moves that end before the horizon, and any of
// the others. A last, empty move at the horizon catches the world reached.
func (sr *searcher) run(from *world, moves []*move, horizon int) {
	type moment struct{ rank, returns, id int }
	moments := make([]moment, 0, 2*len(moves))
	var late []int
	for id, m := range moves {
		moments = append(moments, moment{m.start, 0, id})
		if m.end < horizon {
			moments = append(moments, moment{m.end, 1, id})
		} else {
			late = append(late, id)
		}
	}
	slices.SortStableFunc(moments, func(a, b moment) int { return cmp.Or(cmp.Compare(a.rank, b.rank), a.returns-b.returns) })
	events := make([]porcupine.Event, 0, 2*len(moves)+2)
	for _, at := range moments {
		events = append(events, porcupine.Event{Kind: at.returns == 1, Id: at.id, Value: moves[at.id]})
	}
	events = append(events, porcupine.Event{Kind: porcupine.CallEvent, Id: len(moves), Value: (*move)(nil)})
	for _, id := range append([]int{len(moves)}, late...) {
		events = append(events, porcupine.Event{Kind: porcupine.ReturnEvent, Id: id})
	}

	sr.deepest = from
	porcupine.CheckEvents(porcupine.Model{
		Init: func() any { return from },
		Step: func(w, m, _ any) (bool, any) {
			next := sr.step(w.(*world), m.(*move))
			return next != nil, next
		},
		Equal: func(a, b any) bool {
			return a.(*world).over == b.(*world).over && slices.Equal(a.(*world).cells, b.(*world).cells)
		},
		Hash: func(w any) uint64 { return w.(*world).hash() },
	}, events)
}

// step returns the world after m, or nil if m cannot be made in w.
func (sr *searcher) step(w *world, m *move) *world {
	if w.over {
		return w
	}
	sr.budget--
	if sr.budget < 0 {
		return &world{over: true}
	}
	if m == nil {
		sr.found = w
		return &world{over: true}
	}
	if m.after != nil && !slices.Contains(w.waiting, m.after) {
		return nil
	}
	cells, ok := sr.apply(w.cells, m)
	if !ok || m.end == endless && slices.Equal(cells, w.cells) {
		return nil // an open write that would change nothing may as well wait
	}
	next := &world{cells: cells, waiting: w.waiting, last: m, previous: w, depth: w.depth + 1}
	if m.after != nil {
		next.waiting = slices.DeleteFunc(slices.Clone(next.waiting), func(made *move) bool { return made == m.after })
	}
	if m.isNext {
		next.waiting = append(slices.Clip(next.waiting), m)
	}
	if next.depth > sr.deepest.depth {
		sr.deepest = next
	}
	return next
}

// apply returns the cells after m. It copies them only if they change.
func (sr *searcher) apply(cells []cell, m *move) (_ []cell, ok bool) {
	var space [mostJoint]cell
	var places [mostJoint]int
	own := space[:len(m.action.keys)]
	for i, key := range m.action.keys {
		places[i] = slices.Index(sr.keys, key)
		own[i] = cells[places[i]]
	}
	if !sr.model.step(own, m.action, m.span) {
		return nil, false
	}
	copied := false
	for i, c := range own {
		if c != cells[places[i]] && !copied {
			cells, copied = slices.Clone(cells), true
		}
		if copied {
			cells[places[i]] = c
		}
	}
	return cells, true
}

func (f *failure) String() string {
	var lines []string
	for w := f.deepest; w.last != nil && len(lines) < 5; w = w.previous {
		lines = append(lines, w.last.String())
	}
	slices.Reverse(lines)
	lines = append(lines, fmt.Sprintf("is as far as it got, leaving %v. These were to return next:", f.deepest.cells))
	slices.SortStableFunc(f.left, func(a, b *move) int { return cmp.Compare(a.ret, b.ret) })
	for _, m := range f.left[:min(len(f.left), 5)] {
		lines = append(lines, m.String())
	}
	return strings.Join(lines, "\n")
}
