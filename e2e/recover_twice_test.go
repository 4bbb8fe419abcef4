package e2e

import (
	"fmt"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
)

// The first run's coordinator is paused once it has begun. A second run finishes, and seats are sold. Then the first wakes.
func TestASecondLossyRecoveryIsNotUndoneByTheFirst(t *testing.T) {
	mark.Large(t)
	t.Parallel()
	l := loseGroup(t)
	first := l.startRecovery(bounded(t), l.coordinator)
	l.awaitStep(recoverySteps[0])
	l.coordinator.Pause()
	l.finishRecovery()
	c := dial(t, l.source.Addr)
	for i := range 100 {
		l.want[fmt.Sprint("seat", i)] = "ann"
		same(t, c.served("SET", fmt.Sprint("seat", i), "ann"), "OK")
	}
	l.coordinator.Resume()
	t.Logf("the first run ends with %v", first())
	l.check()
}

// The source is lost for good once it has retired its replica. The other survivor restarts, and has only its own file.
func TestTheOtherSurvivorStillHasTheGroupIfTheSourceOfARecoveryIsLost(t *testing.T) {
	mark.Large(t)
	t.Parallel()
	l := loseGroup(t)
	first := l.startRecovery(bounded(t), l.coordinator)
	eventually(t, "the other survivor retires", func() bool { return len(retiredFiles(l.other)) > 0 })
	local.Kill(l.source, l.other)
	first()
	l.bringBack(l.other)
	l.finishRecovery()
	delete(l.want, "last") // only the source had it
	l.checkValuesAt(l.other)
}

// A survivor has a new address. The operator's command goes to that node, and the other survivor is the source.
func TestARecoveryReachesASurvivorThatHasMoved(t *testing.T) {
	heavy(t)
	t.Parallel()
	l := loseGroup(t)
	moved := l.other
	moved.Kill()
	addrs, claim, err := local.ClaimPorts()
	must(t, err)
	t.Cleanup(func() { claim.Close() })
	moved.Peer, moved.AdvertisedPeer = addrs[1], addrs[1]
	must(t, moved.Start())
	l.awaitListening(moved)
	eventually(t, "the moved node is up", func() bool { return l.gone() == "--gone=n3,n4,n5" })
	must(t, l.startRecovery(bounded(t), moved)())
	l.check()
}
