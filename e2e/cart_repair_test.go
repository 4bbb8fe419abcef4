package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/local"
	cartkeys "github.com/tallyhoe/verdict/internal/model/cart"
)

// oldCartScriptPath is what gateways of 1b9dac7c run.
const oldCartScriptPath = "../internal/lab/oldcart/cart.lua"

func listOf(name string) string { return string(cartkeys.ListOf(name)) }

// A tornCart has a seat, units and a further seat, in three tags.
type tornCart struct {
	name string
	kept [4]int // how many of their writes the record and each part still have
}

func (c tornCart) keys() (first, pool, last string) {
	return "{" + c.name + ":a}:1", "{" + c.name + ":b}", "{" + c.name + ":c\xf3}:1"
}

func (c tornCart) parts() ([]string, string) {
	first, pool, last := c.keys()
	tags := []string{strings.TrimSuffix(first, ":1"), pool, strings.TrimSuffix(last, ":1")}
	return tags, fmt.Sprintf(`[["%s",[["%s","seat"]]],["%s",[["%[3]s","2"]]],["%s",[["%s","seat"]]]]`, tags[0], first, pool, tags[2], last)
}

func (c tornCart) wasSold() bool { return c.kept[0] == 2 || slices.Contains(c.kept[1:], 3) }

// isHalfSold reports whether c was sold, and a part has lost even its lock.
func (c tornCart) isHalfSold() bool { return c.wasSold() && slices.Min(c.kept[1:]) < 2 }

func (c tornCart) canBeMended() bool { return !c.isHalfSold() }

func (c tornCart) opening() []any {
	first, pool, last := c.keys()
	return []any{listOf(c.name), "open", c.name, first, "seat", pool, 2, last, "seat"}
}

// cartSteps takes a step of each cart, without request IDs, and returns the replies. It names the key twice,
// so that the cluster does not learn of the carts and finish them, as it does not below level 11.
func cartSteps(c *conn, steps [][]any) []any {
	script, err := os.ReadFile(oldCartScriptPath)
	must(c.t, err)
	var commands [][]any
	for _, step := range steps {
		commands = append(commands, append([]any{"EVAL", string(script), 2, step[0]}, step...))
	}
	return servedTogether(c, commands)
}

// servedTogether sends commands that may be repeated, in any order.
func servedTogether(c *conn, commands [][]any) (replies []any) {
	for _, command := range commands {
		c.send(command...)
	}
	must(c.t, c.flush())
	for range commands {
		reply, err := c.receive()
		must(c.t, err)
		replies = append(replies, reply)
	}
	for i, reply := range replies {
		if _, failed := reply.(errorReply); failed {
			replies[i] = c.served(commands[i]...)
		}
	}
	return replies
}

// endCarts returns the results by name.
func endCarts(c *conn, steps [][]any) map[any]any {
	results := map[any]any{}
	for len(steps) > 0 {
		var next [][]any
		for i, reply := range cartSteps(c, steps) {
			if step, goesOn := reply.([]any); goesOn {
				next = append(next, step)
			} else {
				results[steps[i][2]] = reply
			}
		}
		steps = next
	}
	return results
}

// writeTornCarts leaves a cart in each state that a copy of its four groups at different instants can have, if it is wanted.
func writeTornCarts(c *conn, wanted func(tornCart) bool) (carts []tornCart) {
	var holds [][]any
	var rounds [2][][]any
	for i := range 3 * 4 * 4 * 4 {
		kept := [4]int{i / 64, i / 16 % 4, i / 4 % 4, i % 4}
		cart := tornCart{fmt.Sprintf("c%d%d%d%d", kept[0], kept[1], kept[2], kept[3]), kept}
		if !wanted(cart) {
			continue
		}
		carts = append(carts, cart)
		first, pool, last := cart.keys()
		tags, parts := cart.parts()
		for round, step := range [][]any{cart.opening(), {listOf(cart.name), "close", cart.name, "sold"}}[:kept[0]] {
			rounds[round] = append(rounds[round], step)
		}
		for part, hold := range [][]any{{"SET", first, cart.name}, {"RESERVE", pool, cart.name, 2, "PX", 600000, "LIMIT", 3}, {"SET", last, cart.name}} {
			if kept[part+1] == 0 {
				continue
			}
			holds = append(holds, hold)
			for round, step := range []string{"lock", "sold"}[:kept[part+1]-1] {
				rounds[round] = append(rounds[round], []any{tags[part], step, cart.name, listOf(cart.name), parts, part + 1})
			}
		}
	}
	servedTogether(c, holds)
	cartSteps(c, rounds[0])
	cartSteps(c, rounds[1])
	return carts
}

