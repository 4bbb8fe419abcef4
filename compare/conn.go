package main

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"

	"github.com/tallyhoe/verdict/internal/network/resp"
)

// A conn is a connection that speaks RESP.
type conn struct {
	net.Conn
	replies *bufio.Scanner
}

// dial returns a connection that is closed when ctx ends.
func dial(ctx context.Context, addr string) (conn, error) {
	c, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return conn{}, err
	}
	context.AfterFunc(ctx, func() { c.Close() })
	replies := bufio.NewScanner(c)
	replies.Buffer(make([]byte, 128<<10), 16<<20)
	replies.Split(func(data []byte, _ bool) (int, []byte, error) {
		n, err := resp.ReplySize(data)
		if n == 0 || err != nil {
			return 0, nil, err
		}
		return n, data[:n], nil
	})
	return conn{c, replies}, nil
}

// receive returns the next reply, which is good until the next call. An error reply is an error.
func (c conn) receive() (resp.Reply, error) {
	if !c.replies.Scan() {
		return nil, cmp.Or(c.replies.Err(), io.EOF)
	}
	reply := c.replies.Bytes()
	if reply[0] == '-' {
		return nil, fmt.Errorf("%s says %q", c.RemoteAddr(), reply)
	}
	return reply, nil
}

// do sends a command, and returns the text of its reply.
func (c conn) do(words ...string) (string, error) {
	if _, err := c.Write(appendCommand(nil, words...)); err != nil {
		return "", err
	}
	reply, err := c.receive()
	if err != nil {
		return "", err
	}
	return string(reply.Next().Text), nil
}

// ask is [conn.do] on a connection of its own.
func ask(ctx context.Context, addr string, words ...string) (string, error) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	c, err := dial(ctx, addr)
	if err != nil {
		return "", err
	}
	return c.do(words...)
}

func appendCommand(dst []byte, words ...string) []byte {
	return resp.AppendBulks(dst, words)
}

func appendWords[T string | []byte](dst []byte, words ...T) []byte {
	for _, word := range words {
		dst = resp.AppendBulk(dst, word)
	}
	return dst
}
