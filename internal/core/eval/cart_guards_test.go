package eval_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/lab/oldcart"
	"github.com/tallyhoe/verdict/internal/model/cart"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/syntax"
)

const annsCart = "CART CONFIRM ann {a}pool 2"

var annsList = cart.ListOf("ann")

// step takes one in the only part of annsCart.
func (g *group) step(step cart.Step) {
	parts, _ := cart.Describe([]cart.Item{{Key: "{a}pool", Units: "2"}})
	g.write(syntax.NewCartStep(annsList, "ann", parts, step, 0, "{a}"))
}

func (g *group) closeAnn(result cart.State) string {
	return show(g.write(syntax.NewCartClose(annsList, "ann", result)))
}

func (g *group) beginAtLevel11(full bool) {
	g.KV.Begin(1, g.KV.Entry().Index+1, kv.Stamp{Time: epoch, Level: cluster.CartLevel, Full: full})
}

func newGroupAtLevel11() *group {
	g := newGroup()
	g.KV = kv.New(0, kv.Heap, 1)
	g.beginAtLevel11(false)
	return g
}

func lockAnnsCart(t *testing.T) *group {
	g := newGroup()
	g.expect(t, "POOLLIMIT {a}pool 10 -> +OK", "RESERVE {a}pool ann 2 PX 1000 -> :1", annsCart+" -> +OK")
	g.step(cart.Lock)
	return g
}

func (g *group) sellOutANewPool(t *testing.T) {
	g.expect(t, "DEL {a}pool -> :1", "POOLLIMIT {a}pool 10 -> +OK", "RESERVE {a}pool bob 10 PX 1000 -> :1", "CLAIM {a}pool bob -> :10")
}

func TestACartReturnsNoUnitsToALaterPool(t *testing.T) {
	const anew cart.Step = "the pool is made anew"
	for _, c := range []struct {
		steps []cart.Step
		sold  int
	}{
		{[]cart.Step{cart.Sell, cart.Refund}, 0},
		{[]cart.Step{cart.Drop}, 0},
		{[]cart.Step{cart.Sell, anew, cart.Refund}, 10},
		{[]cart.Step{anew, cart.Sell, cart.Sell, cart.Refund}, 10},
		{[]cart.Step{anew, cart.Drop}, 10},
	} {
		g := lockAnnsCart(t)
		for _, step := range c.steps {
			if step == anew {
				g.sellOutANewPool(t)
			} else {
				g.step(step)
			}
		}
		if got, want := g.do("POOL {a}pool"), fmt.Sprintf("[:10 :%d :0]", c.sold); got != want {
			t.Errorf("%q: the pool is %s, want %s", c.steps, got, want)
		}
		g.expect(t, "EXISTS "+cart.Pools("{a}", "ann")+" -> :0")
	}
}

func TestANewVersionOfAMarkGivesNoUnitsToALaterPool(t *testing.T) {
	g := lockAnnsCart(t)
	g.step(cart.Sell)
	g.sellOutANewPool(t)
	g.expect(t, "EXPIRE "+cart.Mark("{a}", "ann")+" 999999 -> :1")
	g.step(cart.Refund)
	g.expect(t, "POOL {a}pool -> [:10 :10 :0]")
}

func TestAnOldGatewaysScriptReturnsUnitsOnlyToTheirPool(t *testing.T) {
	parts, _ := cart.Describe([]cart.Item{{Key: "{a}pool", Units: "2"}})
	for _, c := range []struct {
		steps string // those in capitals are the cluster's
		sold  int
	}{
		{"lock void", 0}, {"LOCK void", 0}, {"lock sold REFUND", 0},
		{"lock anew void", 10}, {"LOCK anew void", 10}, {"lock anew VOID", 10}, {"lock anew sold REFUND", 10},
	} {
		g := newGroup()
		g.expect(t, "POOLLIMIT {a}pool 10 -> +OK", "RESERVE {a}pool ann 2 PX 1000 -> :1")
		for _, step := range strings.Fields(c.steps) {
			if lower := strings.ToLower(step); lower != step {
				g.step(cart.Step(lower))
			} else if step == "anew" {
				g.sellOutANewPool(t)
			} else {
				g.write(script("eval", oldcart.Script, fmt.Sprintf("1 {a} %s ann %s %s 1", step, annsList, parts)))
			}
		}
		if got, want := g.do("POOL {a}pool"), fmt.Sprintf("[:10 :%d :0]", c.sold); got != want {
			t.Errorf("%s: the pool is %s, want %s", c.steps, got, want)
		}
		g.expect(t, "EXISTS "+cart.Pools("{a}", "ann")+" -> :0")
	}
}

