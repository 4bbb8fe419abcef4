package load

import (
	"context"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/tallyhoe/verdict/audit/record"
)

// watchExpiry holds a new seat again and again, until ctx ends, and leaves its group alone meanwhile.
// It then reads the seat just before its time is up or some time after that, or asks the feed.
func (r *Recorder) watchExpiry(ctx context.Context) {
	for ctx.Err() == nil {
		f := &follower{Recorder: r, tag: r.tag(record.HoldTag, holdTags+int(r.serial.Add(1)))}
		seat, ms := f.tag+"seat", 200+rand.N(2500)
		r.atAnyNode(f.list)
		ends := time.Now().Add(time.Duration(ms) * time.Millisecond)
		r.atAnyNode(func(c *conn) error {
			return r.send(c, r.withID(single(seat, "SET", seat, "t"+r.token(), "NX", "PX", strconv.Itoa(ms))))
		})
		look, after := func(c *conn) error { return r.send(c, step{call: read("GET", seat)}) }, rand.N(3*time.Second)
		switch n := rand.N(4); {
		case n < 2:
			after = -rand.N(30 * time.Millisecond)
		case n == 2 && f.cursor != "":
			look = func(c *conn) error { return f.readPages(c, 3) }
		}
		select {
		case <-ctx.Done():
		case <-time.After(time.Until(ends) + after):
			r.atAnyNode(look)
		}
		f.end()
	}
}

// readPages asks c's node for n pages. After an error it connects anew, since a late reply would pass for the next one.
func (f *follower) readPages(c *conn, n int) (err error) {
	for range n {
		if err != nil {
			if c, err = f.dial(c.node, false, c.timeout); err != nil {
				return err
			}
			defer c.Close()
		}
		err = f.readChanges(c)
	}
	return err
}

// atAnyNode gives ask a new connection, if the node that it tries can be reached.
func (r *Recorder) atAnyNode(ask func(*conn) error) {
	nodes := r.nodes()
	c, err := r.dial(nodes[rand.N(len(nodes))], false, time.Second)
	if err == nil {
		ask(c)
		c.Close()
	}
}
