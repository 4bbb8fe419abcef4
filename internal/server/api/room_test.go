package api

import (
	"fmt"
	"io"
	"net"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/front"
	"github.com/tallyhoe/verdict/internal/lab/mark"
)

// Each connection sends one thing that the limits allow, and then neither writes nor reads.
func TestManyStalledConnectionsStayNearTheServersBudget(t *testing.T) {
	mark.Large(t)
	const total, conns, slack = 16 << 20, 64, 1 << 20
	id, value := testID(1), strings.Repeat("v", 1_000_000)
	mset := encode("MSET" + strings.Repeat(" a "+value, 4))
	for name, wire := range map[string][]byte{
		"a command that is not complete": mset[:len(mset)-10],
		"a MULTI without EXEC":           encode(append([]string{"MULTI"}, times(4, "SET a "+value)...)...),
		"MGET":                           encode(times(3, "MGET a a a a")...),
		"FATE":                           encode("FATE a TERM 7" + strings.Repeat(" "+id, 2000)),
		"COMMAND INFO":                   encode("COMMAND INFO" + strings.Repeat(" client", 10_000)),
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t, func(s *Server) { s.Budget.Total = total })
			other := r.dial()
			other.expect("SET a "+value, "OK")
			other.expectExec("[committed …]", "REQ "+id+" EXEC", times(21, "INCR a")...)

			before := liveMemory()
			for range conns {
				go r.dial().Write(wire)
			}
			for range 20 {
				time.Sleep(100 * time.Millisecond)
				if grown := liveMemory() - before; grown > 2*total+conns*slack {
					t.Fatalf("with a budget of %d MiB, %d connections hold %d MiB", total>>20, conns, grown>>20)
				}
			}
			other.expect("SET seat ann", "OK")
		})
	}
}

// dialUnbuffered connects without a socket, so that the kernel holds nothing for either side.
func (r *rig) dialUnbuffered() *client {
	near, far := net.Pipe()
	r.open(far, 0)
	r.t.Cleanup(func() { near.Close() })
	near.SetDeadline(time.Now().Add(testTimeout))
	return &client{Conn: near, t: r.t}
}

var (
	millionBytes = strings.Repeat("v", 1_000_000)
	largeMSet    = encode("MSET" + strings.Repeat(" a "+millionBytes, 4))
)

// hoards prepares what a connection can send to hold much, if it then neither writes nor reads.
func hoards(c *client) map[string][]byte {
	id := testID(1)
	c.expect("SET a "+millionBytes, "OK")
	c.expectExec("[committed …]", "REQ "+id+" EXEC", times(21, "INCR a")...)
	return map[string][]byte{
		"a command that is not complete": largeMSet[:len(largeMSet)-10],
		"a MULTI without EXEC":           encode(append([]string{"MULTI"}, times(4, "SET a "+millionBytes)...)...),
		"MGET":                           encode(times(3, "MGET a a a a")...),
		"FATE":                           encode("FATE a TERM 7" + strings.Repeat(" "+id, 2000)),
		"COMMAND INFO":                   encode("COMMAND INFO" + strings.Repeat(" client", 10_000)),
	}
}

func (c *client) expectSmallCommandsToGoOn() {
	c.t.Helper()
	value := strings.Repeat("s", 3500)
	c.expect("SET seat "+value, "OK")
	c.expect("GET seat", value)
	c.expectExec("[OK 2]", "EXEC", "SET n 1", "INCR n")
	c.expect("FATE b TERM 7 "+testID(2), "[[open]]")
	c.flood(times(200, "EXISTS seat")...)
	c.want(times(200, "1")...)
}

// With the real budget. Every connection tries one of the five ways, and would hold 4 MB or more.
func TestThirtyThousandStalledConnectionsStayBelowTheHardLimit(t *testing.T) {
	mark.Large(t)
	const conns = 30_000
	// Besides what is counted, a connection may have two goroutines here, and its client a third.
	const bound = front.HardLimit + conns*(front.SmallShare+32<<10)
	r := start(t)
	other := r.dial()
	var wires [][]byte
	for _, wire := range hoards(other) {
		wires = append(wires, wire)
	}
	var done atomic.Bool
	defer done.Store(true)
	go func() { // a watchdog, since without the limit this takes 120 GB
		for m := new(runtime.MemStats); !done.Load(); time.Sleep(50 * time.Millisecond) {
			if runtime.ReadMemStats(m); m.HeapAlloc > 6<<30 {
				fmt.Println("FAIL: the connections hold over 6 GiB")
				os.Exit(1)
			}
		}
	}()
	before := liveMemory()
	for i := range conns {
		go r.dialUnbuffered().Write(wires[i%len(wires)])
	}
	var most, counted int64
	for began := time.Now(); time.Since(began) < 2*r.Budget.MaxWait; time.Sleep(time.Second) {
		other.expectSmallCommandsToGoOn()
		most, counted = max(most, liveMemory()-before), max(counted, r.Budget.All.Load())
	}
	t.Logf("the connections held %d MiB at most, of which %d were counted", most>>20, counted>>20)
	if most > bound || counted > front.HardLimit+conns*front.SmallShare {
		t.Errorf("the bound is %d MiB", bound>>20)
	}
}

