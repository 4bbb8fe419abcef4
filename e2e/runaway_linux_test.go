package e2e

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
)

const runaway = "redis.call('set', KEYS[1], 1) while true do local t = {a = 1} end"

// Were they run in one turn, these would take several election timeouts.
func TestRunawayScriptsCauseNoElection(t *testing.T) {
	mark.Large(t)
	t.Run("1 group", func(t *testing.T) { floodWithRunaways(t, 1, 150) })
	t.Run("64 groups", func(t *testing.T) { floodWithRunaways(t, 64, 150) })
	t.Run("after short scripts", burstOfRunaways)
}

// lostLeader leaves out the hand-overs that balance a new cluster.
var lostLeader = regexp.MustCompile(`predecessor=(timed-out|suspected)|too few voters answer|nothing commits`)

// termOf is for the key that is this number.
func (o operator) termOf(key int) uint64 {
	_, term, err := o.Leader(bounded(o.t), o.GroupOf(fmt.Sprint(key)))
	must(o.t, err)
	return term
}

// outlastElections returns the terms of so many keys, once no election up to those can cancel a script that is sent on conns.
func (o operator) outlastElections(keys int, conns ...*conn) (terms []uint64) {
	for key := range keys {
		terms = append(terms, o.termOf(key))
		for _, conn := range conns {
			conn.served("EXISTS", key) // so its server knows the leader
		}
	}
	time.Sleep(2 * o.status().Settings.ElectionTimeout)
	return terms
}

// rerunCancelled is for a script that an election has caught, and that was owed a verdict before it could run. A hand-over is an election.
// The script is sent anew, and must then run, unless its group has had a further election since just before that.
func (o operator) rerunCancelled(conn *conn, key int, term uint64) {
	for o.termOf(key) != term {
		term = o.termOf(key)
		conn.served("EXISTS", key) // so its server knows the leader
		time.Sleep(2 * o.status().Settings.ElectionTimeout)
		reply := fmt.Sprint(conn.decided("REQ", newID(), "EVAL", runaway, 1, key))
		if strings.Contains(reply, "the script was stopped") {
			return
		} else if reply != cancelledReply {
			o.t.Fatalf("a script for key %d got %s", key, reply)
		}
	}
	o.t.Fatalf("a script for key %d was not run, though its group has had no new leader", key)
}

const cancelledReply = "[not-applied cancelled 0]"

// A group whose last script was short does not wait for its node's rest, so all of them start at once.
func burstOfRunaways(t *testing.T) {
	const groups = 64
	o := operate(t, local.Config{Groups: groups, PrepareThread: onWitnessedCores})
	o.awaitSettled()
	conn := dial(t, o.Addrs()[0])
	var terms []uint64
	expectNoLoss(t, o.Cluster, lostLeader, func() { terms = o.outlastElections(groups, conn) }, func() {
		var cancelled []int
		for _, script := range []string{"return 1", runaway} {
			for i := range groups {
				conn.send("REQ", newID(), "EVAL", script, 1, i)
			}
			must(t, conn.flush())
			for key := range groups {
				reply, err := conn.receive()
				must(t, err)
				if verdictOf(reply) != "committed" {
					same(t, reply, cancelledReply)
					cancelled = append(cancelled, key)
				}
			}
		}
		for _, key := range cancelled {
			o.rerunCancelled(conn, key, terms[key])
		}
	})
}

func floodWithRunaways(t *testing.T, groups, scripts int) {
	o := operate(t, local.Config{Groups: groups, PrepareThread: onWitnessedCores})
	o.awaitSettled()
	conns := []*conn{dial(t, o.Addrs()[0]), dial(t, startSidecar(t, o.Cluster).addr)}
	var terms []uint64
	expectNoLoss(t, o.Cluster, lostLeader, func() { terms = o.outlastElections(groups, conns...) }, func() {
		for _, conn := range conns {
			for _, key := range sendRunaways(t, conn, groups, scripts) {
				o.rerunCancelled(conn, key, terms[key])
			}
		}
	})
}

// sendRunaways returns the keys of those that were not run.
func sendRunaways(t *testing.T, conn *conn, groups, scripts int) (cancelled []int) {
	for i := range scripts {
		conn.send("REQ", newID(), "EVAL", runaway, 1, i%groups)
	}
	for i := range scripts { // these travel as sequences
		conn.send("REQ", newID(), "EVAL", runaway, 1, i%groups)
		conn.send("EXISTS", i%groups)
	}
	must(t, conn.flush())
	for i := range 3 * scripts {
		reply, err := conn.receive()
		must(t, err)
		if i >= scripts && (i-scripts)%2 == 1 {
			same(t, reply, 0)
		} else if fmt.Sprint(reply) == cancelledReply || isError(reply, "NOTREADY") {
			if i >= scripts {
				i = (i - scripts) / 2
			}
			cancelled = append(cancelled, i%groups)
		} else if !strings.Contains(fmt.Sprint(reply), "the script was stopped") {
			t.Fatalf("reply %d is %v", i, reply)
		}
	}
	return cancelled
}
