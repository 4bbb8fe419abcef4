package server

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/core/replica"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/store"
)

// This file is a survivor's part in a recovery that accepts loss. [placement.Claim] has the rule.

// claimsFile holds the last claim that the node has taken for each group.
const claimsFile = "claims"

// claims are the recoveries that a node takes part in.
type claims struct {
	mu      sync.Mutex
	running map[cluster.GroupID]bool // with this node as the source
	failed  map[cluster.GroupID]bool // those that have ended the replica, and made no successor
	taken   map[cluster.GroupID]placement.Claim
	changes uint64 // to taken

	saving sync.Mutex // held while claimsFile changes
	saved  uint64     // the changes that it holds
}

type claimCall struct {
	placement.Claim
	Index     uint64   // the most that any replica had applied
	Abandoned []uint64 // the nonces of the claims that this one may replace

	SetAside []cluster.NodeID // whose replicas the plan found blank or absent
}

type recoverCall struct {
	claimCall
	Holders []cluster.NodeID // all of which must take the claim
	Planner cluster.Node     // which may be at another address than the map says
	Time    int64            // that the clocks have agreed on, in Unix milliseconds
	Latest  int64            // the latest group time that any replica has seen
}

// others returns the nodes, other than the source, that must take the claim.
func (c recoverCall) others() []cluster.NodeID {
	nodes := slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.Holders, c.SetAside))))
	return slices.DeleteFunc(nodes, func(n cluster.NodeID) bool { return n == c.Source })
}

// recoverReplica makes this node's replica its group's only voter. The controller
// then grows the group again. It goes on if its caller hangs up.
func (s *server) recoverReplica(ctx context.Context, c recoverCall) (none, error) {
	if err := placement.CheckGroup(s.cached(), c.Group); err != nil {
		return none{}, err
	} else if c.Source != s.self {
		return none{}, errors.New("the plan is for another node")
	}
	own := s.node.Replica(c.Group)
	if err := s.claims.begin(c.claimCall, s.orSpare(c.Group, own)); err != nil {
		return none{}, err
	}
	defer s.claims.end(c.Group)
	s.log.Warn("recovering a group from this replica alone; writes that it lacks are lost", "group", c.Group, "index", c.Index)

	_, errs := each(c.others(), func(node cluster.NodeID) (none, error) {
		n, _ := s.cached().Node(node)
		if node == c.Planner.ID {
			n.Peer = c.Planner.Peer
		}
		if _, err := callNode[none](context.WithoutCancel(ctx), s, workTimeout, n, "claim", c.claimCall); err != nil {
			return none{}, fmt.Errorf("the group was not started again, because %s did not agree: %w", n.Name, err)
		}
		return none{}, nil
	})
	err := cmp.Or(errs...)
	if err == nil && (own.Applied == 0 || own.Doubt.Blank) {
		err = s.store.GiveUpOtherLogs(c.Group) // last, so that a refusal costs this node no log
	}
	if err == nil && own.Applied == 0 {
		err = s.recoverFromSpare(c)
	} else if err == nil {
		err = s.node.Recover(c.Group, c.Index, c.Time, c.Latest)
	}
	if err != nil {
		s.log.Warn("the recovery has failed", "group", c.Group, "err", err)
	}
	ended := own.Replica != 0 && s.node.Replica(c.Group).Replica == 0
	if err != nil && (ended || errors.Is(s.store.Trouble(workTimeout), store.ErrFailed)) {
		s.claims.fail(c.Group)
		err = fmt.Errorf("%w; it still has the group's data, so make room on its disk or mend it, restart it, and try again", err)
	}
	return none{}, err
}

// takeClaim answers once the claim and a spare are durable. A node whose disk has failed or
// stalled does not hold up the recovery for that, and may forget the claim when it restarts.
func (s *server) takeClaim(_ context.Context, c claimCall) (none, error) {
	if err := placement.CheckGroup(s.cached(), c.Group); err != nil {
		return none{}, err
	}
	own := s.node.Replica(c.Group)
	blank := own.Applied == 0 || own.Doubt.Blank
	if slices.Contains(c.SetAside, s.self) && !blank {
		return none{}, errors.New("its replica has got its files back; see 'verdict status'")
	}
	if err := s.claims.take(c, s.orSpare(c.Group, own)); err != nil {
		return none{}, err
	}
	// The plan counts on this replica staying blank. With its log back it could revive the old group.
	if err := s.store.GiveUpAside(c.Group); err != nil {
		return none{}, fmt.Errorf("it cannot give up the files that it has set aside, so restart it, or stop it: %w", err)
	}
	if blank {
		if err := s.store.GiveUpOtherLogs(c.Group); err != nil {
			return none{}, fmt.Errorf("it cannot note that its replica is given up, so restart it, or stop it: %w", err)
		}
	}
	if s.diskFailing() {
		go s.saveClaims()
		return none{}, nil
	}
	if err := s.saveClaims(); err != nil {
		return none{}, err
	}
	if err := s.keepSpare(own); err != nil {
		return none{}, fmt.Errorf("it cannot keep a spare copy of the group, so make room on its disk, or stop it: %w", err)
	}
	return none{}, nil
}

