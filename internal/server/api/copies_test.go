package api

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/refusal"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/model/syntax"
)

func (r *rig) setLevel(l cluster.Level) { r.editMap(func(m *cluster.Map) { m.Level = l }) }

func (c *client) last(commands ...string) (reply string) {
	c.send(commands...)
	for range commands {
		reply = c.receive()
	}
	return reply
}

// Each form of write meets each state of a connection or a node in which it cannot run.
func TestNoCopyOfACommittedWriteIsToldThatNoneHasRun(t *testing.T) {
	t.Parallel()
	once, req := "ONCE "+testID(1)+" ", "REQ "+testID(1)+" "
	forms := [][]string{
		{once + "INCR n"}, {once + "HINCRBY n f 1"}, {"MULTI", "INCR n", once + "EXEC"}, {"MULTI", "HINCRBY n f 1", once + "EXEC"},
		{"MULTI", "GET n", "INCR n", once + "EXEC"}, {req + "INCR n"}, {req + "HINCRBY n f 1"}, {"MULTI", "INCR n", req + "EXEC"},
	}
	states := map[string]func(*rig, *client){
		"a watch of another slot": func(_ *rig, c *client) { c.expect("WATCH other", "OK") },
		"another database":        func(_ *rig, c *client) { c.expect("SELECT 1", "-ERR …") },
		"a lower role":            func(_ *rig, c *client) { c.expect("AUTH bob bob", "OK") },
		"no login":                func(_ *rig, c *client) { c.do("RESET") },
		"an old map":              func(r *rig, _ *client) { r.setLevel(10) },
		"an old map and a watch": func(r *rig, c *client) {
			c.expect("WATCH other", "OK")
			r.setLevel(10)
		},
	}
	for name, enter := range states {
		for _, form := range forms {
			r, _, _ := startWithUsers(t)
			r.setLevel(cluster.NewestLevel)
			first, second := r.dial(), r.dial()
			first.expect("AUTH ann ann", "OK")
			second.expect("AUTH ann ann", "OK")
			want := first.last(form...)
			enter(r, second)
			got := second.last(form...)
			row, _ := refusal.Of(got[1:])
			isFinal := row.Code == "EXECABORT" && strings.HasPrefix(form[len(form)-1], once)
			speaksOfOne := row.Effect == refusal.NotThisCopy && !isFinal
			if want[0] == '-' || got != want && !speaksOfOne {
				t.Errorf("with %s, %q got %q, and at first %q", name, form, got, want)
			}
			first.Close()
			second.Close()
		}
	}
}

func TestAWriteWhoseWordsAreAtFaultGetsItsUsualError(t *testing.T) {
	t.Parallel()
	c, once := start(t).dial(), "ONCE "+testID(1)+" "
	for want, form := range map[string][]string{
		"-ERR wrong number…":  {once + "INCR"},
		"-ERR syntax error…":  {once + "SET k v NONSENSE"},
		"-CROSSSLOT …":        {once + "MSET a 1 b 2"},
		"-CROSSSLOT…":         {"MULTI", "INCR a", "INCR b", once + "EXEC"},
		"-EXECABORT …errors.": {"MULTI", "NONSENSE", once + "EXEC"},
	} {
		if got := c.last(form...); !fits(got, want) {
			t.Errorf("%q got %q", form, got)
		}
	}
	c.expect("INCR k", "1")
	c.expect(once+"INCR k", "2")
}

func TestOnlyTheLogRefusesAnAttemptForItsLevel(t *testing.T) {
	t.Parallel()
	r := start(t)
	r.setLevel(cluster.NewestLevel)
	c, committed, fresh := r.dial(), "REQ "+testID(1)+" HINCRBY h f 1", "REQ "+testID(2)+" HINCRBY h f 1"
	first := c.do(committed)
	r.setLevel(10)
	c.expect(committed, first)
	c.expect(fresh, "-ERR …finalize…")
	r.setLevel(cluster.NewestLevel)
	c.expect(fresh, "[not-applied cancelled …")
}

func TestANodesWordOnTheLevelSpeaksOfOneAttemptAtAProxy(t *testing.T) {
	t.Parallel()
	r := start(t, func(s *Server) { s.cfg.Proxy = true })
	tooNew := syntax.Named([]byte("hincrby")).CheckLevel(10)
	r.with(func() {
		r.override = func(w *request.Request) { w.Outcome, w.Rejected = outcome.Refusal(outcome.Overloaded), tooNew }
	})
	c := r.dial()
	c.expect("REQ "+testID(1)+" HINCRBY h f 1", "-COPYREFUSED …finalize…")
	c.expect("REQ "+testID(2)+" FAILFAST HINCRBY h f 1", "-ERR …finalize…")
	c.expect("HINCRBY h f 1", "-ERR …finalize…")
}

func TestAWriteThatOnlyItsConnectionRefusedDoesNotRunAfterLaterOnes(t *testing.T) {
	t.Parallel()
	held, sold := "ONCE "+testID(1)+" SET k held", "ONCE "+testID(2)+" SET k sold"
	for _, before := range []string{"PING", "AUTH bob bob"} {
		r, _, _ := startWithUsers(t)
		c, again := r.dial(), r.dial()
		c.do(before)
		c.expect(held, "-NO…")
		c.send("AUTH ann ann", sold)
		c.want("OK", "OK")
		again.send("AUTH ann ann", held, sold, "GET k")
		again.want("OK", "-NOTAPPLIED cancelled", "OK", "sold")
	}
}

