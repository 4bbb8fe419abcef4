package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/network/connlimit"
	"github.com/tallyhoe/verdict/internal/server/recovery"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// A RecoverRequest is the argument of the verb recover.
type RecoverRequest struct {
	Groups         []cluster.GroupID `json:"groups"` // by default, all that have no leader
	Yes            bool              `json:"yes"`    // otherwise nothing is done
	AcceptDataLoss bool              `json:"accept_data_loss"`
	Gone           []string          `json:"gone,omitempty"` // the nodes that are gone for good
	Clock          int64             `json:"clock"`          // the sender's, in Unix milliseconds

	// Level is the newest that the sender knows. It repairs the carts after a loss, and must know all that can happen to them.
	Level cluster.Level `json:"level,omitempty"`

	// Timeout is for how many milliseconds the sender waits. After that, no history is ended or published.
	Timeout int64 `json:"timeout,omitempty"`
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
	Missing  []string `json:"missing,omitempty"` // if not lossless: the voters that did not answer
	Silent   []string `json:"silent,omitempty"`  // if not lossless: the other nodes that did not answer, to which the group may have moved
	Retired  bool     `json:"retired,omitempty"` // if not lossless: Node has only a replica that an earlier recovery retired
	Why      string   `json:"why"`               // the group has no leader

	Outcome string `json:"outcome"`          // planned, recovered, failed or unfinished
	Reason  string `json:"reason,omitempty"` // if failed or unfinished
}

// ErrLossNotAccepted is the Reason of a [Recovery] that lacks only the operator's consent to loss.
var ErrLossNotAccepted = errors.New("too few voters have their logs, so this can lose acknowledged writes; it needs --accept-data-loss")

// A recoverer ends the outages of groups at an operator's word: in place, or by a salvage.
type recoverer struct {
	*identity
	calls     *caller
	surveys   *surveyor
	placement recovery.Placement
	node      interface {
		Do(context.Context, *request.Request) error
		Commits(context.Context, cluster.GroupID) bool
		Vouch(g cluster.GroupID, nonce uint64) error
		Freeze([]cluster.GroupID)
		Seal(context.Context, cluster.GroupID) bool
	}
	frozen    *frozenGroups
	writeFile func(name string, data []byte) error // in the data folder
	telling   chan struct{}                        // holds a token for each call of tell
}

// recoverGroups ends the outage of each group, without loss wherever it can.
func (rc *recoverer) recoverGroups(ctx context.Context, req RecoverRequest) ([]Recovery, error) {
	operator := operatorClock(req.Clock)
	if req.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Duration(req.Timeout)*time.Millisecond)
		defer cancel()
	}
	outages, v, err := rc.lastingOutages(ctx, req)
	if err != nil {
		return nil, err
	}
	m := rc.cached()
	recoveries := make([]Recovery, len(outages))
	var lossy []placement.Outage
	var lossyLines []*Recovery
	var vouching sync.WaitGroup
	for i, o := range outages {
		r := &recoveries[i]
		*r = planRecovery(m, o)
		switch obstacle := whyNotRecover(m, v, o); {
		case obstacle != nil:
			r.end(obstacle)
		case o.Lossless() && req.Yes:
			vouching.Go(func() { r.end(rc.recoverWithoutLoss(ctx, o)) })
		case !o.Lossless():
			lossy, lossyLines = append(lossy, o), append(lossyLines, r)
		}
	}
	if len(lossy) > 0 {
		rc.recoverWithLoss(ctx, req, operator, v, lossy, lossyLines)
	}
	vouching.Wait()
	return recoveries, nil
}

// end sets the outcome.
func (r *Recovery) end(err error) {
	r.Outcome = "recovered"
	if err != nil {
		r.Outcome, r.Reason = "failed", err.Error()
	}
}

var errSalvageBegun = errors.New("a salvage has begun, so no group is recovered in place; " + placement.SalvageSteps)

