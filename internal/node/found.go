package node

import (
	"context"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/store"
)

// bootstrapsAtOnce is how many replicas share the syncs of a founding.
const bootstrapsAtOnce = 16

// Found bootstraps self's replicas of new, empty groups. Only a founding may: a node
// that finds its disk empty later must not take that for a group's beginning.
func Found(st *store.Store, m *cluster.Map, groups []cluster.GroupID, self cluster.NodeID, mem kv.Memory) ([]store.Replica, error) {
	replicas := make([]store.Replica, len(groups))
	work, failed := errgroup.WithContext(context.Background())
	work.SetLimit(bootstrapsAtOnce)
	for i, g := range groups {
		members := m.Group(g).Members
		member, ok := members.On(self)
		if !ok || failed.Err() != nil {
			continue
		}
		meta := disk.SnapshotMeta{Group: g, Replica: member.Replica, Term: cluster.FoundingTerm, Index: members.Epoch, Members: members}
		work.Go(func() (err error) {
			replicas[i], err = st.Bootstrap(meta, kv.New(g, mem, rand.Uint64()))
			return err
		})
	}
	if err := work.Wait(); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(replicas, func(r store.Replica) bool { return r.KV == nil }), nil
}
