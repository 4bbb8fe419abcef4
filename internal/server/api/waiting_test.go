package api

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/front"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// The group of a waits. The commands for it are twice what the connection, or the server, has room for.
func TestCommandsForAWaitingGroupLeaveRoomForOthers(t *testing.T) {
	const room, flood = 1 << 20, 2 * (1 << 20) / front.CallCost
	for name, test := range map[string]struct {
		command string
		narrow  func(*Server)
	}{
		"writes":        {"INCR a", func(s *Server) { s.Budget.PerConn = room }},
		"questions":     {"FATE a TERM 1 " + testID(1), func(s *Server) { s.Budget.PerConn = room }},
		"cancels":       {"CANCEL a " + testID(1), func(s *Server) { s.Budget.PerConn = room }},
		"a full server": {"INCR a", func(s *Server) { s.Budget.Total = room }},
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t, test.narrow)
			c := r.dialTagged()
			r.stall("a", true)
			c.flood(append(times(flood, test.command), "SET b 1")...)
			refused := 0
			for reply := c.receive(); reply != fmt.Sprintf("[%d OK]", flood+1); reply = c.receive() {
				if refused++; !fits(reply, "[… -NOTREADY this connection is full…]") {
					t.Fatalf("got %q", reply)
				}
			}
			r.stall("a", false)
			for range flood - refused {
				if reply := c.receive(); strings.Contains(reply, "NOTREADY") {
					t.Fatalf("got %q", reply)
				}
			}
			if executed := r.get(&r.executed) - 1; executed != flood-refused || refused == 0 {
				t.Errorf("of %d commands, %d were refused and %d executed", flood, refused, executed)
			}
			c.expect("INCR a", "[… …]")
			if executed := r.get(&r.executed) - 2; executed != flood-refused {
				t.Error("a command was refused when the group served again")
			}
		})
	}
}

// The group has a leader and is only slow, so the connection is slowed and nothing is refused.
func TestAFullTaggedConnectionIsOnlySlowedWhileItsGroupServes(t *testing.T) {
	const writes = 5000
	r := start(t, func(s *Server) { s.Budget.PerConn, s.cfg.ElectionTimeout = 64<<10, testTimeout })
	c := r.dialTagged()
	r.stall("a", true)
	c.flood(times(writes, "SET a 1")...)
	r.waitFull(1)
	r.stall("a", false)
	c.want(times(writes, "[… OK]")...)
}

func TestAGroupWithoutALeaderWaitsAtOnce(t *testing.T) {
	r := start(t, func(s *Server) { s.Budget.PerConn, s.cfg.ElectionTimeout = 64<<10, 2*testTimeout })
	r.editMap(func(m *cluster.Map) { m.Groups[cluster.GroupOf(cluster.Slot([]byte("a")), testGroups)].Leader = 0 })
	c := r.dialTagged()
	r.stall("a", true)
	c.flood(append(times(200, "SET a 1"), "MULTI", "INCR a", "EXEC", "GET b")...)
	var replies string
	for !strings.Contains(replies, "[204 nil]") {
		replies += c.receive()
	}
	if !strings.Contains(replies, "[203 -NOTREADY") {
		t.Errorf("the transaction was not refused: %q", replies[len(replies)-300:])
	}
}

// The response's group stops just after its transaction has committed. The other group's read must run twice.
func TestAFetchThatWaitsHoldsUpNoOtherGroupOnATaggedConnection(t *testing.T) {
	r, id, value := start(t), testID(1), strings.Repeat("v", 2*front.MaxGuess)
	other := r.dial()
	other.expectExec("[committed …]", "REQ "+id+" EXEC", "SET a "+value, "GET a")
	other.expect("SET b "+value, "OK")
	c := r.dialTagged()
	r.with(func() { r.stallsFetches = true })
	t.Cleanup(r.resumeFetches)
	c.send("CANCEL a " + id)
	eventually(t, "the response is asked for", func() (asked bool) {
		r.with(func() { asked = len(r.fetches) > 0 })
		return asked
	})
	c.expect("GET b", "[2 "+value+"]")
	r.resumeFetches()
	c.want("[1 [committed 3 7 1 0 [OK " + value + "]]]")
}

