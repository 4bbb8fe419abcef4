package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"slices"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/chaos"
	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// A fault harms a node, and returns what undoes the harm.
type fault struct {
	kind history.FaultKind
	do   func(*stage, node) (undo func() error)
}

var (
	kill = fault{history.Down, func(s *stage, n node) func() error {
		n.Kill()
		return func() error { return s.start(n.process) }
	}}
	pause = fault{history.Paused, func(_ *stage, n node) func() error {
		n.Pause()
		return func() error { n.Resume(); return nil }
	}}
	// Clients still reach a node that is cut off. A pause is what silences it for them.
	cut = fault{history.Cut, func(s *stage, n node) func() error {
		return s.onLinks(n, s.network.Cut)
	}}
	delay = fault{history.Delayed, func(s *stage, n node) func() error {
		return s.onLinks(n, func(l chaos.Link) func() { return s.network.Delay(l, s.Timeout/8) })
	}}
)

func (s *stage) onLinks(n node, harm func(chaos.Link) (heal func())) (undo func() error) {
	var heals []func()
	for _, other := range s.nodes() {
		heals = append(heals, harm(chaos.Link{From: n.name, To: other.name}), harm(chaos.Link{From: other.name, To: n.name}))
	}
	return func() error {
		for _, heal := range heals {
			heal()
		}
		return nil
	}
}

// torment returns a script that strikes s.Faults times, with each of deck in turn.
func torment(deck ...fault) func(*stage) error {
	return func(s *stage) error {
		return s.repeat(func(i int, victim node, leaders []leadership) error {
			return s.strike(deck[i%len(deck)], victim, leaders, s.Outage)
		})
	}
}

// repeat calls do s.Faults times with the hottest group's leader, each time on a calm cluster.
func (s *stage) repeat(do func(i int, victim node, leaders []leadership) error) error {
	for i := range s.Faults {
		leaders, err := s.awaitCalm()
		if err != nil {
			return err
		}
		victim := s.leader(leaders)
		log.Printf("fault %d of %d: %s, which leads %d of %d groups", i+1, s.Faults, victim.name, len(ledBy(leaders, victim.name)), len(leaders))
		if err := do(i, victim, leaders); err != nil {
			return err
		}
	}
	_, err := s.awaitCalm()
	return err
}

func (s *stage) leader(leaders []leadership) node {
	nodes := s.nodes()
	return nodes[slices.IndexFunc(nodes, func(n node) bool { return n.name == leaders[s.hotGroup].node })]
}

// awaitCalm waits until the cluster is whole, and has had the same leaders for a while.
func (s *stage) awaitCalm() (leaders []leadership, err error) {
	err = until(s.ctx, func(ctx context.Context) error {
		if err := s.healed(ctx, s.hotGroup); err != nil {
			return err
		}
		before, err := s.leaders(ctx)
		if err != nil || !sleep.For(ctx, calm+calm/2) {
			return errors.Join(err, ctx.Err())
		}
		if leaders, err = s.leaders(ctx); err == nil && !slices.Equal(before, leaders) {
			err = errors.New("leaders keep changing")
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("the cluster did not heal: %w", err)
	}
	return leaders, nil
}

// strike does f for a while, undoes it, and waits for the cluster to heal.
func (s *stage) strike(f fault, victim node, leaders []leadership, outage time.Duration) error {
	end := sync.OnceFunc(s.note(f.kind, victim.name))
	defer end()
	at := time.Now()
	undo := f.do(s, victim)
	sleep.For(s.ctx, outage)
	s.strikes = append(s.strikes, strike{at, time.Now(), victim.name, ledBy(leaders, victim.name)})
	if err := undo(); err != nil || f.kind == history.Delayed {
		return err
	} else if f.kind != history.Down {
		end() // a node that was down stays so until it has rejoined
	}
	return until(s.ctx, func(ctx context.Context) error {
		if err := s.healed(ctx, s.hotGroup); err != nil {
			return err
		}
		now, err := s.leaders(ctx)
		if err == nil && now[s.hotGroup] == leaders[s.hotGroup] {
			return fmt.Errorf("%s still leads, so the fault measured nothing; raise --outage", victim.name)
		}
		return err
	})
}
