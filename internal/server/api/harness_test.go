package api

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/front"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/network/resp"
)

// testTimeout ends a test that hangs.
const testTimeout = time.Minute

// ampleTrust is as much credit as a node that has been serving a great load grants, so that only memory stops a connection.
const ampleTrust = 1 << 40

// heavy marks a test that moves or encodes tens of megabytes or more, which is slow under the race detector.
func heavy(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("too heavy for -short")
	}
}

// A rig is a Server on loopback.
type rig struct {
	*Server
	*adversary
	addr string
}

func start(t testing.TB, adjust ...func(*Server)) *rig {
	r := startDetached(t, adjust...)
	r.Attach(1, r.adversary)
	return r
}

func startDetached(t testing.TB, adjust ...func(*Server)) *rig {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	return startOn(t, l, adjust...)
}

func startOn(t testing.TB, l net.Listener, adjust ...func(*Server)) *rig {
	r := &rig{Server: New(Config{Version: "test", ElectionTimeout: 200 * time.Millisecond}), adversary: newAdversary(t)}
	r.Gate.SetUp(ampleTrust)
	for _, f := range adjust {
		f(r.Server)
	}
	r.Options = r.cfg.options(r.uptime)
	r.addr = l.Addr().String()
	served := make(chan error, 1)
	go func() { served <- r.Serve(l) }()
	t.Cleanup(func() {
		r.with(func() { r.stalled = [testGroups]bool{} })
		ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
		defer cancel()
		must(t, errors.Join(r.Shutdown(ctx), <-served))
		if held := r.Budget.Held.Load(); held != 0 {
			t.Errorf("%d bytes are still charged after the last connection", held)
		}
		if f := r.Flow(); f.Outstanding != 0 || f.Senders != 0 {
			t.Errorf("a cost of %d is still outstanding, from %d senders", f.Outstanding, f.Senders)
		}
		if all, overcommitted := r.Budget.All.Load(), r.Budget.Overcommitted.Load(); all != 0 || overcommitted != 0 {
			t.Errorf("%d bytes are still counted after the last connection, and %d lent", all, overcommitted)
		}
	})
	return r
}

// A client shows each reply as a line of text: [a b] for an aggregate, nil, -ERR….
type client struct {
	net.Conn
	t  testing.TB
	in []byte
}

func (r *rig) dial() *client {
	sock, err := net.Dial("tcp", r.addr)
	must(r.t, err)
	r.t.Cleanup(func() { sock.Close() })
	sock.SetDeadline(time.Now().Add(testTimeout))
	return &client{Conn: sock, t: r.t}
}

func (r *rig) dialTagged() *client {
	c := r.dial()
	c.do("HELLO 3")
	c.expect("CLIENT TAGGED", "OK")
	return c
}

// encode returns commands, whose words are split at spaces, as RESP.
func encode(commands ...string) (wire []byte) {
	for _, command := range commands {
		wire = resp.AppendBulks(wire, strings.Split(command, " "))
	}
	return wire
}

func (c *client) send(commands ...string) {
	c.t.Helper()
	_, err := c.Write(encode(commands...))
	must(c.t, err)
}

// flood sends commands in the background, since the server may stop reading them.
func (c *client) flood(commands ...string) { go c.Write(encode(commands...)) }

const hungUp = "(hung up)"

func (c *client) receive() string {
	c.t.Helper()
	for {
		n, err := resp.ReplySize(c.in)
		if must(c.t, err); 0 < n && n <= len(c.in) {
			reply := resp.Reply(c.in[:n])
			c.in = c.in[n:]
			return show(&reply)
		}
		c.in = slices.Grow(c.in, max(512, len(c.in)))
		n, err = c.Read(c.in[len(c.in):cap(c.in)])
		if c.in = c.in[:len(c.in)+n]; err == io.EOF && len(c.in) == 0 {
			return hungUp
		}
		must(c.t, err)
	}
}

func show(r *resp.Reply) string {
	switch t := r.Next(); t.Kind {
	case ':':
		return fmt.Sprint(t.N)
	case '_':
		return "nil"
	case '-':
		return "-" + string(t.Text)
	case '*', '%', '>':
		elements := make([]string, t.N)
		for i := range elements {
			elements[i] = show(r)
		}
		return strings.TrimPrefix(string(t.Kind), "*") + fmt.Sprint(elements)
	default:
		return string(t.Text)
	}
}

func (c *client) do(command string) string {
	c.t.Helper()
	c.send(command)
	return c.receive()
}

// expect sends a command and wants its reply.
func (c *client) expect(command, want string) {
	c.t.Helper()
	if got := c.do(command); !fits(got, want) {
		c.t.Fatalf("%.100s: got %.200q, want %.200q", command, got, want)
	}
}

// want checks the next replies.
func (c *client) want(replies ...string) {
	c.t.Helper()
	for i, want := range replies {
		if got := c.receive(); !fits(got, want) {
			c.t.Fatalf("reply %d: got %.200q, want %.200q", i, got, want)
		}
	}
}

// fits lets each … in want stand for any text.
func fits(got, want string) bool {
	return got == want || syntax.Match([]byte(toPattern.Replace(want)), []byte(got))
}

var toPattern = strings.NewReplacer("…", "*", "[", `\[`, "*", `\*`, "?", `\?`)

// script runs lines of the form "command -> reply".
func (c *client) script(text string) {
	c.t.Helper()
	for line := range strings.Lines(strings.TrimSpace(text)) {
		command, want, _ := strings.Cut(line, "->")
		c.expect(strings.TrimSpace(command), strings.TrimSpace(want))
	}
}

func testID(n int) string { return outcome.NewID(testTime, 0, uint64(n)<<2).String() }

func times(n int, s string) []string { return slices.Repeat([]string{s}, n) }

func eventually(t testing.TB, what string, happened func() bool) {
	t.Helper()
	for began := time.Now(); !happened(); time.Sleep(time.Millisecond) {
		if time.Since(began) > testTimeout {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// full counts the connections that are over their budgets, or wait at the hard limit.
func (r *rig) full() (n int) {
	r.eachConn(func(c *conn) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if !c.Account.HasRoom() || c.ReaderWaits && c.Waits().Room && !r.Budget.Within(front.ForInput) {
			n++
		}
	})
	return n
}

// calls counts the commands that have been read and have no reply.
func (r *rig) calls() (n int) {
	r.eachConn(func(c *conn) {
		c.mu.Lock()
		defer c.mu.Unlock()
		n += c.Owed()
	})
	return n
}

func (r *rig) waitFull(conns int) {
	r.t.Helper()
	eventually(r.t, "the server stops reading", func() bool { return r.full() == conns })
}

func (r *rig) waitSubmitted(n int) {
	r.t.Helper()
	eventually(r.t, fmt.Sprint(n, " requests are submitted"), func() bool { return r.get(&r.submitted) >= n })
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
