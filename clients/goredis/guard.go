package goredis

import (
	"bytes"
	"errors"
	"net"
	"slices"
	"strconv"
	"strings"
	"syscall"
)

// ErrUnguarded is the error of a command that go-redis would have sent, and perhaps sent again, without an ID.
var ErrUnguarded = errors.New("verdict: go-redis sends this command past its hooks, so it has no ID; turn AutoPipelineOptions.FullDuplex off")

// needNoID are the first words that a connection lets pass. All but the first change no key.
var needNoID = strings.Fields("once multi hello auth client command select readonly ping quit " +
	"subscribe psubscribe ssubscribe unsubscribe punsubscribe sunsubscribe")

// A guarded connection refuses to send a command that has no ID. So no mode of go-redis, present or future, can pass the adapter by.
type guarded struct {
	net.Conn
	line   []byte // of the header that is being written
	skip   int    // bytes that remain of a word, and of the line's end after it
	isName bool   // that word, or else the next, is the first of its command
	name   []byte
}

// guard keeps the socket visible, since go-redis looks at it to find idle connections that have been closed.
func guard(c net.Conn) net.Conn {
	if socket, ok := c.(syscall.Conn); ok {
		return struct {
			net.Conn
			syscallConn
		}{&guarded{Conn: c}, socket}
	}
	return &guarded{Conn: c}
}

type syscallConn = syscall.Conn

// Write takes commands in RESP, in pieces of any size. After ErrUnguarded, the connection is closed.
func (c *guarded) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		if c.skip == 0 {
			rest = c.takeHeader(rest)
			continue
		}
		n := min(c.skip, len(rest))
		if c.isName {
			c.name = append(c.name, rest[:n]...)
		}
		c.skip, rest = c.skip-n, rest[n:]
		if c.skip == 0 && c.isName {
			name := bytes.TrimSpace(c.name)
			c.isName, c.name = false, c.name[:0]
			if !slices.ContainsFunc(needNoID, func(word string) bool { return bytes.EqualFold(name, []byte(word)) }) {
				c.Close()
				return 0, ErrUnguarded
			}
		}
	}
	return c.Conn.Write(p)
}

// takeHeader takes a line such as *3 or $4, or its start, and returns what follows.
func (c *guarded) takeHeader(p []byte) []byte {
	part, rest, whole := bytes.Cut(p, []byte("\n"))
	c.line = append(c.line, part...)
	if !whole {
		return nil
	}
	if c.line[0] == '*' {
		c.isName = true
	} else {
		size, _ := strconv.Atoi(string(bytes.TrimSpace(c.line[1:]))) // go-redis has made it
		c.skip = size + len("\r\n")
	}
	c.line = c.line[:0]
	return rest
}
