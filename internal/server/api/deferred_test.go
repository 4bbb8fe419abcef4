package api

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// deferred counts the commands that have been read, and wait for credit.
func (r *rig) deferred() (n int) {
	r.eachConn(func(c *conn) {
		c.mu.Lock()
		defer c.mu.Unlock()
		n += c.Waits().Deferred
	})
	return n
}

func TestAConfirmPassesHoldsButNoneOfItsSlot(t *testing.T) {
	t.Parallel()
	for name, proxy := range map[string]bool{"at a node": false, "at a proxy": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const holds = 3000
			r := start(t, func(s *Server) { s.Gate.SetUp(smallTrust); s.cfg.Proxy, s.cfg.Timeout = proxy, testTimeout })
			c, other := r.dial(), r.dial()
			c.script(`
				MSET {b}1 ann {b}2 bob -> OK
				DELIFEQ {b}1 nobody -> 0`)
			r.stall("a", true)
			c.flood(slices.Concat(times(holds, "INCR a"), []string{
				"DELIFEQ {b}1 ann", "SET {b}2 eve", "DELIFEQ {b}2 eve", "GET {b}2", fmt.Sprint("DELIFEQ a ", holds),
			})...)
			eventually(t, "all are read", func() bool { return r.calls() == holds+5 })
			eventually(t, "the first release has run", func() bool { return other.do("GET {b}1") == "nil" })
			other.expect("GET {b}2", "bob")
			r.stall("a", false)
			for i := range holds {
				c.want(fmt.Sprint(i + 1))
			}
			c.want("1", "OK", "1", "nil", "1")
		})
	}
}

func TestAFloodOfConfirmsGetsNoMoreCredit(t *testing.T) {
	t.Parallel()
	const sent = 1000
	r := startNarrow(t)
	r.stall("a", true)
	c := r.dial()
	c.flood(times(sent, "DELIFEQ a ann")...)
	eventually(t, "all are read", func() bool { return r.calls() == sent })
	if n := r.get(&r.submitted); n > smallTrust {
		t.Errorf("%d were submitted", n)
	}
	r.stall("a", false)
	c.want(times(sent, "0")...)
}

func TestACaughtWriteIsFoundBehindOtherGroupsCommands(t *testing.T) {
	t.Parallel()
	const reads = 7000 // more than the credit that a long election timeout brings
	r := startNarrow(t)
	c := r.dialTagged()
	r.stall("a", true)
	c.flood(slices.Concat([]string{"REQ " + testID(1) + " INCR a"}, times(reads, "GET a"), []string{"REQ " + testID(2) + " INCR b"})...)
	r.waitUnread(1)
	var caughtBy uint64
	r.with(func() {
		r.override = func(w *request.Request) { caughtBy, w.Refused, w.Outcome = max(caughtBy, w.CaughtBy), true, cutOff }
	})

	m := *testMap()
	m.Groups[cluster.GroupOf(cluster.Slot([]byte("b")), testGroups)].Term++
	m.Settings.ElectionTimeout = 3 * time.Second
	r.Adopt(&m)
	if first := c.receiveTagged(1); first[reads+2] == "" || r.deferred() == 0 {
		t.Errorf("the first reply is %v, and %d commands wait", first, r.deferred())
	}
	r.with(func() {
		if caughtBy != testTerm+1 {
			t.Errorf("it is caught by term %d", caughtBy)
		}
	})
	r.stall("a", false)
	c.receiveTagged(reads + 1)
}
