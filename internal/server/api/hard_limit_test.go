package api

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/front"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// takeAllRoom puts the server at its hard limit, as other connections would, until the result is called.
func (r *rig) takeAllRoom() (giveBack func()) {
	r.Budget.All.Add(front.HardLimit)
	return func() { r.Budget.All.Add(-front.HardLimit) }
}

func TestASmallCommandOfManyWordsIsNotRefusedAtTheHardLimit(t *testing.T) {
	r := start(t)
	c := r.dial()
	defer r.takeAllRoom()()
	for keys := 1; keys < 100; keys++ {
		c.expect("EXISTS"+strings.Repeat(" a", keys), "0")
	}
	c.expect("MSET"+strings.Repeat(" a 1", 49), "OK")
}

// Other clients hold all the room, and the write's group elects a leader while the write waits for some.
func TestALargeWriteHasAPromptVerdictAtTheHardLimit(t *testing.T) {
	r := start(t, func(s *Server) { s.Budget.MaxWait = 2 * testTimeout })
	c := r.dial()
	defer r.takeAllRoom()()
	c.send("REQ " + testID(1) + " FAILFAST SET a " + strings.Repeat("v", 20_000))
	r.waitFull(1)
	r.editMap(func(m *cluster.Map) {
		for g := range m.Groups {
			m.Groups[g].Term++
		}
	})
	c.want("-" + string(front.ErrNoRoomToRun))
	r.eachConn(func(c *conn) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if wait := c.Waits().Due + front.RecheckEvery; wait > 2*r.cfg.ElectionTimeout {
			t.Errorf("the write may wait for %v after the election", wait)
		}
	})
	c.expect("CANCEL a "+testID(1), "[not-applied …")
}

func TestASmallTransactionOfManyWatchesIsNotRefusedAtTheHardLimit(t *testing.T) {
	r := start(t, func(s *Server) { s.Budget.MaxWait = 0 })
	c := r.dial()
	defer r.takeAllRoom()()
	for _, watched := range []int{49, 60, 99} {
		keys := make([]string, 99)
		for i := range keys {
			keys[i] = fmt.Sprintf("{a}%030d", i)
		}
		c.expect("WATCH "+strings.Join(keys[:watched], " "), "OK")
		c.expect("MULTI", "OK")
		sets := (100 - watched) / 2
		for _, key := range keys[:sets] {
			c.expect("SET "+key+" 1", "QUEUED")
		}
		if held := r.Budget.All.Load() - front.HardLimit; held > front.SmallShare {
			t.Errorf("with %d keys watched, the connection holds %d bytes", watched, held)
		}
		c.expect("EXEC", "["+strings.TrimSpace(strings.Repeat("OK ", sets))+"]")
	}
}

// The client reads no replies, so its small commands fill the room that they need not ask for.
func TestASmallWatchAndUnreadRepliesFitInAConnectionsShare(t *testing.T) {
	r := start(t)
	c := r.dialUnbuffered()
	defer r.takeAllRoom()()
	keys := make([]string, 100)
	for i := range keys {
		keys[i] = fmt.Sprintf("{a}%037d", i)
	}
	c.expect("WATCH "+strings.Join(keys[:50], " "), "OK")
	c.expect("WATCH "+strings.Join(keys[50:], " "), "OK")
	c.flood(slices.Repeat([]string{"PING"}, 20000)...)
	r.waitFull(1)
	if held := r.Budget.All.Load() - front.HardLimit; held > front.SmallShare {
		t.Errorf("the connection holds %d bytes, and its share is %d", held, front.SmallShare)
	}
}

// The same, but the replies come first.
func TestUnreadRepliesAndASmallWatchFitInAConnectionsShare(t *testing.T) {
	keys := make([]string, 100)
	for i := range keys {
		keys[i] = fmt.Sprintf("{a}%037d", i)
	}
	for _, size := range []int{1000, 2000, 3000, 3500} {
		r := start(t)
		c := r.dialUnbuffered()
		giveBack := r.takeAllRoom()
		commands := slices.Repeat([]string{"ECHO " + strings.Repeat("x", size)}, 14000/size)
		commands = append(commands, "WATCH "+strings.Join(keys[:50], " "), "WATCH "+strings.Join(keys[50:], " "))
		c.flood(append(commands, slices.Repeat([]string{"PING"}, 20000)...)...)
		r.waitFull(1)
		if held := r.Budget.All.Load() - front.HardLimit; held > front.SmallShare {
			t.Errorf("after replies of %d bytes, the connection holds %d, and its share is %d", size, held, front.SmallShare)
		}
		giveBack()
	}
}
