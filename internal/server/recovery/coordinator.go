// Package recovery starts a new history for groups that have lost a majority of their logs.
// It needs the placement group, whose log puts all recoveries in one order.
//
// The node that the operator asks is the [Coordinator], and every node is a [Participant].
//
//  1. The coordinator commits an unfinished [cluster.Generation]. Before that, nothing has happened anywhere.
//  2. Each survivor durably retires its replica to a file, and only then says what copies it has.
//  3. Each new member makes its replica from the best copy, durably. None of them runs.
//  4. The coordinator commits the next generation, with its source and members. Now they run.
//
// Both commits are compare-and-set. Nothing resumes an attempt that has failed: it has served nobody,
// so the next simply starts at 1. proof/generations has the model, and journal/82-generations.md the reasons.
package recovery

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/core/replica"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// Peers reaches the nodes of the cluster, this one too.
type Peers interface {
	// Call sends a verb to node, and decodes its answer into reply. Its errors name the node.
	Call(ctx context.Context, node cluster.NodeID, verb string, arg, reply any) error
}

// Placement is the placement group.
type Placement interface {
	// Edit commits what change makes of the current map, if no other change came between.
	// It may call change again. After an error, the last change may or may not have been committed.
	Edit(ctx context.Context, change func(*cluster.Map) (*cluster.Map, error)) error
}

// groupsAtOnce bounds the calls under way, and the copies of groups that are in transit.
const groupsAtOnce = 16

// A Coordinator carries out one command.
type Coordinator struct {
	Peers     Peers
	Placement Placement
	Now       func() int64 // the time that the clocks have agreed on, in Unix milliseconds
	Log       *slog.Logger
}

// A Result says how a group's recovery has ended.
type Result struct {
	Source placement.Copy // zero if it did not get so far
	Begun  bool           // the old history has ended, or the commit that ends it got no answer
	Err    error
}

type attempt struct {
	placement.Attempt
	Result

	holders []cluster.NodeID
	record  cluster.Group // as this attempt committed it
	term    uint64        // in which the new history starts
}

// Recover recovers the group of each outage, which v has shown, and returns the results in that order.
// It commits nothing once ctx's deadline has passed.
func (c Coordinator) Recover(ctx context.Context, v placement.View, outages []placement.Outage) []Result {
	attempts := c.begin(ctx, v, outages)
	prepared := make(chan *attempt, len(attempts))
	go func() {
		var work errgroup.Group
		work.SetLimit(groupsAtOnce)
		for _, a := range attempts {
			work.Go(func() error {
				if a.Err == nil {
					a.Err = c.prepare(ctx, a)
				}
				if a.Err == nil {
					prepared <- a
				}
				return nil
			})
		}
		work.Wait()
		close(prepared)
	}()
	for a := range prepared { // groups that are ready together share a map, and none waits for a slower one
		batch := []*attempt{a}
		for range len(prepared) {
			batch = append(batch, <-prepared)
		}
		c.publish(ctx, batch)
	}
	var results []Result
	for _, a := range attempts {
		results = append(results, a.Result)
	}
	return results
}

func (c Coordinator) begin(ctx context.Context, v placement.View, outages []placement.Outage) (attempts []*attempt) {
	var plans []*placement.Attempt
	for _, o := range outages {
		a := &attempt{holders: o.Holders}
		a.Attempt = placement.Attempt{
			Group: o.Group, Seen: o.Generation, Generation: replica.NextGeneration(o.Last, c.Now()), Term: o.Term, Time: o.LatestTime,
		}
		attempts, plans = append(attempts, a), append(plans, &a.Attempt)
	}
	var begun *cluster.Map
	err := c.edit(ctx, func(m *cluster.Map) *cluster.Map {
		begun = placement.BeginRecoveries(m, v, plans)
		return begun
	})
	for _, a := range attempts {
		switch {
		case err != nil && a.Members != nil:
			a.Begun, a.Err = true, fmt.Errorf("it may have begun, as 'verdict status' will show: %w", err)
		case err != nil:
			a.Err = err
		case a.Members == nil:
			a.Err = placement.ErrOvertaken
		default:
			a.Begun, a.record = true, *begun.Group(a.Group)
			c.Log.Warn("a recovery that accepts loss has begun", "group", a.Group, "generation", a.Generation)
		}
	}
	return attempts
}

// prepare has the survivors retire, and the new members bootstrap.
func (c Coordinator) prepare(ctx context.Context, a *attempt) error {
	nodes := slices.Compact(slices.Sorted(slices.Values(slices.Concat(a.holders, a.Members))))
	replies := make([]RetireReply, len(nodes))
	calls, retiring := errgroup.WithContext(ctx)
	for i, node := range nodes {
		calls.Go(func() error {
			return c.Peers.Call(retiring, node, VerbRetire, RetireCall{a.Group, a.Generation}, &replies[i])
		})
	}
	if err := calls.Wait(); err != nil {
		return err
	}
	for _, reply := range replies {
		for _, kept := range reply.Copies {
			a.Source = placement.BetterCopy(&a.record, a.Source, kept)
		}
	}
	if a.Source.Index == 0 {
		return errors.New("no node that answers has a copy of the group that can be read")
	}

	// The time is taken now, so that the fence on IDs covers all that the old history can have done.
	seed := replica.Seed{
		Generation: a.Generation, Nodes: a.Members,
		Term: max(a.record.Term, a.Source.Term), Wall: c.Now(), Latest: a.record.Recovery.Time,
	}
	a.term, a.Time = seed.First().Term, max(seed.Wall, seed.Latest)
	calls, bootstrapping := errgroup.WithContext(ctx)
	for _, node := range a.Members {
		call := BootstrapCall{Start: replies[slices.Index(nodes, node)].Start, Source: a.Source, Seed: seed}
		calls.Go(func() error { return c.Peers.Call(bootstrapping, node, VerbBootstrap, call, new(struct{})) })
	}
	return calls.Wait()
}

func (c Coordinator) publish(ctx context.Context, batch []*attempt) {
	err := c.edit(ctx, func(m *cluster.Map) *cluster.Map {
		m = m.Clone()
		for _, a := range batch {
			a.Err = placement.FinishRecovery(m, a.Attempt, a.Source, a.term)
		}
		return m
	})
	for _, a := range batch {
		if err != nil {
			a.Err = err
		} else if a.Err == nil {
			c.Log.Warn("the group has started again from one copy; writes that it lacks are lost",
				"group", a.Group, "source", a.Source.Node, "index", a.Source.Index)
		}
	}
}

// edit reads the clock itself, since a process that wakes from a pause can get here before ctx's timer fires.
func (c Coordinator) edit(ctx context.Context, change func(*cluster.Map) *cluster.Map) error {
	return c.Placement.Edit(ctx, func(m *cluster.Map) (*cluster.Map, error) {
		if deadline, ok := ctx.Deadline(); ok && time.Now().After(deadline) {
			return nil, context.DeadlineExceeded
		}
		return change(m), nil
	})
}