// awaitNoOpenCart waits for the cluster to finish the carts that are open.
func awaitNoOpenCart(c *conn) {
	for _, list := range cartkeys.Lists {
		eventually(c.t, "no cart is open", func() bool {
			for cursor := any(0); cursor != "0"; {
				page := c.served("SCANV", cursor, "MATCH", list.Open("*")).([]any)
				if len(page[2].([]any)) > 0 {
					return false
				}
				cursor = page[0]
			}
			return c.served("EXISTS", list.Unfinished()) == int64(0)
		})
	}
}

// expectWholeCarts waits for the open carts, and repeats each call as a gateway of the last release. CART WAIT must agree.
func expectWholeCarts(t *testing.T, c *conn, carts []tornCart) {
	var again, reads [][]any
	awaitNoOpenCart(c)
	for _, cart := range carts {
		first, pool, last := cart.keys()
		again, reads = append(again, cart.opening()), append(reads, []any{"GET", first}, []any{"POOL", pool}, []any{"GET", last})
	}
	values := servedTogether(c, reads)
	results := endCarts(c, again)
	for i, cart := range carts {
		got, sold := values[3*i:][:3], 0
		for _, v := range got {
			if pool, _ := v.([]any); pool != nil && pool[1] == int64(2) || pool == nil && v == "sold:"+cart.name {
				sold++
			}
		}
		want, result := 0, "void"
		if cart.wasSold() || !slices.Contains(cart.kept[1:], 0) {
			want, result = 3, "sold"
		}
		if cart.kept == [4]int{0, 1, 1, 1} { // only the repeated call begins it
			want = 0
		}
		if sold != want || results[cart.name] != result || strings.Contains(fmt.Sprint(got), "lock:") {
			t.Errorf("cart %s has %v, and is called %v; want %d parts sold, and %s", cart.name, got, results[cart.name], want, result)
		}
		same(t, c.served("CART", "WAIT", cart.name, 0), result)
	}
}

func TestARestoreEndsTheLocksOfTornCarts(t *testing.T) {
	t.Parallel()
	o, path := operate(t, local.Config{Nodes: 1, Groups: 4}), filepath.Join(t.TempDir(), "backup")
	c := dial(t, o.Node("n1").Addr)
	carts := writeTornCarts(c, tornCart.canBeMended)
	// These were whole, and the application has deleted some or all of their shows.
	gone := []any{"{some:a}:1", "{some:a}/cart:some", listOf("some") + ":order:some", "{all:a}:1", "{all:a}/cart:all"}
	servedTogether(c, [][]any{{"SET", "{some:a}:1", "some"}, {"SET", "{some:b}:1", "some"}, {"SET", "{all:a}:1", "all"}})
	endCarts(c, [][]any{{listOf("some"), "open", "some", "{some:a}:1", "seat", "{some:b}:1", "seat"}, {listOf("all"), "open", "all", "{all:a}:1", "seat"}})
	for _, key := range gone {
		same(t, c.served("DEL", key), 1)
	}
	o.run("backup", path)
	o.Close()

	o = operate(t, local.Config{Nodes: 1, Groups: 4, Backup: path})
	c = dial(t, o.Node("n1").Addr)
	expectWholeCarts(t, c, carts)
	for _, key := range gone {
		same(t, c.served("EXISTS", key), 0)
	}
	same(t, c.served("GET", "{some:b}:1"), "sold:some")
	same(t, string(o.run("repair-carts", "--json")), "{}\n")
}

func TestALossyRecoveryEndsTheLocksOfTornCarts(t *testing.T) {
	heavy(t)
	t.Parallel()
	o := operate(t, local.Config{Nodes: 5, Groups: 1})
	carts := writeTornCarts(dial(t, o.Node("n1").Addr), tornCart.canBeMended)
	o.sellEverywhere("seat") // so the survivors have the carts too
	o.setPlacementApart()
	o.loseDataGroups(o.Nodes()[2:5]...)
	o.finishRecovery()
	expectWholeCarts(t, dial(t, o.Node("n1").Addr), carts)
}

