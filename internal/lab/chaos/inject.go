package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// A fault is one kind of harm. It is done, held for a while, and undone.
type fault struct {
	name      string
	victims   int // nodes whose processes it needs for itself; everyone for all
	badDisk   bool
	keepMarks bool // it kills only processes, and their machines stay up
	slowDisk  bool // it needs [local.CanSlowDisks]
	spare     bool // it needs a node beyond a group's replicas
	byHand    bool // it needs the placement controller to keep still
	do        func(*injection) error
}

const everyone = -1

// Faults returns the names of the faults.
func Faults() (names []string) {
	for _, f := range faults {
		names = append(names, f.name)
	}
	return names
}

func deckOf(names []string, spare bool) (deck []fault, err error) {
	if len(names) == 0 {
		impossible := func(f fault) bool { return f.spare && !spare || f.slowDisk && !local.CanSlowDisks() }
		return slices.DeleteFunc(slices.Clone(faults), impossible), nil
	}
	for _, name := range names {
		i := slices.Index(Faults(), name)
		if i < 0 {
			return nil, fmt.Errorf("no fault is called %q; there are %v", name, Faults())
		}
		if slices.Contains(names[:len(deck)], name) {
			return nil, fmt.Errorf("the fault %q is named twice", name)
		}
		if faults[i].spare && !spare {
			return nil, fmt.Errorf("the fault %q needs more than %d nodes", name, replicas)
		}
		deck = append(deck, faults[i])
	}
	return deck, nil
}

// An injection is one occurrence of a fault.
type injection struct {
	*run
	*rand.Rand
	fault
	ctx   context.Context
	nodes []*local.Node // all, shuffled, with its victims first
}

// injectFaults runs episodes until the time is up, and counts their faults. Faults
// are dealt from a shuffled deck, so that a short run too sees many kinds.
func (r *run) injectFaults(ctx context.Context, deck []fault, l *load) (injected map[string]int, err error) {
	injected = map[string]int{}
	rng := rand.New(rand.NewPCG(r.Seed, 0))
	var hand []fault
	began := time.Now()
	for err == nil && (time.Since(began) < r.Duration || r.Duration == 0 && len(injected) < len(deck)) {
		if len(hand) == 0 {
			hand = slices.Clone(deck)
			rng.Shuffle(len(hand), func(i, j int) { hand[i], hand[j] = hand[j], hand[i] })
		}
		sleep.For(ctx, between(rng, 500*time.Millisecond, 1500*time.Millisecond))
		injections := r.deal(ctx, rng, hand)
		hand = hand[len(injections):]
		for _, s := range injections {
			injected[s.name]++
		}
		episode := func() error { return r.episode(ctx, injections) }
		if slices.ContainsFunc(injections, func(s *injection) bool { return s.byHand }) {
			err = r.withoutController(ctx, episode)
		} else {
			err = episode()
			if err == nil {
				err = r.noteMembers(ctx, names(r.cluster.Nodes()))
			}
		}
		err = errors.Join(err, r.withinDisk(), ctx.Err())
		r.logf("healed; %.0f operations a second so far", float64(l.answered())/time.Since(r.began).Seconds())
	}
	return injected, err
}

// deal takes up to three faults from the top of hand, as far as they can
// overlap: no node is a victim twice, at most one disk is bad, and replicas
// start to move before anything else happens, or they would not be allowed to.
func (r *run) deal(ctx context.Context, rng *rand.Rand, hand []fault) (injections []*injection) {
	nodes := slices.Clone(r.cluster.Nodes())
	rng.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	taken, badDisk := 0, false
	n := []int{1, 1, 2, 2, 3}[rng.IntN(5)]
	if hand[0].spare {
		n = 3 // a change of members is interesting only in company
	}
	for _, f := range hand[:min(len(hand), n)] {
		if f.victims == everyone {
			f.victims = len(nodes)
		}
		if taken+f.victims > len(nodes) || badDisk && f.badDisk || f.spare && injections != nil {
			break
		}
		own := slices.Concat(nodes[taken:], nodes[:taken])
		injections = append(injections, &injection{r, rand.New(rand.NewPCG(rng.Uint64(), 0)), f, ctx, own})
		taken, badDisk = taken+f.victims, badDisk || f.badDisk
	}
	return injections
}

// episode lets strikes overlap, and then waits until every node is ready.
func (r *run) episode(ctx context.Context, injections []*injection) error {
	errs := make([]error, len(injections))
	var all sync.WaitGroup
	for i, s := range injections {
		all.Go(func() {
			sleep.For(ctx, time.Duration(i)*between(s.Rand, 20*time.Millisecond, 500*time.Millisecond))
			errs[i] = s.do(s)
		})
	}
	all.Wait()
	if err := errors.Join(errs...); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	if err := r.cluster.WaitReady(ctx); err != nil {
		return errors.Join(fmt.Errorf("the cluster did not recover: %w", err), r.allRunning())
	}
	return r.allRunning()
}

// begin notes the start of a fault, and returns what notes its end.
func (s *injection) begin(kind history.FaultKind, node, peer string) (end func()) {
	f := history.Fault{Kind: kind, Node: node, Peer: peer, Start: history.Now(), Note: s.name}
	var i int
	s.history.Note(func(facts *history.Facts) { i, facts.Faults = len(facts.Faults), append(facts.Faults, f) })
	return func() { s.history.Note(func(facts *history.Facts) { facts.Faults[i].End = history.Now() }) }
}

// noteRestart notes that a node which is down answers again.
func (s *injection) noteRestart(node string) {
	s.history.Note(func(facts *history.Facts) { facts.NoteRestart(node) })
}

// hold lets a fault last: for about an election timeout, or for many.
func (s *injection) hold() {
	if timeout := s.cluster.Config().ElectionTimeout; s.IntN(4) == 0 {
		sleep.For(s.ctx, between(s.Rand, 0, 2*timeout))
	} else {
		sleep.For(s.ctx, between(s.Rand, 3*timeout, 10*timeout))
	}
}

func between(rng *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(rng.Int64N(int64(most-least)))
}
