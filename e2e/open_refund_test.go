package e2e

import (
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
)

// A refund is a plain write in each group, so one that a group has lost leaves the same keys as one that was never sent.
// If carts get a call for refunds, this test must make its refund with that.
func TestARepairNamesOrFinishesARefundThatIsPartlyLost(t *testing.T) {
	t.Parallel()
	open := mark.OpenBug(t, "guards-7", "is half sold, and not named")
	o := operate(t, local.Config{Nodes: 1, Groups: 4})
	c := dial(t, o.Node("n1").Addr)
	cart := writeTornCarts(c, func(c tornCart) bool { return c.kept == [4]int{2, 3, 3, 3} })[0]
	first, pool, last := cart.keys()
	repair := func() (halfSold bool) {
		out, err := o.Run(bounded(t), "repair-carts")
		if strings.Contains(string(out), "Cart "+cart.name+" MAY BE HALF SOLD") {
			return false
		}
		must(t, err)
		unitsSold := c.served("POOL", pool).([]any)[1] != int64(0)
		return (c.served("GET", first) != nil) != unitsSold || (c.served("GET", last) != nil) != unitsSold
	}
	if repair() {
		t.Fatal("the cart is not whole before its refund")
	}
	c.served("REFUND", pool, 2) // the seats' groups have lost their shares
	if repair() {
		open.Errorf("cart %s is half sold, and not named", cart.name)
	}
	c.served("DEL", first)
	c.served("DEL", last)
	if repair() {
		t.Error("the cart is not absent after its whole refund")
	}
}