// saveClaims makes all claims durable. Those of many groups share one write.
func (s *server) saveClaims() error {
	cs := &s.claims
	cs.saving.Lock()
	defer cs.saving.Unlock()
	cs.mu.Lock()
	text, err := json.Marshal(cs.taken)
	changes := cs.changes
	cs.mu.Unlock()
	if err != nil || changes == cs.saved {
		return err
	}
	if err := s.store.WriteFile(claimsFile, text); err != nil {
		return err
	}
	cs.saved = changes
	return nil
}

// loadClaims reads the claims. One that matters has a spare: that is written before the source goes
// on, and kept while the claim binds. So a spare without a claim gets one whose source is not known.
func (s *server) loadClaims() error {
	s.claims.running, s.claims.taken = map[cluster.GroupID]bool{}, map[cluster.GroupID]placement.Claim{}
	s.claims.failed = map[cluster.GroupID]bool{}
	text, err := s.store.ReadFile(claimsFile)
	if err == nil {
		if err := json.Unmarshal(text, &s.claims.taken); err != nil {
			return err
		}
	} else if mayBeReadLater(err) {
		return store.RecoveriesUnreadable(err)
	}
	for g, spare := range s.store.Spares() {
		if _, ok := s.claims.taken[g]; !ok {
			s.log.Warn("the record of a recovery is lost, so any node may have been its source", "group", g, "err", err)
			s.claims.taken[g] = placement.Claim{Group: g, Nonce: rand.Uint64(), Term: max(spare.Term, s.savedTerm(g))}
		}
	}
	return nil
}

// savedTerm returns the latest term of g that the node knew of when it started.
func (s *server) savedTerm(g cluster.GroupID) (term uint64) {
	if m := s.cached(); m.Has(g) {
		term = m.Group(g).Term
	}
	for _, r := range s.saved {
		if r.Group == g {
			term = max(term, r.State.Term)
		}
	}
	return term
}

// begin notes that this node is the source of c, unless the group is taken.
func (cs *claims) begin(c claimCall, own replica.Report) error {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	err := cs.check(c, own)
	if err == nil {
		cs.running[c.Group] = true
	}
	return err
}

func (cs *claims) end(g cluster.GroupID) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	delete(cs.running, g)
}

// fail notes that the node's replica of g is on disk alone, until the node restarts.
func (cs *claims) fail(g cluster.GroupID) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.failed[g] = true
}

// take notes another node's claim, unless the group is taken.
func (cs *claims) take(c claimCall, own replica.Report) error {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	err := cs.check(c, own)
	if err == nil {
		cs.taken[c.Group] = c.Claim
		cs.changes++
	}
	return err
}

func (cs *claims) check(c claimCall, own replica.Report) error {
	earlier, claimed := cs.taken[c.Group]
	switch {
	case cs.running[c.Group], claimed && binds(earlier, own) && !slices.Contains(c.Abandoned, earlier.Nonce):
		return errors.New("another recovery of the group has begun; see 'verdict status'")
	case own.Applied > c.Index:
		return fmt.Errorf("its replica has gone beyond the plan's index, to %d; see 'verdict status', and try again", own.Applied)
	}
	return nil
}

// binds reports whether own is still a replica from which the history before c could go on.
func binds(c placement.Claim, own replica.Report) bool {
	return own.Applied > 0 && own.LastTerm <= c.Term
}

// on returns the claim that binds own, if there is one.
func (cs *claims) on(own replica.Report) (placement.Claim, bool) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	c, ok := cs.taken[own.Group]
	return c, ok && binds(c, own)
}

func (cs *claims) recoveries() (running, failed []cluster.GroupID) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return slices.Sorted(maps.Keys(cs.running)), slices.Sorted(maps.Keys(cs.failed))
}
