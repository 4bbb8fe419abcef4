package netns

import (
	"errors"
	"fmt"
	"time"
)

// A Link is one direction between two hosts.
type Link struct{ From, To *Host }

// selector matches the link's packets as they reach the router, but not as they come back from a relay.
func (l Link) selector() string { return fmt.Sprintf("iif %s to %s", l.From.port, l.To.IP) }

// Cut silently drops every packet on links, until heal is called.
func (n *Network) Cut(links []Link) (heal func() error, err error) {
	change := func(verb string) error {
		var commands []string
		for _, l := range links {
			commands = append(commands, fmt.Sprintf("rule %s priority 1 %s blackhole", verb, l.selector()))
		}
		return batch("ip", commands...)
	}
	return func() error { return change("delete") }, change("add")
}

// An Impairment is what happens to each packet on a link. Those of one link add up.
type Impairment struct {
	Delay  time.Duration
	Jitter time.Duration // the most of a further delay, which changes ten times a second; packets keep their order
	Loss   float64       // the probability that it is dropped
}

// Impair adds i to links, until heal is called.
func (n *Network) Impair(links []Link, i Impairment) (heal func() error, err error) {
	return func() error { return n.addImpairment(links, Impairment{-i.Delay, -i.Jitter, -i.Loss}) }, n.addImpairment(links, i)
}

// addImpairment also routes each link through its relay for just as long as it is impaired.
func (n *Network) addImpairment(links []Link, i Impairment) error {
	var commands []string
	for _, l := range links {
		r, err := n.relay(l)
		if err != nil {
			return err
		}
		before := *r.impairment.Load()
		after := Impairment{before.Delay + i.Delay, before.Jitter + i.Jitter, before.Loss + i.Loss}
		if err := r.set(after); err != nil {
			return err
		}
		rule := fmt.Sprintf("priority 2 %s lookup %d", l.selector(), r.table)
		if before == (Impairment{}) {
			commands = append(commands,
				fmt.Sprintf("link set %s txqueuelen %d up", r.name, relayQueue),
				fmt.Sprintf("route replace default dev %s table %d", r.name, r.table),
				"rule add "+rule)
		} else if after == (Impairment{}) {
			commands = append(commands, "rule delete "+rule)
		}
	}
	return batch("ip", commands...)
}

func (n *Network) relay(l Link) (*relay, error) {
	if n.relays[l] == nil {
		const firstTable = 1000
		r, err := newRelay(firstTable + len(n.relays))
		if err != nil {
			return nil, err
		}
		n.relays[l] = r
	}
	return n.relays[l], nil
}

// Limit holds all that the host sends, and all that it receives, each to a rate,
// until heal is called. Packets that would wait over 50 ms are dropped.
func (h *Host) Limit(mbitPerSecond int) (heal func() error, err error) {
	return h.shape(fmt.Sprintf("tbf rate %dmbit burst 32kb latency 50ms", mbitPerSecond))
}

// LimitPackets is Limit for a link that, like a tunnel, spends on each packet as much as on 10 kB.
func (h *Host) LimitPackets(perSecond int) (heal func() error, err error) {
	const cost = 10_000
	return h.shape(fmt.Sprintf("tbf rate %dbit overhead %d burst %d limit 256kb", 8*cost*perSecond, cost, 32*cost))
}

func (h *Host) shape(queue string) (heal func() error, err error) {
	change := func(verb, queue string) error {
		return errors.Join(
			batch("tc", fmt.Sprintf("qdisc %s dev %s root %s", verb, h.port, queue)),
			h.Do(func() error { return batch("tc", fmt.Sprintf("qdisc %s dev eth0 root %s", verb, queue)) }))
	}
	return func() error { return change("delete", "") }, change("add", queue)
}
