package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

// The proxy blocks for longer than the package's timeout, as it may. Unless the package allows for that, every attempt times out.
func TestThePackagesAllowForTheTimeThatACommandBlocks(t *testing.T) {
	t.Parallel()
	url := fakeProxy(t, func(words []any) string {
		if !slices.Contains(words, "SET") {
			time.Sleep(700 * time.Millisecond)
		}
		if words[0] == "ONCE" {
			return ":1\r\n"
		}
		return "*7\r\n+committed\r\n:0\r\n:1\r\n:2\r\n:0\r\n$-1\r\n:0\r\n"
	})
	for name, program := range driverPrograms {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := startDriver(t, append(program(t), url, "500"))
			eventually(t, "it is connected", func() bool { return d("hold - ann 1000 seat") == "lost" })
			expectStory(t, name, d, `
				write - XREADGROUP GROUP block streams COUNT 1 BLOCK 0 STREAMS outbox > -> lost
				write - blpop jobs 0                                                    -> lost
				read XREAD BLOCK 60000 STREAMS outbox 0                                 -> 1
				read CHANGES block 7 COUNT 1 BLOCK 60000                                -> 1
				read changes seats 7 block 0                                            -> 1
				read CART WAIT cart-1 60000                                             -> 1`)
		})
	}
}

func TestThePackagesDoNotGuessWhoWonAtAnOlderProxy(t *testing.T) {
	t.Parallel()
	url := fakeProxy(t, func([]any) string { return "*6\r\n+committed\r\n:0\r\n:1\r\n:2\r\n:0\r\n:0\r\n" })
	for name, program := range driverPrograms {
		t.Run(name, func(t *testing.T) {
			expectStory(t, name, startDriver(t, append(program(t), url, "60000")), fmt.Sprintf("write %s HSET h f v -> unknown %[1]s", newID()))
		})
	}
}

func TestThePackagesWorkThroughAProxyWithATag(t *testing.T) {
	t.Parallel()
	untimed(t)
	proxy := startSidecar(t, startCluster(t, withoutElections), "--tag", "shop")
	for name, program := range driverPrograms {
		t.Run(name, func(t *testing.T) {
			expectStory(t, name, startDriver(t, append(program(t), proxy.url(), fmt.Sprint(testTimeout.Milliseconds()))), `
				held := id
				hold $held ann 600000 @ -> won 1
				hold - bob 600000 @     -> lost
				cancel $held @          -> won 1`)
		})
	}
}

func TestTheCommandLineSaysWhoWon(t *testing.T) {
	t.Parallel()
	untimed(t)
	c := startCluster(t, local.Config{Nodes: 1, Groups: 1})
	node := dial(t, c.Addrs()[0])
	for _, each := range []struct {
		write      []any
		text, json string
	}{
		{[]any{"SET", "{s}1", "ann", "NX", "GET"}, "result: (nil)\nwon: true", `"result":null,"won":true`},
		{[]any{"SET", "{s}1", "bob", "NX", "GET"}, "result: ann\nwon: false", `"result":"ann","won":false`},
		{[]any{"HOLDBEST", "{s}", "cy", 2, "PX", 600000, "1-3"}, `result: ["{s}2","{s}3"]` + "\nwon: true", `"result":["{s}2","{s}3"],"won":true`},
	} {
		id := newID().String()
		node.decided(append([]any{"REQ", id}, each.write...)...)
		for flag, want := range map[string]string{"--json=false": each.text, "--json": each.json} {
			for _, verb := range []string{"fate", "cancel"} {
				if out, err := c.Run(bounded(t), verb, "{s}1", id, flag); err != nil || !strings.Contains(string(out), want) {
					t.Errorf("%s of %v: got %q (%v), want %q", verb, each.write, out, err, want)
				}
			}
		}
	}
}
