package server

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/core/health"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/network/transport"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
	"github.com/tallyhoe/verdict/internal/sys/stagger"
)

// This file spreads the map without a controller. When one member asks another for news, or for
// its report, whichever has the older map gets the newer. [recordKeeper.adopt] takes only this cluster's
// maps, and a restored cluster has another name. Versions keep rising through a recovery.

// newsPeers is how many peers a node asks in one interval, at most.
const newsPeers = 16

// enoughAnswers ends an interval's questions in a cluster that is too large to ask every node. News still triples in each.
const enoughAnswers = 2

// newsInterval is how often a node looks whether a controller has been in touch.
func newsInterval(m *cluster.Map) time.Duration { return idleInterval(m) * 3 / 2 }

// A newsSeeker keeps a member's map current, and its own listing in that, while no controller does.
type newsSeeker struct {
	*identity
	calls *caller
	maps  *mapExchange
	node  interface {
		Map() (*cluster.Map, <-chan struct{})
		Neighbours() []health.Report
	}
	polled      *atomic.Bool // see [reporter]
	forgetMoves func()       // see [recordKeeper.forgetMoves]
	fail        func(error)  // stops the process
}

// stayCurrent asks some peers for news whenever no controller is in touch: when the placement
// group is down, or this node has moved, or has been removed or replaced. It waits for none of them.
func (s *newsSeeker) stayCurrent(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for {
		s.announceMove(ctx)
		m := s.cached()
		if s.polled.Swap(false) {
			s.forgetMoves()
		} else {
			calls.Go(func() { s.seekNews(ctx, m) })
		}
		if !sleep.For(ctx, newsInterval(m)) {
			return
		}
	}
}

var errNoNews = errors.New("no newer map")

// seekNews asks some peers in turn, until the node has a newer map than m. If it asked all at
// once, each would send the map, and a fleet that is too slow for its controller would stay so.
func (s *newsSeeker) seekNews(ctx context.Context, m *cluster.Map) {
	var answers atomic.Int32
	stagger.First(ctx, s.somePeers(m, newsPeers), newsInterval(m)/newsPeers, func(ctx context.Context, addr string) (none, error) {
		if s.exchangeNews(ctx, addr) == nil {
			answers.Add(1)
		}
		askedEnough := len(m.Nodes) > newsPeers && answers.Load() >= enoughAnswers
		if s.cached().Version == m.Version && !askedEnough {
			return none{}, errNoNews
		}
		return none{}, nil
	}, func(none) {})
}

// greetLimit bounds a call of greetNeighbours, and so how many are under way. The peer may first ask a silent address.
const greetLimit = 2 * askTimeout

// greetNeighbours asks for news from the neighbours that have never answered this process's pings. A node
// cannot answer one that its map lacks, so it cannot vote for it either, and an election cannot wait for [newsSeeker.stayCurrent].
func (s *newsSeeker) greetNeighbours(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for sleep.For(ctx, max(s.electionTimeout(), joinInterval)) {
		unheard := slices.DeleteFunc(s.node.Neighbours(), func(link health.Report) bool { return !link.Silent || link.Trips > 0 })
		for _, link := range atRandom(unheard, announceTo) {
			if n, listed := s.cached().Node(link.Node); listed {
				calls.Go(func() {
					ctx, cancel := context.WithTimeout(ctx, greetLimit)
					defer cancel()
					s.askForNews(ctx, s.addrOf(n))
				})
			}
		}
	}
}

// askForNews takes in the map of the node at addr. If its map is older, it fetches this one.
func (s *newsSeeker) askForNews(ctx context.Context, addr string) { _ = s.exchangeNews(ctx, addr) }

// exchangeNews is askForNews, and fails if the node has not answered.
func (s *newsSeeker) exchangeNews(ctx context.Context, addr string) error {
	self := s.listing()
	self.ID = s.self
	a, err := call[admission](ctx, s.calls, joinTimeout, addr, "join", application{Node: self, Version: s.cached().Version})
	if a.Map != nil {
		s.maps.adopt(a.Map)
	} else if a.Difference != nil {
		s.maps.amendOrFetch(ctx, transport.Callee{Addr: addr}, a.Difference)
	} else if a.Refusal != "" {
		s.fail(errors.New(a.Refusal)) // two processes must not speak for the same replicas
	}
	return err
}

// somePeers returns up to count addresses of other nodes, at random. If it knows of none, it returns this node's.
func (s *newsSeeker) somePeers(m *cluster.Map, count int) []string {
	addrs := s.calls.names.Expand(s.cfg.Join)
	for _, n := range m.Nodes {
		if n.ID != s.self {
			addrs = append(addrs, s.addrOf(n))
		}
	}
	slices.Sort(addrs)
	addrs = slices.DeleteFunc(slices.Compact(addrs), func(addr string) bool { return addr == s.listing().Peer })
	if len(addrs) == 0 {
		return []string{s.listing().Peer}
	}
	return atRandom(addrs, count)
}
