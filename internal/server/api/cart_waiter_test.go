package api

import (
	"fmt"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/cart"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// storeSoldCart writes the keys of a sold cart. Its parts are all in one group, which is not its record's.
func storeSoldCart(c *client, name string, parts, groupsOn int) (tag string) {
	group := func(key string) int { return int(cluster.GroupOf(cluster.Slot([]byte(key)), testGroups)) }
	list := cart.ListOf(name)
	var items []cart.Item
	for i := 0; len(items) < parts; i++ {
		if next := fmt.Sprintf("{game:%d}", i); group(next) == (group(string(list))+groupsOn)%testGroups {
			tag, items = next, append(items, cart.Item{Key: next + ":7", Units: cart.Seat})
			c.expect("SET "+cart.Mark(tag, name)+" sold", "OK")
		}
	}
	text, _ := cart.Describe(items)
	c.expect("SET "+list.Record(name)+" sold", "OK")
	c.expect("EVAL redis.call('append',KEYS[1],string.char(32)..ARGV[1]) 1 "+list.Record(name)+" "+text, "nil")
	return tag
}

func TestWaitsForLargeCartsHaveFewReadsOpen(t *testing.T) {
	const conns, waits, parts = 6, 40, 100
	r := start(t)
	r.finalize()
	other := r.dial()
	tag := storeSoldCart(other, "ab", parts, 1)
	storeSoldCart(other, "ba", 2, 2)
	r.stall(tag, true)
	var clients []*client
	for range conns {
		c := r.dial()
		c.send(times(waits, "CART WAIT ab 0")...)
		clients = append(clients, c)
	}
	var open []*request.Request
	count := func() int {
		r.with(func() { open = r.lanes[2*cluster.GroupOf(cluster.Slot([]byte(tag)), testGroups)] })
		return len(open)
	}
	eventually(t, "the reads wait", func() bool { return r.calls() == conns*waits && count() >= largeLooksOfServer*parts })
	for range 20 { // a small cart needs no turn, and meanwhile the others go as far as they can
		other.expect("CART WAIT ba 0", "sold")
	}
	if n := count(); n > largeLooksOfServer*parts {
		t.Errorf("%d reads are open", n)
	}
	r.stall(tag, false)
	for _, c := range clients {
		c.want(times(waits, "sold")...)
	}
}

func TestWaitsForASilentGroupLeaveOtherLargeCartsATurn(t *testing.T) {
	open := mark.OpenBug(t, "cart10-1", "all turns")
	const conns, parts = largeLooksOfServer / largeLooksOfConn, cart.FewParts + 2
	r := start(t)
	r.finalize()
	tag := storeSoldCart(r.dial(), "ab", parts, 1)
	r.stall(tag, true)
	defer r.stall(tag, false)
	for range conns {
		r.dial().send(times(largeLooksOfConn, "CART WAIT ab 0")...)
	}
	eventually(t, "the reads wait", func() (all bool) {
		r.with(func() {
			all = len(r.lanes[2*cluster.GroupOf(cluster.Slot([]byte(tag)), testGroups)]) >= largeLooksOfServer*parts
		})
		return all
	})
	if len(r.largeLooks) == largeLooksOfServer {
		open.Errorf("they have all turns of the server")
	}
}
