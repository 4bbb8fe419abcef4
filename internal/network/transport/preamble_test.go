package transport

import (
	"bytes"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func TestReleasesTalkIfTheyShareALevel(t *testing.T) {
	const oldest, newest = byte(cluster.OldestLevel), byte(cluster.NewestLevel)
	for levels, shared := range map[[2]byte]bool{
		{oldest - 2, oldest - 1}: false,
		{oldest - 1, oldest}:     true,
		{newest, newest + 1}:     true,
		{newest + 1, newest + 2}: false,
	} {
		b := Preamble{From: 1, To: 2, Cluster: "c"}.Bytes()
		copy(b[levelsAt:], levels[:])
		if _, err := ReadPreamble(bytes.NewReader(b)); shared != (err == nil) {
			t.Errorf("a caller with levels %v gets %v", levels, err)
		}
	}
}

func TestAReleaseBelowTheClustersLevelGetsCallsButNoLane(t *testing.T) {
	_, b := pair(t, Config{})
	earlier := cluster.Levels{Oldest: cluster.OldestLevel, Newest: cluster.OldestLevel}
	for _, level := range []cluster.Level{cluster.OldestLevel, cluster.NewestLevel} {
		b.SetLevel(level)
		for lane := range Calls + 1 {
			welcome := lane == Calls || level == cluster.OldestLevel
			err := b.vet(Preamble{Lane: lane, From: 1, To: 2, Cluster: "c", Levels: earlier})
			if offered := b.levels(lane).Oldest <= earlier.Newest; welcome != (err == nil) || welcome != offered {
				t.Errorf("at level %d, lane %d is offered at %v, and its caller gets %v", level, lane, b.levels(lane), err)
			}
		}
	}
}
