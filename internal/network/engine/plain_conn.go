package engine

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/model/value"
)

// A PlainConn sends commands without request IDs, which a cluster refuses for a minute after it has lost writes.
// So each command must be safe to repeat. It is for one goroutine.
type PlainConn struct {
	Addrs   []string
	Options Options // its Timeout is for each call of Do
	Cluster string  // the ID of the only cluster to talk to

	socket *socket
	turn   int
}

// Do sends commands together, again and at other addresses until all are served. They must fit in a node's pipeline.
func (c *PlainConn) Do(ctx context.Context, commands ...[]string) ([]value.Value, error) {
	const pause, longestAttempt = 50 * time.Millisecond, 5 * time.Second
	for end := time.Now().Add(c.Options.Timeout); ; time.Sleep(pause) {
		attempt, cancel := context.WithTimeout(ctx, longestAttempt)
		replies, err := c.try(attempt, commands)
		cancel()
		if err == nil {
			return replies, nil
		}
		c.Close()
		c.turn++
		if ctx.Err() != nil || time.Now().After(end) {
			return nil, err
		}
	}
}

func (c *PlainConn) connect(ctx context.Context) (err error) {
	addr := c.Addrs[c.turn%len(c.Addrs)]
	c.socket, err = open(ctx, addr, new(c.Options.withNames()))
	if err != nil {
		return err
	}
	text, err := c.socket.call(ctx, addr, []string{"TOPOLOGY"})
	if err != nil {
		return err
	}
	t, err := parseTopology(addr, text)
	if err == nil && t.Cluster != c.Cluster {
		err = fmt.Errorf("%s belongs to another cluster", addr)
	}
	return err
}

func (c *PlainConn) try(ctx context.Context, commands [][]string) (replies []value.Value, err error) {
	if c.socket == nil {
		if err := c.connect(ctx); err != nil {
			return nil, err
		}
	}
	s := c.socket
	defer context.AfterFunc(ctx, func() { s.Close() })()
	var out []byte
	for _, words := range commands {
		out = appendCommand(out, words...)
	}
	if _, err := s.Write(out); err != nil {
		return nil, err
	}
	for range commands {
		reply, err := s.next()
		if err != nil {
			return nil, err
		}
		v := decodeValue(&reply, 0)
		if e := ServerError(v.Message()); slices.Contains([]string{"NOTREADY", "REFUSED", "UNKNOWN", "COMMITTED"}, e.Code()) {
			return nil, e
		}
		v.Body = bytes.Clone(v.Body)
		replies = append(replies, v)
	}
	return replies, nil
}

// Close closes the connection, if there is one.
func (c *PlainConn) Close() {
	if c.socket != nil {
		c.socket.Close()
		c.socket = nil
	}
}
