package server

import (
	"context"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/core/tally"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/server/admin"
	"github.com/tallyhoe/verdict/internal/server/api"
)

// syncTimes is written once for each batch of the log, so it can afford a lock.
type syncTimes struct {
	mu    sync.Mutex
	times tally.Histogram
}

func (t *syncTimes) observe(d time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.times.Observe(d)
}

func (t *syncTimes) read() tally.Histogram {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.times
}

// Measure implements [admin.Node].
func (s *server) Measure() admin.Measures {
	_, notReady := s.Ready()
	m := admin.Measures{
		Ready: notReady == nil, Syncs: s.syncs.read(),
		ElectionTimeout: s.electionTimeout().Seconds(), MemoryLimit: s.allowance().data,
	}
	m.Flow, m.Release = s.api.Flow(), s.release()
	if s.opened.Load() {
		m.Store = s.store.Stats()
	}
	if s.isMember() {
		m.Level = s.cached().CurrentLevel()
		m.Sum, m.Marks, m.Replicas, m.Trouble = s.node.Measure(), s.node.Marks(), s.node.Replicas(), s.node.Trouble()
		m.Stopped = len(s.node.Stopped())
		m.Room, m.BackedUp = s.node.Room(), s.cached().BackedUp
		m.ArchiveAge, m.ArchiveWanted = s.archives.age(), s.archives.wanted.Load()
	}
	return m
}

// figures is [api.Config.Figures].
func (s *server) figures() api.Figures {
	f := api.Figures{MemoryLimit: s.allowance().data}
	if !s.isMember() {
		return f
	}
	f.Memory = s.node.FeedBytes()
	for _, r := range s.node.Replicas() {
		f.Memory += r.KV.Bytes
		if r.Leading && r.Group != cluster.PlacementGroup {
			f.Keys, f.Expiring = f.Keys+r.KV.Keys, f.Expiring+r.KV.Expiring
		}
	}
	for _, n := range s.node.Neighbours() {
		if n.Silent {
			f.Silent = append(f.Silent, n.Node)
		}
	}
	return f
}

// Lookup implements [admin.Node].
func (s *server) Lookup(ctx context.Context, id outcome.ID) ([]admin.Answer, error) {
	if !s.isMember() {
		return nil, s.joiner.notMember()
	}
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	answers, _ := each(s.cached().GroupIDs(), func(g cluster.GroupID) (admin.Answer, error) {
		r := request.Request{Kind: request.Fate, Group: g, ID: id, Term: request.EndlessTerm}
		if err := s.node.Do(ctx, &r); err != nil {
			r.Outcome.Status = outcome.Unknown
		}
		return admin.Answer{Group: g, Outcome: r.Outcome}, nil
	})
	return answers, nil
}
