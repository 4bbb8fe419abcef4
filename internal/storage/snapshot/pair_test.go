package snapshot

import (
	"reflect"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func TestTheMetaKeepsAPair(t *testing.T) {
	for _, leaves := range []bool{false, true} {
		want := disk.SnapshotMeta{Members: cluster.Founders([]cluster.NodeID{1, 2, 3, 4, 5})}
		want.Members.Pair = cluster.Pair{First: 4, Second: 2, Leaves: leaves}
		if got, err := parseMeta(appendMeta(nil, want), Version); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v and %v, want %+v", got, err, want)
		}
	}
}
