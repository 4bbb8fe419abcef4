package twin

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
	"strings"
	"time"
)

// An Error is an error reply. Other replies are a string, an int64, nil, or a []any of replies.
type Error string

// lost stands for a reply that did not come.
const lost = Error("LOST")

func (e Error) code() string {
	code, _, _ := strings.Cut(string(e), " ")
	return code
}

func isError(reply any, prefix string) bool {
	e, failed := reply.(Error)
	return failed && strings.HasPrefix(string(e), prefix)
}

// A conn speaks RESP2. It dials when it is needed, and hangs up when a reply is lost.
type conn struct {
	addr    string
	timeout time.Duration
	socket  net.Conn
	reader  *bufio.Reader
}

// do sends the commands together, and returns the last one's reply.
func (c *conn) do(commands ...[]string) any {
	c.send(commands...)
	return c.last(len(commands))
}

func (c *conn) send(commands ...[]string) {
	if c.socket == nil {
		network := "tcp"
		if strings.HasPrefix(c.addr, "/") {
			network = "unix"
		}
		socket, err := net.DialTimeout(network, c.addr, time.Second)
		if err != nil {
			time.Sleep(10 * time.Millisecond)
			return
		}
		c.socket, c.reader = socket, bufio.NewReader(socket)
	}
	var out []byte
	for _, words := range commands {
		out = fmt.Appendf(out, "*%d\r\n", len(words))
		for _, word := range words {
			out = fmt.Appendf(out, "$%d\r\n%s\r\n", len(word), word)
		}
	}
	c.socket.SetDeadline(time.Now().Add(c.timeout))
	if _, err := c.socket.Write(out); err != nil {
		c.close()
	}
}

// last reads so many replies, and returns the last.
func (c *conn) last(count int) (reply any) {
	for range count {
		if c.socket == nil {
			return lost
		}
		var err error
		// The release before does not know ONCE, so its connection may be left inside a transaction.
		if reply, err = readReply(c.reader); err != nil || isError(reply, "ERR unknown command 'ONCE'") {
			c.close()
			return lost
		}
	}
	return reply
}

func (c *conn) close() {
	if c.socket != nil {
		c.socket.Close()
		c.socket = nil
	}
}

func readReply(r *bufio.Reader) (any, error) {
	line, err := r.ReadString('\n')
	if err != nil {
		return nil, err
	}
	kind, rest := line[0], strings.TrimSuffix(line[1:], "\r\n")
	switch kind {
	case '+':
		return rest, nil
	case '-':
		return Error(rest), nil
	}
	n, err := strconv.ParseInt(rest, 10, 64)
	switch {
	case err != nil || kind == ':':
		return n, err
	case n < 0:
		return nil, nil
	case kind == '$':
		body := make([]byte, n+2)
		_, err = io.ReadFull(r, body)
		return string(body[:n]), err
	}
	elements := make([]any, n)
	for i := range elements {
		if elements[i], err = readReply(r); err != nil {
			return nil, err
		}
	}
	return elements, nil
}

// A client is one caller's connections.
type client map[string]*conn

// at returns the connection to one of the doors, which are nodes or proxies.
func (cl client) at(doors []string, timeout time.Duration) *conn {
	addr := pick(doors...)
	if cl[addr] == nil {
		cl[addr] = &conn{addr: addr}
	}
	cl[addr].timeout = timeout
	return cl[addr]
}

func (cl client) close() {
	for _, c := range cl {
		c.close()
	}
}

// newID returns a UUIDv7, dated up to half a second ahead.
func newID() string {
	ms := time.Now().UnixMilli() + rand.Int64N(500)
	return fmt.Sprintf("%08x-%04x-7%03x-8%03x-%012x", ms>>16, ms&0xffff, rand.N(1<<12), rand.N(1<<12), rand.Int64N(1<<48))
}

func pick[T any](choices ...T) T { return choices[rand.N(len(choices))] }

func words(format string, args ...any) []string { return strings.Fields(fmt.Sprintf(format, args...)) }

func elements(reply any) []any {
	list, _ := reply.([]any)
	return list
}
