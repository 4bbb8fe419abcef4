package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/local"
)

// holdCart holds a seat and two units, and returns the command that confirms them.
func holdCart(c *conn, name string) []any {
	seat, pool := "{"+name+":a}:1", "{"+name+":b}"
	c.commit(newID(), "SET", seat, name, "PX", 3_600_000)
	c.commit(newID(), "RESERVE", pool, name, 2, "PX", 3_600_000, "LIMIT", 9)
	return []any{"CART", "CONFIRM", name, seat, "seat", pool, 2}
}

func cartResult(c *conn, name string) (result any) {
	eventually(c.t, name+" has a result", func() bool {
		result = c.served("CART", "WAIT", name, 1000)
		return result != "pending"
	})
	return result
}

// expectOutbox waits for the results that the outbox has of a cart.
func expectOutbox(c *conn, name, want string) {
	c.t.Helper()
	eventually(c.t, "the outbox of "+name+" has "+want, func() bool {
		var results []string
		for _, entry := range c.served("XRANGE", listOf(name)+":outbox", "-", "+").([]any) {
			if fields := entry.([]any)[1].([]any); fields[1] == name {
				results = append(results, fields[3].(string))
			}
		}
		return strings.Join(results, " ") == want
	})
}

// The seller has data of its own under the name of a mark, and the cart has no hold.
func TestAnotherValueDoesNotPassForTheMarkOfASale(t *testing.T) {
	t.Parallel()
	untimed(t)
	cluster := startCluster(t, local.Config{Nodes: 1, Groups: 2})
	c, library := dial(t, cluster.Addrs()[0]), dialClient(t, cluster, client.Options{})
	for name, write := range map[string][]any{"text": {"SET", "{gig}/cart:text", "2 seats"}, "hash": {"HSET", "{gig}/cart:hash", "seats", 2}} {
		c.commit(newID(), write...)
		c.commit(newID(), "CART", "CONFIRM", name, "{gig}1", "seat")
		same(t, cartResult(c, name), "void")
		expectOutbox(c, name, "void")
		state, err := library.WaitCart(bounded(t), name)
		must(t, err)
		same(t, state, client.Void)
	}
}

func TestAStockClientSellsAndRefundsACart(t *testing.T) {
	t.Parallel()
	untimed(t)
	cluster := startCluster(t, local.Config{Nodes: 3, Groups: 6})
	for name, addr := range map[string]string{"node": cluster.Addrs()[0], "proxy": startSidecar(t, cluster).addr} {
		c, id, data := dial(t, addr), newID(), strings.Repeat("\x00\xff", 8<<10)
		confirm := holdCart(c, name)
		same(t, c.served("CART", "WAIT", name, 1), "pending")
		same(t, c.served("COMMAND", "GETKEYS", "CART", "WAIT", name, 1), []any{listOf(name) + ":order:" + name})
		same(t, resultOf(c.commit(newID(), "CART", "REFUND", name+"-absent")), any(int64(1)))
		same(t, isError(resultOf(c.commit(newID(), "CART", "REFUND", name+"-absent")), "BADCART"), true)
		same(t, isError(c.do(append(confirm, "DATA", data+"x")...), "BADCART"), true)
		same(t, isError(c.do("CART", "CONFIRM", name, "\xff\x00\xfehold\x00{a}", "seat"), "BADCART"), true)
		same(t, isError(c.served("EVAL", "return redis.call('CART', 'REFUND', 'x')", 1, listOf("x")), "ERR"), true)

		cancelled := newID()
		same(t, verdictOf(c.decided("CANCEL", listOf(name), cancelled)), "not-applied")
		same(t, verdictOf(c.decided(append([]any{"REQ", cancelled}, confirm...)...)), "not-applied")
		same(t, c.served("EXISTS", listOf(name)+":order:"+name), 0)

		// The wait does not hold up the write behind it.
		withData := append(confirm[:len(confirm):len(confirm)], "DATA", data)
		c.send("CART", "WAIT", name, 60_000)
		c.send(append([]any{"REQ", id}, withData...)...)
		must(t, c.flush())
		result, err := c.receive()
		must(t, err)
		same(t, result, "sold")
		_, err = c.receive()
		must(t, err)
		same(t, resultOf(c.commit(id, withData...)), "OK")
		same(t, c.served(append([]any{"ONCE", id}, withData...)...), "OK")
		same(t, resultOf(c.commit(newID(), confirm...)), "OK")
		same(t, isError(resultOf(c.commit(newID(), append(confirm, "DATA", "other")...)), "BADCART"), true)
		same(t, c.served("CART", "DATA", name) == data, true)
		same(t, c.served("GET", confirm[3]), "sold:"+name)
		expectOutbox(c, name, "sold")

		// A wait behind a refund does not overtake it.
		refund := newID()
		replies := servedTogether(c, [][]any{{"MULTI"}, {"CART", "REFUND", name}, {"REQ", refund, "EXEC"}, {"CART", "WAIT", name, 60_000}})
		same(t, fmt.Sprint(resultOf(replies[2]), replies[3]), "[1]refunded")
		same(t, resultOf(c.commit(newID(), "CART", "REFUND", name)), 0)
		same(t, fmt.Sprint(c.served("GET", confirm[3]), c.served("POOL", confirm[5])), "<nil> [9 0 0]")
		expectOutbox(c, name, "sold refunded")
	}
}

