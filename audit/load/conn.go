package load

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"github.com/tallyhoe/verdict/audit/record"
)

// A conn is a raw connection to one node. It never resends anything.
type conn struct {
	net.Conn
	in      *bufio.Reader
	node    string
	number  int
	tagged  bool
	sent    uint64 // commands, by which a tagged connection numbers its replies
	timeout time.Duration
}

func (r *Recorder) dial(node string, tagged bool, timeout time.Duration) (*conn, error) {
	socket, err := net.DialTimeout("tcp", node, timeout)
	if err != nil {
		return nil, err
	}
	if r.mix.TLS != nil {
		socket = tls.Client(socket, r.mix.TLS)
	}
	c := &conn{Conn: socket, in: bufio.NewReader(socket), node: node, number: int(r.serial.Add(1)), tagged: tagged, timeout: timeout}
	if r.mix.TLS != nil {
		_, err = c.ask("AUTH", r.mix.User, r.mix.Secret)
	} else if r.mix.Greet {
		_, err = c.ask("ECHO", "hello") // PING fails at a node that has yet to serve
	}
	if tagged && err == nil {
		_, err = c.ask("HELLO", "3")
		if err == nil {
			_, err = c.ask("CLIENT", "TAGGED")
		}
	}
	if err != nil {
		c.Close()
	}
	return c, err
}

// ask sends one command that is not recorded, on a connection that is not yet tagged.
func (c *conn) ask(words ...string) (reply, error) {
	c.SetDeadline(time.Now().Add(c.timeout))
	c.Write(appendCommand(nil, words))
	r, err := readReply(c.in)
	if err == nil && r.kind == '-' {
		err = fmt.Errorf("%s: %s", words[0], r.text)
	}
	return r, err
}

// exchange sends the calls as one pipeline, and fills in their answers.
// After an error, those that have none say why, and the connection must be closed.
func (c *conn) exchange(calls []*record.Call) error {
	var out []byte
	first := c.sent + 1
	byNumber := map[uint64]*record.Call{}
	now := record.Now()
	for _, call := range calls {
		for _, words := range encode(call) {
			out = appendCommand(out, words)
			c.sent++
		}
		byNumber[c.sent] = call
		call.Node, call.Tagged, call.Sequence, call.Sent = c.node, c.tagged, int64(c.sent), now
		if !c.tagged {
			call.Connection = c.number
		}
	}
	c.SetDeadline(time.Now().Add(c.timeout))
	c.Write(out) // if this fails, there may still be replies to read
	for next := first; next <= c.sent; next++ {
		number, r, err := c.receive(next)
		if err != nil {
			for _, call := range byNumber {
				call.Status, call.Done = failure(err), record.Now()
			}
			return err
		}
		if call := byNumber[number]; call != nil {
			call.Done = record.Now()
			decode(call, r)
			delete(byNumber, number)
		}
	}
	for _, call := range byNumber { // another command was answered twice
		call.Status, call.Done = record.Malformed, record.Now()
	}
	return nil
}

// receive returns the next reply that is not a push, and the number of the command that it answers.
func (c *conn) receive(inOrder uint64) (uint64, reply, error) {
	r, err := readReply(c.in)
	for err == nil && r.kind == '>' {
		r, err = readReply(c.in)
	}
	if err != nil || !c.tagged {
		return inOrder, r, err
	}
	if len(r.items) != 2 {
		return 0, r, errNotRESP
	}
	return r.items[0].number(), r.items[1], nil
}

func failure(err error) string {
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		return record.GaveUp
	case errors.Is(err, errNotRESP):
		return record.Malformed
	}
	return record.Closed
}