func TestStalledConnectionsAreClosedOnlyWhenTheirRoomIsNeeded(t *testing.T) {
	const total, conns = 16 << 20, 32
	for name := range hoards(start(t).dial()) {
		t.Run(name, func(t *testing.T) {
			if name == "COMMAND INFO" {
				heavy(t)
			}
			r := start(t, func(s *Server) {
				s.Budget.Total, s.Budget.StallAfter, s.Budget.MaxWait = total, 100*time.Millisecond, 150*time.Millisecond
			})
			other := r.dial()
			wire := hoards(other)[name]
			other.Close()
			idle := r.dial()
			idle.expect("WATCH b", "OK")
			dialled := int64(1)
			stall := func() {
				dialled++
				c := r.dialUnbuffered()
				go c.Write(wire)
			}
			eventually(t, "one connection is left", func() bool { return r.Budget.Conns.Load() == 1 })
			stall()
			time.Sleep(5 * r.Budget.StallAfter)
			if n := r.Budget.Conns.Load(); n != 2 {
				t.Fatalf("with room to spare, %d connections of 2 are left", n)
			}

			for range conns {
				stall()
			}
			eventually(t, "a stalled connection is closed", func() bool {
				stall() // so that one always lacks room
				time.Sleep(20 * time.Millisecond)
				if all := r.Budget.All.Load(); all > 2*total+dialled*front.SmallShare {
					t.Fatalf("%d MiB are held", all>>20)
				}
				return r.Budget.Conns.Load() < dialled
			})
			idle.expectExec("[1]", "EXEC", "INCR b")
			eventually(t, "a large command has room", func() bool {
				c := r.dial() // a new one each time, since on a busy machine the test itself can stall
				defer c.Close()
				c.Write(largeMSet)
				reply := make([]byte, 3)
				io.ReadFull(c, reply)
				return string(reply) == "+OK"
			})
		})
	}
}

// Two clients take all the room. One sends its command a byte at a time, and the other reads its reply slowly.
func TestAClientThatMakesProgressIsNotClosedAtTheHardLimit(t *testing.T) {
	t.Parallel()
	r := start(t, func(s *Server) {
		s.Budget.Total, s.Budget.StallAfter, s.Budget.MaxWait = 5<<20, 2*time.Second, 3*time.Second
	})
	other := r.dial()
	other.expect("SET a "+millionBytes, "OK")
	eventually(t, "its buffer is given back", func() bool { return r.Budget.All.Load() < 1<<20 })
	reader, sender := r.dialUnbuffered(), r.dialUnbuffered()
	// The sender comes first. With room to spare, the reader could get a larger buffer that another test left in the pool.
	unsent := largeMSet[len(largeMSet)-5000:]
	_, err := sender.Write(largeMSet[:len(largeMSet)-len(unsent)])
	must(t, err)
	reader.send("MGET a a a")
	eventually(t, "the reply is encoded", func() bool { return r.Budget.Held.Load() > 3_000_000 && r.calls() == 0 })

	var hurry atomic.Bool
	var slow sync.WaitGroup
	slow.Go(func() {
		for ; !hurry.Load() && len(unsent) > 1; time.Sleep(20 * time.Millisecond) {
			sender.Write(unsent[:1])
			unsent = unsent[1:]
			piece := make([]byte, 4<<10)
			n, _ := reader.Read(piece)
			reader.in = append(reader.in, piece[:n]...)
		}
	})
	other.expect("MULTI", "OK")
	other.flood("SET {b}1 "+millionBytes+" PX 1000", "SET {b}2 x", "EXEC", "PING")
	other.want("-NOTREADY this node has no room…", "QUEUED", "-EXECABORT …", "PONG")
	other.expect("EXISTS {b}1 {b}2", "0")
	other.expectSmallCommandsToGoOn()
	hurry.Store(true)
	slow.Wait()

	reader.want(fmt.Sprint(times(3, millionBytes)))
	_, err = sender.Write(unsent)
	must(t, err)
	sender.want("OK")
}

// Together they need ten times the budget, and none stalls.
func TestManyLargeCommandsTakeTurnsAtTheHardLimit(t *testing.T) {
	const total, conns = 32 << 20, 40
	r := start(t, func(s *Server) {
		s.Budget.Total, s.Budget.StallAfter, s.Budget.MaxWait = total, testTimeout, testTimeout
	})
	var clients []*client
	for range conns {
		c := r.dial()
		clients = append(clients, c)
		go c.Write(largeMSet)
	}
	for _, c := range clients {
		c.want("OK")
	}
	for _, c := range clients {
		c.send("MGET a a a a")
	}
	var reading sync.WaitGroup
	for _, c := range clients {
		reading.Go(func() {
			if n, err := io.CopyN(io.Discard, c, 4*int64(len(millionBytes))); err != nil {
				t.Errorf("got %d bytes: %v", n, err)
			}
		})
	}
	reading.Wait()
}
