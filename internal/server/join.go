package server

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/network/transport"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

const (
	joinInterval = 200 * time.Millisecond
	waitInterval = time.Second // after an answer that says to wait, which costs the member a survey
	joinTimeout  = 5 * time.Second
)

// An application asks a member for the map, and to be listed in it.
type application struct {
	Node    cluster.Node `json:"node"` // its ID is zero if it has no map
	Folder  string       `json:"folder"`
	Version uint64       `json:"version"` // of the map that it has

	Hints *hintEvidence `json:"hints,omitempty"` // unless it knows that this is its cluster
}

type admission struct {
	Map     *cluster.Map `json:"map,omitempty"`     // if newer
	Charter *Charter     `json:"charter,omitempty"` // for a founder that init has not reached
	Refusal string       `json:"refusal,omitempty"` // asking again will not help
	Wait    string       `json:"wait,omitempty"`    // why an empty folder is not admitted yet

	Incarnation  uint64         `json:"incarnation,omitempty"`  // for an empty folder that replaces an earlier one
	Replacements []cluster.Node `json:"replacements,omitempty"` // that the map does not list yet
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
	addrs := slices.Compact(slices.Sorted(slices.Values(s.cfg.Join)))
	hints := newHintClusters(addrs)
	for _, addr := range addrs {
		go s.apply(ctx, addr, hints)
	}
	select {
	case <-s.admitted:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// apply asks the node at addr for admission, until it comes from anywhere.
func (s *server) apply(ctx context.Context, addr string, hints *hintClusters) {
	complaints := rate.Sometimes{Interval: 30 * time.Second}
	warnings := rate.Sometimes{Interval: 30 * time.Second}
	for !s.isMember() {
		pause := joinInterval
		a, err := s.askIfOurs(ctx, addr, hints)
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

// askToJoin applies once. The member may wait for silent nodes several times before it answers.
func (s *server) askToJoin(ctx context.Context, addr string, hints *hintEvidence) (admission, error) {
	return call[admission](ctx, s, workTimeout, addr, "join", application{Node: s.listing(), Folder: s.record.Load().Folder, Hints: hints})
}

// notMember says why the node is not a member yet.
func (s *server) notMember() error {
	if s.cached() != nil {
		return errStarting
	} else if why := s.waiting.Load(); why != nil {
		return fmt.Errorf("this node belongs to no cluster yet: %s", *why)
	} else if s.cfg.Cluster != "" {
		return fmt.Errorf("this node belongs to no cluster yet: %s is empty, and no node of --join has admitted it to %s. "+
			"If it has been a member, check --data and its volume, and restart it. Otherwise check that --join names a member that is running", s.cfg.Data, s.cfg.Cluster)
	}
	return errNoCluster
}

// join answers an application. A node that is listed already gets its place
// back from the cached map alone, since the placement group may be waiting for it.
func (s *server) join(ctx context.Context, app application) (a admission, err error) {
	if app.Node.ID != 0 && validName.MatchString(app.Node.Name) {
		s.callers.note(placement.Caller{Node: app.Node.ID, Name: app.Node.Name, Version: app.Version})
	}
	if app.Node.ID != 0 && app.Version > s.published().Version {
		s.fetchMap(ctx, app.Node) // this node may know no other that runs
	}
	r := s.record.Load()
	old, listed := r.current.Named(app.Node.Name)
	// Of two members under one name, the lower incarnation stops once it hears of the higher.
	otherFolder := app.Node.ID == old.ID && app.Node.Incarnation != old.Incarnation
	otherNode := app.Node.ID != 0 && app.Node.ID != old.ID // one of the two was removed, as the newer map says
	if !validName.MatchString(app.Node.Name) {
		return admission{Refusal: "that is not a valid name"}, nil
	} else if !app.meantFor(r.current) {
		return admission{Wait: fmt.Sprintf("cluster %s does not know most of the addresses in --join, so they may belong to different clusters; "+
			"correct --join, or give --cluster", r.current.Cluster)}, nil
	} else if listed && !otherFolder && !otherNode && s.hasTwin(ctx, old, app.Node) {
		return admission{Refusal: fmt.Sprintf("a node named %s is running at %s; stop it, or choose another --name", old.Name, s.addrOf(old))}, nil
	}
	newcomer := app.Node.ID == 0 && !listed
	// However old the applicant's map is, it knows its own addresses. If a late application lists earlier ones, it applies again.
	relocated := listed && app.Node.ID == old.ID && !otherFolder && !sameListing(old, app.Node)
	if listed && app.Node.ID == old.ID && !otherFolder && ctx.Err() == nil { // else hasTwin may have been cut short
		s.noteAddress(old, app.Node.Peer)
	}
	added := false // by this application, so no folder had the name before
	if newcomer || relocated {
		before, err := s.edit(ctx, func(m *cluster.Map) (*cluster.Map, error) { return enrol(m, app.Node) })
		if err != nil {
			return a, err
		}
		_, taken := before.m.Named(app.Node.Name)
		added = !taken
	}
	r = s.record.Load()
	a.Replacements = r.Replacements
	if r.Map.Version > app.Version {
		a.Map = r.Map
	}
	if app.Node.ID == 0 && r.Charter != nil && r.Charter.Folders[app.Node.Name] == app.Folder {
		a.Charter = r.Charter
	}
	old, listed = r.current.Named(app.Node.Name)
	if app.Node.ID == 0 && listed && !added && a.Charter == nil {
		if why := s.whyNotReplace(ctx, old); why != "" {
			return admission{Wait: why}, nil
		}
		if now, _ := s.record.Load().current.Named(old.Name); now.ID != old.ID { // the survey may have brought its removal
			return admission{}, errMapChanged
		}
		a.Incarnation = s.chooseIncarnation(ctx, r.current, old)
	}
	return a, nil
}

// whyNotReplace says why an empty folder may not take old's place now, if it may not. A
// replacement ends the earlier folder for good, and that may only be unmounted or misnamed.
func (s *server) whyNotReplace(ctx context.Context, old cluster.Node) string {
	reports := s.sharedSurvey(ctx)
	m := s.cached()
	groups := placement.GroupsThatNeedFolder(m, placement.See(m, reports), old.ID)
	if len(groups) == 0 {
		return ""
	}
	return fmt.Sprintf("%s has started with an empty folder, but its earlier one may hold the last copy of writes in %s, where too few other voters answer with their logs. "+
		"If that folder exists, keep it, and start the node with it: check --data, and that its volume is mounted. "+
		"If it is lost, see 'verdict status'; this node is admitted once those groups can do without it", old.Name, placement.GroupNames(groups))
}

var errMapChanged = errors.New("the map has changed") // the applicant asks again

// enrol leaves alone a name that the newest map gives to another node than the
// cached one did. The applicant then asks again.
func enrol(m *cluster.Map, n cluster.Node) (*cluster.Map, error) {
	if old, _ := m.Named(n.Name); old.ID != n.ID {
		if sameListing(old, n) {
			return m, nil
		}
		return nil, errMapChanged
	}
	return placement.Enrol(m, n)
}

func sameListing(a, b cluster.Node) bool {
	a.ID, a.Draining = b.ID, b.Draining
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
