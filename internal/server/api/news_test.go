package api

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func TestAClusterThatIsNamedBeforeTheNodeIsReadyIsStillChecked(t *testing.T) {
	r := startDetached(t)
	c := r.dial()
	c.do("HELLO 3")
	c.expect("CLIENT TAGGED another", "-NOTREADY …")
	r.Attach(1, r.adversary)
	c.expect("SET seat ann", "-ERR this connection asked for another cluster…")
}

func TestANamedClusterIsCheckedWhateverElseRefusedItsName(t *testing.T) {
	r := startDetached(t)
	early := r.dial()
	early.do("HELLO 3")
	early.expect("CLIENT TAGGED test", "-NOTREADY …")
	r.Attach(1, r.adversary)
	early.expect("SET seat ann", "OK")

	r.dial().script(`
		CLIENT TAGGED another -> -ERR CLIENT TAGGED needs RESP3…
		SET seat bob          -> -ERR this connection asked for another cluster…`)
}

func TestAClientMayAskForTheLeadersOfTheNodesGroups(t *testing.T) {
	r := start(t)
	r.editMap(func(m *cluster.Map) {
		m.Groups[1].Members, m.Groups[2].Leader = cluster.Founders([]cluster.NodeID{2}), 0
	})
	c := r.dial()
	c.do("HELLO 3")
	c.expect("CLIENT SETINFO LEADERS yes", "OK")
	c.expect("CLIENT TAGGED", "OK")
	c.want(">[leaders 0 7 1 2 7 0 3 7 2]")
}

func TestOnlyAWinnerAndAFailureWakeConnectionsAtOnce(t *testing.T) {
	group := func(term uint64, leader cluster.NodeID, avoided ...cluster.NodeID) *cluster.Map {
		return &cluster.Map{Groups: []cluster.Group{{Term: term, Leader: leader}}, Avoided: avoided}
	}
	for _, c := range []struct {
		name     string
		old, new *cluster.Map
		want     bool
	}{
		{"a lost leader", group(1, 2), group(1, 0), false},
		{"another's victory", group(1, 0), group(2, 3), false},
		{"its own", group(1, 0), group(2, 1), true},
		{"its own again", group(1, 1), group(2, 1), true},
		{"a failure", group(1, 1), group(1, 1, 2), true},
		{"a recovery", group(1, 1, 2, 3), group(1, 1, 3), false},
	} {
		if got := isUrgent(1, c.old, c.new); got != c.want {
			t.Errorf("%s is urgent to node 1: %v", c.name, got)
		}
	}
}

func TestNewsWaitsOnlyOnTheIdleConnectionsOfACrowd(t *testing.T) {
	const timeout, now = 200 * time.Millisecond, time.Hour
	calm, failing := &cluster.Map{}, &cluster.Map{Avoided: []cluster.NodeID{2}}
	for name, c := range map[string]struct {
		delay, idle, waited time.Duration
		due                 bool
	}{
		"one of few":           {idleDelay(calm, 63), time.Minute, 0, true},
		"in use":               {idleDelay(calm, 470), timeout, 0, true},
		"idle":                 {idleDelay(calm, 470), time.Minute, timeout, false},
		"idle in a failover":   {idleDelay(failing, 30_000), time.Minute, timeout * 3 / 4, true},
		"idle, a second later": {idleDelay(calm, 30_000), time.Minute, time.Second, true},
	} {
		var conn conn
		conn.inputAt.Store(int64(now - c.idle))
		conn.newsDue.Store(int64(now - c.waited + c.delay))
		if got := conn.newsIsDue(now, timeout); got != c.due {
			t.Errorf("%s: the news is due: %v", name, got)
		}
	}
}