func TestACartOfLevel11ReturnsNoUnitsToAPoolOfLevel12(t *testing.T) {
	for _, soldAt11 := range []bool{false, true} {
		g := newGroupAtLevel11()
		g.expect(t, "POOLLIMIT {a}pool 10 -> +OK", "RESERVE {a}pool ann 2 PX 1000 -> :1")
		g.step(cart.Lock)
		if soldAt11 {
			g.step(cart.Sell)
		}
		g.begin(kv.Stamp{})
		g.sellOutANewPool(t)
		g.step(cart.Sell)
		g.step(cart.Refund)
		g.expect(t, "POOL {a}pool -> [:10 :10 :0]")
	}
}

func TestPoolsOfLevel11AreKeptApart(t *testing.T) {
	open := mark.OpenBug(t, "cart-4", `the pool is \[:10 :8 `)
	g := newGroupAtLevel11()
	g.expect(t, "POOLLIMIT {a}pool 10 -> +OK", "RESERVE {a}pool ann 2 PX 1000 -> :1")
	g.step(cart.Lock)
	g.step(cart.Sell)
	g.sellOutANewPool(t)
	g.begin(kv.Stamp{})
	g.step(cart.Refund)
	if got := g.do("POOL {a}pool"); got != "[:10 :10 :0]" {
		open.Errorf("the pool is %s", got)
	}
}

func TestARestoreToOtherGroupsKeepsPoolsApart(t *testing.T) {
	for anew, want := range map[bool]string{false: "[:10 :0 :0]", true: "[:10 :10 :0]"} {
		g := lockAnnsCart(t)
		g.step(cart.Sell)
		if anew {
			g.sellOutANewPool(t)
		}
		restored := kv.NewRegrouped(0, kv.Heap, 2, epoch)
		restored.Inherit(g.KV.Issued())
		g.KV.Distribute(func(int) *kv.State { return restored })
		g.KV = restored
		g.begin(kv.Stamp{Time: epoch + 3_600_000})
		g.step(cart.Refund)
		g.expect(t, "POOL {a}pool -> "+want)
	}
}

func TestADeletedCartDoesNotBeginAgain(t *testing.T) {
	g := lockAnnsCart(t)
	g.step(cart.Sell)
	g.closeAnn(cart.Sold)
	g.expect(t, "DEL "+annsList.Record("ann")+" -> :1", annsCart+" -> -BADCART…", "CART REFUND ann -> -BADCART…",
		"EXISTS "+annsList.Record("ann")+" "+annsList.Unfinished()+" "+annsList.EarlyRefund("ann")+" -> :0")
}

func TestACartThatWasDeletedLongAgoDoesNotBeginAgain(t *testing.T) {
	open := mark.OpenBug(t, "shop-2", `got \+OK`)
	g := lockAnnsCart(t)
	g.step(cart.Sell)
	g.closeAnn(cart.Sold)
	g.expect(t, "DEL "+annsList.Record("ann")+" -> :1", "PEXPIRE "+cart.Note(string(annsList), "ann")+" 0 -> :1") // as after a week
	if got := g.do(annsCart); !strings.HasPrefix(got, "-BADCART") {
		open.Errorf("got %s", got)
	}
}

func TestARefundThatOvertakesItsConfirmHolds(t *testing.T) {
	g := newGroup()
	g.expect(t, "CART REFUND ann -> :1", "CART REFUND ann -> -BADCART…", annsCart+" -> +OK", "CART REFUND ann -> :0",
		"EXISTS "+annsList.EarlyRefund("ann")+" -> :0")
	g.closeAnn(cart.Sold)
	g.expect(t, "GET "+annsList.Record("ann")+" -> $refunding…")
}

func TestNoCartBeginsAtTheMemoryLimit(t *testing.T) {
	g := newGroup()
	g.expect(t, "HSET "+annsList.Record("ann")+" f v -> :1")
	g.begin(kv.Stamp{Full: true})
	g.expect(t, annsCart+" -> -OOM…", "CART REFUND ann -> -OOM…")
}

