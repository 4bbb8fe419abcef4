package eval_test

import (
	"fmt"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/cart"
	"github.com/tallyhoe/verdict/internal/model/syntax"
)

// Each note names all the parts, so those of a cart grow with the square of its size.
func TestBeyondTheMemoryLimitACartAddsLittleForEachPart(t *testing.T) {
	for _, c := range []struct {
		tags, wholeNotes int
		full             bool
	}{{3, 3, true}, {200, 200, false}, {200, 1, true}} {
		g := newGroup()
		var items []cart.Item
		for i := range c.tags {
			items = append(items, cart.Item{Key: fmt.Sprintf("{game:%03d}:7", i), Units: cart.Seat})
			g.expect(t, "SET "+items[i].Key+" ann -> +OK")
		}
		parts, _ := cart.Describe(items)
		list, whole := cart.ListOf("ann"), 0
		for i, part := range cart.Parse(parts) {
			g.begin(kv.Stamp{Full: c.full})
			g.write(syntax.NewCartStep(list, "ann", parts, cart.Lock, i, part.Tag))
			g.begin(kv.Stamp{Full: true, Time: g.KV.Time() + 100_000}) // so the note is renewed
			g.write(syntax.NewCartStep(list, "ann", parts, cart.Sell, i, part.Tag))
			note := cart.Note(part.Tag, "ann")
			g.expect(t, "GET "+items[i].Key+" -> $sold:ann", "TTL "+note+" -> :604800", "GET "+note+" -> $"+string(list)+" …")
			if g.do("GET "+note) == "$"+string(list)+" "+parts {
				whole++
			}
		}
		if whole != c.wholeNotes {
			t.Errorf("%+v: %d notes name the parts", c, whole)
		}
	}
}

// Carts finish and are refunded at the limit, so their buyers must be charged and paid back there too.
func TestPaymentWorkersGoOnAtTheMemoryLimit(t *testing.T) {
	const outbox, other = "{carts:3}:outbox", "{carts:3}:other"
	g := newGroup()
	for _, key := range []string{outbox, other} {
		g.expect(t, "XADD "+key+" 1 cart a -> $1-0", "XADD "+key+" 2 cart b -> $2-0", "XGROUP CREATE "+key+" pay 0 -> +OK",
			"XGROUP CREATECONSUMER "+key+" pay ann -> :1", "XGROUP CREATECONSUMER "+key+" pay bob -> :1")
	}
	g.begin(kv.Stamp{Full: true})
	g.expect(t,
		"XREADGROUP GROUP pay ann STREAMS "+other+" > -> -OOM…",
		"XREADGROUP GROUP pay ann STREAMS "+other+" "+outbox+" > > -> -OOM…",
		"XREADGROUP GROUP pay stranger STREAMS "+outbox+" > -> -OOM…",
		"EVAL redis.call('xautoclaim',KEYS[1],'pay','ann',0,0)redis.call('set','{carts:3}k','v') 1 "+outbox+" -> -OOM…",
		"XREADGROUP GROUP pay ann STREAMS "+outbox+" > -> [[$"+outbox+" [[$1-0 [$cart $a]] [$2-0 [$cart $b]]]]]",
		"XADD "+outbox+" 3 cart c -> -OOM…",
		"XAUTOCLAIM "+outbox+" pay bob 0 0 JUSTID -> [$0-0 [$1-0 $2-0] []]",
		"XCLAIM "+outbox+" pay ann 0 2 JUSTID -> [$2-0]",
		"XAUTOCLAIM "+outbox+" pay stranger 0 0 -> -OOM…",
		"XACK "+outbox+" pay 1 2 -> :2")
}

func TestNoCommandLeavesAnOutboxWithoutIDsForResults(t *testing.T) {
	const highest, high, allowed = "18446744073709551615-18446744073709551615", "9223372036854775808-0", "9223372036854775807-18446744073709551615"
	list := cart.ListOf("ann")
	outbox, other := list.Outbox(), string(list)+":other"
	g := newGroup()
	g.expect(t, "XADD "+other+" "+highest+" f v -> $"+highest, "XADD "+outbox+" 1 f v -> $1-0")
	for _, command := range []string{
		"XADD " + outbox + " " + highest + " f v", "XADD " + outbox + " " + high + " f v", "XADD " + outbox + " 18446744073709551615-* f v",
		"XSETID " + outbox + " " + highest, "RENAME " + other + " " + outbox, "COPY " + other + " " + outbox + " REPLACE",
	} {
		g.expect(t, command+" -> -ERR an outbox takes no ID…")
	}
	g.expect(t, "DEL "+other+" -> :1", "XADD "+other+" "+allowed+" f v -> $"+allowed, "COPY "+other+" "+outbox+" REPLACE -> :1", "RENAME "+other+" "+outbox+" -> +OK",
		"SET "+list.Record("ann")+" "+string(cart.Open)+" -> +OK")
	g.write(syntax.NewCartClose(list, "ann", cart.Void))
	g.expect(t, "XRANGE "+outbox+" "+high+" + -> [[$"+high+" [$cart $ann $result $void]]]")
}
