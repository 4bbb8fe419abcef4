package message

import (
	"reflect"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func TestAPairSurvivesTheWire(t *testing.T) {
	members := cluster.Founders([]cluster.NodeID{1, 2, 3, 4, 5, 6})
	members.List[5].Learner, members.Pair = true, cluster.Pair{First: 4, Second: 2, Leaves: true}
	want := []Message{{Group: 1, From: 2, Body: &Status{Members: members}}}
	if got, err := Decode(nil, encode(want)); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v and %v, want %+v", got, err, want)
	}
}