func TestAnOutboxsConsumersHoldLittleBeyondTheMemoryLimit(t *testing.T) {
	outbox, long := annsList.Outbox(), strings.Repeat("w", 129)
	g := newGroup()
	for range 3000 {
		g.do("XADD " + outbox + " * cart a")
	}
	for _, team := range []string{"pay", "mail"} {
		g.expect(t, "XGROUP CREATE "+outbox+" "+team+" 0 -> +OK", "XGROUP CREATECONSUMER "+outbox+" "+team+" ann -> :1")
	}
	g.expect(t, "XGROUP CREATECONSUMER "+outbox+" pay "+long+" -> :1")
	g.begin(kv.Stamp{Full: true})
	read := func(team, name string) string {
		return "XREADGROUP GROUP " + team + " " + name + " STREAMS " + outbox + " >"
	}
	first, last := fmt.Sprint(epoch, "-0"), fmt.Sprint(epoch, "-2999")
	g.expect(t, read("pay", long)+" -> -OOM…",
		read("pay", "ann")+" -> [[…", "XPENDING "+outbox+" pay -> [:1024 …", read("pay", "ann")+" -> -OOM…",
		"XCLAIM "+outbox+" pay ann 0 "+last+" FORCE -> -OOM…", "XAUTOCLAIM "+outbox+" pay "+long+" 0 0 -> -OOM…",
		"XAUTOCLAIM "+outbox+" pay ann 0 0 COUNT 1 -> [$…", read("mail", "ann")+" -> [[…",
		"XACK "+outbox+" pay "+first+" -> :1", read("pay", "ann")+" -> [[…", "XPENDING "+outbox+" pay -> [:1024 …")
}

func TestACartClosesHoweverManyGroupsItsOutboxHas(t *testing.T) {
	g, outbox := newGroup(), annsList.Outbox()
	for range 1100 {
		g.do("XADD " + outbox + " * cart a")
	}
	for i := range 30_000 {
		g.do(fmt.Sprint("XGROUP CREATE ", outbox, " g", i, " 0"))
	}
	for range 100 { // more than a block has
		g.do("SET " + annsList.Record("ann") + " open")
		if got := g.closeAnn(cart.Void); got != ":1" {
			t.Fatal(got)
		}
	}
	g.expect(t, "XLEN "+outbox+" -> :1200")
}

func TestACartDoesNotCloseWithoutItsResult(t *testing.T) {
	g, outbox := newGroupAtLevel11(), annsList.Outbox()
	g.expect(t, "XADD "+outbox+" 18446744073709551615-18446744073709551615 f v -> $…", annsCart+" -> +OK")
	g.begin(kv.Stamp{})
	if got := g.closeAnn(cart.Void); !strings.HasPrefix(got, "-ERR the outbox") {
		t.Errorf("the close gave %s", got)
	}
	g.expect(t, "GET "+annsList.Record("ann")+" -> $open…", "DEL "+outbox+" -> :1")
	g.closeAnn(cart.Void)
	g.expect(t, "XLEN "+outbox+" -> :1")
}

func TestEntriesOfLevel11HaveNoneOfTheCartsGuards(t *testing.T) {
	g, outbox, long := newGroupAtLevel11(), annsList.Outbox(), strings.Repeat("w", 129)
	g.expect(t, "CART REFUND ann -> -BADCART…", "POOLLIMIT {a}pool 10 -> +OK", "RESERVE {a}pool ann 2 PX 1000 -> :1", annsCart+" -> +OK")
	g.step(cart.Lock)
	g.sellOutANewPool(t)
	g.step(cart.Sell)
	g.closeAnn(cart.Sold)
	g.step(cart.Refund)
	g.expect(t, "POOL {a}pool -> [:10 :8 :0]", "DEL "+annsList.Record("ann")+" -> :1", annsCart+" -> +OK",
		"XGROUP CREATE "+outbox+" pay 0 -> +OK", "XGROUP CREATECONSUMER "+outbox+" pay "+long+" -> :1")
	g.beginAtLevel11(true)
	g.expect(t, "XREADGROUP GROUP pay "+long+" STREAMS "+outbox+" > -> [[…")
}

func TestNoWorkerGetsARefundWhileAnotherHasTheSale(t *testing.T) {
	open := mark.OpenBug(t, "outbox-1", "bob has got")
	g, outbox := lockAnnsCart(t), annsList.Outbox()
	g.closeAnn(cart.Sold)
	g.expect(t, "XGROUP CREATE "+outbox+" pay 0 -> +OK", "XREADGROUP GROUP pay eve STREAMS "+outbox+" > -> [[…", "CART REFUND ann -> :1")
	g.closeAnn(cart.Refunded)
	if got := g.do("XREADGROUP GROUP pay bob STREAMS " + outbox + " >"); strings.Contains(got, "refunded") {
		open.Errorf("bob has got %s", got)
	}
}
