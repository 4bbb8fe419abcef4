package server

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/server/recovery"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// This file connects package recovery to the server.

// ErrNeedsPlacement is the Reason of a [Recovery] that would lose writes, while the placement group has no leader.
var ErrNeedsPlacement = errors.New("--accept-data-loss needs the placement group, which has no leader")

var errOldRecover = errors.New("this command's release may be too old to repair the carts after a loss; run it with the verdict of the node that was asked")

// recoverWithLoss starts a new history for the group of each outage, if req says so, and fills in that group's line.
func (rc *recoverer) recoverWithLoss(ctx context.Context, req RecoverRequest, operator clockReading, v placement.View, outages []placement.Outage, lines []*Recovery) {
	var refusal error
	switch {
	case req.Yes && req.AcceptDataLoss:
		refusal = rc.checkLoss(ctx, req.Gone)
	case req.Yes:
		refusal = ErrLossNotAccepted
	}
	now, clockErr := rc.recoveryClock(ctx, operator, outages)
	err := cmp.Or(refusal, clockErr)
	if level := rc.cached().CurrentLevel(); err == nil && level >= cluster.CartLevel && req.Level < level {
		err = errOldRecover
	}
	if err != nil {
		for _, r := range lines {
			r.end(err)
		}
	}
	if err != nil || !req.Yes {
		return
	}
	coordinator := recovery.Coordinator{Peers: rc.calls, Placement: rc.placement, Now: now, Log: rc.log}
	var waits sync.WaitGroup
	for i, result := range coordinator.Recover(ctx, v, outages) {
		r := lines[i]
		if result.Source.Index != 0 {
			r.Node, r.Index = placement.NodeName(rc.cached(), result.Source.Node), result.Source.Index
		}
		switch {
		case result.Err == nil:
			waits.Go(func() {
				awaitFence(ctx, rc.electionTimeout())
				r.endBegun(rc.awaitService(ctx, r.Group))
			})
		case result.Begun:
			r.endBegun(result.Err)
		default:
			r.end(result.Err)
		}
	}
	waits.Wait()
}

// endBegun sets the outcome of a recovery that has taken effect, or still may. That is never "failed".
func (r *Recovery) endBegun(err error) {
	r.end(err)
	if err != nil {
		r.Outcome = "unfinished"
	}
}

// recoveryClock returns a clock that runs on from the time on which the operator's and the nodes' clocks agree.
func (rc *recoverer) recoveryClock(ctx context.Context, operator clockReading, outages []placement.Outage) (now func() int64, err error) {
	m := rc.cached()
	var sources []string
	for _, o := range outages {
		sources = append(sources, placement.NodeName(m, o.Source))
	}
	nodes := slices.Clone(m.Nodes)
	for i, n := range nodes {
		nodes[i].Peer = rc.addrOf(n)
	}
	agreed, err := rc.calls.agreedTime(ctx, operator, nodes, sources...)
	at := time.Now()
	return func() int64 { return agreed + time.Since(at).Milliseconds() }, err
}

// Call implements [recovery.Peers].
func (c *caller) Call(ctx context.Context, node cluster.NodeID, verb string, arg, reply any) error {
	m := c.cached()
	n, listed := m.Node(node)
	if !listed {
		return fmt.Errorf("this node's map has no node %s", placement.NodeName(m, node))
	}
	text, err := callNode[json.RawMessage](ctx, c, restoreTimeout, n, verb, arg)
	if err != nil {
		return fmt.Errorf("%s: %w", n.Name, err)
	}
	return json.Unmarshal(text, reply)
}

// Edit implements [recovery.Placement].
func (pg *placementGroup) Edit(ctx context.Context, change mapChange) error {
	_, err := pg.edit(ctx, change)
	return err
}

// AwaitSaved implements [recovery.Maps].
func (k *recordKeeper) AwaitSaved(ctx context.Context, g cluster.GroupID, generation cluster.Generation) error {
	ctx, cancel := context.WithTimeout(ctx, workTimeout)
	defer cancel()
	reached := func(m *cluster.Map) bool { return m != nil && m.Group(g).Generation >= generation }
	for !reached(k.savedMap.Load()) {
		if reached(k.published()) {
			offer(k.unsaved, none{})
		}
		if !sleep.For(ctx, k.electionTimeout()/10) {
			return errors.New("it has not saved the map with this recovery; check its disk, and that the placement group's leader reaches it")
		}
	}
	return nil
}

// recoveryVerb makes a peer verb of a method of the node's participant, which exists only once the node is a member.
func recoveryVerb[Arg, Reply any](s *server, method func(*recovery.Participant, context.Context, Arg) (Reply, error)) handler {
	return memberVerb(s, func(ctx context.Context, arg Arg) (Reply, error) { return method(s.recovery, ctx, arg) })
}
