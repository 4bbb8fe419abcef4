package api

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/front"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
)

// A pipeline must get the replies that its commands get one at a time. Some
// values are larger than any guess, so that reads have to run again.
func TestPipelineTakesEffectInOrder(t *testing.T) {
	seed := rand.Uint64()
	t.Logf("the commands' seed is %d", seed)
	rnd := rand.New(rand.NewPCG(seed, 0))
	large := strings.Repeat("x", 2*front.MaxGuess)
	forms := []string{"GET $1", "GET $1", "GET $2", "MGET $1 $2", "STRLEN $1", "APPEND $1 #", "SET $2 #", "SET $1 #", "DEL $2", "ECHO #", "GET"}
	var commands []string
	for i := range 3000 {
		form := forms[rnd.IntN(len(forms))]
		switch rnd.IntN(60) {
		case 0:
			form = "SET $1 #" + large
		case 1:
			form = "DBSIZE ALL"
		}
		tag := fmt.Sprintf("{%c}", 'a'+rnd.IntN(5))
		commands = append(commands, strings.NewReplacer("$", tag, "#", fmt.Sprint(i)).Replace(form))
	}

	patient := start(t)
	c := patient.dial()
	var want []string
	for _, command := range commands {
		want = append(want, c.do(command))
	}
	hasty := start(t)
	c = hasty.dial()
	c.flood(commands...)
	c.want(want...)
	if hasty.get(&hasty.executed) <= patient.get(&patient.executed) {
		t.Error("no read had to run again")
	}
	if hasty.get(&hasty.skipped) == 0 {
		t.Error("no sequence ended early")
	}
}

// queueUp sends commands while their group is stalled, and lets it go once they are read.
func (r *rig) queueUp(c *client, commands ...string) {
	r.stall("a", true)
	c.flood(commands...)
	eventually(r.t, "all are read", func() bool { return r.calls() == len(commands) })
	r.stall("a", false)
}

func TestAlternatingCommandsShareARound(t *testing.T) {
	const pairs = 200
	r := start(t)
	c := r.dial()
	r.queueUp(c, slices.Repeat([]string{"INCR a", "GET a"}, pairs)...)
	for i := range 2 * pairs {
		c.want(fmt.Sprint(i/2 + 1))
	}
	if n := r.get(&r.submitted); n > 3 {
		t.Errorf("%d requests", n)
	}
}

func TestFailFastAndFateKeepTheirPlacesBetweenSequences(t *testing.T) {
	r := start(t)
	c, id := r.dial(), testID(1)
	four := []string{"INCR a", "GET a", "INCR a", "GET a"}
	fate := []string{"FATE a TERM 7 " + id}
	r.queueUp(c, slices.Concat(four, fate, []string{"REQ " + id + " FAILFAST INCR a"}, four, fate)...)
	c.want("1", "1", "2", "2", "[[open]]", "[committed … 3]", "4", "4", "5", "5", "[[committed … 3]]")
	if n := r.get(&r.sequences); n != 2 {
		t.Errorf("%d sequences", n)
	}
}

// Each sequence ends at its first read, and the rest of it went through the log in vain.
func TestSequencesThatEndEarlyGrowShort(t *testing.T) {
	const pairs = 500
	r, large := start(t), strings.Repeat("x", 4*front.MinGuess)
	r.dial().expect("SET {a}large "+large, "OK")
	c := r.dial()
	r.queueUp(c, slices.Repeat([]string{"INCR a", "GET {a}large"}, pairs)...)
	for i := range pairs {
		c.want(fmt.Sprint(i+1), large)
	}
	if n := r.get(&r.skipped); n == 0 || n > 2*command.MaxParts+6*pairs {
		t.Errorf("%d parts were skipped", n)
	}
}

// When a read runs again it may see a later state, and then so must those after it.
func TestRepeatedReadsNeverGoBack(t *testing.T) {
	r := start(t)
	writer, reader := r.dial(), r.dial()
	writer.expect("SET {a}large "+strings.Repeat("x", 2*front.MaxGuess), "OK")
	writer.expect("SET {a}n 0", "OK")
	var seen int
	for range 50 {
		writer.send(times(100, "INCR {a}n")...)
		for range 3 {
			reader.send("GET {a}n", "MGET {a}n {a}large", "MGET {a}n", "MGET {a}n")
		}
		for range 12 {
			var n int
			fmt.Sscan(strings.NewReplacer("[", "", "]", "").Replace(reader.receive()), &n)
			if n < seen {
				t.Fatalf("read %d after %d", n, seen)
			}
			seen = n
		}
		writer.want(times(100, "…")...)
	}
}

