package api

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
)

const parkedFlood = 30_000

// startBehind returns a tagged connection that is far behind with copies of a command for the key a, whose group is stalled.
func startBehind(t *testing.T, command string, adjust ...func(*Server)) (*rig, *client) {
	small := func(s *Server) { s.backlog, s.cfg.ElectionTimeout = 2*largeShare, patience }
	r := start(t, append([]func(*Server){small}, adjust...)...)
	c := r.dialTagged()
	r.stall("a", true)
	c.send(times(parkedFlood, command)...)
	r.waitRead(parkedFlood)
	return r, c
}

func (r *rig) waitRead(commands int64) {
	r.t.Helper()
	eventually(r.t, fmt.Sprint(commands, " commands are read"), func() (read bool) {
		r.eachConn(func(c *conn) {
			c.mu.Lock()
			defer c.mu.Unlock()
			read = read || c.lastTag == commands && c.awaitsInput
		})
		return read
	})
}

// serve answers at most n of the writes that are stalled, oldest first.
func (r *rig) serve(n int) (served int) {
	r.with(func() {
		lane := &r.lanes[2*cluster.GroupOf(cluster.Slot([]byte("a")), testGroups)+1]
		served = min(n, len(*lane))
		for _, req := range (*lane)[:served] {
			r.execute(req)
			r.untold = append(r.untold, req)
		}
		*lane = (*lane)[served:]
	})
	return served
}

// receiveTagged adds n replies to replies, by their tags.
func (c *client) receiveTagged(replies map[int]string, n int) {
	c.t.Helper()
	for n > 0 {
		line := c.receive()
		if strings.HasPrefix(line, ">") {
			continue
		}
		number, reply, _ := strings.Cut(strings.Trim(line, "[]"), " ")
		tag, err := strconv.Atoi(number)
		if _, seen := replies[tag]; err != nil || seen {
			c.t.Fatalf("got %q, which has no tag of its own", line)
		}
		replies[tag] = reply
		n--
	}
}

// The group serves a hundred writes at a time, and the client resends after each such round.
// In order, the first of those attempts would be answered after the whole backlog.
func TestANewWriteIsAnsweredBeforeTheBacklogOfItsConnection(t *testing.T) {
	r, c := startBehind(t, "INCR a")
	replies, sent, fresh := map[int]string{}, parkedFlood, 0
	for fresh == 0 {
		sent++
		c.send("REQ " + testID(1) + " SET {a}new 1")
		r.waitRead(int64(sent))
		c.receiveTagged(replies, r.serve(100))
		for tag := parkedFlood + 1; tag <= sent; tag++ {
			if replies[tag] != "" {
				fresh++
			}
		}
	}
	if len(replies) > parkedFlood/2 {
		t.Errorf("the new write was answered after %d of the %d old ones", len(replies)-fresh, parkedFlood)
	}

	r.stall("a", false)
	c.receiveTagged(replies, sent-len(replies))
	for tag := 1; tag <= parkedFlood; tag++ {
		if sum, err := strconv.Atoi(replies[tag]); err != nil || sum < 1 || sum > parkedFlood {
			t.Fatalf("command %d got %q", tag, replies[tag])
		}
	}
	c.expect("GET a", fmt.Sprintf("[%d %d]", sent+1, parkedFlood))
}

// One FAILFAST write ends the parking for good, so the connection is served in order again.
func TestANewWriteIsAnsweredBeforeTheBacklogAlsoAfterFailFast(t *testing.T) {
	bug := mark.OpenBug(t, "Storm", "the new write was answered after")
	r, c := startBehind(t, "INCR a")
	c.send("REQ "+testID(1)+" FAILFAST SET {a}other 1", "REQ "+testID(2)+" SET {a}new 1")
	const fresh = parkedFlood + 2
	r.waitRead(fresh)
	replies := map[int]string{}
	for replies[fresh] == "" {
		c.receiveTagged(replies, r.serve(100))
	}
	if len(replies) > parkedFlood/2 {
		bug.Errorf("the new write was answered after %d others", len(replies)-1)
	}
	r.stall("a", false)
}

