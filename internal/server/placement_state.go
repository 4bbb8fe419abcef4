package server

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/model/value"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// The placement group is an ordinary group that clients cannot reach. Its keys
// are these, and one for each recent change; see [changeLog].
var (
	mapKey       = []byte("map")
	changeLogKey = []byte("ledger")
)

var (
	errNotStored     = errors.New("the placement group has not stored this: another node wrote first, or the write came too late")
	errPlacementDown = errors.New("the placement group has no leader that this node can reach; reads and writes do not need it, but changes of placement do. See 'verdict status'")
)

// A placementState is the content of the placement group at one instant.
//
// A map's version is one more than that of the key that holds it, so the
// founding map, which is never stored, has version 1. Versions of keys keep
// rising through a recovery, and so then do those of maps.
type placementState struct {
	m         *cluster.Map
	changeLog changeLog

	mapVersion, changeLogVersion uint64 // of the keys
}

// lost reports whether m is a cached map that the group has forgotten, in a recovery.
func (a *placementState) lost() bool { return a.m.Version > a.mapVersion+1 }

// A placementGroup reads and writes that group, from any member.
type placementGroup struct {
	*identity
	maps *mapExchange
	node interface {
		Do(context.Context, *request.Request) error
		Map() (*cluster.Map, <-chan struct{})
	}
}

func (pg *placementGroup) load(ctx context.Context) (*placementState, error) {
	cached := pg.published()
	items, err := pg.read(ctx, mapKey, changeLogKey)
	if err != nil {
		return nil, err
	}
	a := &placementState{m: cached, mapVersion: items[0].Version, changeLogVersion: items[1].Version}
	if version := a.mapVersion + 1; version > cached.Version {
		a.m = new(cluster.Map)
		if err := json.Unmarshal(items[0].Value, a.m); err != nil {
			return nil, err
		}
		a.m.Version = version
		pg.maps.adopt(a.m)
	}
	if a.changeLogVersion != 0 {
		err = json.Unmarshal(items[1].Value, &a.changeLog)
	}
	return a, err
}

// leaderWait is how long a change waits for the group to have a leader: half of a command's usual --timeout.
const leaderWait = 5 * time.Second

// awaitLoad is load, but waits out an election.
func (pg *placementGroup) awaitLoad(ctx context.Context) (*placementState, error) {
	deadline := time.Now().Add(leaderWait)
	for {
		a, err := pg.load(ctx)
		if err != errPlacementDown || time.Now().After(deadline) || !sleep.For(ctx, pg.electionTimeout()/4) {
			return a, err
		}
	}
}

func (pg *placementGroup) read(ctx context.Context, keys ...[]byte) ([]command.Item, error) {
	r := &request.Request{Kind: request.Read, Group: cluster.PlacementGroup, Query: command.NewQuery(nil, command.Values)}
	for _, key := range keys {
		r.Query = r.Query.With(key)
	}
	if err := pg.node.Do(ctx, r); err != nil {
		return nil, err
	} else if r.Refused {
		return nil, errPlacementDown
	}
	return slices.Collect(r.Items.All()), nil
}

// swap sets key to value if it still has the given version, and does more with it.
func (pg *placementGroup) swap(ctx context.Context, key []byte, version uint64, content any, more ...command.Step) error {
	w := command.NewTxn(nil, command.ReplyOK).
		With(command.Step{Op: command.IfVersion, Key: key, N: int64(version)}).
		With(setJSON(key, content, command.Forever))
	for _, step := range more {
		w = w.With(step)
	}
	if !w.Valid() {
		return fmt.Errorf("the %s would outgrow the size of a value", key)
	}
	r := &request.Request{Kind: request.Write, Group: cluster.PlacementGroup, Write: w}
	err := pg.node.Do(ctx, r)
	late := r.Outcome.Reason == outcome.NoLeader || r.Outcome.Reason == outcome.Cancelled
	if r.Outcome.Status == outcome.NotApplied && late {
		return errNotStored
	} else if err != nil || r.Outcome.Status != outcome.Committed {
		return fmt.Errorf("this may or may not have taken effect: %w", errPlacementDown)
	}
	switch r.Outcome.Result.Kind {
	case value.OK:
		return nil
	case value.Nil:
		return errNotStored
	}
	return fmt.Errorf("the placement group refused to store the %s", key)
}

func setJSON(key []byte, value any, ttl time.Duration) command.Step {
	text, err := json.Marshal(value)
	if err != nil {
		panic(err) // only our own plain types come here
	}
	return command.Step{Op: command.Set, Key: key, Value: text, N: ttl.Milliseconds()}
}

// edit replaces the map by what change makes of it, and returns the placement state that
// the change was made to. change may be called several times.
func (pg *placementGroup) edit(ctx context.Context, change func(*cluster.Map) (*cluster.Map, error)) (*placementState, error) {
	ctx, cancel := context.WithTimeout(ctx, workTimeout)
	defer cancel()
	for conflicts := 1; ; conflicts++ {
		a, err := pg.awaitLoad(ctx)
		if err != nil {
			return nil, err
		}
		m, err := change(a.m)
		if err != nil || reflect.DeepEqual(m, a.m) {
			return a, err
		}
		if err := pg.swap(ctx, mapKey, a.mapVersion, m); err == nil {
			pg.announce(ctx, a.m.Version)
			return a, nil
		} else if !errors.Is(err, errNotStored) {
			return nil, err
		}
		// Each attempt sends a whole map, and only one of those that are made together can succeed. Each node makes one at a time.
		sleep.For(ctx, rand.N(time.Duration(conflicts*len(a.m.Nodes))*time.Millisecond))
	}
}

// announce tells the controller of the map that has followed a version, to save it a wait.
func (pg *placementGroup) announce(ctx context.Context, version uint64) {
	if a, err := pg.load(ctx); err == nil {
		known, _ := pg.node.Map()
		if controller, ok := a.m.Node(known.Placement.Leader); ok {
			go pg.maps.sendMap(context.WithoutCancel(ctx), pg.callee(controller), version)
		}
	}
}