func TestCartsFinishAndBeginWithNoRoomForOutcomes(t *testing.T) {
	heavy(t)
	t.Parallel()
	untimed(t)
	c := dial(t, startCluster(t, local.Config{Nodes: 1, Groups: 1, ServeFlags: []string{"--memory-limit", "2MiB"}}).Addrs()[0])
	confirm := holdCart(c, "ann")
	useless := func() []any { return []any{"REQ", newID(), "DEL", "none"} }
	for sent := 0; c.tallyReplies(1000, useless, isNoRoom) == 0; sent += 1000 {
		same(t, sent < 200_000, true)
	}
	same(t, resultOf(c.commit(newID(), confirm...)), "OK")
	same(t, cartResult(c, "ann"), "sold")
	same(t, resultOf(c.commit(newID(), "CART", "REFUND", "ann")), 1)
	same(t, cartResult(c, "ann"), "refunded")
}

// Gateways of the last release leave a cart after each step, and sell more once the upgrade is finalized.
func TestAnUpgradeFinishesTheCartsOfOldGateways(t *testing.T) {
	t.Parallel()
	untimed(t)
	o := operate(t, local.Config{Nodes: 1, Groups: 4, NodeBinary: earlierRelease(t)})
	n, script := o.Node("n1"), textOf(t, oldCartScriptPath)
	c := dial(t, n.Addr)
	asOldGateway := func(name string, steps int) any {
		var step any = append([]any{listOf(name), "open"}, holdCart(c, name)[2:]...)
		for words, goesOn := step.([]any); goesOn && steps > 0; steps-- {
			step = resultOf(c.commit(newID(), append([]any{"EVAL", script, 1}, words...)...))
			words, goesOn = step.([]any)
		}
		return step
	}
	const steps = 6
	for taken := 1; taken < steps; taken++ {
		asOldGateway(fmt.Sprint("left", taken), taken)
	}
	must(t, n.Stop(bounded(t)))
	o.startWith(binary(t), n)
	c = dial(t, n.Addr)
	for _, at := range []*conn{c, dial(t, startSidecar(t, o.Cluster).addr)} {
		refusal := fmt.Sprint(at.served("REQ", newID(), "CART", "CONFIRM", "new", "{a}", "seat"))
		same(t, strings.Contains(refusal, "needs level 11") && strings.Contains(refusal, "upgrade finalize"), true)
	}
	same(t, c.served("GET", "{left2:a}:1"), "lock:left2")

	o.run("upgrade", "finalize")
	for taken := 1; taken < steps; taken++ {
		name := fmt.Sprint("left", taken)
		eventually(t, name+" is closed", func() bool { return c.served("EXISTS", listOf(name)+":open:"+name) == int64(0) })
		same(t, cartResult(c, name), "sold")
		expectOutbox(c, name, "sold")
	}
	for taken := 1; taken <= 2*steps; taken++ {
		name := fmt.Sprint("later", taken)
		told := asOldGateway(name, taken)
		same(t, taken < 2*steps || told == "sold", true)
		expectOutbox(c, name, "sold")
	}
	c.commit(newID(), "CART", "REFUND", "left1")
	same(t, cartResult(c, "left1"), "refunded")
	same(t, isError(asOldGateway("left1", steps), "BADCART"), true)
}

// The first wait ends only when the confirm behind the others has run.
func TestACartsWaitBehindARefundHoldsUpNoLaterCommand(t *testing.T) {
	t.Parallel()
	untimed(t)
	cluster := startCluster(t, withoutElections)
	for i, addr := range []string{cluster.Addrs()[0], startSidecar(t, cluster).addr} {
		c, a, b := dial(t, addr), fmt.Sprint("a", i), fmt.Sprint("b", i)
		c.expect("OK", "MSET", "{s}"+a, a, "{s}"+b, b)
		c.expect("OK", "CART", "CONFIRM", b, "{s}"+b, "seat")
		c.expect("sold", "CART", "WAIT", b, 60_000)
		replies := servedTogether(c, [][]any{{"CART", "WAIT", a, 20_000}, {"CART", "REFUND", b}, {"CART", "WAIT", b, 60_000}, {"CART", "CONFIRM", a, "{s}" + a, "seat"}})
		same(t, replies, "[sold 1 refunded OK]")
	}
}
