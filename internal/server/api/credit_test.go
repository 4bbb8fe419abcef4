package api

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/front"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/flow"
	"github.com/tallyhoe/verdict/internal/network/resp"
)

// smallTrust is the allowance of a lone connection, and a quarter of the node's total: 100 reads, or 25 small writes.
const smallTrust = 100

// startNarrow returns a rig that grants little, and for which a group waits only if it has no leader.
func startNarrow(t *testing.T) *rig {
	return start(t, func(s *Server) { s.Gate.SetUp(smallTrust); s.cfg.ElectionTimeout = 2 * testTimeout })
}

func (r *rig) dialWithCredit() *client {
	c := r.dial()
	c.do("HELLO 3")
	c.expect("CLIENT SETINFO CREDIT yes", "OK")
	c.expect("CLIENT TAGGED", "OK")
	return c
}

func TestAResendIsCreditedOnlyIfItsClientKeepsTheCredit(t *testing.T) {
	t.Parallel()
	for keeps, dial := range map[bool]func(*rig) *client{true: (*rig).dialWithCredit, false: (*rig).dialTagged} {
		r := start(t)
		r.stall("k", true)
		dial(r).send("REQ " + testID(1) + " SET k v")
		r.waitSubmitted(1)
		var credited []bool
		r.with(func() {
			for _, lane := range r.lanes {
				for _, w := range lane {
					credited = append(credited, w.Credited)
				}
			}
		})
		if len(credited) != 1 || credited[0] != keeps {
			t.Errorf("the client keeps it: %v; credited: %v", keeps, credited)
		}
	}
}

// waitUnread waits until so many connections have input that is left for lack of credit.
func (r *rig) waitUnread(conns int) {
	r.t.Helper()
	eventually(r.t, "the server stops reading", func() bool {
		n := 0
		r.eachConn(func(c *conn) {
			c.mu.Lock()
			defer c.mu.Unlock()
			if c.ReaderWaits && c.Waits().Credit {
				n++
			}
		})
		return n == conns
	})
}

// receiveTagged returns the next n replies by their tags, and skips pushes.
func (c *client) receiveTagged(n int) map[int]string {
	c.t.Helper()
	replies := map[int]string{}
	for len(replies) < n {
		line := c.receive()
		if strings.HasPrefix(line, ">") {
			continue
		}
		number, reply, _ := strings.Cut(line[1:len(line)-1], " ")
		tag, err := strconv.Atoi(number)
		if _, seen := replies[tag]; err != nil || seen {
			c.t.Fatalf("got %q, which has no tag of its own", line)
		}
		replies[tag] = reply
	}
	return replies
}

func (c *client) wantTagged(n int, want string) {
	c.t.Helper()
	for tag, reply := range c.receiveTagged(n) {
		if !fits(reply, want) {
			c.t.Fatalf("command %d got %q, want %q", tag, reply, want)
		}
	}
}

func TestAClientThatKeepsItsCreditIsToldItsGrant(t *testing.T) {
	c := startNarrow(t).dialWithCredit()
	c.send("SET a 1")
	c.want(fmt.Sprintf(">[credit %d %d %d 0 0 0]", smallTrust/(testGroups/2), flow.Initial().Span.Milliseconds(), smallTrust), "[1 OK]")
}

func TestABusyNodeIsNotGivenMore(t *testing.T) {
	const writes = 5000
	for _, dial := range []func(*rig) *client{(*rig).dial, (*rig).dialTagged} {
		r := startNarrow(t)
		c := dial(r)
		r.stall("a", true)
		c.flood(times(writes, "INCR a")...)
		r.waitUnread(1)
		r.dial().expect("SET b 1", "OK")
		if n := r.get(&r.submitted) - 1; n != smallTrust/flow.WriteCost(1, 0) {
			t.Errorf("%d writes were submitted", n)
		}
		r.stall("a", false)
		for range writes {
			if reply := c.receive(); strings.Contains(reply, "-") {
				t.Fatalf("got %q", reply)
			}
		}
		r.dial().expect("GET a", strconv.Itoa(writes))
		if r.Flow().Paused == 0 {
			t.Error("the pause was not counted")
		}
	}
}

