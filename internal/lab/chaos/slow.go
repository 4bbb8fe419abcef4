package chaos

import (
	"time"

	"github.com/tallyhoe/verdict/internal/lab/history"
)

// The slow faults cut nobody off, so no node may answer unknown because of one.

// slowLink makes all that a node sends late, by 80 ms at the default election timeout.
func (s *injection) slowLink() error {
	delay := s.cluster.Config().ElectionTimeout * 2 / 5
	return s.slowLinks(func(name string) func() { return s.network.Impair(name, Impairment{Delay: delay}) })
}

func (s *injection) narrowLink() error {
	return s.slowLinks(func(name string) func() { return s.network.Impair(name, Impairment{BytesPerSecond: 100e6 / 8}) })
}

func (s *injection) lossyLink() error {
	return s.slowLinks(func(name string) func() { return s.network.Impair(name, Impairment{Loss: 0.05}) })
}

// slowLinks also notes the node as hidden: its clients cannot tell when it answered them.
func (s *injection) slowLinks(impair func(name string) (heal func())) error {
	defer s.begin(history.Hidden, s.nodes[0].Name, "")()
	return s.slow(func() func() { return impair(s.nodes[0].Name) })
}

func (s *injection) slowDisk() error {
	return s.slow(func() func() { return s.nodes[0].SlowDisk(between(s.Rand, 10*time.Millisecond, 100*time.Millisecond)) })
}

func (s *injection) throttle() error {
	return s.slow(func() func() { return s.nodes[0].Throttle(0.3) })
}

func (s *injection) slow(harm func() (heal func())) error {
	s.logf("%s %s", s.name, s.nodes[0].Name)
	defer s.begin(history.Delayed, s.nodes[0].Name, "")()
	defer harm()()
	s.hold()
	return nil
}
