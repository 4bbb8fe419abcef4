package main

import (
	"context"
	"log"
	"path/filepath"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/check"
	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/lab/local"
)

// clockError is how far two processes on one machine may disagree about the time.
const clockError = 100 * time.Microsecond

func (s *stage) openHistory(generators int) (err error) {
	facts := history.Facts{ElectionTimeout: s.Timeout, Retention: s.Retention}
	if generators > 1 {
		facts.ClockError = clockError
	}
	for _, n := range s.nodes() {
		facts.Nodes = append(facts.Nodes, n.name)
	}
	s.history, err = history.Create(filepath.Join(s.dir, "history-0"), facts)
	return err
}

// note records the start of a fault, and returns what records its end.
func (s *stage) note(kind history.FaultKind, node string) (end func()) {
	f := history.Fault{Kind: kind, Node: node, Start: history.Now()}
	var i int
	s.history.Note(func(facts *history.Facts) { i, facts.Faults = len(facts.Faults), append(facts.Faults, f) })
	return func() { s.history.Note(func(facts *history.Facts) { facts.Faults[i].End = history.Now() }) }
}

// start starts a node that is down. If it is Verdict's, start records when it answers.
func (s *stage) start(p process) error {
	err := p.Start()
	n, verdict := p.(*local.Node)
	if err != nil || !verdict {
		return err
	}
	ctx, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	if err := n.WaitUp(ctx); err != nil {
		return err
	}
	s.history.Note(func(facts *history.Facts) { facts.NoteRestart(n.Name) })
	return nil
}

// judge stops the cluster, and checks the histories of the stage and its generators.
func (s *stage) judge(o *outcome) error {
	if !s.History {
		return nil
	}
	s.Close()
	files, err := filepath.Glob(filepath.Join(s.dir, "history-*"))
	if err != nil {
		return err
	}
	began := time.Now()
	var report *check.Report
	done := make(chan error, 1)
	go func() { // a check cannot be interrupted, only left behind
		var err error
		report, err = check.Files(files, check.Options{Share: 0.1, Expect: []check.Check{check.Linearizable, check.Durable, check.OneOwner}})
		done <- err
	}()
	select {
	case <-s.ctx.Done():
		return s.ctx.Err()
	case err := <-done:
		if err != nil {
			return err
		}
	}
	o.report = report
	log.Printf("checked in %.0f s\n%v", time.Since(began).Seconds(), o.report)
	return o.report.Err()
}
