package e2e

import (
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/network/resp"
)

// A pushReader reads a tagged connection on which nothing is asked.
type pushReader struct {
	t      *testing.T
	conn   net.Conn
	unread []byte
}

func readPushes(t *testing.T, addr string) *pushReader {
	conn, err := net.Dial("tcp", addr)
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	must(t, conn.SetDeadline(time.Now().Add(testTimeout)))
	_, err = io.WriteString(conn, "HELLO 3\r\nCLIENT TAGGED\r\n")
	must(t, err)
	return &pushReader{t: t, conn: conn}
}

func (p *pushReader) next() resp.Reply {
	for {
		size, err := resp.ReplySize(p.unread)
		must(p.t, err)
		if size > 0 {
			reply := p.unread[:size]
			p.unread = p.unread[size:]
			return reply
		}
		buf := make([]byte, 4096)
		n, err := p.conn.Read(buf)
		must(p.t, err)
		p.unread = append(p.unread, buf[:n]...)
	}
}

// awaitAvoid reads until an "avoid" push lists exactly the given nodes.
func (p *pushReader) awaitAvoid(want ...int64) {
	for {
		r := p.next()
		if r.Next().Kind != '>' || string(r.Next().Text) != "avoid" {
			continue
		}
		var got []int64
		for len(r) > 0 {
			got = append(got, r.Next().N)
		}
		if slices.Equal(got, want) {
			return
		}
	}
}

func TestNodesTellClientsWhomToAvoid(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3, Groups: 1})
	pushes := readPushes(t, c.Nodes()[0].Addr)
	c.Nodes()[2].Pause()
	pushes.awaitAvoid(3)
	c.Nodes()[1].Pause()
	pushes.awaitAvoid(1) // it is cut off
	c.Nodes()[1].Resume()
	c.Nodes()[2].Resume()
	pushes.awaitAvoid()
}
