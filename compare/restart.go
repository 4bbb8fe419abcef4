package main

import (
	"context"
	"errors"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/history"
)

// restarts is the most that a trial has, whatever the number of faults.
const restarts = 3

func restart(r *run) error {
	r.Faults = min(r.Faults, restarts)
	t := r.trial("restart")
	t.Duration = 0
	m, err := r.read(t.name(), func(r *run) (readout, error) {
		var slowest time.Duration
		t.script = func(s *stage) error {
			return s.repeat(func(_ int, victim node, _ []leadership) error {
				took, err := s.restart(victim)
				slowest = max(slowest, took)
				return err
			})
		}
		o, err := r.play(t)
		if err != nil {
			return nil, err
		}
		m := r.gauge(o)
		m["ready"] = slowest.Seconds()
		return m, nil
	})
	if err != nil {
		return err
	}
	r.atLeast("peak MB a node", m["MB"], noBar)
	r.atMost("from the kill until ready, s", m["ready"], 5)
	r.atMost("p99 over the whole run, ms", m["p99"], noBar)
	r.atMost("slowest operation, ms", m["max"], noBar)
	return nil
}

// restart kills a node, starts it at once, and returns how long it took to be ready.
func (s *stage) restart(victim node) (time.Duration, error) {
	defer s.note(history.Down, victim.name)()
	ctx, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	n, began := s.store.(verdictStore).Node(victim.name), time.Now()
	n.Kill()
	err := errors.Join(s.start(n), n.WaitReady(ctx))
	return time.Since(began), err
}
