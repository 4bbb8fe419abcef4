package machine

import (
	"slices"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/value"
)

func TestRandomNumbersDifferBetweenCallsAndNotBetweenReplicas(t *testing.T) {
	w := command.NewMulti(nil, nil, repeated("eval return(math.random(1e15)) 0", 2))
	for level, want := range map[cluster.Level]int{oldLevel: 1, cluster.NewestLevel: 500} {
		leader, other := newSolo(level), newSolo(level)
		drawn := map[int64]bool{}
		for range 250 {
			reply := leader.do(w)
			if again := other.whole(w); !slices.Equal(again.Body, reply.Body) {
				t.Fatalf("one ID drew %x and %x", reply.Body, again.Body)
			}
			for n := range reply.Elements() {
				drawn[n.N] = true
			}
		}
		if len(drawn) != want {
			t.Errorf("at level %d, 500 draws gave %d numbers", level, len(drawn))
		}
	}
}

func TestATxnOfLevel9TestsTypesBeforeItsEffects(t *testing.T) {
	s := newSolo(oldLevel)
	s.do(parsed("poollimit", "p", "5"))
	if reply := s.whole(queued("txn then del p set p closed").Write); reply.Kind != value.WrongType {
		t.Errorf("it replied %+v", reply)
	}
}
