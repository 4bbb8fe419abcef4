package server

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/core/replica"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/node"
	"github.com/tallyhoe/verdict/internal/server/recovery"
	"github.com/tallyhoe/verdict/internal/server/traffic"
	"github.com/tallyhoe/verdict/internal/storage/store"
	"github.com/tallyhoe/verdict/internal/sys/cputime"
)

const writeCost = 4 // in reads, for a leader's load

type report struct {
	placement.Report
	Version     uint64 `json:"version"` // of its map
	Incarnation uint64 `json:"incarnation,omitempty"`

	Accepted []cluster.GroupID `json:"accepted_guesses,omitempty"` // it has guessed at their entries of level 11, and uses the result
}

type reportRequest struct {
	Controller bool               `json:"controller"`
	Successors [][]cluster.NodeID `json:"successors,omitempty"` // from a controller; see [placement.Balancer.Successors]
	From       *placement.Caller  `json:"from,omitempty"`       // while a controller is in touch, its questions may be the only calls

	Leaders map[cluster.GroupID]cluster.Group `json:"leaders,omitempty"` // from a controller: the groups with new leaders

	Unanswering []cluster.NodeID `json:"unanswering,omitempty"` // from a controller: the nodes that gave no report in its last round

	hints hints // from which Successors and Leaders are chosen for each node
}

// A reporter describes this node to its peers.
type reporter struct {
	*identity
	node     *node.Node
	store    *store.Store
	recovery *recovery.Participant
	frozen   *frozenGroups
	traffic  func() traffic.Summary
	started  time.Time
	hazards  hazards

	bottleneck func() bool // see [placement.Report]

	steal   cputime.Steal
	rates   workRates
	callers recentCallers
	polled  atomic.Bool // by a controller, since [newsSeeker.stayCurrent] last looked

	unanswering atomic.Pointer[[]cluster.NodeID] // as a controller last said; a node without replicas has no neighbour to miss it
}

func (rp *reporter) report(_ context.Context, req reportRequest) (report, error) {
	if req.Controller {
		rp.polled.Store(true)
		rp.unanswering.Store(&req.Unanswering)
	}
	if req.From != nil && validName.MatchString(req.From.Name) {
		rp.callers.note(*req.From)
	}
	if len(req.Leaders) > 0 {
		rp.node.HearLeaders(req.Leaders)
	}
	if req.Successors != nil {
		rp.node.SetSuccessors(req.Successors)
	}
	r := report{Report: placement.Report{Node: rp.self, Stopping: rp.stopping.Load()}, Version: rp.cached().Version, Incarnation: rp.listing().Incarnation}
	guesses := rp.guesses()
	r.Guessed, r.Accepted = guesses.withheld, guesses.accepted
	r.Settings, r.Neighbours = rp.settings().Version, rp.node.Neighbours()
	r.Callers = rp.callers.list(rp.cached(), r.Neighbours)
	if err := rp.node.Trouble(); err != nil {
		r.Trouble, r.DiskFailing = err.Error(), !errors.Is(err, store.ErrFull)
	}
	r.Salvaged, r.Frozen = rp.frozen.salvageBegun(), rp.frozen.list()
	r.Unnamed = !rp.cached().AnswersTo(rp.cfg.Cluster)
	r.Room, r.Release = rp.node.Room(), rp.release()
	r.Unmarked, r.Bottleneck = !rp.store.KeepsMark(), rp.bottleneck()
	r.Stolen = math.Round(100*rp.steal.Share()) / 100
	r.Volatile, r.Blind = rp.hazards.volatile, rp.hazards.blind
	r.SetAside, r.Stopped = rp.store.SetAside(), rp.node.Stopped()
	for _, own := range rp.node.Replicas() {
		r.Replicas = append(r.Replicas, rp.summarise(own))
	}
	rp.rates.set(r.Replicas)
	r.Retired = rp.recovery.Copies() // last, so that a replica that retires meanwhile is not missed
	return r, nil
}

func (rp *reporter) summarise(r replica.Report) placement.Replica {
	summary := placement.Replica{
		Group: r.Group, Term: r.Term, Members: r.Members, Applied: r.Applied, Floor: r.Floor,
		Keys: int64(r.KV.Keys), Bytes: r.KV.Bytes, Work: writeCost*r.Writes + r.Reads, Leading: r.Leading, Strained: r.Strained, Queued: r.Queued,
		ID: r.Replica, Doubt: r.Doubt, Stale: r.Stale, Behind: r.Behind, NoRoom: r.NoRoom, Last: r.Last, Acked: r.Acked, LatestTime: r.LatestTime,
	}
	summary.Retention = time.Duration(r.Retention) * time.Millisecond
	if r.Retention == r.LatestRetention.Period {
		summary.RetentionVersion = r.LatestRetention.Version
	}
	if r.Leading {
		summary.Date = max(r.Time, r.Floor+1) // after a recovery, the floor is ahead
	}
	summary.Healthy = r.Healthy()
	return summary
}
