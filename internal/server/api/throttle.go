package api

import (
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/window"
)

// A throttle slows a connection whose requests the node has marked as delayed.
//
// A tagged client is told, group by group, and is expected to send less. To stop
// reading it would hold up its other groups. An ordinary client cannot be told,
// so its window is kept here.
type throttle struct {
	window window.Window
	delays []groupDelays // reused by pushDelays
}

type groupDelays struct {
	group cluster.GroupID
	count int64
}

// Paused returns for how long connections have not been read because of overload, in sum.
func (s *Server) Paused() time.Duration { return time.Duration(s.paused.Load()) }

func (s *Server) notePause(began time.Time) { s.paused.Add(int64(time.Since(began))) }

func (s *Server) uptime() time.Duration { return time.Since(s.started) }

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

// pushDelays tells a tagged client how many of the replies that follow were delayed.
func (c *conn) pushDelays(finished []*call) {
	delays := c.throttle.delays[:0]
	for _, k := range finished {
		r := k.request()
		if !r.Delayed {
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
		c.account.add(c.out.extend(appendPush(c.out.buffer(), "delayed", int64(d.group), d.count)))
	}
	c.throttle.delays = delays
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
