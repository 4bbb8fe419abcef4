package server

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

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
	Map          *cluster.Map  `json:"map,omitempty"`     // if newer
	FoundingPlan *FoundingPlan `json:"charter,omitempty"` // for a founder that init has not reached
	Refusal      string        `json:"refusal,omitempty"` // asking again will not help
	Wait         string        `json:"wait,omitempty"`    // why an empty folder is not admitted yet

	Difference *mapdiff.Difference `json:"difference,omitempty"` // for a member, in place of Map
}

// A joiner applies for an empty node at the addresses in --join.
type joiner struct {
	*identity
	calls   *caller
	admit   func(admission) error  // see [server.admit]
	fail    func(error)            // stops the process
	waiting atomic.Pointer[string] // why this empty node is not admitted yet
}

// awaitAdmission returns once an empty node has been made a member, by a founding or by one of --join.
func (j *joiner) awaitAdmission(ctx context.Context) error {
	j.log.Info("waiting for 'verdict init', or for one of --join to admit this node", "join", j.cfg.Join)
	if j.cfg.Cluster != "" {
		var found joinAnswers
		turn := rate.NewLimiter(rate.Every(waitInterval), 1) // one admission is enough, and each brings a whole map
		go followRecords(ctx, j.calls.names, j.cfg.Join, j.admitted, func(ctx context.Context, addr string) {
			j.apply(ctx, addr, &found, turn)
			found.answers.Delete(addr)
		})
	} else if len(j.cfg.Join) > 0 {
		j.log.Warn("without --cluster, an empty node joins no cluster; it only waits for 'verdict init' or 'verdict restore'")
	}
	select {
	case <-j.admitted:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// apply asks the node at addr for admission, until it comes from anywhere.
func (j *joiner) apply(ctx context.Context, addr string, found *joinAnswers, turn *rate.Limiter) {
	complaints := rate.Sometimes{Interval: 30 * time.Second}
	warnings := rate.Sometimes{Interval: 30 * time.Second}
	for !j.isMember() {
		pause := joinInterval
		a, err := j.askToJoin(ctx, addr, found, turn)
		if a.Refusal != "" && !j.isMember() {
			j.fail(fmt.Errorf("cannot join through %s: %s", addr, a.Refusal))
			return
		} else if a.Map != nil {
			err = j.admit(a)
		} else if a.Wait != "" && !j.isMember() {
			pause = waitInterval
			j.waiting.Store(&a.Wait)
			warnings.Do(func() { j.log.Warn("not admitted yet", "by", addr, "why", a.Wait) })
		}
		if err != nil && !j.isMember() {
			complaints.Do(func() { j.log.Info("not admitted yet", "by", addr, "err", err) })
		}
		if !sleep.For(ctx, pause) {
			return
		}
	}
}

// askToJoin applies once, if the node at addr is of the cluster that --cluster names.
func (j *joiner) askToJoin(ctx context.Context, addr string, found *joinAnswers, turn *rate.Limiter) (admission, error) {
	d, err := call[description](ctx, j.calls, askTimeout, addr, "describe", nil)
	if err != nil {
		return admission{}, err
	}
	found.note(addr, d)
	switch name := j.cfg.Cluster; {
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
	if err := turn.Wait(ctx); err != nil || j.isMember() {
		return admission{}, err
	}
	return call[admission](ctx, j.calls, workTimeout, addr, "join", application{Node: j.listing(), Folder: j.record.Load().Folder, Cluster: d.Cluster, Levels: cluster.OwnLevels()})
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
func (j *joiner) notMember() error {
	if r := j.record.Load(); r.outdated() {
		return errOutdated(r)
	} else if r.Map != nil {
		return errStarting
	} else if why := j.waiting.Load(); why != nil {
		return fmt.Errorf("this node belongs to no cluster yet: %s", *why)
	} else if len(j.cfg.Join) > 0 && j.cfg.Cluster == "" {
		return fmt.Errorf("this node belongs to no cluster yet: %s is empty, and an empty node joins only a cluster that it names. If it has been a member, "+
			"check --data and its volume. To join, start it with --cluster and the name that 'verdict status' prints. To found a cluster, run 'verdict init'", j.cfg.Data)
	} else if j.cfg.Cluster != "" {
		return fmt.Errorf("this node belongs to no cluster yet: %s is empty, and no node of --join has admitted it to %s. "+
			"If it has been a member, check --data and its volume, and restart it. Otherwise check that --join names a member that is running", j.cfg.Data, j.cfg.Cluster)
	}
	return errNoCluster
}

// checkJoinAddrs looks for nodes of another cluster at the addresses in --join. Usually such an address
// has been reused, and stopping for that would keep the whole cluster down after a power cut. So the
// node stops only if its folder, too, is not where the map lists it: then --data is likely to be wrong.
func (j *joiner) checkJoinAddrs(ctx context.Context, listed cluster.Node) {
	addrs := slices.DeleteFunc(slices.Clone(j.cfg.Join), func(addr string) bool { return addr == j.listing().Peer })
	_, errs := each(addrs, func(addr string) (description, error) {
		return call[description](ctx, j.calls, joinTimeout, addr, "describe", nil)
	})
	var foreign []string
	for i, err := range errs {
		if errors.Is(err, transport.ErrOtherCluster) {
			foreign = append(foreign, addrs[i])
		}
	}
	if len(foreign) == 0 {
		return
	}
	moved := listed.Peer != j.listing().Peer
	believed := j.cfg.TLSCert == "" // a refusal comes before TLS, so anyone could have sent it
	if moved && believed && len(foreign) == len(addrs) {
		j.fail(fmt.Errorf("%s belongs to cluster %s, and %s to another; correct --join or --data", j.cfg.Data, j.cached().Cluster, foreign[0]))
		return
	}
	j.log.Warn("some of --join belong to another cluster than this data folder; correct --join or --data", "join", foreign, "cluster", j.cached().Cluster)
}