func TestOnlyTheOtherKindOnTheSameSlotWaits(t *testing.T) {
	id := testID(1)
	for _, c := range []struct {
		first, second string
		submitted     int
	}{
		{"SET a 1", "SET a 2", 2},
		{"GET a", "GET a", 2},
		{"SET a 1", "GET {a}b", 1},
		{"GET a", "DEL a", 1},
		{"SET a 1", "FATE a TERM 1 " + id, 1},
		{"GET a", "FATE a TERM 1 " + id, 1},
		{"FATE a TERM 1 " + id, "GET a", 1}, // or it could miss the write that FATE reports
		{"FATE a TERM 1 " + id, "FATE a TERM 2 " + id, 2},
		{"GET a", "CANCEL a " + id, 1},
		{"SET a 1", "CANCEL a " + id, 2},
		{"SET a 1", "GET e", 2}, // another slot of the same group
	} {
		r := start(t)
		r.stall("a", true)
		r.dial().send(c.first, c.second, "SET b 1", "GET b", "SET b 2")
		eventually(t, "slot b gets past the stalled group", func() bool { return r.get(&r.executed) == 3 })
		if got := r.get(&r.submitted) - 3; got != c.submitted {
			t.Errorf("%s, then %s: %d submitted, want %d", c.first, c.second, got, c.submitted)
		}
	}
}

func TestOneReadIsOneBatch(t *testing.T) {
	r := start(t)
	c := r.dial()
	c.send(times(50, "GET a")...)
	c.want(times(50, "nil")...)
	if n := r.get(&r.submits); n != 1 {
		t.Errorf("%d calls of Submit", n)
	}
}

func TestTaggedRepliesOvertakeAStalledGroup(t *testing.T) {
	r := start(t)
	c, large := r.dialTagged(), strings.Repeat("x", 2*front.MaxGuess)
	r.stall("a", true)
	c.send("SET a 1")
	c.expect("SET b "+large, "[2 OK]")
	c.expect("GET b", "[3 "+large+"]")
	c.expect("GET", "[4 -ERR …]")
	c.expect("HELLO 2", "[5 -ERR …]")
	c.expect("CLIENT TAGGED", "[6 OK]")
	r.stall("a", false)
	c.want("[1 OK]")
}

func TestTaggingWaitsForEarlierReplies(t *testing.T) {
	r := start(t)
	r.stall("a", true)
	c := r.dial()
	c.send("HELLO 3", "SET a 1", "CLIENT TAGGED", "PING")
	c.want("%[…]")
	r.stall("a", false)
	c.want("OK", "OK", "[1 PONG]")
}

func TestPushes(t *testing.T) {
	r := start(t)
	plain, tagged := r.dial(), r.dialTagged()
	plain.do("HELLO 3")
	r.editMap(func(m *cluster.Map) { m.Groups[2].Leader = 0 })
	tagged.want(">[leader 2 7 0]")
	r.editMap(func(m *cluster.Map) { m.Version, m.Groups[2].Term, m.Groups[2].Leader = 5, 8, 2 })
	tagged.want(">[map 5]", ">[leader 2 8 2]")
	tagged.expect("PING", "[1 PONG]")
	plain.expect("PING", "PONG")
}

func TestTheNodesToAvoidArePushedFromTheStart(t *testing.T) {
	r := start(t)
	early := r.dialTagged()
	r.editMap(func(m *cluster.Map) { m.Avoided = []cluster.NodeID{2, 3} })
	early.want(">[avoid 2 3]")
	late := r.dialTagged()
	late.want(">[avoid 2 3]")
	r.editMap(func(m *cluster.Map) { m.Avoided = nil })
	early.want(">[avoid]")
	late.want(">[avoid]")
}

func TestPushesGatherIntoOneWhileTheClientIsNotReading(t *testing.T) {
	r := start(t, func(s *Server) { s.Budget.PerConn = 1 << 20 })
	c := r.dialTagged()
	const echoes, changes = 32, 1000
	c.flood(times(echoes, "ECHO "+strings.Repeat("x", 1<<20))...)
	r.waitFull(1)
	for range changes {
		r.editMap(func(m *cluster.Map) { m.Groups[0].Term++ })
	}
	pushes := 0
	for reply := ""; reply != fmt.Sprintf(">[leader 0 %d 1]", testTerm+changes); {
		if reply = c.receive(); reply[0] == '>' {
			pushes++
		}
	}
	if pushes > echoes+1 { // at most one for each write
		t.Errorf("%d pushes", pushes)
	}
}
