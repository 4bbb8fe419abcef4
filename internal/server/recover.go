package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/network/lobby"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// A RecoverRequest is the argument of the verb recover.
type RecoverRequest struct {
	Groups         []cluster.GroupID `json:"groups"` // by default, all that have no leader
	Yes            bool              `json:"yes"`    // otherwise nothing is done
	AcceptDataLoss bool              `json:"accept_data_loss"`
	Abandon        []string          `json:"abandon,omitempty"` // nodes that are gone for good, and whose unfinished recoveries are given up
	Gone           []string          `json:"gone,omitempty"`    // the nodes that are gone for good
	Clock          int64             `json:"clock"`             // the sender's, in Unix milliseconds
}

// A Recovery says how a group gets a leader again.
type Recovery struct {
	Group     cluster.GroupID `json:"group"`
	Node      string          `json:"node"`  // whose replica has applied the most
	Index     uint64          `json:"index"` // of the last entry that it has applied
	Reachable int             `json:"reachable"`
	Voters    int             `json:"voters"`

	// Lossless says that the group elects a leader from its voters' logs. Otherwise
	// it starts again from Node, and keeps nothing after Index.
	Lossless bool     `json:"lossless"`
	Vouched  []string `json:"vouched,omitempty"` // the nodes whose disks the operator says are current
	Missing  []string `json:"missing,omitempty"` // if not lossless: the nodes whose folders must be emptied before they start again
	Silent   []string `json:"silent,omitempty"`  // if not lossless: the other nodes that did not answer, to which the group may have moved
	Paused   bool     `json:"paused,omitempty"`  // if not lossless: placement is paused, so the group will not grow back
	Why      string   `json:"why"`               // the group has no leader

	Outcome string `json:"outcome"`          // planned, recovered or failed
	Reason  string `json:"reason,omitempty"` // if failed
}

// ErrLossNotAccepted is the Reason of a [Recovery] that lacks only the operator's consent to loss.
var ErrLossNotAccepted = errors.New("too few voters have their logs, so this can lose acknowledged writes; it needs --accept-data-loss")

// recoverGroups ends the outage of each group, without loss wherever it can.
func (s *server) recoverGroups(ctx context.Context, req RecoverRequest) ([]Recovery, error) {
	operator := operatorClock(req.Clock)
	outages, err := s.lastingOutages(ctx, req)
	if err != nil {
		return nil, err
	}
	var refusal error // of the recoveries that lose writes
	if req.Yes && req.AcceptDataLoss && slices.ContainsFunc(outages, losesWrites) {
		refusal = s.checkLoss(ctx, req.Gone)
	}
	now, clockErr := s.recoveryTime(ctx, operator, outages)
	refusal = cmp.Or(refusal, clockErr)
	recoveries, _ := each(outages, func(o placement.Outage) (Recovery, error) {
		r := planRecovery(s.cached(), o)
		err := refusal
		if o.Remedy != placement.AcceptLoss || refusal == nil {
			err = s.carryOut(ctx, o, req, now)
		}
		if err != nil {
			r.Outcome, r.Reason = "failed", err.Error()
		} else if req.Yes {
			r.Outcome = "recovered"
		}
		return r, nil
	})
	if slices.ContainsFunc(recoveries, func(r Recovery) bool { return r.Outcome == "recovered" && !r.Lossless }) {
		awaitFence(ctx, s.electionTimeout())
	}
	return recoveries, nil
}

// recoveryTime returns the time from which the groups that lose writes start again, if there are any.
func (s *server) recoveryTime(ctx context.Context, operator clockReading, outages []placement.Outage) (int64, error) {
	m := s.cached()
	var sources []string
	for _, o := range outages {
		if o.Remedy == placement.AcceptLoss {
			sources = append(sources, placement.NodeName(m, o.Source))
		}
	}
	if len(sources) == 0 {
		return 0, nil
	}
	nodes := slices.Clone(m.Nodes)
	for i, n := range nodes {
		nodes[i].Peer = s.addrOf(n)
	}
	return s.agreedTime(ctx, operator, nodes, sources...)
}

