package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

// A tornCart has a seat, units and a further seat, in three tags.
type tornCart struct {
	name string
	kept [4]int // how many of their writes the record and each part still have
}

func (c tornCart) keys() (first, pool, last string) {
	return "{" + c.name + ":a}:1", "{" + c.name + ":b}", "{" + c.name + ":c\xf3}:1"
}

func (c tornCart) opening() []any {
	first, pool, last := c.keys()
	return []any{"{carts:3}", "open", c.name, first, "seat", pool, 2, last, "seat"}
}

// cartSteps takes a step of each cart, without request IDs, and returns the replies.
func cartSteps(c *conn, steps [][]any) []any {
	script, err := os.ReadFile(cartScriptPath)
	must(c.t, err)
	var commands [][]any
	for _, step := range steps {
		commands = append(commands, append([]any{"EVAL", string(script), 1}, step...))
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

// writeTornCarts leaves a cart in each state that a copy of its four groups at different instants can have.
func writeTornCarts(c *conn) (carts []tornCart) {
	var holds [][]any
	var rounds [2][][]any
	for i := range 3 * 4 * 4 * 4 {
		kept := [4]int{i / 64, i / 16 % 4, i / 4 % 4, i % 4}
		cart := tornCart{fmt.Sprintf("c%d%d%d%d", kept[0], kept[1], kept[2], kept[3]), kept}
		carts = append(carts, cart)
		first, pool, last := cart.keys()
		tags := []string{strings.TrimSuffix(first, ":1"), pool, strings.TrimSuffix(last, ":1")}
		parts := fmt.Sprintf(`[["%s",[["%s","seat"]]],["%s",[["%[3]s","2"]]],["%s",[["%s","seat"]]]]`, tags[0], first, pool, tags[2], last)
		for round, step := range [][]any{cart.opening(), {"{carts:3}", "close", cart.name, "sold"}}[:kept[0]] {
			rounds[round] = append(rounds[round], step)
		}
		for part, hold := range [][]any{{"SET", first, cart.name}, {"RESERVE", pool, cart.name, 2, "PX", 600000, "LIMIT", 3}, {"SET", last, cart.name}} {
			if kept[part+1] == 0 {
				continue
			}
			holds = append(holds, hold)
			for round, step := range []string{"lock", "sold"}[:kept[part+1]-1] {
				rounds[round] = append(rounds[round], []any{tags[part], step, cart.name, "{carts:3}", parts, part + 1})
			}
		}
	}
	servedTogether(c, holds)
	cartSteps(c, rounds[0])
	cartSteps(c, rounds[1])
	return carts
}

// expectWholeCarts does what the gateways do: it finishes the open carts, and repeats each call.
func expectWholeCarts(t *testing.T, c *conn, carts []tornCart, undone ...string) {
	var open, again, reads [][]any
	for _, row := range c.served("SCANV", 0, "MATCH", "{carts:3}:open:*").([]any)[2].([]any) {
		open = append(open, []any{"{carts:3}", "resume", strings.TrimPrefix(row.([]any)[0].(string), "{carts:3}:open:")})
	}
	endCarts(c, open)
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
		wasSold := cart.kept[0] == 2 || slices.Contains(cart.kept[1:], 3)
		want, result := 0, "void"
		if wasSold && !slices.Contains(undone, cart.name) || !wasSold && !slices.Contains(cart.kept[1:], 0) {
			want, result = 3, "sold"
		}
		if cart.kept == [4]int{0, 1, 1, 1} { // only the repeated call begins it
			want = 0
		}
		if sold != want || results[cart.name] != result || strings.Contains(fmt.Sprint(got), "lock:") {
			t.Errorf("cart %s has %v, and is called %v; want %d parts sold, and %s", cart.name, got, results[cart.name], want, result)
		}
	}
}

func TestARestoreLeavesEachCartWholeOrAbsent(t *testing.T) {
	t.Parallel()
	o, path := operate(t, local.Config{Nodes: 1, Groups: 4}), filepath.Join(t.TempDir(), "backup")
	c := dial(t, o.Node("n1").Addr)
	carts := writeTornCarts(c)
	// These parts were copied while an earlier buyer still held them.
	c.served("SET", "{c2330:c\xf3}:1", "bob")
	c.served("RESERVE", "{c0303:b}", "bob", 3, "PX", 600000, "LIMIT", 3)
	c.served("SET", "{old}/cart:old", "lock")
	// These were whole, and the application has deleted some or all of their shows.
	gone := []any{"{some:a}:1", "{some:a}/cart:some", "{carts:3}:order:some", "{all:a}:1", "{all:a}/cart:all"}
	servedTogether(c, [][]any{{"SET", "{some:a}:1", "some"}, {"SET", "{some:b}:1", "some"}, {"SET", "{all:a}:1", "all"}})
	endCarts(c, [][]any{{"{carts:3}", "open", "some", "{some:a}:1", "seat", "{some:b}:1", "seat"}, {"{carts:3}", "open", "all", "{all:a}:1", "seat"}})
	for _, key := range gone {
		same(t, c.served("DEL", key), 1)
	}
	o.run("backup", path)
	o.Close()

	o = operate(t, local.Config{Nodes: 1, Groups: 4, Backup: path})
	c = dial(t, o.Node("n1").Addr)
	expectWholeCarts(t, c, carts, "c2330", "c0303")
	same(t, c.served("GET", "{c2330:c\xf3}:1"), "bob")
	same(t, c.served("POOL", "{c0303:b}"), []any{3, 0, 3})
	same(t, c.served("POOL", "{c2303:b}"), []any{0, 2, 0})
	for _, key := range gone {
		same(t, c.served("EXISTS", key), 0)
	}
	same(t, c.served("GET", "{some:b}:1"), "sold:some")
	same(t, string(o.run("repair-carts", "--json")), `{"unknown":["old"]}`+"\n")
}

func TestALossyRecoveryLeavesEachCartWholeOrAbsent(t *testing.T) {
	heavy(t)
	t.Parallel()
	o := operate(t, local.Config{Nodes: 5, Groups: 1})
	carts := writeTornCarts(dial(t, o.Node("n1").Addr))
	o.sellEverywhere("seat") // so the survivors have the carts too
	o.setPlacementApart()
	o.loseDataGroups(o.Nodes()[2:5]...)
	o.finishRecovery()
	expectWholeCarts(t, dial(t, o.Node("n1").Addr), carts)
}
