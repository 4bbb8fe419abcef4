package api

import (
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/core/admission"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/model/window"
	"github.com/tallyhoe/verdict/internal/network/socket"
)

// A throttle slows a connection whose requests the node has marked as delayed.
//
// A tagged client is told, group by group, and is expected to send less. To stop
// reading it would hold up its other groups. An ordinary client cannot be told,
// so its window is kept here.
type throttle struct {
	window window.Window
	delays []groupDelays // reused by pushDelays

	// The input is a queue too. This is the server's uptime at which the
	// node first left some of it waiting, or zero if it has since been emptied.
	behindSince time.Duration
}

type groupDelays struct {
	group cluster.GroupID
	count int64
}

// Paused returns for how long connections have not been read because of overload, in sum.
func (s *Server) Paused() time.Duration { return time.Duration(s.paused.Load()) }

func (s *Server) notePause(began time.Time) { s.paused.Add(int64(time.Since(began))) }

func (s *Server) uptime() time.Duration { return time.Since(s.started) }

// noteInputWaits notes that the node takes no more requests for now.
func (c *conn) noteInputWaits() {
	if c.throttle.behindSince == 0 {
		c.throttle.behindSince = max(c.server.uptime(), 1)
	}
}

// noteInputDone notes that what one read brought has been submitted. filled is whether that read could have brought more.
func (c *conn) noteInputDone(filled bool) {
	if tcp, ok := c.rawSock.(*socket.Conn); ok {
		filled = filled || tcp.Filled() // TLS gives one record at a time
	}
	if !filled {
		c.throttle.behindSince = 0
	}
}

// isBehind reports whether the connection's input has waited for so long that its sender should send less.
func (c *conn) isBehind() bool {
	return c.throttle.behindSince != 0 && c.server.uptime()-c.throttle.behindSince > admission.WaitTarget
}

// noteDelays takes in the marks on calls that have just finished.
func (c *conn) noteDelays(finished []*call) {
	if c.tagged {
		c.pushDelays(finished)
		return
	}
	delayed := 0
	for _, k := range finished {
		if k.request().Delayed {
			delayed++
		}
	}
	w := &c.throttle.window
	if delayed == 0 && w.Unused() {
		return
	}
	now := c.server.uptime()
	if delayed > 0 {
		w.Delayed(now, delayed, c.calls)
	}
	w.Answered(now, len(finished))
}

// pushDelays tells a tagged client how many of the replies that follow were delayed. All that were served are, while
// its input waits: questions about its writes would wait there too, and nothing there can be refused.
func (c *conn) pushDelays(finished []*call) {
	delays, behind := c.throttle.delays[:0], c.isBehind()
	for _, k := range finished {
		r := k.request()
		if !r.Delayed && !(behind && wasServed(r)) {
			continue
		}
		i := slices.IndexFunc(delays, func(d groupDelays) bool { return d.group == r.Group })
		if i < 0 {
			i = len(delays)
			delays = append(delays, groupDelays{group: r.Group})
		}
		delays[i].count++
	}
	for _, d := range delays {
		c.account.add(c.out.extend(appendPush(c.out.buffer(&c.account), "delayed", int64(d.group), d.count)))
	}
	c.throttle.delays = delays
}

// wasServed reports whether r's group did its work. Refusals and questions come in
// crowds at a failover, and a window that they closed would refuse writes for no overload.
func wasServed(r *request.Request) bool {
	return r.Kind == request.Read && !r.Refused || r.Kind == request.Write && r.Outcome.Status == outcome.Committed
}

// pauseIfThrottled makes the reader wait while the connection's window is full.
// It is not called after a FAILFAST write: the node refuses those in time, which
// it could not do if they were left unread.
func (c *conn) pauseIfThrottled() {
	w := &c.throttle.window
	hasRoom := func() bool { return c.tagged || w.Unused() || !w.Full(c.server.uptime(), c.calls) }
	if hasRoom() {
		return
	}
	began := time.Now()
	c.await(hasRoom)
	c.server.notePause(began)
	c.quit = c.quit || c.server.stopping.Load() // the rest is as good as unread
}
