package world

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func TestANodesOwnMinimumOnlyLengthensTheElectionTimeout(t *testing.T) {
	for shared, want := range map[time.Duration]time.Duration{time.Millisecond: time.Second, time.Minute: time.Minute} {
		s := Settings{MinElectionTimeout: time.Second}
		s.Adopt(cluster.Settings{Version: 1, ElectionTimeout: shared})
		if s.ElectionTimeout != want {
			t.Errorf("under the cluster's %v the node uses %v", shared, s.ElectionTimeout)
		}
	}
}
