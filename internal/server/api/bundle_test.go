package api

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/front"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// wantInAnyOrder receives replies in any order. They are those of the commands from number first on.
func (c *client) wantInAnyOrder(first int, replies ...string) {
	c.t.Helper()
	got := map[string]string{}
	for range replies {
		reply := c.receive()
		tag, _, _ := strings.Cut(reply, " ")
		got[tag] = reply
	}
	for i, reply := range replies {
		want := fmt.Sprintf("[%d %s]", first+i, reply)
		if reply := got[fmt.Sprint("[", first+i)]; !fits(reply, want) {
			c.t.Fatalf("got %.80q, want %.80s", reply, want)
		}
	}
}

func TestATaggedConnectionsReadsOfAGroupShareARequest(t *testing.T) {
	r := start(t)
	plain, c := r.dial(), r.dialTagged()
	plain.expect("MSET {a}1 x {a}2 y", "OK")
	before := r.get(&r.requests)
	c.send("GET {a}1", "PING", "MGET {a}2 {a}3 {a}1", "GET", "GET {a}3", "GET {a}2")
	c.wantInAnyOrder(1, "x", "PONG", "[y nil x]", "-ERR …", "nil", "y")
	if n := r.get(&r.requests) - before; n != 1 {
		t.Errorf("four reads took %d requests", n)
	}
}

func TestEachReadInABundleUsesCredit(t *testing.T) {
	r := start(t)
	c := r.dialTagged()
	r.stall("a", true)
	c.send(times(50, "GET a")...)
	eventually(t, "50 reads are outstanding", func() bool { return r.Flow().Outstanding == 50 })
	r.stall("a", false)
	c.wantInAnyOrder(1, times(50, "nil")...)
}

func TestALargeValueInABundleHindersNoOtherRead(t *testing.T) {
	r := start(t)
	plain, c, large := r.dial(), r.dialTagged(), strings.Repeat("x", 1<<20)
	plain.expect("MSET {a}small s {a}large "+large, "OK")
	// Together they exceed the limit on one reply.
	c.send(slices.Repeat([]string{"GET {a}large", "GET {a}large", "MGET {a}small {a}none"}, 35)...)
	c.wantInAnyOrder(1, slices.Repeat([]string{large, large, "[s nil]"}, 35)...)
}

func TestEachReadInARefusedBundleIsRefused(t *testing.T) {
	r := start(t)
	c := r.dialTagged()
	r.with(func() { r.override = func(r *request.Request) { r.Refused = true } })
	c.send("GET a", "MGET a a", "GET a")
	c.wantInAnyOrder(1, times(3, "-REFUSED …")...)
}

func TestABacklogThatTakesManyStepsIsAnsweredWithoutFurtherInput(t *testing.T) {
	const reads = 1000
	r := start(t)
	c, value := r.dialTagged(), strings.Repeat("x", 5*front.StepOutput/reads)
	r.dial().expect("SET a "+value, "OK")
	r.stall("a", true)
	c.send(times(reads, "GET a")...)
	eventually(t, "the reads are outstanding", func() bool { return r.Flow().Outstanding == reads })
	r.stall("a", false)
	c.wantInAnyOrder(1, times(reads, value)...)
}
