package api

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
)

var cutOff = outcome.Outcome{Status: outcome.Unknown, Reason: outcome.CutOff}

// answerAll gives every request the outcome o, until it is called with none.
func (r *rig) answerAll(o outcome.Outcome) {
	r.with(func() {
		r.override = nil
		if o.Status != 0 {
			r.override = func(w *request.Request) { w.Outcome = o }
		}
	})
}

// leaveInDoubt sends writes of the key k in one round, and has them end as unknown.
func (r *rig) leaveInDoubt(c *client, writes ...string) {
	before := r.get(&r.submitted)
	r.stall("k", true)
	c.send(writes...)
	r.waitSubmitted(before + len(writes))
	r.with(func() { // in their order, as a node tells
		for _, lane := range r.lanes {
			for _, w := range lane {
				w.Outcome = cutOff
				w.Owner.Finished(w)
			}
		}
		clear(r.lanes[:])
	})
	c.want(times(len(writes), "-UNKNOWN …")...)
	r.stall("k", false)
}

func TestAResentPipelineKeepsItsOrder(t *testing.T) {
	t.Parallel()
	held, sold := "ONCE "+testID(1)+" SET k held", "ONCE "+testID(2)+" SET k sold"
	for name, refuse := range map[string]func(r *rig, c *client){
		"in doubt": func(r *rig, c *client) {
			r.Attach(1, r.adversary)
			r.answerAll(cutOff)
			c.expect(held, "-UNKNOWN …")
		},
		"refused": func(r *rig, c *client) {
			r.Attach(1, r.adversary)
			r.answerAll(outcome.Refusal(outcome.NoLeader))
			c.expect(held, "-COPYREFUSED …")
		},
		"at a node that is starting": func(r *rig, c *client) {
			c.expect(held, "-COPYREFUSED …starting…")
			r.Attach(1, r.adversary)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startDetached(t)
			c := r.dial()
			refuse(r, c)
			r.answerAll(outcome.Outcome{})
			c.expect(sold, "OK")
			again := r.dial()
			again.send(held, sold, "GET k")
			again.want("-NOTAPPLIED cancelled", "OK", "sold")
		})
	}
}

func TestRefusedCopiesMayBeSentAgainOnTheirConnection(t *testing.T) {
	t.Parallel()
	r := start(t)
	c, pipeline := r.dial(), []string{"ONCE " + testID(1) + " APPEND k a", "ONCE " + testID(2) + " APPEND k b"}
	r.leaveInDoubt(c, pipeline...)
	c.send(pipeline...)
	c.want("1", "2")
}

// An outage can outlast the first write of a second copy too. That ID must stay ahead of those that first came after it.
func TestAnIDThatIsLeftOpenTwiceKeepsItsPlace(t *testing.T) {
	t.Parallel()
	r := start(t)
	c, held, sold := r.dial(), "ONCE "+testID(1)+" SET k held", "ONCE "+testID(2)+" SET k sold"
	r.leaveInDoubt(c, held, sold)
	r.leaveInDoubt(c, held)
	c.expect(sold, "OK")
	again := r.dial()
	again.send(held, sold, "GET k")
	again.want("-NOTAPPLIED cancelled", "OK", "sold")
}

func TestAWriteBehindOneInDoubtLosesItsLease(t *testing.T) {
	t.Parallel()
	r := start(t)
	r.stall("k", true)
	r.dial().send("ONCE "+testID(1)+" SET k held", "ONCE "+testID(2)+" SET k sold", "REQ "+testID(3)+" DEL k")
	r.waitSubmitted(2)
	r.with(func() {
		for i, lane := range r.lanes {
			if len(lane) == 0 {
				continue
			}
			if len(lane) != 2 {
				t.Errorf("%d writes share a round, though the third has no lease", len(lane))
			}
			first, second := lane[0], lane[1].Lease
			ended := func() bool {
				return second.Deadline(second.Sent+time.Millisecond, lease.Contact{Lapsed: lease.Past}) < second.Sent
			}
			before := ended()
			first.Outcome, r.lanes[i] = cutOff, lane[1:]
			first.Owner.Finished(first)
			if before || !ended() {
				t.Errorf("its lease had ended: %v before, and %v after", before, ended())
			}
		}
	})
}

func TestAWriteWithoutALeaseIsRefusedUntilTheOpenIDsAreVoid(t *testing.T) {
	t.Parallel()
	r := start(t)
	c, write := r.dial(), "REQ "+testID(2)+" SET k sold"
	r.answerAll(cutOff)
	c.expect("ONCE "+testID(1)+" SET k held", "-UNKNOWN …")
	r.answerAll(outcome.Outcome{})
	c.expect(write, "-NOTREADY an earlier write…")
	eventually(t, "it is served", func() bool { return fits(c.do(write), "[committed …") })
	r.dial().expect("ONCE "+testID(1)+" SET k held", "-NOTAPPLIED cancelled")
}

func TestAConnectionThatHasLeftTooManyIDsOpenEnds(t *testing.T) {
	t.Parallel()
	r := start(t)
	r.answerAll(cutOff)
	c, last := r.dial(), ""
	for i := 0; last != hungUp; i++ {
		if last = c.do(fmt.Sprint("ONCE ", testID(i), " INCR ", i)); i > 10_000 || i < 1000 && last == hungUp {
			t.Fatalf("write %d got %s", i, last)
		}
	}
}