func TestTheNodesTotalHoldsWhateverAClientClaims(t *testing.T) {
	const sent, total = 2000, 4 * smallTrust
	for name, test := range map[string]struct {
		command, refusal string
		taken            int
	}{
		"reads":    {"GET a", "-REFUSED this node is overloaded…", total},
		"FAILFAST": {"REQ " + testID(1) + " FAILFAST SET a 1", "[not-applied overloaded 20]", total / 4},
		"writes":   {"SET a 1", "", total / 4},
	} {
		t.Run(name, func(t *testing.T) {
			r := startNarrow(t)
			c := r.dialWithCredit()
			r.stall("a", true)
			c.flood(times(sent, test.command)...)
			if test.refusal == "" {
				r.waitUnread(1)
			} else {
				c.wantTagged(sent-test.taken, test.refusal)
			}
			r.waitSubmitted(test.taken)
			if n := r.get(&r.submitted); n != test.taken {
				t.Errorf("%d were submitted", n)
			}

			calm := r.dialWithCredit()
			calm.send(times(total/4, "GET b")...)
			calm.wantTagged(total/4, "nil")
		})
	}
}

func TestFailFastWritesAreReadHoweverBusyTheNodeIs(t *testing.T) {
	const writes, taken = 1000, smallTrust
	r := startNarrow(t)
	c := r.dial()
	r.stall("a", true)
	c.flood(times(writes, "REQ "+testID(1)+" FAILFAST SET a 1")...)
	eventually(t, "all are read", func() bool { return r.calls() == writes })
	r.stall("a", false)
	c.want(times(taken, "[committed …]")...)
	c.want(times(writes-taken, "[not-applied overloaded 20]")...)
}

func TestAQuestionIsTakenThoughTheTotalIsSpent(t *testing.T) {
	r := startNarrow(t)
	c := r.dialWithCredit()
	r.stall("a", true)
	c.send(times(smallTrust, "SET a 1")...)
	c.send("FATE b TERM 1 " + testID(1))
	c.wantTagged(1, "[[not-applied term-closed 0]]")
}

// The group loses its leader when the connection's credit is already spent on it.
func TestWritesThatWaitForALeaderAreAllReadAndHoldUpNoOtherGroup(t *testing.T) {
	const writes = 20_000
	r := startNarrow(t)
	c := r.dialTagged()
	r.stall("a", true)
	c.flood(append(times(writes, "INCR a"), "SET b 1")...)
	r.waitUnread(1)
	r.editMap(func(m *cluster.Map) { m.Groups[cluster.GroupOf(cluster.Slot([]byte("a")), testGroups)].Leader = 0 })
	if got := c.receiveTagged(1); got[writes+1] != "OK" || r.get(&r.submitted) != writes+1 {
		t.Fatalf("got %v, after %d were submitted", got, r.get(&r.submitted))
	}
	r.stall("a", false)
	for tag, reply := range c.receiveTagged(writes) {
		if reply != strconv.Itoa(tag) {
			t.Fatalf("command %d got %q", tag, reply)
		}
	}
}

// A group is far too slow. The other connection is as late, but resends nothing.
func TestOnlyAConnectionThatResendsIsShed(t *testing.T) {
	const writes = 2000
	for name, dial := range map[string]func(*rig) *client{"ordinary": (*rig).dial, "tagged": (*rig).dialTagged} {
		t.Run(name, func(t *testing.T) {
			r := startNarrow(t)
			storm, bulk := dial(r), dial(r)
			r.stall("a", true)
			resent, distinct := []string{"REQ " + testID(0) + " FAILFAST SET b 1"}, []string(nil)
			for i := range writes {
				resent = append(resent, "REQ "+testID(1+i/4)+" INCR {a}storm")
				distinct = append(distinct, "REQ "+testID(writes+i)+" INCR {a}bulk")
			}
			storm.flood(resent...)
			bulk.flood(distinct...)
			eventually(t, "the backlog is shed", func() bool { return r.Flow().Shed > writes/2 })
			r.stall("a", false)

			refused := 0
			for range len(resent) {
				if strings.Contains(storm.receive(), "-NOTREADY this node is overloaded") {
					refused++
				}
			}
			for range writes {
				if reply := bulk.receive(); !strings.Contains(reply, "committed") {
					t.Fatalf("a write that was sent once got %q", reply)
				}
			}
			if executed := r.get(&r.executed); refused < writes/2 || executed != len(resent)+writes-refused {
				t.Errorf("%d were refused, and %d executed", refused, executed)
			}
			storm.expect("REQ "+testID(3*writes)+" SET {a}new 1", "[…committed …]")
		})
	}
}

