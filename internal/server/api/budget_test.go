package api

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/front"
	"github.com/tallyhoe/verdict/internal/model/command"
)

func TestOneConnectionHoldsASaleOfPendingWrites(t *testing.T) {
	const holds = 25_000
	r := start(t)
	r.stall("a", true)
	c := r.dialTagged()
	c.send(times(holds, "REQ "+testID(1)+" FAILFAST SET a "+strings.Repeat("x", 400)+" NX PX 60000")...)
	c.expect("GET b", fmt.Sprintf("[%d nil]", holds+1))
}

func TestAFullConnectionIsSlowedAndNotClosed(t *testing.T) {
	const budget, writes = 64 << 10, 5000
	r := start(t, func(s *Server) { s.Budget.PerConn = budget })
	r.stall("a", true)
	c := r.dial()
	c.flood(times(writes, "INCR a")...)
	r.waitFull(1)
	if n := r.get(&r.submitted); n > budget/front.CallCost {
		t.Errorf("%d requests were submitted", n)
	}
	r.stall("a", false)
	for i := range writes {
		c.want(fmt.Sprint(i + 1))
	}
}

func TestAConnectionIsNotReadFarAheadOfItsSlotsOrder(t *testing.T) {
	for _, test := range []struct {
		commands []string
		most     int
	}{
		{[]string{"INCR a", "GET a", "INCR e", "GET e"}, front.MaxBacklog/front.CallCost + 2},
		{[]string{"INCR a", "FATE a TERM 1 " + testID(1), "INCR e", "FATE e TERM 1 " + testID(1)}, 2 * 64},
	} {
		r := start(t)
		r.stall("a", true)
		c := r.dial()
		c.flood(slices.Repeat(test.commands, 5000)...)
		eventually(t, "the backlog is full", func() (full bool) {
			r.eachConn(func(c *conn) { c.mu.Lock(); full = c.Waits().Turn; c.mu.Unlock() })
			return full
		})
		stopped := make(chan error)
		go func() { stopped <- r.Shutdown(t.Context()) }()
		eventually(t, "the server is stopping", r.Stopping.Load)
		started := r.calls()
		if started > test.most {
			t.Errorf("%d commands were started", started)
		}
		r.stall("a", false)
		for i := range started {
			c.want([]string{fmt.Sprint(i/4 + 1), "…"}[i%2])
		}
		if err := <-stopped; err != nil || r.get(&r.executed) != started {
			t.Errorf("%d commands ran and %d were answered; Shutdown said %v", r.get(&r.executed), started, err)
		}
	}
}

func TestAFullServerStillServesEveryConnection(t *testing.T) {
	const total, hogs = 256 << 10, 4
	r := start(t, func(s *Server) { s.Budget.Total = total })
	r.stall("a", true)
	c := r.dial()
	for range hogs {
		r.dial().flood(times(5000, "INCR a")...)
	}
	r.waitFull(hogs)
	if held := r.Budget.Held.Load(); held > hogs*total+total/2 {
		t.Errorf("%d bytes are held", held)
	}
	c.flood(times(1000, "INCR b")...)
	c.want(append(times(999, "…"), "1000")...)
}

// waitsForClient reports whether a connection's reader waits, and its oldest command
// is a read that will not run again until the client takes a reply.
func (r *rig) waitsForClient() (waits bool) {
	r.eachConn(func(c *conn) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.ReaderWaits && c.Waits().Large {
			waits = true
		}
	})
	return waits
}

// The small values first make the connection guess low.
func TestAClientThatDoesNotReadCannotPileUpLargeValues(t *testing.T) {
	heavy(t)
	for _, dial := range []func(*rig) *client{(*rig).dial, (*rig).dialTagged} {
		const gets = 2000
		r, value := start(t), strings.Repeat("x", command.MaxValue)
		other := r.dial()
		other.expect("SET a "+value, "OK")
		c := dial(r)
		c.send(slices.Concat(times(gets, "GET b"), times(gets, "GET a"))...)
		eventually(t, "a large value is read", func() bool { return r.get(&r.itemBytes) > len(value) })
		for i := range 100 { // each wakes the reader, though the writer is stuck
			c.send("INCR c")
			eventually(t, "the server has read all that it will", func() bool {
				return other.do("GET c") == fmt.Sprint(i+1) || r.full() == 1 || r.waitsForClient()
			})
		}
		const inSockets = 32 << 20
		if n := r.get(&r.itemBytes); n > inSockets {
			t.Fatalf("the backend was made to copy %d MiB", n>>20)
		}
		for large := 0; large < 2*inSockets/len(value); {
			if strings.Contains(c.receive(), value) {
				large++
			}
		}
	}
}

// The first GET makes the connection guess high, so that 40 kB of commands make its reader wait.
// The client has written them all, and so needs no reply to be made before it reads.
func TestAClientThatHasWrittenEverythingCannotPileUpLargeValuesWhileTheReaderWaits(t *testing.T) {
	heavy(t)
	const gets, inSockets = 2000, 32 << 20
	for name, test := range map[string]struct {
		dial     func(*rig) *client
		commands []string
	}{
		"for the account":   {(*rig).dialTagged, times(gets, "GET a")},
		"for the backlog":   {(*rig).dial, times(gets, "GET a")},
		"for earlier calls": {(*rig).dial, append(times(100, "GET a"), "DBSIZE ALL")},
	} {
		t.Run(name, func(t *testing.T) {
			r, value := start(t), strings.Repeat("x", command.MaxValue)
			c := test.dial(r)
			c.do("SET a " + value)
			c.do("GET a")
			c.send(test.commands...)
			eventually(t, "the reader waits, and the next read waits for the client", r.waitsForClient)
			if n := r.get(&r.itemBytes); n > inSockets {
				t.Fatalf("the backend was made to copy %d MiB", n>>20)
			}
			for range 2 * inSockets / len(value) {
				if reply := c.receive(); !strings.Contains(reply, value) {
					t.Fatalf("got %.200q", reply)
				}
			}
		})
	}
}

func liveMemory() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC() // the second empties the pools
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc + m.StackInuse)
}

func TestIdleConnectionsShrink(t *testing.T) {
	heavy(t)
	const conns = 200
	r := start(t)
	r.dial().expect("SET a "+strings.Repeat("x", 1000), "OK")
	before := liveMemory()
	for range conns {
		c := r.dial()
		c.send(times(200, "EXISTS a {a}"+strings.Repeat("k", 500))...)
		c.want(times(200, "1")...)
		c.in = nil
	}
	var each int64
	eventually(t, "each takes at most 32 KB", func() bool {
		each = (liveMemory() - before) / conns
		return each <= 32_000
	})
}