// Each response is small, but the two together are not. There is no room, and no time to wait for any.
func TestASmallResponseIsNotGivenUpWhileAnotherIsFetched(t *testing.T) {
	roomy, id, value := start(t), testID(1), strings.Repeat("v", 3000)
	roomy.dial().expectExec("[committed …]", "REQ "+id+" EXEC", "SET a "+value, "GET a")
	r := roomy.startBeside(t, func(s *Server) { s.Budget.Total, s.Budget.MaxWait = 8<<10, 0 })
	r.Budget.All.Add(1 << 20) // as if others held it
	defer r.Budget.All.Add(-1 << 20)
	c := r.dialTagged()
	r.with(func() { r.stallsFetches = true })
	t.Cleanup(r.resumeFetches)
	c.send("CANCEL a " + id)
	eventually(t, "the first response is asked for", func() (asked bool) {
		r.with(func() { asked = len(r.fetches) > 0 })
		return asked
	})
	before := r.commandsRun.load()
	c.send("CANCEL a " + id)
	eventually(t, "the second has found no room", func() (denied bool) {
		r.eachConn(func(c *conn) {
			c.mu.Lock()
			defer c.mu.Unlock()
			denied = r.commandsRun.load() == before+1 && (c.Owed() == 1 || c.Waits().Responses == 1)
		})
		return denied
	})
	r.resumeFetches()
	c.want(times(2, "[… [committed … [OK "+value+"]]]")...)
}

func TestAnExecWhoseWatchWaitsHoldsUpNoOtherGroup(t *testing.T) {
	for _, exec := range []string{"EXEC", "REQ " + testID(1) + " EXEC"} {
		r := start(t)
		c := r.dialTagged()
		r.stall("a", true)
		c.send("WATCH a", "MULTI", "INCR a", exec, "SET b 1")
		c.want("[2 OK]", "[3 QUEUED]", "[4 -NOTREADY a WATCH …]", "[5 OK]")
		r.stall("a", false)
		c.want("[1 OK]")
		c.expect("INCR a", "[6 1]")
	}
}

// An ordinary connection's replies are in order, so a refusal would free nothing.
func TestAnExecWaitsForItsWatchIfTheGroupIsOnlySlowOrTheConnectionOrdinary(t *testing.T) {
	for tagged, timeout := range map[bool]time.Duration{true: 2 * testTimeout, false: time.Nanosecond} {
		r := start(t, func(s *Server) { s.cfg.ElectionTimeout = timeout })
		c, want := r.dial(), "[1]"
		if tagged {
			c, want = r.dialTagged(), "[4 [1]]"
		}
		r.stall("a", true)
		c.send("WATCH a", "MULTI", "INCR a", "EXEC")
		r.waitSubmitted(1)
		time.Sleep(3 * front.RecheckEvery)
		r.stall("a", false)
		c.want("…", "…", "…", want)
	}
}

// keyOf returns a key of the given group.
func keyOf(g cluster.GroupID) string {
	for key := "k"; ; key += "k" {
		if cluster.GroupOf(cluster.Slot([]byte(key)), testGroups) == g {
			return key
		}
	}
}

// Groups 0 and 1 wait, and group 2 serves. With the real limits, this takes seventeen groups.
func TestGroupsThatHoldTwiceAConnectionsRoomHoldUpNoOther(t *testing.T) {
	const room = 900_000 // one value fills it, whatever buffers its call has kept
	r := start(t, func(s *Server) { s.Budget.PerConn, s.cfg.ElectionTimeout = room, 2*testTimeout })
	r.editMap(func(m *cluster.Map) { m.Groups[0].Leader, m.Groups[1].Leader = 0, 0 })
	c, large := r.dialTagged(), " "+millionBytes
	r.with(func() { r.stalled[0], r.stalled[1] = true, true })
	c.flood("SET "+keyOf(0)+large, "SET "+keyOf(1)+large, "SET "+keyOf(2)+large, "INCR "+keyOf(1), "INCR "+keyOf(2))
	c.want("[3 -NOTREADY this connection is full…small…]", "[4 -NOTREADY this connection is full…]", "[5 1]")
	r.with(func() { r.stalled[0], r.stalled[1] = false, false })
	c.want("[… OK]", "[… OK]")
	c.expect("SET "+keyOf(2)+large, "[6 OK]")
}

// holdForOthers counts n bytes as if other connections held them.
func (r *rig) holdForOthers(t *testing.T, n int64) {
	r.Budget.All.Add(n)
	t.Cleanup(func() { r.Budget.All.Add(-n) })
}