// Other clients hold all the room that they may, and two groups wait.
func TestAClientThatKeepsItsCreditHasRoomAtTheHardLimit(t *testing.T) {
	r := start(t, func(s *Server) { s.cfg.ElectionTimeout, s.Budget.MaxWait = 2*testTimeout, 2*testTimeout })
	c, other := r.dialWithCredit(), r.dial()
	r.holdForOthers(t, r.Budget.Bytes(front.ForAnswers))
	large := " FAILFAST SET " + keyOf(2) + " " + strings.Repeat("v", 20_000)
	other.send("REQ " + testID(1) + large)
	r.waitFull(1)

	r.with(func() { r.stalled[0], r.stalled[1] = true, true })
	c.send(times(1000, "INCR "+keyOf(0))...)
	c.send(times(1000, "INCR "+keyOf(1))...)
	c.send("REQ " + testID(2) + large)
	c.SetReadDeadline(time.Now().Add(testTimeout / 2))
	c.wantTagged(1, "[committed …]")
}

func TestOneClientIsToldOfTheOverloadThatAnotherHasProved(t *testing.T) {
	r := start(t)
	teller, other := r.dialWithCredit(), r.dialWithCredit()
	surge, overloaded := flow.Demand{Served: 1000, Offered: 3000, Backlog: time.Hour}, false
	eventually(t, "the node reports an overload", func() bool {
		teller.send("CLIENT SETINFO DEMAND nonsense")
		_, err := teller.Write(resp.AppendBulks(nil, []string{"CLIENT", "SETINFO", "DEMAND", surge.String()}))
		must(t, err)
		teller.wantTagged(2, "OK")
		other.send("SET a 1")
		for line := other.receive(); strings.HasPrefix(line, ">"); line = other.receive() {
			overloaded = overloaded || fits(line, ">[credit … 1]")
		}
		return overloaded
	})
}

// A claimant has enough connections for its word to count, at a node of its own.
type claimant struct {
	r                      *rig
	conns                  []*client
	overloaded, bottleneck bool // the node has believed it
}

func newClaimant(t *testing.T, user string) *claimant {
	r, _, _ := startWithUsers(t)
	u := &claimant{r: r}
	for range 8 {
		c := r.dial()
		c.do("HELLO 3 AUTH " + user + " " + user)
		c.expect("CLIENT SETINFO CREDIT yes", "OK")
		c.expect("CLIENT TAGGED", "OK")
		u.conns = append(u.conns, c)
	}
	return u
}

func (u *claimant) claim() {
	surge := flow.Demand{Served: 1000, Offered: 3000, Backlog: time.Hour}
	for _, c := range u.conns {
		for _, words := range [][]string{{"CLIENT", "SETINFO", "DEMAND", surge.String()}, {"CLIENT", "SETINFO", "BACKLOG", "3600000"}, {"GET", "a"}} {
			_, err := c.Write(resp.AppendBulks(nil, words))
			must(u.r.t, err)
			for line := c.receive(); strings.HasPrefix(line, ">"); line = c.receive() {
				u.overloaded = u.overloaded || fits(line, ">[credit … 1]")
			}
		}
	}
	u.bottleneck = u.bottleneck || u.r.Bottleneck()
}

func TestAReaderCanNeitherClaimAnOverloadNorMoveALeader(t *testing.T) {
	reader, admin := newClaimant(t, "bob"), newClaimant(t, "ann")
	eventually(t, "the admin is believed", func() bool {
		reader.claim()
		admin.claim()
		return admin.overloaded && admin.bottleneck
	})
	reader.claim()
	if reader.overloaded || reader.bottleneck {
		t.Errorf("on a reader's word, the node is overloaded: %v, and a bottleneck: %v", reader.overloaded, reader.bottleneck)
	}
}
