package api

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/admission"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/model/value"
	"github.com/tallyhoe/verdict/internal/model/window"
)

// delayAll has the backend mark every write as delayed.
func (r *rig) delayAll() {
	r.with(func() {
		r.override = func(req *request.Request) {
			req.Outcome = outcome.Outcome{Status: outcome.Committed, Result: value.Head{Kind: value.OK}}
			req.Delayed = true
		}
	})
}

func TestATaggedClientIsToldOfDelays(t *testing.T) {
	r := start(t)
	c := r.dialTagged()
	r.delayAll()
	c.send("SET a 1")
	c.want(fmt.Sprintf(">[delayed %d 1]", cluster.GroupOf(cluster.Slot([]byte("a")), testGroups)), "[1 OK]")
}

func TestATaggedClientIsToldWhileItsInputWaits(t *testing.T) {
	r := start(t)
	c := r.dialTagged()
	room := make(chan struct{})
	free := sync.OnceFunc(func() { r.with(func() { r.room = nil }); close(room) })
	defer free()
	r.with(func() { r.room = room })
	r.stall("a", true)
	c.send("SET a 1")
	r.waitSubmitted(1)
	c.send("PING") // it waits unread
	time.Sleep(2 * admission.WaitTarget)
	r.stall("a", false)
	c.want(fmt.Sprintf(">[delayed %d 1]", cluster.GroupOf(cluster.Slot([]byte("a")), testGroups)), "[1 OK]")
	free()
	c.want("[2 PONG]")
	c.send("SET a 2")
	c.want("[3 OK]")
}

func TestARefusalIsNotMarkedBecauseTheInputWaits(t *testing.T) {
	r := start(t)
	c := r.dialTagged()
	room := make(chan struct{})
	defer close(room)
	r.with(func() {
		r.room = room
		r.override = func(req *request.Request) { req.Outcome = outcome.Refusal(outcome.NoLeader) }
	})
	r.stall("a", true)
	c.send("REQ " + testID(1) + " FAILFAST SET a 1")
	r.waitSubmitted(1)
	time.Sleep(2 * admission.WaitTarget)
	r.stall("a", false)
	if got := fmt.Sprint(c.receive()); !strings.Contains(got, "no-leader") {
		t.Errorf("got %s", got)
	}
}

func TestAnOrdinaryConnectionIsSlowedByDelays(t *testing.T) {
	const writes = 1000
	r := start(t)
	c := r.dial()
	r.delayAll()
	c.expect("SET a 1", "OK")
	r.stall("a", true)
	c.flood(times(writes, "SET a 1")...)
	r.waitSubmitted(1 + window.Least)
	r.dial().expect("PING", "PONG")
	if n := r.get(&r.submitted) - 1; n > window.Least {
		t.Errorf("%d requests were submitted", n)
	}
	r.stall("a", false)
	c.want(times(writes, "OK")...)
	if r.Paused() == 0 {
		t.Error("the pause was not counted")
	}
}

func TestFailFastWritesAreReadHoweverTheyAreDelayed(t *testing.T) {
	const writes = 1000
	r := start(t)
	c := r.dial()
	r.delayAll()
	c.expect("SET a 1", "OK")
	r.stall("a", true)
	c.flood(slices.Repeat([]string{"REQ " + testID(1) + " FAILFAST SET a 1"}, writes)...)
	r.waitSubmitted(1 + writes)
	r.stall("a", false)
}