// longestGrace is how much of the grace period a recovery sits out. The operator may vouch for the disks instead.
const longestGrace = 15 * time.Second

// lastingOutages returns the outages that two surveys agree on. One survey is not
// of one instant, and can make an ordinary election look like a lost majority.
func (s *server) lastingOutages(ctx context.Context, req RecoverRequest) ([]placement.Outage, error) {
	began := time.Now()
	// A leader that has only just lost its majority still claims to have one.
	first, err := s.outagesAfter(ctx, 3*s.electionTimeout(), req)
	if err != nil {
		return nil, err
	}
	wait := s.electionTimeout()
	if slices.ContainsFunc(first, placement.Outage.Electing) {
		wait = min(s.settings().Grace, longestGrace) + 10*s.electionTimeout()
	}
	unseen := placement.Outage.MayServeUnseen
	if req.Yes && req.AcceptDataLoss && slices.ContainsFunc(first, losesWrites) || slices.ContainsFunc(first, unseen) {
		// The groups may serve on nodes that this one has never heard of. Those need so long to call it,
		// and the calls of nodes that had stopped before this began are then forgotten.
		wait = max(wait, callerMemory(s.cached())-time.Since(began))
	}
	second, err := s.outagesAfter(ctx, wait, req)
	if err == nil && slices.ContainsFunc(first, unseen) && !slices.ContainsFunc(second, unseen) { // a busy node can miss a ping
		second, err = s.outagesAfter(ctx, s.electionTimeout(), req)
	}
	if err != nil {
		return nil, err
	}
	var lasting []placement.Outage
	for _, o := range second {
		i := slices.IndexFunc(first, func(earlier placement.Outage) bool { return earlier.Group == o.Group })
		switch {
		case i >= 0 && first[i].Remedy == o.Remedy:
			// Nor does one survey show that a claim's source answered after the claim was made.
			o.Abandoned = slices.DeleteFunc(o.Abandoned, func(nonce uint64) bool { return !slices.Contains(first[i].Abandoned, nonce) })
			lasting = append(lasting, o)
		case i >= 0 || !o.Electing(): // else it is in an ordinary election
			return nil, fmt.Errorf("the state of %s is still changing, so nothing was done; see 'verdict status', and try again", placement.GroupName(o.Group))
		}
	}
	return lasting, nil
}

func losesWrites(o placement.Outage) bool { return o.Remedy == placement.AcceptLoss }

func (s *server) outagesAfter(ctx context.Context, wait time.Duration, req RecoverRequest) ([]placement.Outage, error) {
	if !sleep.For(ctx, wait) {
		return nil, ctx.Err()
	}
	m, v := s.view(ctx)
	for _, name := range req.Abandon {
		n, err := placement.Find(m, name)
		if err != nil {
			return nil, err
		}
		v.Abandon(n.ID)
	}
	return placement.OutagesToRecover(m, v, req.Groups)
}

func planRecovery(m *cluster.Map, o placement.Outage) Recovery {
	r := Recovery{
		Group: o.Group, Node: placement.NodeName(m, o.Source), Index: o.Index,
		Reachable: len(o.Voters) - len(o.With(placement.Down)), Voters: len(o.Voters),
		Lossless: o.Lossless(), Why: o.Why(m), Outcome: "planned",
	}
	if o.Claimant != 0 || o.MayServeUnseen() {
		r.Node, r.Index, r.Lossless = "", 0, false
	} else if r.Lossless {
		r.Vouched = placement.Names(m, o.With(placement.Restarted))
	} else if o.Remedy == placement.AcceptLoss {
		r.Missing, r.Paused = placement.Names(m, o.With(placement.Down)), m.Paused
		for _, node := range o.Silent {
			r.Silent = append(r.Silent, placement.NodeName(m, node))
		}
	}
	return r
}

