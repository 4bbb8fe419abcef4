package main

import (
	"context"
	"net"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/load"
	"github.com/tallyhoe/verdict/internal/lab/local"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// startAlone starts a server on free ports, and returns its first address.
func startAlone(t *testing.T, argv func(addr, peer string) []string) string {
	addrs, claim, err := local.ClaimPorts()
	if err != nil {
		t.Fatal(err)
	}
	words := argv(addrs[0], addrs[1])
	cmd := exec.CommandContext(t.Context(), words[0], words[1:]...)
	cmd.Dir = t.TempDir()
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { cmd.Wait(); claim.Close() })
	return addrs[0]
}

func hold(buyer string) *load.Command {
	return &load.Command{Kind: load.Hold, Keys: [][]byte{[]byte("A1")}, Values: [][]byte{[]byte(buyer)}, TTL: time.Hour}
}

func TestEtcdRetryGetsItsFirstResult(t *testing.T) {
	t.Parallel()
	addr := startAlone(t, func(addr, peer string) []string {
		return []string{must(os.Executable()), asEtcd, "--listen-client-urls=http://" + addr, "--advertise-client-urls=http://" + addr,
			"--listen-peer-urls=http://" + peer, "--initial-advertise-peer-urls=http://" + peer, "--initial-cluster=default=http://" + peer}
	})
	c := must(dialEtcd([]string{addr}))
	defer c.Close()
	if err := until(t.Context(), func(ctx context.Context) error { _, err := c.Get(ctx, "A1"); return err }); err != nil {
		t.Fatal(err)
	}
	winner, loser := newEtcdRequest(hold("ann"), nil), newEtcdRequest(hold("bob"), nil)
	for _, isRetry := range []bool{false, true} {
		for _, r := range []*etcdRequest{winner, loser} {
			if answer := must(r.writeOnce(t.Context(), c, 0, 0)); answer.Won != (r == winner) {
				t.Errorf("%s, retry %v: won %v", r.values[0], isRetry, answer.Won)
			}
		}
		released := must(c.Delete(t.Context(), "A1"))
		if wasHeld := released.Deleted == 1; wasHeld == isRetry {
			t.Errorf("retry %v: the seat was held: %v", isRetry, wasHeld)
		}
	}
}

func TestValkeyRetryKnowsItsOwnHold(t *testing.T) {
	t.Parallel()
	need(t, "valkey-server")
	addr := startAlone(t, func(addr, _ string) []string {
		host, port, _ := net.SplitHostPort(addr)
		return []string{"valkey-server", "--bind", host, "--port", port}
	})
	var c conn
	if err := until(t.Context(), func(context.Context) (err error) { c, err = dial(t.Context(), addr); return err }); err != nil {
		t.Fatal(err)
	}
	script := must(c.do("SCRIPT", "LOAD", writeScript))
	winner, loser := newValkeyRequest(hold("ann"), new(load.Call)), newValkeyRequest(hold("bob"), new(load.Call))
	var replies string
	for _, r := range []*valkeyRequest{winner, loser, winner, loser} {
		must(c.Write(r.appendAttempt(nil, script)))
		replies += string(must(c.receive()))
	}
	if want := "+OK\r\n$-1\r\n:1\r\n:0\r\n"; replies != want {
		t.Errorf("got %q, want %q", replies, want)
	}
}