// whyNotRecover returns what keeps any recovery from ending o, or nil.
func whyNotRecover(m *cluster.Map, v placement.View, o placement.Outage) error {
	switch {
	case o.Remedy == placement.Repair || o.Remedy == placement.Restore || o.MayServeUnseen():
		return errors.New(o.Advice(m))
	case o.Lossless():
		return nil
	case v.SalvageBegun():
		return errSalvageBegun
	case o.NeedsSalvage:
		return fmt.Errorf("%w; if its nodes cannot come back, %s", ErrNeedsPlacement, placement.SalvageSteps)
	case v.Group(cluster.PlacementGroup).Leader == 0:
		return fmt.Errorf("%w; run this again once it has one", ErrNeedsPlacement)
	}
	for _, n := range m.Nodes {
		if report, _ := v.Report(n.ID); report.Stopped[o.Group] != "" {
			return fmt.Errorf("the replica on %s has stopped, so it cannot retire; stop that node, keep its folder, and name it as gone", n.Name)
		}
	}
	for _, node := range o.Holders {
		const remedy = "so it cannot retire its replica; mend the disk and restart it, or stop it and name it as gone"
		switch report, _ := v.Report(node); {
		case report.DiskFailing:
			return fmt.Errorf("the disk of %s has failed or stalled, %s", placement.NodeName(m, node), remedy)
		case slices.Contains(report.SetAside, o.Group):
			return fmt.Errorf("%s could not read the group's files at its last start, %s", placement.NodeName(m, node), remedy)
		}
	}
	return nil
}

// longestGrace is how much of the grace period a recovery sits out. The operator may vouch for the disks instead.
const longestGrace = 15 * time.Second

// lastingOutages returns the outages that two surveys agree on. One survey is not
// of one instant, and can make an ordinary election look like a lost majority.
func (rc *recoverer) lastingOutages(ctx context.Context, req RecoverRequest) (_ []placement.Outage, v placement.View, _ error) {
	began := time.Now()
	// A leader that has only just lost its majority still claims to have one.
	first, v, err := rc.outagesAfter(ctx, 3*rc.electionTimeout(), req)
	if err != nil {
		return nil, v, err
	}
	wait := rc.electionTimeout()
	if slices.ContainsFunc(first, placement.Outage.Electing) {
		wait = min(rc.settings().Grace, longestGrace) + 10*rc.electionTimeout()
	}
	unseen := placement.Outage.MayServeUnseen
	if req.Yes && req.AcceptDataLoss && slices.ContainsFunc(first, losesWrites) || slices.ContainsFunc(first, unseen) {
		// The groups may serve on nodes that this one has never heard of. Those need so long to call it,
		// and the calls of nodes that had stopped before this began are then forgotten.
		wait = max(wait, callerMemory(rc.cached())-time.Since(began))
	}
	second, v, err := rc.outagesAfter(ctx, wait, req)
	if err == nil && slices.ContainsFunc(first, unseen) && !slices.ContainsFunc(second, unseen) { // a busy node can miss a ping
		second, v, err = rc.outagesAfter(ctx, rc.electionTimeout(), req)
	}
	if err != nil {
		return nil, v, err
	}
	var lasting []placement.Outage
	for _, o := range second {
		i := slices.IndexFunc(first, func(earlier placement.Outage) bool { return earlier.Group == o.Group })
		switch {
		case i >= 0 && first[i].Remedy == o.Remedy && first[i].Generation == o.Generation:
			lasting = append(lasting, o)
		case i >= 0 || !o.Electing(): // else it is in an ordinary election
			return nil, v, fmt.Errorf("the state of %s is still changing, so nothing was done; see 'verdict status', and try again", placement.GroupName(o.Group))
		}
	}
	return lasting, v, nil
}

func losesWrites(o placement.Outage) bool { return o.Remedy == placement.AcceptLoss }

// outagesAfter surveys the groups after wait. For a while, it surveys again if it has met an ordinary election.
func (rc *recoverer) outagesAfter(ctx context.Context, wait time.Duration, req RecoverRequest) ([]placement.Outage, placement.View, error) {
	for deadline := time.Now().Add(wait + leaderWait); sleep.For(ctx, wait); wait = rc.electionTimeout() {
		m, v := rc.surveys.view(ctx)
		if time.Now().After(deadline) || !slices.ContainsFunc(placement.Outages(m, v), ordinaryElection) {
			outages, err := placement.OutagesToRecover(m, v, req.Groups)
			return outages, v, err
		}
	}
	return nil, placement.View{}, ctx.Err()
}

