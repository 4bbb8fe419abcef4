package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

// A cart was sold and refunded, and each of its four groups has lost any number of its last writes. If one still knows of the refund, it is finished.
func TestARepairNamesOrFinishesARefundThatIsPartlyLost(t *testing.T) {
	t.Parallel()
	o, path := operate(t, local.Config{Nodes: 1, Groups: 4}), filepath.Join(t.TempDir(), "backup")
	c := dial(t, o.Node("n1").Addr)
	carts := writeTornCarts(c, func(c tornCart) bool { return c.wasSold() })
	var refunds, reads [][]any
	for i, cart := range carts {
		first, pool, last := cart.keys()
		tags, parts := cart.parts()
		// One of the groups that have kept the whole sale has kept its share of the refund too. Another buyer has a unit.
		shares := [][][]any{
			{{"SET", listOf(cart.name) + ":order:" + cart.name, "refunded " + parts}},
			{{"DEL", first}, {"SET", tags[0] + "/cart:" + cart.name, "refunded"}},
			{{"REFUND", pool, 2}, {"SET", tags[1] + "/cart:" + cart.name, "refunded"}},
			{{"DEL", last}, {"SET", tags[2] + "/cart:" + cart.name, "refunded"}},
		}
		for whole := [4]int{2, 3, 3, 3}; cart.kept[i%4] != whole[i%4]; {
			i++
		}
		refunds = append(refunds, shares[i%4]...)
		c.served("RESERVE", pool, "other", 1, "PX", 600000, "LIMIT", 3)
		same(t, c.served("CLAIM", pool, "other"), 1)
		reads = append(reads, []any{"GET", first}, []any{"POOL", pool}, []any{"GET", last}, []any{"CART", "WAIT", cart.name, 0})
	}
	for _, write := range refunds {
		c.served(write...)
	}
	o.run("backup", path)
	o.Close()

	o = operate(t, local.Config{Nodes: 1, Groups: 3, Regroup: true, Backup: path})
	values := servedTogether(dial(t, o.Node("n1").Addr), reads)
	for i, cart := range carts {
		holds := strings.NewReplacer(cart.name, "<nil>", "[3 1 2]", "[3 1 0]") // which a part that is back at them may keep until they expire
		if got := fmt.Sprint(values[4*i:][:4]); holds.Replace(got) != "[<nil> [3 1 0] <nil> refunded]" {
			t.Errorf("cart %s has %s", cart.name, got)
		}
	}
	same(t, string(o.run("repair-carts", "--json")), "{}\n")
}
