package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/server"
	"github.com/tallyhoe/verdict/internal/storage/snapshot"
)

// This file finds replicas that have come to differ below level 12, from which on they would notice that themselves.
// At a backup's cut every replica keeps its state, so it needs nothing new of the nodes.

// A Difference is a group whose replicas do not all have the same data.
type Difference struct {
	Group  cluster.GroupID `json:"group"`
	Copies []Copy          `json:"copies"`
}

// A Copy is the data that some of a group's replicas share.
type Copy struct {
	Nodes   []string `json:"nodes"`
	Keys    int64    `json:"keys"`
	Version uint64   `json:"version"`
	Unlike  []string `json:"unlike,omitempty"` // a few keys in which it differs from the first copy

	contents uint64
}

const (
	shownKeys = 5

	// cutsForOneGroup is how many cuts may be tried for it. A node lets go of a cut that holds too much memory.
	cutsForOneGroup = 3
)

// Compare reads all replicas of every group. It holds two of them in memory at a time. After an error it returns what it has found so far.
func Compare(ctx context.Context, ask Ask, progress Progress) (found []Difference, err error) {
	found = []Difference{}
	copied := new(atomic.Int32)
	for next, failures := 0, 0; ; failures++ {
		var status server.Status
		if err := ask(ctx, "", "status", nil, &status); err != nil {
			return found, err
		}
		t := newTaker(ask, status, nil)
		copied.Store(int32(next))
		end := t.keepCut(ctx, copied)
		for err = nil; err == nil && next < len(status.Groups); {
			var copies []Copy
			copies, err = t.copiesOf(ctx, status.Groups[next])
			if err == nil && len(copies) > 1 {
				found = append(found, Difference{status.Groups[next].ID, copies})
			}
			if err == nil {
				next, failures = next+1, 0
				copied.Store(int32(next))
				progress(next, len(status.Groups))
			}
		}
		end()
		if err == nil {
			return found, nil
		}
		if failures+1 >= cutsForOneGroup || ctx.Err() != nil {
			return found, fmt.Errorf("group %d and those after it were not compared: %w", next, err)
		}
	}
}

// copiesOf returns the different copies of g at the cut.
func (t *taker) copiesOf(ctx context.Context, g server.GroupStatus) (copies []Copy, err error) {
	if why := t.whyApart(); why != "" {
		return nil, errors.New(why)
	}
	var first *kv.State
	for _, n := range t.status.Load().Nodes {
		if !slices.Contains(g.Voters, n.Name) && !slices.Contains(g.Learners, n.Name) {
			continue
		}
		state, err := t.load(ctx, server.BackupRequest{Group: g.ID, At: t.cut[g.ID]}, n)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", n.Name, err)
		}
		if first == nil {
			first = state
		}
		c := Copy{Keys: state.Stats().Keys, Version: state.Version(), contents: state.Contents()}
		i := slices.IndexFunc(copies, func(other Copy) bool { return other.contents == c.contents })
		if i < 0 {
			c.Unlike = someUnlike(state, first)
			i, copies = len(copies), append(copies, c)
		}
		copies[i].Nodes = append(copies[i].Nodes, n.Name)
	}
	if len(copies) == 0 {
		return nil, errors.New("it has no known members")
	}
	return copies, nil
}

func someUnlike(a, b *kv.State) (keys []string) {
	if a == b {
		return nil
	}
	for key := range a.Unlike(b) {
		keys = append(keys, string(key))
		if len(keys) == shownKeys {
			break
		}
	}
	return keys
}

// load returns n's copy.
func (t *taker) load(ctx context.Context, req server.BackupRequest, n server.NodeStatus) (*kv.State, error) {
	in, out := io.Pipe()
	defer in.Close()
	go func() { out.CloseWithError(t.copyTo(ctx, out, req, n)) }()
	r, err := snapshot.NewReader(in)
	loader := kv.NewLoader(req.Group, kv.Heap, rand.Uint64())
	defer loader.Close()
	for err == nil {
		var chunk []byte
		chunk, err = r.Next()
		if err == nil {
			err = loader.Load(chunk)
		}
	}
	if err != io.EOF {
		return nil, err
	}
	return loader.Finish()
}