// expectTorn repeats each cart's call.
func expectTorn(c *conn, carts ...tornCart) {
	var again [][]any
	for _, cart := range carts {
		again = append(again, cart.opening())
	}
	for _, mayBeOpen := range []bool{true, false} { // the first call closes the record
		for name, result := range endCarts(c, again) {
			if !isError(result, "TORN") && !(mayBeOpen && result == "pending") {
				c.t.Errorf("the torn cart %s is called %v", name, result)
			}
		}
	}
	for _, cart := range carts {
		if result := c.do("CART", "WAIT", cart.name, 0); !isError(result, "TORN") {
			c.t.Errorf("CART WAIT calls the torn cart %s %v", cart.name, result)
		}
	}
}

// A gateway stalls before its first lock. Another sells the cart, and its shows are deleted. The first then leaves void marks.
func TestAStalledGatewayDoesNotCallASoldCartVoid(t *testing.T) {
	t.Parallel()
	c := dial(t, operate(t, local.Config{Nodes: 1, Groups: 4}).Node("n1").Addr)
	for _, name := range []string{"recorded", "unrecorded"} {
		cart := tornCart{name: name}
		first, pool, last := cart.keys()
		servedTogether(c, [][]any{{"SET", first, name}, {"RESERVE", pool, name, 2, "PX", 600000, "LIMIT", 3}, {"SET", last, name}})
		stalled := cartSteps(c, [][]any{cart.opening()})[0].([]any)
		if result := endCarts(c, [][]any{cart.opening()})[name]; result != "sold" {
			t.Fatalf("the other gateway got %v", result)
		}
		tags, _ := cart.parts()
		for i, key := range []string{first, pool, last} {
			same(t, c.served("DEL", key, tags[i]+"/cart:"+name, "verdict/cart:"+name+":"+tags[i]), any(int64(3)))
		}
		if name == "unrecorded" {
			c.served("DEL", listOf(name)+":order:"+name)
		}
		endCarts(c, [][]any{stalled})
		if result := c.do("CART", "WAIT", name, 0); result != "pending" && !isError(result, "TORN") {
			t.Errorf("the sold cart %q is called %v", name, result)
		}
	}
}

// After a lossy recovery, the gateways may call before the repair has run.
func TestARepeatedCallHasNoResultForATornCart(t *testing.T) {
	t.Parallel()
	c := dial(t, operate(t, local.Config{Nodes: 1, Groups: 4}).Node("n1").Addr)
	carts := writeTornCarts(c, func(c tornCart) bool { return c.wasSold() && slices.Contains(c.kept[1:], 0) })
	expectTorn(c, carts...)
}

func TestARepairNamesEachHalfSoldCartUntilItIsSettled(t *testing.T) {
	t.Parallel()
	o := operate(t, local.Config{Nodes: 1, Groups: 4})
	c := dial(t, o.Node("n1").Addr)
	carts := writeTornCarts(c, tornCart.isHalfSold)
	c.served("SET", "{old}/cart:old", "lock") // with no note
	names, settle := []string{"old"}, [][]any{{"SET", "{old}/cart:old", "sold"}}
	var seats, claims, deletions [][]any
	for _, cart := range carts { // as docs/lost-majority.md says
		names = append(names, cart.name)
		first, pool, last := cart.keys()
		tags, _ := cart.parts()
		seats, deletions = append(seats, []any{"GET", first}, []any{"GET", last}), append(deletions, []any{"DEL", first, tags[0] + "/cart:" + cart.name})
		for _, seat := range []string{first, last} {
			settle = append(settle, []any{"SET", seat, "sold:" + cart.name, "NX"}, []any{"SET", seat, "sold:" + cart.name, "IFEQ", cart.name})
		}
		if cart.kept[2] == 0 {
			settle = append(settle, []any{"RESERVE", pool, cart.name, 2, "PX", 600000, "LIMIT", 3})
		}
		if cart.kept[2] < 2 {
			claims = append(claims, []any{"CLAIM", pool, cart.name})
		}
		for _, tag := range tags {
			settle = append(settle, []any{"SET", tag + "/cart:" + cart.name, "sold"})
		}
	}
	for range 2 {
		out, err := o.Run(bounded(t), "repair-carts")
		for _, name := range names {
			if err == nil || !strings.Contains(string(out), "Cart "+name+" MAY BE HALF SOLD") {
				t.Fatalf("want a failure that names %s, got %v: %s", name, err, out)
			}
		}
	}
	if got := fmt.Sprint(servedTogether(c, seats)); strings.Contains(got, "lock:") {
		t.Errorf("the repair left locks: %s", got)
	}
	expectTorn(c, carts...)
	servedTogether(c, settle)
	servedTogether(c, claims)
	same(t, string(o.run("repair-carts", "--json")), "{}\n")
	expectWholeCarts(t, c, carts)
	servedTogether(c, deletions)
	same(t, string(o.run("repair-carts", "--json")), "{}\n")
}

