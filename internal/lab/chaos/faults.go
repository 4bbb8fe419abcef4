package chaos

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/lab/local"
)

var faults = []fault{
	{name: "kill", victims: 1, do: (*injection).kill},
	{name: "kill-two", victims: 2, do: (*injection).kill},
	{name: "kill-three", victims: 3, do: (*injection).kill},
	{name: "kill-all", victims: everyone, do: (*injection).kill},
	{name: "kill-process", victims: 1, keepMarks: true, do: (*injection).kill},
	{name: "kill-three-processes", victims: 3, keepMarks: true, do: (*injection).kill},
	{name: "kill-all-processes", victims: everyone, keepMarks: true, do: (*injection).kill},
	{name: "restart", victims: 1, do: (*injection).restart},
	{name: "pause", victims: 1, do: (*injection).pause},
	{name: "pause-two", victims: 2, do: (*injection).pause},

	{name: "wiped-disk", victims: 1, badDisk: true, do: func(s *injection) error { return s.killAnd(s.wipe) }},
	{name: "old-disk", victims: 1, badDisk: true, do: (*injection).oldDisk},
	{name: "old-disk-beside-mark", victims: 1, badDisk: true, keepMarks: true, do: (*injection).oldDisk},
	{name: "damaged-disk", victims: 1, badDisk: true, do: func(s *injection) error { return s.killAnd(s.damage) }},
	{name: "kill-all-wipe-one", victims: everyone, badDisk: true, do: func(s *injection) error { return s.killAnd(s.wipe) }},

	{name: "isolate", do: func(s *injection) error { return s.sever(both(s.nodes[:1], s.nodes[1:])) }},
	{name: "split", do: func(s *injection) error { return s.sever(both(s.nodes[:2], s.nodes[2:])) }},
	{name: "mute", do: func(s *injection) error { return s.sever(links(s.nodes[:1], s.nodes[1:])) }},
	{name: "deafen", do: func(s *injection) error { return s.sever(links(s.nodes[1:], s.nodes[:1])) }},
	{name: "one-link", do: func(s *injection) error { return s.sever(both(s.nodes[:1], s.nodes[1:2])) }},
	{name: "bridge", do: func(s *injection) error { return s.sever(both(s.nodes[:2], s.nodes[3:])) }},
	{name: "scatter", do: (*injection).scatter},
	{name: "hide", do: (*injection).hide},
	{name: "delay", do: (*injection).delay},

	{name: "slow-link", do: (*injection).slowLink},
	{name: "narrow-link", do: (*injection).narrowLink},
	{name: "lossy-link", do: (*injection).lossyLink},
	{name: "slow-disk", slowDisk: true, do: (*injection).slowDisk},
	{name: "throttle", victims: 1, do: (*injection).throttle},

	{name: "move", spare: true, do: (*injection).move},
	{name: "change", spare: true, byHand: true, do: (*injection).change},
}

func (s *injection) kill() error { return s.killAnd(func() error { return nil }) }

// killAnd crashes the victims at once, and calls meanwhile before they return.
func (s *injection) killAnd(meanwhile func() error) error {
	return s.outage(func(victims []*local.Node) error {
		if s.keepMarks {
			local.KillProcesses(victims...)
		} else {
			local.Kill(victims...)
		}
		return meanwhile()
	})
}

func (s *injection) restart() error {
	return s.outage(func(victims []*local.Node) error {
		ctx, cancel := context.WithTimeout(s.ctx, recoveryTimeout)
		defer cancel()
		if err := victims[0].Stop(ctx); err != nil {
			return fmt.Errorf("%s did not stop gracefully: %w", victims[0].Name, err)
		}
		return nil
	})
}

// outage has stop take the victims down, and brings them back until they have rejoined.
func (s *injection) outage(stop func(victims []*local.Node) error) error {
	victims := s.nodes[:s.victims]
	s.logf("%s %v", s.name, names(victims))
	for _, n := range victims {
		if err := running(n); err != nil {
			return err
		}
		defer s.begin(history.Down, n.Name, "")()
	}
	err := stop(victims)
	s.hold()
	for _, n := range victims {
		err = errors.Join(err, n.Start())
	}
	ctx, cancel := context.WithTimeout(s.ctx, recoveryTimeout)
	defer cancel()
	for _, n := range victims {
		if !s.badDisk && n.WaitUp(ctx) == nil { // a failure shows below
			s.noteRestart(n.Name)
		}
	}
	for _, n := range victims {
		if late := n.WaitReady(ctx); late != nil {
			return errors.Join(err, fmt.Errorf("%s did not rejoin after %s: %w", n.Name, s.name, late))
		}
	}
	return err
}

func (s *injection) pause() error {
	s.logf("%s %v", s.name, names(s.nodes[:s.victims]))
	for _, n := range s.nodes[:s.victims] {
		defer s.begin(history.Paused, n.Name, "")()
		n.Pause()
		defer n.Resume()
	}
	s.hold()
	return nil
}

func (s *injection) sever(cut []Link) error {
	s.logf("%s %v", s.name, cut)
	for _, l := range cut {
		defer s.begin(history.Cut, l.From, l.To)()
		defer s.network.Cut(l)()
	}
	s.hold()
	return nil
}

// scatter cuts a quarter of all links, each way by itself.
func (s *injection) scatter() error {
	var cut []Link
	for _, l := range links(s.nodes, s.nodes) {
		if s.IntN(4) == 0 {
			cut = append(cut, l)
		}
	}
	return s.sever(cut)
}

// hide keeps a node's replies from its clients, and perhaps their commands from it.
func (s *injection) hide() error {
	name := s.nodes[0].Name
	s.logf("%s %s", s.name, name)
	defer s.begin(history.Hidden, name, "")()
	defer s.network.Cut(Link{name, clients})()
	if s.IntN(2) == 0 {
		defer s.network.Cut(Link{clients, name})()
	}
	s.hold()
	return nil
}

// delay slows the links of two nodes, each by up to an eighth of the election timeout.
func (s *injection) delay() error {
	s.logf("%s %v", s.name, names(s.nodes[:2]))
	for _, l := range both(s.nodes[:2], s.nodes[2:]) {
		defer s.begin(history.Delayed, l.From, l.To)()
		defer s.network.Delay(l, between(s.Rand, time.Millisecond, s.cluster.Config().ElectionTimeout/8))()
	}
	s.hold()
	return nil
}

func links(from, to []*local.Node) (all []Link) {
	for _, a := range from {
		for _, b := range to {
			if a != b {
				all = append(all, Link{a.Name, b.Name})
			}
		}
	}
	return all
}

func both(a, b []*local.Node) []Link { return append(links(a, b), links(b, a)...) }

func (l Link) String() string { return l.From + ">" + l.To }

func names(nodes []*local.Node) (all []string) {
	for _, n := range nodes {
		all = append(all, n.Name)
	}
	return all
}
