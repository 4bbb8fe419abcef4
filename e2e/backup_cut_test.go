package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/server"
	"github.com/tallyhoe/verdict/internal/server/backup"
)

func TestABackupInMidSaleTearsNoCart(t *testing.T) {
	t.Parallel()
	const groups = 16
	o := operate(t, local.Config{Nodes: 3, Groups: groups, ElectionTimeout: time.Second})
	sale := sellCarts(t, o.Cluster)
	eventually(t, "the sale is under way", func() bool { return sale.sold.Load() >= 8 })
	var path string
	eventually(t, "a backup is of one instant", func() bool { // on a starved machine, the first may say that it is not
		path = filepath.Join(t.TempDir(), "backup")
		return !o.backupIsApart(path)
	})
	sale.stop()
	o.Close()

	c := dial(t, operate(t, local.Config{Nodes: 1, Groups: groups, Backup: path}).Node("n1").Addr)
	same(t, sale.wholeCarts(t, c) >= 8, true)
}

// A cartSale is buyers who confirm carts of two seats and a pool, as fast as they can.
type cartSale struct {
	begun, sold atomic.Int64
	stop        func()
}

func cartOf(n int64) tornCart { return tornCart{name: fmt.Sprint("c", n)} }

func sellCarts(t *testing.T, c *local.Cluster) *cartSale {
	gateway := dialClient(t, c, client.Options{})
	ctx, stop := context.WithCancel(t.Context())
	var buyers sync.WaitGroup
	s := &cartSale{stop: func() { stop(); buyers.Wait() }}
	t.Cleanup(s.stop)
	for range 8 {
		buyers.Go(func() {
			for ctx.Err() == nil {
				cart := cartOf(s.begun.Add(1) - 1)
				first, pool, last := cart.keys()
				gateway.Hold(ctx, first, cart.name, time.Hour)
				gateway.ReserveWithin(ctx, pool, cart.name, 2, time.Hour, 2)
				gateway.Hold(ctx, last, cart.name, time.Hour)
				if state, _ := gateway.ConfirmCart(ctx, client.Cart{Name: cart.name, Seats: []string{first, last}, Units: map[string]int64{pool: 2}}); state == client.Sold {
					s.sold.Add(1)
				}
			}
		})
	}
	return s
}

// wholeCarts waits for a restored cluster to end its open carts, checks that none is torn, and counts those that are sold.
func (s *cartSale) wholeCarts(t *testing.T, c *conn) int {
	awaitNoOpenCart(c)
	whole := 0
	for n := range s.begun.Load() {
		cart := cartOf(n)
		first, pool, last := cart.keys()
		reads := [][]any{{"GET", first}, {"POOL", pool}, {"GET", last}}
		got := fmt.Sprint(servedTogether(c, reads))
		if got == fmt.Sprintf("[sold:%s [2 2 0] sold:%[1]s]", cart.name) {
			whole++
		} else if strings.Contains(got, ":") || strings.Contains(got, "[2 2 ") {
			t.Errorf("cart %s has %s", cart.name, got)
		}
	}
	return whole
}

// backupIsApart runs backup, and reports whether its status says that the file is whole, but of different instants.
func (o operator) backupIsApart(args ...string) bool {
	o.t.Helper()
	_, err := o.Run(bounded(o.t), "backup", args...)
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == 3 {
		return true
	}
	must(o.t, err)
	return false
}

// askFirst sends an administrative verb to the first node.
func (o operator) askFirst(ctx context.Context, verb string, arg, reply any) error {
	text, _ := server.Encode(arg)
	text, err := client.Admin(ctx, o.Node("n1").Addr, client.Options{Timeout: testTimeout}, verb, text)
	if err != nil {
		return err
	}
	return server.Decode(text, reply)
}

// countersBackedUp sets a key in each group to 1. Between the cut and the first copy, it sets them to 2, and calls meddle. It returns the restored keys.
func countersBackedUp(o operator, meddle func(ask backup.Ask)) (h backup.Header, counters string) {
	const groups = 2
	t, addr := o.t, o.Node("n1").Addr
	setAll := func(n int) {
		for g := range cluster.GroupID(groups) {
			dial(t, addr).store(keyIn(o.Cluster, g), strconv.Itoa(n))
		}
	}
	var ask backup.Ask
	meddled := false
	ask = func(ctx context.Context, _, verb string, arg, reply any) error {
		send := func() error { return o.askFirst(ctx, verb, arg, reply) }
		if verb != "backup-cut" {
			return send()
		}
		eventually(t, "a cut is found", func() bool { return send() == nil })
		setAll(2)
		meddle(ask)
		meddled = true
		return nil
	}
	setAll(1)
	var file bytes.Buffer
	h, err := backup.TakeStream(bounded(t), ask, &file, func(int, int) {})
	must(t, err)
	same(t, meddled, true)
	path := filepath.Join(t.TempDir(), "backup")
	must(t, os.WriteFile(path, file.Bytes(), 0o600))
	same(t, o.backupIsApart("--verify", path), h.Apart != "")
	if h.Apart != "" {
		n := newLoneNode(t)
		n.start(t)
		for _, args := range [][]string{{path}, {"-"}, {path, "--tag", "*"}} {
			_, said, err := pipeThrough(t.(*testing.T), file.Bytes(), append([]string{"restore", "--beside-old", "--addr", n.addr}, args...)...)
			if err == nil || !strings.Contains(said, "give --accept-apart") {
				t.Errorf("restore %v: %v: %s", args, err, said)
			}
		}
	}
	o.Close()
	restored := operate(t, local.Config{Nodes: 1, Groups: groups, Backup: path})
	for g := range cluster.GroupID(groups) {
		counters += fmt.Sprint(dial(t, restored.Node("n1").Addr).served("GET", keyIn(restored.Cluster, g)))
	}
	return h, counters
}

func TestABackupHasNothingFromAfterItsCut(t *testing.T) {
	t.Parallel()
	h, counters := countersBackedUp(operate(t, local.Config{Nodes: 3, Groups: 2}), func(backup.Ask) {})
	same(t, h.Apart, "")
	same(t, counters, "11")
}

func TestABackupThatHasLostItsCutSaysSo(t *testing.T) {
	t.Parallel()
	o := operate(t, local.Config{Nodes: 1, Groups: 2})
	h, counters := countersBackedUp(o, func(ask backup.Ask) {
		must(t, ask(bounded(t), "", "backup-keep", server.CutRequest{Cluster: o.status().Cluster, Copied: 1}, new(struct{})))
	})
	same(t, strings.HasPrefix(h.Apart, "group 0 was copied later"), true)
	same(t, counters, "21")
}