func TestARepairNamesARefundedCartThatIsOpenAgain(t *testing.T) {
	t.Parallel()
	o := operate(t, local.Config{Nodes: 1, Groups: 4})
	c := dial(t, o.Node("n1").Addr)
	cart := writeTornCarts(c, func(c tornCart) bool { return c.kept == [4]int{1, 3, 3, 2} })[0]
	first, _, last := cart.keys()
	c.served("DEL", first)
	if out, err := o.Run(bounded(t), "repair-carts"); err == nil || !strings.Contains(string(out), "Cart "+cart.name+" MAY BE HALF SOLD") {
		t.Errorf("the repair says %s (%v)", out, err)
	}
	endCarts(c, [][]any{{listOf(cart.name), "resume", cart.name}})
	expectTorn(c, cart)
	same(t, c.served("EXISTS", listOf(cart.name)+":open:"+cart.name), 0)
	same(t, c.served("GET", last), "lock:"+cart.name)
}

// Beyond the memory limit, only the record and the first part of a large cart have notes that name its parts.
func TestARepairNamesASoldPartWhoseNoteNamesNoOther(t *testing.T) {
	t.Parallel()
	untimed(t)
	o := operate(t, local.Config{Nodes: 1, Groups: 4})
	c := dial(t, o.Node("n1").Addr)
	const name = "season"
	c.served("MSET", "{b}:7", "sold:"+name, "{b}/cart:"+name, "sold")
	c.served("SET", "verdict/cart:"+name+":{b}", listOf(name)+" ", "EX", 7*24*3600)
	o.refuses("1 of the carts may be half sold", "repair-carts")

	c.served("SET", "verdict/cart:"+name+":"+listOf(name), listOf(name)+" ", "EX", 7*24*3600) // so its record was deleted
	o.run("repair-carts")
}

func TestARepairSellsNoHoldOfARefundedCart(t *testing.T) {
	t.Parallel()
	o := operate(t, local.Config{Nodes: 1, Groups: 4})
	c := dial(t, o.Node("n1").Addr)
	cart := writeTornCarts(c, func(c tornCart) bool { return c.kept == [4]int{2, 2, 3, 1} })[0]
	_, pool, last := cart.keys()
	c.served("REFUND", pool, 2)
	o.refuses("1 of the carts may be half sold", "repair-carts")
	same(t, c.served("GET", last), cart.name)
}

func TestARepairBringsBackASoldCartsRecord(t *testing.T) {
	t.Parallel()
	o := operate(t, local.Config{Nodes: 1, Groups: 4})
	c := dial(t, o.Node("n1").Addr)
	cart := writeTornCarts(c, func(c tornCart) bool { return c.kept == [4]int{0, 3, 3, 3} })[0]
	o.run("repair-carts")
	record := listOf(cart.name) + ":order:" + cart.name
	_, parts := cart.parts()
	same(t, c.served("GET", record), "sold "+parts)
	c.served("DEL", record)
	o.run("repair-carts")
	same(t, c.served("EXISTS", record), 0)
}

