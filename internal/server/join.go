package server

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/network/transport"
	"github.com/tallyhoe/verdict/internal/server/mapdiff"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

const (
	joinInterval = 200 * time.Millisecond
	waitInterval = time.Second // after an answer that says to wait, which costs the member a survey
	joinTimeout  = 5 * time.Second
)

// An application asks a member for the map, and to be listed in it.
type application struct {
	Node    cluster.Node `json:"node"`    // its ID is zero if its folder is empty
	Version uint64       `json:"version"` // of the map that it has

	// For an empty folder:
	Folder  string `json:"folder,omitempty"`
	Cluster string `json:"cluster,omitempty"` // its --cluster

	Levels cluster.Levels `json:"levels,omitzero"`
}

type admission struct {
	Map     *cluster.Map `json:"map,omitempty"`     // if newer
	Charter *Charter     `json:"charter,omitempty"` // for a founder that init has not reached
	Refusal string       `json:"refusal,omitempty"` // asking again will not help
	Wait    string       `json:"wait,omitempty"`    // why an empty folder is not admitted yet

	Difference *mapdiff.Difference `json:"difference,omitempty"` // for a member, in place of Map
}

// enter returns once the node runs as a member.
func (s *server) enter(ctx context.Context) error {
	s.mu.Lock()
	if s.cached() != nil && !s.isMember() {
		defer s.mu.Unlock()
		return s.resume()
	}
	s.mu.Unlock()

	s.log.Info("waiting for 'verdict init', or for one of --join to admit this node", "join", s.cfg.Join)
	if s.cfg.Cluster != "" {
		var found joinAnswers
		turn := rate.NewLimiter(rate.Every(waitInterval), 1) // one admission is enough, and each brings a whole map
		go followRecords(ctx, s.names, s.cfg.Join, s.admitted, func(ctx context.Context, addr string) {
			s.apply(ctx, addr, &found, turn)
			found.answers.Delete(addr)
		})
	} else if len(s.cfg.Join) > 0 {
		s.log.Warn("without --cluster, an empty node joins no cluster; it only waits for 'verdict init' or 'verdict restore'")
	}
	select {
	case <-s.admitted:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// apply asks the node at addr for admission, until it comes from anywhere.
func (s *server) apply(ctx context.Context, addr string, found *joinAnswers, turn *rate.Limiter) {
	complaints := rate.Sometimes{Interval: 30 * time.Second}
	warnings := rate.Sometimes{Interval: 30 * time.Second}
	for !s.isMember() {
		pause := joinInterval
		a, err := s.askToJoin(ctx, addr, found, turn)
		if a.Refusal != "" && !s.isMember() {
			s.fail(fmt.Errorf("cannot join through %s: %s", addr, a.Refusal))
			return
		} else if a.Map != nil {
			err = s.admit(a)
		} else if a.Wait != "" && !s.isMember() {
			pause = waitInterval
			s.waiting.Store(&a.Wait)
			warnings.Do(func() { s.log.Warn("not admitted yet", "by", addr, "why", a.Wait) })
		}
		if err != nil && !s.isMember() {
			complaints.Do(func() { s.log.Info("not admitted yet", "by", addr, "err", err) })
		}
		if !sleep.For(ctx, pause) {
			return
		}
	}
}

// askToJoin applies once, if the node at addr is of the cluster that --cluster names.
func (s *server) askToJoin(ctx context.Context, addr string, found *joinAnswers, turn *rate.Limiter) (admission, error) {
	d, err := call[description](ctx, s, askTimeout, addr, "describe", nil)
	if err != nil {
		return admission{}, err
	}
	found.note(addr, d)
	switch name := s.cfg.Cluster; {
	case d.Cluster == "":
		return admission{}, errNoCluster
	case name == d.Cluster:
	case name != d.Name:
		return admission{Wait: fmt.Sprintf("%s and --cluster name different clusters, %s and %s; correct --join or --cluster", addr, d.Cluster, name)}, nil
	case !sleep.For(ctx, joinInterval): // for the other addresses to answer
		return admission{}, ctx.Err()
	case found.rival(d) != "":
		return admission{Wait: fmt.Sprintf("--join leads to different clusters that are both named %s: %s and %s; correct --join, or give one of those two as --cluster",
			name, d.Cluster, found.rival(d))}, nil
	}
	// Nodes that start together should apply at the same member, which then admits them together.
	sleep.For(ctx, joinInterval/4)
	if !found.isFirst(addr, d) {
		sleep.For(ctx, joinInterval)
	}
	if err := turn.Wait(ctx); err != nil || s.isMember() {
		return admission{}, err
	}
	return call[admission](ctx, s, workTimeout, addr, "join", application{Node: s.listing(), Folder: s.record.Load().Folder, Cluster: d.Cluster, Levels: cluster.OwnLevels()})
}

// joinAnswers keeps the last answer of each address in --join, since two clusters may have been given one name.
type joinAnswers struct{ answers sync.Map }

func (n *joinAnswers) note(addr string, d description) { n.answers.Store(addr, d) }

// isFirst reports whether addr, which gave d, is the lowest address of d's cluster that has answered.
func (n *joinAnswers) isFirst(addr string, d description) bool {
	for other, answer := range n.answers.Range {
		if answer.(description).Cluster == d.Cluster && other.(string) < addr {
			return false
		}
	}
	return true
}

// rival returns another cluster that has the chosen name of d's, if one has answered.
func (n *joinAnswers) rival(d description) string {
	for _, answer := range n.answers.Range {
		if other := answer.(description); other.Name == d.Name && other.Cluster != d.Cluster {
			return other.Cluster
		}
	}
	return ""
}

// notMember says why the node is not a member yet.
func (s *server) notMember() error {
	if s.cached() != nil {
		return errStarting
	} else if why := s.waiting.Load(); why != nil {
		return fmt.Errorf("this node belongs to no cluster yet: %s", *why)
	} else if len(s.cfg.Join) > 0 && s.cfg.Cluster == "" {
		return fmt.Errorf("this node belongs to no cluster yet: %s is empty, and an empty node joins only a cluster that it names. If it has been a member, "+
			"check --data and its volume. To join, start it with --cluster and the name that 'verdict status' prints. To found a cluster, run 'verdict init'", s.cfg.Data)
	} else if s.cfg.Cluster != "" {
		return fmt.Errorf("this node belongs to no cluster yet: %s is empty, and no node of --join has admitted it to %s. "+
			"If it has been a member, check --data and its volume, and restart it. Otherwise check that --join names a member that is running", s.cfg.Data, s.cfg.Cluster)
	}
	return errNoCluster
}

// join answers an application. A member needs no placement group to be heard, since that may be waiting for it.
func (s *server) join(ctx context.Context, app application) (a admission, err error) {
	n := app.Node
	if !validName.MatchString(n.Name) {
		return admission{Refusal: "that is not a valid name"}, nil
	} else if n.ID == 0 {
		return s.admitEmpty(ctx, app)
	}
	s.callers.note(placement.Caller{Node: n.ID, Name: n.Name, Version: app.Version})
	if app.Version > s.published().Version {
		s.fetchMap(ctx, n) // this node may know no other that runs
	}
	// A member that has been removed or replaced only gets the map, and then stops.
	if old, _ := s.cached().Named(n.Name); old.ID == n.ID && old.Incarnation <= n.Incarnation {
		if old.Incarnation == n.Incarnation && s.hasTwin(ctx, old, n) {
			return s.refuseTwin(old), nil
		}
		if ctx.Err() == nil { // else hasTwin may have been cut short
			s.noteAddress(old, n.Peer)
		}
		// However old its map is, it knows its own addresses. If a late application lists earlier ones, it applies again.
		if !sameListing(old, n) {
			err = s.relist(ctx, n)
		}
	}
	if m := s.published(); m.Version > app.Version {
		a.Difference = s.recent.difference(app.Version, m)
		if a.Difference == nil {
			a.Map = m
		}
	}
	return a, err
}

// relist commits a member's listing, unless it has been removed or replaced.
func (s *server) relist(ctx context.Context, n cluster.Node) error {
	change := func(m *cluster.Map) (*cluster.Map, error) {
		old, _ := m.Named(n.Name)
		if old.ID != n.ID {
			return m, nil
		} else if old.Incarnation == n.Incarnation {
			n.Folder = old.Folder
		}
		return placement.Enrol(m, n)
	}
	return s.enrolments.submit(ctx, func(*cluster.Map) mapChange { return change })
}

func (s *server) refuseTwin(listed cluster.Node) admission {
	return admission{Refusal: fmt.Sprintf("a node named %s is running at %s; stop it, or choose another --name", listed.Name, s.addrOf(listed))}
}

func sameListing(a, b cluster.Node) bool {
	a.ID, a.Draining, a.Folder = b.ID, b.Draining, b.Folder
	return a == b
}

// hasTwin reports whether another process than the applicant is this cluster's node of that name.
func (s *server) hasTwin(ctx context.Context, listed, applicant cluster.Node) bool {
	addr := s.addrOf(listed)
	if addr == applicant.Peer {
		return false
	}
	d, err := call[description](ctx, s, askTimeout, addr, "describe", nil)
	return err == nil && d.Cluster == s.cached().Cluster && d.Node.Name == applicant.Name && d.Node.Peer != applicant.Peer
}

// checkHints looks for nodes of another cluster at the addresses in --join. Usually such an address
// has been reused, and stopping for that would keep the whole cluster down after a power cut. So the
// node stops only if its folder, too, is not where the map lists it: then --data is likely to be wrong.
func (s *server) checkHints(ctx context.Context, listed cluster.Node) {
	hints := slices.DeleteFunc(slices.Clone(s.cfg.Join), func(addr string) bool { return addr == s.listing().Peer })
	_, errs := each(hints, func(addr string) (description, error) {
		return call[description](ctx, s, joinTimeout, addr, "describe", nil)
	})
	var foreign []string
	for i, err := range errs {
		if errors.Is(err, transport.ErrOtherCluster) {
			foreign = append(foreign, hints[i])
		}
	}
	if len(foreign) == 0 {
		return
	}
	moved := listed.Peer != s.listing().Peer
	believed := s.cfg.TLSCert == "" // a refusal comes before TLS, so anyone could have sent it
	if moved && believed && len(foreign) == len(hints) {
		s.fail(fmt.Errorf("%s belongs to cluster %s, and %s to another; correct --join or --data", s.cfg.Data, s.cached().Cluster, foreign[0]))
		return
	}
	s.log.Warn("some of --join belong to another cluster than this data folder; correct --join or --data", "join", foreign, "cluster", s.cached().Cluster)
}