func TestAnExecWithoutMultiHoldsUpNoLaterWrite(t *testing.T) {
	t.Parallel()
	r := start(t)
	c := r.dial()
	c.expect("ONCE "+testID(1)+" EXEC", "-COPYREFUSED …")
	c.expect("SET k sold", "OK")
	c.expect("PING", "PONG")
}

func TestATransactionThatOnlyItsConnectionRefusedIsCancelledBeforeTheNextWrite(t *testing.T) {
	t.Parallel()
	r := start(t)
	c, again := r.dial(), r.dial()
	transaction := []string{"MULTI", "SET k held", "ONCE " + testID(1) + " EXEC"}
	c.do("SELECT 1")
	c.send(transaction...)
	c.want("OK", "-…", "-EXECABORT …")
	c.expect("SELECT 0", "OK")
	c.expect("SET k sold", "OK")
	again.send(transaction...)
	again.want("OK", "QUEUED", "-NOTAPPLIED cancelled")
	c.expect("GET k", "sold")
}

func TestAConnectionEndsRatherThanWriteBehindAnIDThatIsAhead(t *testing.T) {
	t.Parallel()
	r := start(t)
	c := r.dial()
	c.expect("ONCE "+outcome.NewID(testTime+62_000, 1, 1).String()+" SET k held", "-IDAHEAD …")
	r.stall("k", true)
	c.send("ONCE " + testID(2) + " SET k sold")
	eventually(t, "the write is begun", func() bool { return r.waitingLease().Held() })
	if lasts(r.waitingLease()) {
		t.Error("the later write has a lease")
	}
	r.stall("k", false)
	c.want("…", hungUp)
}

func withTag(s *Server) { s.cfg.Proxy, s.cfg.Prefix = true, syntax.Prefix("{shop}") }

func TestAResentFlushDeletesNoLaterWrite(t *testing.T) {
	t.Parallel()
	flush, write := "ONCE "+testID(1)+" FLUSHDB", "ONCE "+testID(2)+" SET seat free"
	resend := func(r *rig, reply string) {
		again := r.dial()
		again.send(flush, write, "GET seat")
		again.want(reply, "OK", "free")
	}
	t.Run("that has finished", func(t *testing.T) {
		r := start(t, withTag)
		c := r.dial()
		c.send("SET old 1", flush, write, "GET old")
		c.want("OK", "OK", "OK", "nil")
		resend(r, "OK")
	})
	t.Run("that was in doubt", func(t *testing.T) {
		r := start(t, withTag)
		c := r.dial()
		r.answerAll(cutOff)
		c.expect(flush, "-UNFINISHED …")
		r.answerAll(outcome.Outcome{})
		c.expect(write, "OK")
		resend(r, "-UNFINISHED …")
	})
	t.Run("that has only begun", func(t *testing.T) {
		r := start(t, withTag)
		r.dial().send("ONCE "+testID(1)+" DEL claim", write)
		eventually(t, "both have run", func() bool { return r.get(&r.executed) == 2 })
		resend(r, "-UNFINISHED …")
	})
}

func TestTheWordForAWriteInDoubtBehindATagLeadsToItsGroupAtANode(t *testing.T) {
	t.Parallel()
	proxy := start(t, withTag)
	node := startDetached(t)
	node.Attach(1, proxy.adversary)
	proxy.dial().expect("INFO server", "…verdict_key_prefix:{shop}…")
	for i := range 2 * testGroups {
		id, key := testID(i), fmt.Sprint("tickets:", i)
		write := "ONCE " + id + " INCR " + key
		proxy.dial().expect(write, "1")
		proxy.answerAll(cutOff)
		proxy.dial().expect(write, "-UNKNOWN "+id+"{shop}")
		proxy.answerAll(outcome.Outcome{})
		proxy.dial().expect("REQ "+id+"{shop} INCR "+key, "[committed …")
		proxy.dial().expect("REQ "+id+"{bar} INCR "+key, "-COPYREFUSED …")
		node.dial().expect("REQ "+id+"{shop} INCR "+key, "-COPYREFUSED …")
		proxy.dial().expect("ONCE "+id+"{shop} INCR "+key, "-COPYREFUSED …")
		for _, c := range []*client{node.dial(), proxy.dial()} {
			c.expect("CANCEL "+key+" "+id+"{shop}", "[committed …")
			c.expect("CANCEL {shop}"+key+" "+id+"{shop}", "[committed …")
			c.expect("FATE "+key+" TERM 1 "+id+"{shop}", "[[committed …")
			c.expect("FATE "+key+" TERM 1 "+id+" "+id+"{shop}", "-ERR …")
		}
	}
}

// Its copy may be read before its client's hang-up, so it must be listed by the time that a library can give up.
func TestAPipelineThatHasStoppedMovingCanBeFoundByItsCopy(t *testing.T) {
	t.Parallel()
	for _, idle := range []time.Duration{0, restAfter / 2, 3 * restAfter} {
		withScriptedSocket(t, func(*Server) {}, func(r scriptedRig) {
			c := r.connect()
			c.expect("PING", "PONG")
			time.Sleep(idle)
			r.stall("a", true)
			c.send("INCR a", "INCR a")
			time.Sleep(time.Second + time.Millisecond)
			synctest.Wait()
			r.eachConn(func(c *conn) {
				if !c.MayBeResent() {
					r.t.Errorf("a pipeline that began after a rest of %v is not listed", idle)
				}
			})
		})
	}
}