func TestParkedCommandsDelayNoOtherGroupAndKeepTheirTags(t *testing.T) {
	r, c := startBehind(t, "INCR a", func(s *Server) { s.budget.perConn = 8 << 20 })
	const more = 2000
	for i := range more {
		c.send(fmt.Sprintf("INCRBY {a}%d %d", i, i))
	}
	c.expect("SET b 1", fmt.Sprintf("[%d OK]", parkedFlood+more+1))
	c.expect("PING", fmt.Sprintf("[%d PONG]", parkedFlood+more+2))
	r.stall("a", false)
	replies := map[int]string{}
	c.receiveTagged(replies, parkedFlood+more)
	for i := range more {
		if got := replies[parkedFlood+1+i]; got != strconv.Itoa(i) {
			t.Fatalf("INCRBY %d got %q", i, got)
		}
	}
}

// Each of these would change what a parked command does, or lose it, if it came first.
func TestParkedCommandsComeBeforeAnythingUnusual(t *testing.T) {
	for name, test := range map[string]struct {
		wire    []byte
		replies int
	}{
		"a transaction":    {encode("MULTI", "SET b 1", "EXEC"), 3},
		"another database": {encode("SELECT 1"), 1},
		"another protocol": {encode("HELLO 2"), 1},
		"QUIT":             {encode("QUIT"), 1},
		"FAILFAST":         {encode("REQ " + testID(1) + " FAILFAST SET b 1"), 1},
		"a protocol error": {[]byte("*1\r\n?\r\n"), 1},
		"the end of input": {},
	} {
		t.Run(name, func(t *testing.T) {
			r, c := startBehind(t, "INCR a")
			_, err := c.Write(test.wire)
			must(t, err)
			must(t, c.Conn.(interface{ CloseWrite() error }).CloseWrite())
			r.waitSubmitted(parkedFlood)
			r.stall("a", false)
			replies := map[int]string{}
			c.receiveTagged(replies, parkedFlood+test.replies)
			for tag := 1; tag <= parkedFlood; tag++ {
				if _, err := strconv.Atoi(replies[tag]); err != nil {
					t.Fatalf("command %d got %q", tag, replies[tag])
				}
			}
			c.want(hungUp)
		})
	}
}

func TestParkedReadsAreRefusedWhileTheGroupHasNoLeader(t *testing.T) {
	r, c := startBehind(t, "GET a")
	parked := parkedFlood - r.calls()
	r.editMap(func(m *cluster.Map) {
		m.Settings.ElectionTimeout, m.Groups[cluster.GroupOf(cluster.Slot([]byte("a")), testGroups)].Leader = time.Second/2, 0
	})
	replies := map[int]string{}
	c.receiveTagged(replies, parked/2)
	for tag, reply := range replies {
		if !strings.HasPrefix(reply, "-REFUSED") {
			t.Fatalf("command %d got %q", tag, reply)
		}
	}
}

func TestParkedWritesFollowAtOnceWhenTheNodeIsCutOff(t *testing.T) {
	r, _ := startBehind(t, "INCR a")
	r.with(func() {
		r.override = func(req *request.Request) {
			req.Outcome = outcome.Outcome{Status: outcome.Unknown, Reason: outcome.CutOff}
		}
	})
	r.serve(r.calls())
	r.waitSubmitted(parkedFlood)
}

// A simulated group answers every call after the same time, however many there are.
func TestALotDoesNotStarveAGroupThatIsOnlyFarAway(t *testing.T) {
	const timeout, least, wanted = 200 * time.Millisecond, 100, 5000
	for _, roundTrip := range []time.Duration{10 * time.Millisecond, timeout, 3 * timeout} {
		l := &lot{window: least, pieces: make([]piece, 1)}
		for now := roundTrip; l.window < wanted || l.parkedWindow < wanted/2; now += roundTrip {
			if now > 100*max(timeout, roundTrip) {
				t.Fatalf("with a round trip of %v, the windows are %d and %d after %v", roundTrip, l.window, l.parkedWindow, now)
			}
			l.ended += int64(min(l.window, wanted) + max(l.parkedWindow, leastWindow))
			l.timing, l.timedSince = true, now-roundTrip
			l.measure(now, timeout, least)
		}
	}
}
