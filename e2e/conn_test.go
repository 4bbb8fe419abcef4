package e2e

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/refusal"
)

// A conn speaks RESP with no help from the code under test, and never resends.
// One goroutine may send while another receives. A reply is a string, an int64,
// nil, an errorReply or a []any of these; a map comes flattened.
type conn struct {
	net.Conn
	t   testing.TB
	in  *bufio.Reader
	out *bufio.Writer
}

// An errorReply is an error that the server sent.
type errorReply string

// isError reports whether reply is an error with the given code, such as "EXPIRED".
func isError(reply any, code string) bool {
	e, ok := reply.(errorReply)
	return ok && strings.HasPrefix(string(e)+" ", code+" ")
}

// refusalOf returns what the manual says of reply, if that is an error of a node or a proxy.
func refusalOf(reply any) refusal.Refusal {
	e, _ := reply.(errorReply)
	r, _ := refusal.Of(string(e))
	return r
}

// wasNotRun reports whether a fault or a load has kept a command from running, so that it must have no effect.
func wasNotRun(reply any) bool { return refusalOf(reply).Passing() && refusalOf(reply).Unrun() }

// dial opens a connection that is closed with the test.
func dial(t testing.TB, addr string) *conn {
	t.Helper()
	c, err := net.DialTimeout("tcp", addr, testTimeout)
	must(t, err)
	t.Cleanup(func() { c.Close() })
	return &conn{c, t, bufio.NewReader(c), bufio.NewWriter(c)}
}

// do sends one command and returns its reply. A broken connection ends the test.
func (c *conn) do(args ...any) any {
	c.t.Helper()
	c.send(args...)
	must(c.t, c.flush())
	reply, err := c.receive()
	must(c.t, err)
	return reply
}

// expect fails the test unless the command's reply prints as want does.
func (c *conn) expect(want any, args ...any) {
	c.t.Helper()
	if got := c.do(args...); fmt.Sprint(got) != fmt.Sprint(want) {
		c.t.Fatalf("%.200sgot %v, want %v", fmt.Sprintln(args...), got, want)
	}
}

// send buffers a command, whose arguments are formatted as by [fmt.Sprint].
func (c *conn) send(args ...any) {
	c.SetWriteDeadline(time.Now().Add(testTimeout))
	fmt.Fprintf(c.out, "*%d\r\n", len(args))
	for _, arg := range args {
		text := fmt.Sprint(arg)
		fmt.Fprintf(c.out, "$%d\r\n%s\r\n", len(text), text)
	}
}

func (c *conn) flush() error { return c.out.Flush() }

func (c *conn) receive() (any, error) {
	c.SetReadDeadline(time.Now().Add(testTimeout))
	line, err := c.in.ReadString('\n')
	if err != nil {
		return nil, err
	}
	kind, text := line[0], strings.TrimSuffix(line[1:], "\r\n")
	switch kind {
	case '+':
		return text, nil
	case '-':
		return errorReply(text), nil
	case '_':
		return nil, nil
	}
	n, err := strconv.ParseInt(text, 10, 64)
	switch {
	case err != nil || !strings.ContainsRune(":$=*>~%", rune(kind)):
		return nil, fmt.Errorf("unexpected reply %q", line)
	case kind == ':':
		return n, nil
	case n < 0:
		return nil, nil
	case kind == '$' || kind == '=':
		body := make([]byte, n+2)
		_, err := io.ReadFull(c.in, body)
		return string(body[:n]), err
	case kind == '%':
		n *= 2
	}
	elements := make([]any, n)
	for i := range elements {
		if elements[i], err = c.receive(); err != nil {
			return nil, err
		}
	}
	return elements, nil
}

// newID returns a fresh request ID.
func newID() outcome.ID { return outcome.NewID(time.Now().UnixMilli(), rand.Uint64(), rand.Uint64()) }

// served repeats a read for as long as it is refused, and returns its reply.
func (c *conn) served(args ...any) (reply any) {
	c.t.Helper()
	eventually(c.t, "a read is served", func() bool {
		reply = c.do(args...)
		return !isError(reply, "REFUSED")
	})
	return reply
}

// decided repeats a command that names an ID for as long as its answer is unknown.
func (c *conn) decided(args ...any) (reply any) {
	c.t.Helper()
	eventually(c.t, "a write is decided", func() bool {
		reply = c.do(args...)
		return verdictOf(reply) != "unknown"
	})
	return reply
}

// commit repeats a write under id for as long as it is unknown, and returns the
// reply, which must be that it committed.
func (c *conn) commit(id outcome.ID, write ...any) (reply any) {
	c.t.Helper()
	reply = c.decided(append([]any{"REQ", id}, write...)...)
	if verdictOf(reply) != "committed" {
		c.t.Fatalf("%v: got %v", write[0], reply)
	}
	return reply
}

// store makes a SET that only prepares a test. It has an ID, since a busy machine can make a plain write late.
func (c *conn) store(args ...any) {
	c.t.Helper()
	same(c.t, resultOf(c.commit(newID(), append([]any{"SET"}, args...)...)), "OK")
}

// verdictOf returns the first word of an answer to REQ, if reply is one.
func verdictOf(reply any) string {
	if fields, _ := reply.([]any); len(fields) > 0 {
		return fmt.Sprint(fields[0])
	}
	return ""
}

// resultOf returns the command's own reply from a verdict of committed.
func resultOf(reply any) any { return reply.([]any)[5] }
