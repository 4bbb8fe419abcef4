package sim

import (
	"bytes"
	"fmt"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// A call is one command from a client to a node, and its reply if there is one.
type call struct {
	request.Request
	job  *job
	form history.Form
	node *node
	conn *conn // nil if no order is promised
	seq  uint32
	then func(*call) // runs at the client, also if the connection breaks

	sequence *sequence        // nil if it travels alone
	whole    *request.Request // that it was last a part of
	part     int

	sender  sender        // if it is a plain write
	expires time.Duration // if a proxy has passed its lease on

	inner  bool // it is a library's, and no part of the history
	unsent bool // there was no connection to be had

	outdatedNode bool // a story has cut its node off among voters that cannot know it, so its ID may expire

	// When it left the client, entered the core, left the core and reached the client; or zero.
	sent, submitted, finished, returned time.Duration
	running                             time.Duration // the node's own measure of how long it took
}

// A conn is an ordinary connection, whose commands arrive in order.
type conn struct {
	id, seq uint32
	clear   time.Duration
}

func (s *sim) newConn() *conn {
	s.serial++
	return &conn{id: uint32(s.serial)}
}

// newCall returns the call that does j in the given form. The term is a fence, or the one asked about.
func newCall(j *job, form history.Form, term uint64) *call {
	c := &call{job: j, form: form, Request: request.Request{Kind: request.Write, Group: j.group, ID: j.id, Term: term, ResponseRoom: j.room}}
	switch {
	case j.query != nil:
		c.Kind, c.Query = request.Read, bytes.Clone(j.query)
	case form == history.Fate:
		c.Kind = request.Fate
	case form == history.Cancel:
		c.Write = cancellation()
	default:
		c.Write, c.FailFast = bytes.Clone(j.write), form == history.FailFast
	}
	return c
}

func (c *call) answered() bool { return c.finished != 0 }

func (c *call) committed() bool { return c.answered() && c.Outcome.Status == outcome.Committed }

// attempts reports whether c can make its job take effect.
func (c *call) attempts() bool { return c.Kind == request.Write && c.form != history.Cancel }

func (c *call) on(conn *conn) *call {
	conn.seq++
	c.conn, c.seq = conn, conn.seq
	return c
}

// send sends c to n. If then is not nil, it gets the reply.
func (s *sim) send(n *node, c *call, then func(*call)) *call {
	s.address(n, c, then)
	c.Overtakes = c.form == history.Cancel && c.conn == nil
	delay := s.clientLatency()
	if c.conn != nil {
		c.conn.clear = max(c.conn.clear, s.now+delay)
		delay = c.conn.clear - s.now
	}
	s.after(delay, c.arrive)
	return c
}

func (s *sim) address(n *node, c *call, then func(*call)) {
	c.Owner, c.node, c.sent, c.then = c, n, s.now, then
	s.calls = append(s.calls, c)
}

func (s *sim) clientLatency() time.Duration {
	if s.chance(s.net.reordering / 4) {
		return s.upTo(8 * timeout)
	}
	return s.net.latency()
}

func (c *call) arrive() {
	n := c.node
	if n.hidden {
		n.backlog = append(n.backlog, c)
		return
	}
	if n.s.trace != nil {
		n.s.tracef("%v", c)
	}
	switch p := n.process; {
	case p != nil:
		c.giveLease(p)
		p.held = append(p.held, c)
		p.fresh++
		p.wake()
	case n.silent:
		n.stranded = append(n.stranded, c)
	default:
		c.unsent = true
		c.reply()
	}
}

func (c *call) reply() {
	s := c.node.s
	s.after(s.clientLatency(), func() {
		c.returned = s.now
		if c.then != nil {
			c.then(c)
		}
	})
}

// definite reports whether c's answer leaves nothing open.
func (c *call) definite() bool {
	return c.answered() && c.Outcome.Status != outcome.Unknown && c.Outcome.Status != outcome.Open
}

func (c *call) String() string {
	text := fmt.Sprintf("%v g%d %v %q", c.node, c.Group, c.form, c.job.args)
	if c.Kind != request.Read {
		text += fmt.Sprintf(" %v term %d", c.ID, c.Term)
	}
	if !c.answered() {
		return text + " ?"
	}
	op := c.op()
	return fmt.Sprintf("%s (from %v) -> %v %s %v %v", text, c.submitted, op.Answer, op.Reason, op.Position, op.Result)
}

// lacksResult reports whether c is a plain write of a sequence, and was told only that it has committed.
func (c *call) lacksResult() bool {
	return c.committed() && c.form == history.Plain && c.whole != nil && c.Outcome.Result.Kind == 0
}
