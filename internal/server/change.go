package server

import (
	"context"
	"errors"
	"fmt"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/core/replica"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// A Change is one membership change and, once it has one, its outcome.
type Change struct {
	Group  cluster.GroupID `json:"group"`
	Op     string          `json:"op"` // add-learner, promote or remove
	Node   string          `json:"node"`
	NodeID cluster.NodeID  `json:"node_id"`
	ID     outcome.ID      `json:"id"`

	// A promotion that replaces a voter is a swap. The group's next change removes that voter.
	Replaces   string         `json:"replaces,omitempty"`
	ReplacesID cluster.NodeID `json:"replaces_id,omitempty"`

	// A change for two nodes at once. The group's next change, which names the partner, completes it for both.
	Partner   string         `json:"partner,omitempty"`
	PartnerID cluster.NodeID `json:"partner_id,omitempty"`

	Outcome  string            `json:"outcome,omitempty"`
	Position *outcome.Position `json:"position,omitempty"`
	Reason   string            `json:"reason,omitempty"`
}

func (c Change) op() command.ChangeOp { return command.ChangeNamed(c.Op) }

func (c Change) write() command.Write {
	if c.ReplacesID != 0 {
		return command.NewSwap(c.NodeID, c.ReplacesID)
	}
	if c.PartnerID != 0 {
		return command.NewPair(c.op(), c.NodeID, c.PartnerID)
	}
	return command.NewChange(c.op(), c.NodeID)
}

// A ChangeRequest is the argument of the verb change, which submits one change
// through the node asked and waits for its outcome, as REQ does for a write.
// Unless placement is paused, the controller undoes what the map does not intend.
type ChangeRequest struct {
	Group    cluster.GroupID `json:"group"`
	Op       string          `json:"op"`
	Node     string          `json:"node"`
	ID       outcome.ID      `json:"id"`
	FailFast bool            `json:"failfast"`
	Term     uint64          `json:"term"` // with FailFast
}

// A memberChanger changes one group's members or leader, and finds out what became of a change.
type memberChanger struct {
	*identity
	calls *caller
	node  interface {
		Do(context.Context, *request.Request) error
		Replica(cluster.GroupID) replica.Report
		Transfer(cluster.GroupID, cluster.NodeID)
	}
}

func (mc *memberChanger) change(ctx context.Context, req ChangeRequest) (Change, error) {
	m := mc.cached()
	n, err := placement.Find(m, req.Node)
	if err != nil {
		return Change{}, err
	}
	c := Change{Group: req.Group, Op: req.Op, Node: n.Name, NodeID: n.ID, ID: req.ID}
	if err := placement.CheckGroup(m, req.Group); err != nil {
		return c, err
	} else if !req.ID.Valid() {
		return c, outcome.ErrBadID
	} else if c.op() == 0 {
		return c, fmt.Errorf("op must be add-learner, promote or remove, not %q", req.Op)
	} else if req.Term != 0 && !req.FailFast {
		return c, errors.New("a term can be given only with failfast")
	}
	c, err = mc.submit(ctx, c, req.FailFast, req.Term)
	if errors.Is(err, errNotRecalled) {
		return c, nil // it is expired, as far as this node can learn
	}
	return c, err
}

// submit returns c with its outcome.
func (mc *memberChanger) submit(ctx context.Context, c Change, failFast bool, term uint64) (Change, error) {
	r := &request.Request{Kind: request.Write, Group: c.Group, ID: c.ID, Write: c.write(), FailFast: failFast, Term: term}
	if err := mc.node.Do(ctx, r); err != nil {
		return c, err
	}
	c.Outcome, c.Reason = r.Outcome.Status.String(), r.Outcome.Reason.String()
	switch r.Outcome.Status {
	case outcome.Committed:
		c.Position = &r.Outcome.Position
	case outcome.Expired:
		return mc.recall(ctx, c, changeHistory.outcomeOf)
	}
	return c, nil
}

func namesOf(m *cluster.Map, ids []cluster.NodeID) []string {
	names := make([]string, len(ids))
	for i, id := range ids {
		names[i] = placement.NodeName(m, id)
	}
	return names
}