// carryOut recovers one group if req says so, and otherwise only says whether it could.
func (s *server) carryOut(ctx context.Context, o placement.Outage, req RecoverRequest, now int64) error {
	switch {
	case o.Remedy == placement.Repair || o.Remedy == placement.Restore || o.Claimant != 0 || o.MayServeUnseen():
		return errors.New(o.Advice(s.cached()))
	case !req.Yes:
		return nil
	case o.Lossless():
		return s.recoverWithoutLoss(ctx, o)
	case !req.AcceptDataLoss:
		return ErrLossNotAccepted
	}
	planner := cluster.Node{ID: s.self, Peer: s.listing().Peer}
	claim := placement.Claim{Group: o.Group, Source: o.Source, Nonce: rand.Uint64(), Term: o.Term, LatestTime: o.LatestTime}
	err := s.tell(ctx, o.Source, "recover", recoverCall{claimCall{claim, o.Index, o.Abandoned, o.SetAside}, o.Holders, planner, now, o.LatestTime})
	if errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("%w; the recovery may still be under way, so see 'verdict status'", err)
	}
	if err != nil { // the source may have made the new history durable, or may yet
		err = fmt.Errorf("%w; keep the missing nodes stopped until %s is up with all its volumes, and 'verdict status' asks for them in this group, "+
			"since the recovery may still take effect", err, placement.NodeName(s.cached(), o.Source))
	}
	return err
}

// recoverWithoutLoss vouches for the restarted voters, which then hold an ordinary election.
func (s *server) recoverWithoutLoss(ctx context.Context, o placement.Outage) error {
	_, errs := each(o.With(placement.Restarted), func(x placement.Voter) (none, error) {
		return none{}, s.tell(ctx, x.Node, "vouch", vouchCall{o.Group, x.Doubt.Nonce})
	})
	if err := cmp.Or(errs...); err != nil {
		return err
	}
	return s.awaitService(ctx, o.Group)
}

// awaitService waits until g confirms a read, which takes a leader and a majority that has rejoined.
func (s *server) awaitService(ctx context.Context, g cluster.GroupID) error {
	ctx, cancel := context.WithTimeout(ctx, workTimeout+10*s.electionTimeout())
	defer cancel()
	for {
		r := &request.Request{Kind: request.Read, Group: g, Query: command.NewQuery(nil, command.Values).With(mapKey)}
		if err := s.node.Do(ctx, r); err == nil && !r.Refused {
			return nil
		}
		if s.salvageBegun() && s.node.Commits(ctx, g) { // it may be sealed
			return nil
		}
		if !sleep.For(ctx, s.electionTimeout()/4) {
			return errors.New("it does not serve yet, and nothing has been lost; check that its nodes reach each other, and see 'verdict status'")
		}
	}
}

// maxTelling keeps a recovery's calls, one for each group, well within the lobby and the open
// files of a peer that has this node's limit. Each call to recover makes one more to each survivor.
func maxTelling() int { return max(lobby.Share(lobby.FileLimit()).PeerGuests/4, 1) }

// tell sends node a verb that has work to do, and no reply. It waits for its turn.
func (s *server) tell(ctx context.Context, node cluster.NodeID, verb string, arg any) error {
	select {
	case s.telling <- none{}:
		defer func() { <-s.telling }()
	case <-ctx.Done():
		return ctx.Err()
	}
	n, _ := s.cached().Node(node)
	if _, err := callNode[none](ctx, s, workTimeout, n, verb, arg); err != nil {
		return fmt.Errorf("%s: %w", n.Name, err)
	}
	return nil
}

type vouchCall struct {
	Group cluster.GroupID
	Nonce uint64 // names the start that the plan saw
}

func (s *server) vouchForReplica(_ context.Context, c vouchCall) (none, error) {
	if err := placement.CheckGroup(s.cached(), c.Group); err != nil {
		return none{}, err
	}
	err := s.node.Vouch(c.Group, c.Nonce)
	if err == nil {
		s.log.Warn("an operator has vouched that this replica's disk is current", "group", c.Group)
	}
	return none{}, err
}