// ordinaryElection reports whether o's group can elect at once, with no grace period.
func ordinaryElection(o placement.Outage) bool {
	return o.Electing() && o.Votes(placement.Trusted) >= o.Members.Majority()
}

func planRecovery(m *cluster.Map, o placement.Outage) Recovery {
	r := Recovery{
		Group: o.Group, Node: placement.NodeName(m, o.Source), Index: o.Index,
		Reachable: len(o.Voters) - len(o.With(placement.Down)), Voters: len(o.Voters),
		Lossless: o.Lossless(), Why: o.Why(m), Outcome: "planned",
	}
	if o.MayServeUnseen() {
		r.Node, r.Index, r.Lossless = "", 0, false
	} else if r.Lossless {
		r.Vouched = placement.Names(m, o.ToVouch)
	} else if o.Remedy == placement.AcceptLoss {
		r.Missing, r.Retired = placement.Names(m, o.With(placement.Down)), o.File != "" && !o.Generation.Unfinished()
		for _, node := range o.Silent {
			r.Silent = append(r.Silent, placement.NodeName(m, node))
		}
	}
	if o.Lost() && o.NeedsSalvage {
		r.Node, r.Index = "", 0
	}
	return r
}

// recoverWithoutLoss vouches for the restarted members, which then hold an ordinary election.
func (rc *recoverer) recoverWithoutLoss(ctx context.Context, o placement.Outage) error {
	_, errs := each(o.ToVouch, func(x placement.Voter) (none, error) {
		return none{}, rc.tell(ctx, x.Node, "vouch", vouchCall{o.Group, x.Doubt.Nonce})
	})
	if err := cmp.Or(errs...); err != nil {
		return err
	}
	return rc.awaitService(ctx, o.Group)
}

// awaitService waits until g confirms a read, which takes a leader and a majority that has rejoined.
func (rc *recoverer) awaitService(ctx context.Context, g cluster.GroupID) error {
	ctx, cancel := context.WithTimeout(ctx, workTimeout+10*rc.electionTimeout())
	defer cancel()
	for {
		r := &request.Request{Kind: request.Read, Group: g, Query: command.NewQuery(nil, command.Values).With(mapKey)}
		if err := rc.node.Do(ctx, r); err == nil && !r.Refused {
			return nil
		}
		if rc.frozen.salvageBegun() && rc.node.Commits(ctx, g) { // it may be sealed
			return nil
		}
		if !sleep.For(ctx, rc.electionTimeout()/4) {
			return errors.New("it does not serve yet, and waiting loses nothing; check that its nodes reach each other, and see 'verdict status'")
		}
	}
}

// maxTelling keeps a recovery's calls, one for each group, well within the guest limiter and the open
// files of a peer that has this node's limit.
func maxTelling(guestMemory int64) int {
	return max(connlimit.Share(connlimit.FileLimit()).Within(guestMemory).PeerGuests/4, 1)
}

// tell sends node a verb that has work to do, and no reply. It waits for its turn.
func (rc *recoverer) tell(ctx context.Context, node cluster.NodeID, verb string, arg any) error {
	select {
	case rc.telling <- none{}:
		defer func() { <-rc.telling }()
	case <-ctx.Done():
		return ctx.Err()
	}
	n, _ := rc.cached().Node(node)
	if _, err := callNode[none](ctx, rc.calls, workTimeout, n, verb, arg); err != nil {
		return fmt.Errorf("%s: %w", n.Name, err)
	}
	return nil
}

type vouchCall struct {
	Group cluster.GroupID
	Nonce uint64 // names the start that the plan saw
}

func (rc *recoverer) vouchForReplica(_ context.Context, c vouchCall) (none, error) {
	if err := placement.CheckGroup(rc.cached(), c.Group); err != nil {
		return none{}, err
	}
	err := rc.node.Vouch(c.Group, c.Nonce)
	if err == nil {
		rc.log.Warn("an operator has vouched that this replica's disk is current", "group", c.Group)
	}
	return none{}, err
}
