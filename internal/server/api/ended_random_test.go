package api

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"testing"
)

// Clients send pipelines of all sorts and hang up, while their group comes and goes and places are short.
// Each appends 0, 1, 2… to a key of its own. What has taken effect in the end must be a start of that.
func TestConnectionsThatAreGivenUpLeaveNothingBehindAndKeepTheirOrder(t *testing.T) {
	const senders, each = 4, 100
	r := start(t, func(s *Server) { s.shareFiles(32) })
	between := []string{"GET %s", "DBSIZE ALL", "PING", "FATE %s TERM 1 " + testID(1), "WATCH %s", "MGET %s %[1]s"}
	var wg sync.WaitGroup
	for sender := range senders {
		wg.Go(func() {
			for i := range each {
				key := fmt.Sprintf("{a}%d.%d", sender, i)
				var commands []string
				for n := range rand.IntN(10) {
					commands = append(commands, fmt.Sprint("APPEND ", key, " ", n))
					if other := between[rand.IntN(len(between))]; strings.Contains(other, "%") {
						commands = append(commands, fmt.Sprintf(other, key))
					} else {
						commands = append(commands, other)
					}
				}
				if sock, err := net.Dial("tcp", r.addr); err == nil {
					sock.Write(encode(commands...))
					sock.Close()
				}
				r.stall("a", rand.IntN(20) > 0)
			}
		})
	}
	wg.Wait()
	r.stall("a", false)
	r.shareFiles(1 << 10)
	c := r.dial()
	c.expect("PING", "PONG")
	eventually(t, "the others are forgotten", func() bool { return r.Budget.Conns.Load() == 1 && r.placesTaken() == 1 })
	for i := range senders * each {
		if got := c.do(fmt.Sprintf("GET {a}%d.%d", i/each, i%each)); got != "nil" && !strings.HasPrefix("0123456789", got) {
			t.Errorf("a connection's writes left %q", got)
		}
	}
}