// Group 0 waits, and group 2 serves. The node is above the ceiling for commands, or above the highest.
func TestAGroupThatWaitsHoldsUpNoOtherAtTheHardLimit(t *testing.T) {
	const waiting, later = 100, 500
	for _, others := range []int64{front.HardLimit - front.MaxStep/2, 2 * front.HardLimit} {
		r := start(t, func(s *Server) { s.cfg.ElectionTimeout = 2 * testTimeout })
		r.editMap(func(m *cluster.Map) { m.Groups[0].Leader = 0 })
		c := r.dialTagged()
		r.with(func() { r.stalled[0] = true })
		c.send(times(waiting, "INCR "+keyOf(0))...)
		r.waitSubmitted(waiting)
		r.holdForOthers(t, others)
		for i := 1; i <= later; i++ {
			c.expect("INCR "+keyOf(0), "[… -NOTREADY this connection is full…]")
			c.expect("INCR "+keyOf(2), fmt.Sprintf("[… %d]", i))
		}
		r.with(func() { r.stalled[0] = false })
		c.want(times(waiting, "[… …]")...)
		c.expect("GET "+keyOf(0), fmt.Sprintf("[… %d]", waiting))
	}
}

// waitInTurnAtTheHardLimit has group 0 wait, then the node run out of room, and then group 1 take
// the room that is left, and wait too. It returns what c held when the room ran out.
func (r *rig) waitInTurnAtTheHardLimit(t *testing.T, c *client) (held int64) {
	const each = 100
	r.editMap(func(m *cluster.Map) { m.Groups[0].Leader = 0 })
	c.send(times(each/2, "INCR "+keyOf(0))...)
	r.waitSubmitted(each / 2)
	held = r.heldByCalls()
	r.holdForOthers(t, 2*front.HardLimit)
	c.send(times(each, "INCR "+keyOf(1))...)
	eventually(t, "the second group has taken the room", func() bool { return r.heldByCalls() > held+front.SmallRoom-2*front.CallCost })
	r.editMap(func(m *cluster.Map) { m.Groups[1].Leader = 0 })
	return held
}

func (r *rig) heldByCalls() (sum int64) {
	r.eachConn(func(c *conn) {
		c.mu.Lock()
		defer c.mu.Unlock()
		sum += c.Account.Held
	})
	return sum
}

func TestGroupsThatBeginToWaitAtTheHardLimitShareOneSmallRoom(t *testing.T) {
	r := start(t, func(s *Server) { s.cfg.ElectionTimeout = 2 * testTimeout })
	c := r.dialTagged()
	r.with(func() { r.stalled[0], r.stalled[1], r.stalled[2] = true, true, true })
	before := r.waitInTurnAtTheHardLimit(t, c)
	c.send(times(100, "INCR "+keyOf(2))...)
	time.Sleep(3 * front.RecheckEvery)
	if grown := r.heldByCalls() - before; grown > front.SmallRoom+front.MaxPooled {
		t.Errorf("the connection has grown by %d bytes", grown)
	}
}

func TestAConnectionWhoseSmallRoomIsHeldByWaitingGroupsIsStillAnswered(t *testing.T) {
	r := start(t, func(s *Server) { s.cfg.ElectionTimeout = 2 * testTimeout })
	c := r.dialTagged()
	r.with(func() { r.stalled[0], r.stalled[1] = true, true })
	r.waitInTurnAtTheHardLimit(t, c)
	c.send("SET " + keyOf(2) + " 1")
	for reply := ""; !strings.HasPrefix(reply, "[151 "); {
		if reply = c.receive(); !strings.HasPrefix(reply, ">") && !strings.Contains(reply, " -NOTREADY") {
			t.Fatalf("got %s", reply)
		}
	}
	if executed := r.get(&r.executed); executed != 0 {
		t.Errorf("%d commands were executed", executed)
	}
}

// Groups 0 and 1 wait, and group 2 serves. These are the cases in which its write is still held up, or refused.
func TestGroupsThatWaitNeverHoldUpAnother(t *testing.T) {
	const room = 64 << 10
	fill := times(2*room/front.CallCost, "INCR "+keyOf(0))
	for name, test := range map[string]struct {
		timeout time.Duration
		prepare func(*testing.T, *rig, *client)
	}{
		"before an election timeout has passed": {testTimeout, func(_ *testing.T, _ *rig, c *client) { c.send(fill...) }},
		"when a second group begins to wait at the hard limit on memory": {2 * testTimeout, func(t *testing.T, r *rig, c *client) {
			r.waitInTurnAtTheHardLimit(t, c)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			marked := mark.OpenBug(t, "W4", "was held up")
			r := start(t, func(s *Server) { s.Budget.PerConn, s.cfg.ElectionTimeout = room, test.timeout })
			c := r.dialTagged()
			r.with(func() { r.stalled[0], r.stalled[1] = true, true })
			test.prepare(t, r, c)
			c.send("SET " + keyOf(2) + " 1")
			for began := time.Now(); r.get(&r.executed) == 0; time.Sleep(10 * time.Millisecond) {
				if time.Since(began) > time.Second {
					marked.Fatal("the write for a group that serves was held up")
				}
			}
		})
	}
}
