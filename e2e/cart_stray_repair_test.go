package e2e

import (
	"path/filepath"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

func TestAStrayKeyFailsNoRepairOfCarts(t *testing.T) {
	t.Parallel()
	untimed(t)
	o, path := operate(t, local.Config{Nodes: 1, Groups: 4}), filepath.Join(t.TempDir(), "backup")
	c := dial(t, o.Addrs()[0])
	c.served("HSET", "{carts:12345}:order:98765", "item", "A12")
	c.served("HSET", "{carts:3}:order:98765", "item", "A12")
	c.served("SET", "{carts:12345}:order:98766", "refunded")
	carts := writeTornCarts(c, tornCart.canBeMended)
	o.run("backup", path)
	o.Close()

	o = operate(t, local.Config{Nodes: 1, Groups: 4, Backup: path})
	expectWholeCarts(t, dial(t, o.Addrs()[0]), carts)
	same(t, string(o.run("repair-carts", "--json")), "{}\n")
}
