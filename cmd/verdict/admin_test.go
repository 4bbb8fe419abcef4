package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/server"
)

// fakeNode answers a greeting after delay, and a verb with reply, or by hanging up if that is empty. It counts the verbs.
// A reply of echo stands for the verb's argument, and one of WRONGPASS is for the greeting. Its map lists the given addresses.
func fakeNode(t *testing.T, delay time.Duration, reply string, verbs *atomic.Int32, listed ...string) (addr string) {
	var m cluster.Map
	for _, addr := range listed {
		m.Nodes = append(m.Nodes, cluster.Node{Addr: addr})
	}
	topology, _ := json.Marshal(m)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	go func() {
		c, err := l.Accept()
		if err != nil {
			return
		}
		defer c.Close()
		for lines := bufio.NewScanner(c); lines.Scan(); {
			switch line := lines.Text(); {
			case reply == "echo" && strings.HasPrefix(line, "{"):
				c.Write([]byte("+" + line + "\r\n"))
			case line == "TOPOLOGY":
				c.Write([]byte("+" + string(topology) + "\r\n"))
			case line == "HELLO" && reply == "WRONGPASS":
				c.Write([]byte("-WRONGPASS no\r\n"))
			case line == "HELLO":
				time.AfterFunc(delay, func() { c.Write([]byte("+OK\r\n")) })
			case line == "VERDICT" && reply != "echo":
				verbs.Add(1)
				c.Write([]byte(reply))
				if reply == "" {
					return
				}
			}
		}
	}()
	return l.Addr().String()
}

func TestACommandPassesOverSilentAddressesAndIsRunOnce(t *testing.T) {
	const never, done, notReady = time.Hour, "$2\r\n{}\r\n", "-NOTREADY starting\r\n"
	type node struct {
		delay time.Duration
		reply string
	}
	for name, c := range map[string]struct {
		nodes []node
		sent  int32
		err   string
	}{
		"two are silent":          {[]node{{never, done}, {never, done}, {0, done}, {0, done}}, 1, ""},
		"all are slow":            {[]node{{time.Second, done}, {700 * time.Millisecond, done}, {400 * time.Millisecond, done}}, 1, ""},
		"only the slow one is up": {[]node{{time.Second, done}, {never, done}}, 1, ""},
		"one is not ready":        {[]node{{time.Second, done}, {0, notReady}}, -1, ""},
		"the answer is lost":      {[]node{{never, done}, {0, ""}, {0, ""}}, 1, "may have acted"},
		"it is refused":           {[]node{{0, "-ERR no\r\n"}, {0, "-ERR no\r\n"}}, 1, "no"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var verbs atomic.Int32
			r := &remote{timeout: 20 * time.Second}
			for _, n := range c.nodes {
				r.addrs = append(r.addrs, fakeNode(t, n.delay, n.reply, &verbs, r.addrs...))
			}
			err := r.admin(t.Context(), "move", nil, new(struct{}))
			if (err == nil) != (c.err == "") || err != nil && !strings.Contains(err.Error(), c.err) {
				t.Errorf("it has ended with %v", err)
			}
			if c.sent >= 0 && verbs.Load() != c.sent {
				t.Errorf("the verb was sent %d times", verbs.Load())
			}
		})
	}
}

func TestACommandThatReachesNoNodeNamesEveryAddress(t *testing.T) {
	var verbs atomic.Int32
	r := &remote{timeout: time.Second, addrs: []string{fakeNode(t, time.Hour, "", &verbs), "127.0.0.1:1"}}
	err := r.admin(t.Context(), "move", nil, nil)
	if !errors.Is(err, client.ErrNotSent) || !strings.Contains(err.Error(), r.addrs[0]) || !strings.Contains(err.Error(), r.addrs[1]) {
		t.Errorf("it has ended with %v", err)
	}
}

func TestACommandSaysTheTimeAtWhichItIsSent(t *testing.T) {
	const delay = 200 * time.Millisecond
	for _, arg := range []any{server.RecoverRequest{}, server.InitRequest{Clock: 1}} {
		r := &remote{timeout: 20 * time.Second, addrs: []string{fakeNode(t, delay, "echo", nil)}}
		earliest := time.Now().Add(delay).UnixMilli()
		var sent struct{ Clock int64 }
		if err := r.admin(t.Context(), "verb", arg, &sent); err != nil || sent.Clock < earliest {
			t.Errorf("%T: it has said %d, not %d or later, and ended with %v", arg, sent.Clock, earliest, err)
		}
	}
}

func TestACommandDoesNotPassOverASilentAddressForAnotherCluster(t *testing.T) {
	const never, done, long = time.Hour, "$2\r\n{}\r\n", 20 * time.Second
	for name, c := range map[string]struct {
		verb           string
		stall, timeout time.Duration
		second, err    string
		byName         bool // the second lists the first, which is given by its host's name
		first, later   int32
	}{
		"the first is slow":          {verb: "pause", stall: time.Second, timeout: long, second: done, first: 1},
		"the first is silent":        {verb: "recover", stall: never, timeout: time.Second, second: done, err: "nothing was sent"},
		"status goes on":             {verb: "status", stall: never, timeout: long, second: done, later: 1},
		"a name is resolved":         {verb: "pause", stall: never, timeout: long, second: done, byName: true, later: 1},
		"the second has other users": {verb: "pause", stall: time.Second, timeout: long, second: "WRONGPASS", first: 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var first, later atomic.Int32
			addr, listed := fakeNode(t, c.stall, done, &first), "127.0.0.1:1"
			if c.byName {
				addr, listed = strings.Replace(addr, "127.0.0.1", "localhost", 1), addr
			}
			r := &remote{timeout: c.timeout, addrs: []string{addr, fakeNode(t, 0, c.second, &later, listed)}}
			err := r.admin(t.Context(), c.verb, nil, new(struct{}))
			if (err == nil) != (c.err == "") || err != nil && !strings.Contains(err.Error(), c.err) {
				t.Errorf("it has ended with %v", err)
			}
			if first.Load() != c.first || later.Load() != c.later {
				t.Errorf("the first has got the verb %d times, and the second %d", first.Load(), later.Load())
			}
		})
	}
}