func TestARepairChangesNothingThatIsSettled(t *testing.T) {
	t.Parallel()
	o := operate(t, local.Config{Nodes: 1, Groups: 4})
	c := dial(t, o.Node("n1").Addr)
	// begin holds the items, and takes so many steps. An item that is only a tag is a pool.
	begin := func(cart string, steps int, items ...string) []any {
		step := []any{listOf(cart), "open", cart}
		for _, item := range items {
			if strings.HasSuffix(item, "}") {
				c.served("RESERVE", item, cart, 2, "PX", 600000, "LIMIT", 2)
				step = append(step, item, 2)
			} else {
				c.served("SET", item, cart)
				step = append(step, item, "seat")
			}
		}
		for range steps {
			step = cartSteps(c, [][]any{step})[0].([]any)
		}
		return step
	}
	end := func(step []any) { same(t, endCarts(c, [][]any{step})[step[2]], "sold") }
	buy := func(cart string, items ...string) { end(begin(cart, 0, items...)) }
	remove := func(keys ...string) {
		for _, key := range keys {
			c.served("DEL", key)
		}
	}
	lose := func(cart, tag string) { remove(tag+":1", tag+"/cart:"+cart, "verdict/cart:"+cart+":"+tag) }

	// carts-4: a lock has no note, since an older gateway took it, or long ago. The cart is sold, and the show deleted.
	step := begin("dee", 3, "{4a}:1", "{4b}:1")
	remove("verdict/cart:dee:{4a}")
	end(step)
	remove("{4a}:1", "{4a}/cart:dee")
	if out, err := o.Run(bounded(t), "repair-carts", "--json"); err != nil || string(out) != "{}\n" {
		t.Errorf("with no loss, the repair says %s (%v)", out, err)
	}
	// The same, but only older gateways met the part. That looks just like a loss.
	buy("eve", "{5a}:1", "{5b}:1")
	lose("eve", "{5a}")

	// carts-1: a refunded cart's units are another's, and its lost seat is held.
	buy("zoe", "{1a}:1", "{1b}")
	c.served("REFUND", "{1b}", 2)
	buy("cy", "{1b}")
	lose("zoe", "{1a}")
	c.served("SET", "{1a}:1", "dan")

	// carts-2: a lost seat was sold, refunded and sold again.
	buy("ann", "{2a}:1", "{2b}:1")
	remove("{2b}:1")
	buy("bob", "{2a}:1", "{2b}:2")
	lose("ann", "{2a}")
	lose("bob", "{2a}")
	// Another refunded cart is back at its lock.
	begin("fay", 4, "{6a}:1", "{6b}:1")
	cartSteps(c, [][]any{{listOf("fay"), "close", "fay", "sold"}})
	remove("{6a}:1")

	// carts-3: a paid cart's lost seat has the lock of a void one.
	buy("gus", "{3a}:1", "{3b}:2")
	lose("gus", "{3a}")
	begin("yan", 3, "{30}", "{3a}:1", "{3b}:1")
	cartSteps(c, [][]any{{listOf("yan"), "close", "yan", "void"}})

	if out, err := o.Run(bounded(t), "repair-carts"); err == nil || !strings.Contains(err.Error(), "6 of the carts may be half sold") {
		t.Errorf("the repair says %s (%v)", out, err)
	}
	for seat, want := range map[string]any{
		"{1a}:1": "dan", "{2a}:1": nil, "{2b}:2": "sold:bob", "{3a}:1": nil, "{3b}:2": "sold:gus", "{4a}:1": nil, "{5a}:1": nil, "{6b}:1": "lock:fay",
	} {
		if got := c.served("GET", seat); got != want {
			t.Errorf("%s is %v, want %v", seat, got, want)
		}
	}
	same(t, c.served("POOL", "{1b}"), []any{2, 2, 0})
	same(t, c.served("POOL", "{30}"), []any{2, 0, 0})
}

// The first run was interrupted, and the node finished it alone.
func TestALossyRecoveryThatIsRunAgainRepairsCarts(t *testing.T) {
	t.Parallel()
	o := operate(t, local.Config{Nodes: 1, Groups: 4})
	cart := writeTornCarts(dial(t, o.Node("n1").Addr), func(c tornCart) bool { return c.kept == [4]int{2, 3, 3, 0} })[0]
	exitsWith(t, "Cart "+cart.name+" MAY BE HALF SOLD", "recover", "--yes", "--accept-data-loss", "--addr", o.Node("n1").Addr)
}

