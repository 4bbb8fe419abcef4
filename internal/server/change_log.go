package server

import (
	"context"
	"encoding/json"
	"slices"
	"strconv"
	"time"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

const (
	maxOpen      = 256 // further groups wait their turn
	maxProgress  = 512 // changes in one reply
	changeLogTTL = time.Hour
)

// A changeLog is the placement group's account of the controller's changes. A
// change is entered before it is submitted, so if the controller dies, the next
// asks again under the same request ID and gets the same outcome. None goes
// unreported, whoever dies. A swap stays open until its group has ended it,
// and is then filed together with that removal.
//
// Invariants:
//  1. Open holds at most one change for each group.
//  2. Change n, for n below Closed, is under changeKey(n) with its outcome,
//     until changeLogTTL has passed.
type changeLog struct {
	Open   []Change `json:"open"`
	Closed uint64   `json:"closed"`
}

func changeKey(n uint64) []byte { return strconv.AppendUint([]byte("change/"), n, 10) }

func (l *changeLog) busy(g cluster.GroupID) bool {
	return slices.ContainsFunc(l.Open, func(c Change) bool { return c.Group == g })
}

func (l *changeLog) holds(id outcome.ID) bool {
	return slices.ContainsFunc(l.Open, func(c Change) bool { return c.ID == id })
}

// close takes a change out of Open, and returns the step that files it.
func (l *changeLog) close(c Change) command.Step {
	l.Open = slices.DeleteFunc(l.Open, func(open Change) bool { return open.ID == c.ID })
	l.Closed++
	return setJSON(changeKey(l.Closed-1), c, changeLogTTL)
}

// A ProgressRequest is the argument of the verb progress.
type ProgressRequest struct {
	Cursor uint64 `json:"cursor"` // the first change wanted

	Groups []cluster.GroupID `json:"groups,omitempty"` // whose voters are wanted
}

// Progress says how the controller's work is going.
type Progress struct {
	Changes []Change `json:"changes"` // that have an outcome, in the order that they got it
	Cursor  uint64   `json:"cursor"`  // for the next request
	More    bool     `json:"more"`    // there are further changes already
	Moves   []Move   `json:"moves"`   // not yet finished
	Paused  bool     `json:"paused"`

	Voters map[cluster.GroupID][]string `json:"voters,omitempty"` // of the groups asked about, if they have no move
}

func (pg *placementGroup) progress(ctx context.Context, req ProgressRequest) (Progress, error) {
	a, err := pg.load(ctx)
	if err != nil {
		return Progress{}, err
	}
	first := min(req.Cursor, a.changeLog.Closed) // a recovery can set the change log back
	p := Progress{Cursor: min(a.changeLog.Closed, first+maxProgress), Paused: a.m.Paused}
	p.More = p.Cursor < a.changeLog.Closed
	moving := func(g cluster.GroupID) bool { return a.changeLog.busy(g) || !placement.Settled(a.m.Group(g)) }
	p.Moves, p.Voters = moves(a.m, moving), map[cluster.GroupID][]string{}
	for _, g := range req.Groups {
		if placement.CheckGroup(a.m, g) == nil && !moving(g) {
			p.Voters[g] = namesOf(a.m, a.m.Group(g).Intended)
		}
	}
	p.Changes, err = pg.readChanges(ctx, first, p.Cursor)
	return p, err
}

func (pg *placementGroup) readChanges(ctx context.Context, from, to uint64) (changes []Change, err error) {
	var keys [][]byte
	for n := from; n < to; n++ {
		keys = append(keys, changeKey(n))
	}
	if len(keys) == 0 {
		return nil, nil
	}
	items, err := pg.read(ctx, keys...)
	for _, item := range items {
		var c Change
		if json.Unmarshal(item.Value, &c) == nil { // else it has expired
			changes = append(changes, c)
		}
	}
	return changes, err
}
