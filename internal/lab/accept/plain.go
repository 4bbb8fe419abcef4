package accept

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
)

// A plainConn is an ordinary connection. Unlike the Go client, it stays with its node.
type plainConn struct {
	net.Conn
	replies *bufio.Reader
}

// dialPlain returns a connection that lasts until ctx ends.
func dialPlain(ctx context.Context, p *part, server int) (*plainConn, error) {
	conn, err := p.dial(ctx, p.fleet.addr(p.run, server, clientPort))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	c := &plainConn{conn, bufio.NewReader(conn)}
	if p.run.TLS {
		_, err = c.ask("AUTH", p.options.Username, p.options.Password)
	}
	return c, err
}

// ask returns a reply's words, with arrays flattened. An error keeps its "-".
func (c *plainConn) ask(words ...string) (reply []string, err error) {
	fmt.Fprint(c, strings.Join(words, " "), "\r\n") // a failure shows in the reply
	for left := 1; left > 0; left-- {
		line, err := c.replies.ReadString('\n')
		if err != nil {
			return nil, err
		}
		n, _ := strconv.Atoi(strings.TrimSpace(line[1:]))
		if line[0] == '*' {
			left += max(n, 0)
			continue
		}
		if line[0] == '$' && n >= 0 {
			bulk := make([]byte, n+len("\r\n"))
			if _, err := io.ReadFull(c.replies, bulk); err != nil {
				return nil, err
			}
			line = string(bulk)
		}
		reply = append(reply, strings.TrimSpace(line))
	}
	return reply, nil
}

// keysLed returns those of keys whose groups a server says that it leads.
func keysLed(ctx context.Context, p *part, server int, keys []string) (led []string, err error) {
	if len(keys) == 0 {
		return nil, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c, err := dialPlain(ctx, p, server)
	if err != nil {
		return nil, err
	}
	for _, key := range keys {
		reply, err := c.ask("LOCATE", key)
		if err != nil {
			return nil, err
		}
		if len(reply) > 2 && reply[2] == p.fleet.addr(p.run, server, clientPort) {
			led = append(led, key)
		}
	}
	return led, nil
}

// countClients returns how many other connections a server's node has from clients.
func countClients(ctx context.Context, p *part, server int) (n int, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c, err := dialPlain(ctx, p, server)
	if err != nil {
		return 0, err
	}
	reply, err := c.ask("INFO", "clients")
	if err != nil {
		return 0, err
	}
	_, count, _ := strings.Cut(reply[0], "connected_clients:")
	_, err = fmt.Sscan(count, &n)
	return n - 1, err
}