func TestARestoreThatInitFinishesRepairsCarts(t *testing.T) {
	heavy(t)
	t.Parallel()
	o, path := operate(t, local.Config{Nodes: 1, Groups: 4}), filepath.Join(t.TempDir(), "backup")
	cart := writeTornCarts(dial(t, o.Node("n1").Addr), func(c tornCart) bool { return c.kept == [4]int{2, 3, 3, 0} })[0]
	o.run("backup", path)
	o.Close()

	nodes := []loneNode{newLoneNode(t), newLoneNode(t), newLoneNode(t)}
	var peers, folders []string
	var stopped []func() error
	for i, n := range nodes {
		cmd := exec.CommandContext(bounded(t), binary(t), n.args("--name", fmt.Sprint("n", i))...)
		must(t, cmd.Start())
		stopped = append(stopped, sync.OnceValue(cmd.Wait))
		t.Cleanup(func() { stopped[i]() })
		eventually(t, "the node listens", func() bool {
			out, _ := exec.Command(binary(t), "status", "--addr", n.addr).CombinedOutput()
			return strings.Contains(string(out), "no cluster yet")
		})
		peers = append(peers, n.peer)
		folders = append(folders, regexp.MustCompile(`"folder":"\w+"`).FindString(textOf(t, filepath.Join(n.data, "identity"))))
	}
	last := slices.Index(folders, slices.Max(folders)) // the restore is abandoned only if the first fails
	to := []string{"--addr", nodes[(last+1)%3].addr, "--nodes", strings.Join(peers, ",")}
	snapshots := filepath.Join(nodes[last].data, "snapshots")
	must(t, os.Rename(snapshots, snapshots+".away"))
	exitsWith(t, "run init again", append([]string{"restore", path, "--beside-old"}, to...)...)
	stopped[last]()
	must(t, os.Rename(snapshots+".away", snapshots))
	nodes[last].start(t, "--name", fmt.Sprint("n", last))
	exitsWith(t, "Cart "+cart.name+" MAY BE HALF SOLD", append([]string{"init"}, to...)...)
}

func TestAMissingPartStrandsNoLockOfASoldCart(t *testing.T) {
	t.Parallel()
	c := dial(t, operate(t, local.Config{Nodes: 1, Groups: 4}).Node("n1").Addr)
	cart := writeTornCarts(c, func(c tornCart) bool { return c.kept == [4]int{1, 3, 0, 2} })[0]
	expectTorn(c, cart)
	expectTorn(c, cart)
	_, _, last := cart.keys()
	same(t, c.served("GET", last), "sold:"+cart.name)
}

func TestARepairThatFailsLeavesTheCartToTheGateways(t *testing.T) {
	t.Parallel()
	o := operate(t, local.Config{Nodes: 1, Groups: 4})
	c := dial(t, o.Node("n1").Addr)
	servedTogether(c, [][]any{
		{"SET", "{carts:3}:order:ann", `open [["{a}",[]],["{b}"]]`}, // the step that sells the second part fails
		{"SET", "{carts:3}:open:ann", ""}, {"SET", "{a}/cart:ann", "sold"}, {"SET", "{b}/cart:ann", "lock"},
	})
	o.refuses("cart ann", "repair-carts")
	same(t, c.served("EXISTS", "{carts:3}:open:ann"), 1)
}

// A gateway of d0d74786 leaves no notes.
func TestALockedCartWithoutNotesIsSoldAtTheMemoryLimit(t *testing.T) {
	t.Parallel()
	c := dial(t, startCluster(t, local.Config{Nodes: 1, Groups: 1, ServeFlags: []string{"--memory-limit", "1MiB"}}).Addrs()[0])
	cart := writeTornCarts(c, func(c tornCart) bool { return c.kept == [4]int{1, 2, 2, 2} })[0]
	tags, _ := cart.parts()
	for _, tag := range tags {
		c.commit(newID(), "DEL", "verdict/cart:"+cart.name+":"+tag)
	}
	eventually(t, "the memory is full", func() bool {
		c.do("SET", newID(), strings.Repeat("x", 64<<10))
		return isError(c.do("SET", newID(), "x"), "OOM")
	})
	first, pool, last := cart.keys()
	c.served("CART", "CONFIRM", cart.name, first, "seat", pool, 2, last, "seat")
	same(t, c.served("CART", "WAIT", cart.name, 60_000), "sold")
	same(t, c.served("CART", "REFUND", cart.name), 1)
	same(t, c.served("CART", "WAIT", cart.name, 60_000), "refunded")
	same(t, isError(c.do("CART", "CONFIRM", "new", first, "seat"), "OOM"), true)
}
