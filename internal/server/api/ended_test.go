package api

import (
	"net"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/network/connlimit"
)

// distinct ends a write with a number. One that repeats that of a connection which was given up after a second would be refused as its copy.
func distinct(write string, n int) string { return write + strconv.Itoa(n) }

// Clients hang up while their group waits. The operator must still get in, to run recover.
func TestClientsThatHaveHungUpKeepNoOperatorOut(t *testing.T) {
	const files, hangUps = 100, 50 // the limit as the server reads it at its start
	var real syscall.Rlimit
	must(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &real))
	must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: files, Max: real.Max}))
	r := start(t, func(*Server) { must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &real)) })
	r.stall("a", true)
	for i := range hangUps {
		c := r.dial()
		c.send(distinct("SET a ", i))
		r.waitSubmitted(i + 1)
		c.Close()
	}
	time.Sleep(7 * time.Second)
	r.dial().expect("PING", "PONG")
}

// The client is still there, and reads. Its group is back after six seconds.
func TestAWriteAtTheEndOfTheInputIsAnsweredAfterAWait(t *testing.T) {
	for name, end := range map[string]func(*client){
		"QUIT":       func(c *client) { c.send("QUIT") },
		"half close": func(c *client) { must(c.t, c.Conn.(*net.TCPConn).CloseWrite()) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := start(t)
			r.stall("a", true)
			c := r.dial()
			c.send("SET a 1")
			end(c)
			r.waitSubmitted(1)
			time.Sleep(6 * time.Second)
			r.stall("a", false)
			eventually(t, "the write is executed", func() bool { return r.get(&r.executed) == 1 })
			c.want("OK")
			c.Close()
		})
	}
}

func (r *rig) waitEnded(n int) {
	r.t.Helper()
	eventually(r.t, "the server has seen the clients' ends", func() bool {
		r.places.mu.Lock()
		defer r.places.mu.Unlock()
		return r.places.ended.Len() == n
	})
}

// halfClose sends commands on a new connection, and then closes the client's half.
func (r *rig) halfClose(commands ...string) *client {
	c := r.dial()
	c.send(commands...)
	must(r.t, c.Conn.(*net.TCPConn).CloseWrite())
	return c
}

func TestTheOldestEndedConnectionGivesUpItsPlaceAndRunsNothingMore(t *testing.T) {
	const files = 64
	for name, commands := range map[string][]string{
		"later writes wait for the slot": {"SET a 1", "GET a", "SET a 2", "GET a", "SET a 3"},
		"the reader waits":               {"SET a 1", "DBSIZE ALL", "SET a 2", "SET b 2"},
	} {
		t.Run(name, func(t *testing.T) {
			if name == "the reader waits" && runtime.GOOS != "linux" {
				t.Skip("only Linux tells of a hang-up behind unread input")
			}
			r := start(t, func(s *Server) { s.shareFiles(files) })
			r.stall("a", true)
			oldest := r.halfClose(commands...)
			r.waitEnded(1)
			var others []*client
			for len(others) < connlimit.Share(files).Clients-1 {
				others = append(others, r.halfClose("GET a"))
				r.waitEnded(1 + len(others))
			}

			newcomer := r.dial()
			newcomer.expect("PING", "PONG")
			oldest.want(hungUp)
			eventually(t, "its calls have ended", func() bool { return r.calls() == len(others) })
			r.stall("a", false)
			for _, c := range others {
				c.want("nil", hungUp)
			}
			newcomer.expect("GET a", "nil")
			newcomer.expect("GET b", "nil")
		})
	}
}

func TestEndedConnectionsAreGivenUpWhenMemoryIsShort(t *testing.T) {
	const hangUps, room = 100, 1 << 20
	r := start(t, func(s *Server) { s.Budget.Total = room })
	r.stall("a", true)
	var clients []*client
	for i := range hangUps {
		clients = append(clients, r.halfClose(distinct("INCRBY a ", i)))
		r.waitSubmitted(i + 1)
	}
	eventually(t, "their memory is freed", func() bool { return r.calls() <= room/endedCost })
	clients[0].want(hungUp)

	r.stall("a", false)
	if reply := clients[hangUps-1].receive(); reply == hungUp || reply[0] == '-' {
		t.Errorf("the newest got %s", reply)
	}
}

// Each reader waits for its write, and so keeps the buffer in which that came.
// The buffers reach the hard limit while the writes alone are still within the budget.
func TestEndedConnectionsAreGivenUpWhenTheirInputFillsMemory(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells of a hang-up behind unread input")
	}
	const hangUps, room = 12, 4 << 20
	r := start(t, func(s *Server) { s.Budget.Total = room })
	r.stall("a", true)
	for i := range hangUps {
		r.halfClose(distinct("SET a "+strings.Repeat("x", 200<<10), i), "DBSIZE ALL")
		r.waitSubmitted(i + 1)
	}
	eventually(t, "their memory is freed", func() bool { return r.Budget.All.Load() <= room })
}

// The server closes the socket when a reply cannot be sent. The reader waits, and can no longer ask the kernel.
func TestAConnectionThatBreaksWhileItsReaderWaitsHasEnded(t *testing.T) {
	r := start(t)
	r.stall("a", true)
	r.stall("b", true)
	c := r.dial()
	c.send("SET b 1", "SET a 1", "DBSIZE ALL")
	r.waitSubmitted(2)
	must(t, c.Conn.(*net.TCPConn).SetLinger(0))
	c.Close()
	r.stall("b", false)
	r.waitEnded(1)
}
