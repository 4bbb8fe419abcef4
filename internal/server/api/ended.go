package api

import (
	"time"

	"github.com/tallyhoe/verdict/internal/network/socket"
)

// A connection has ended when its client will send no more, and is still owed replies. Most such
// clients have hung up, and their calls wait for as long as their group does. But one that has
// only closed its own half looks the same, and still reads. So the server keeps ended connections
// until places or memory run short, and then gives up those that ended first.

const (
	// endedCost is about what a connection takes besides its account: stacks, buffers and a socket.
	endedCost = 16 << 10

	// For memory, a connection is given up only once its replies have not moved for stalledAfter.
	// One that is being answered frees its own.
	stalledAfter = time.Second
	sweepEvery   = 100 * time.Millisecond
)

// noteEnd puts c among the ended connections, if it is owed anything. The caller holds c's mutex.
func (c *conn) noteEnd() {
	if !isClosed(c.inputOver) {
		close(c.inputOver)
		close(c.unblock)
		c.InterruptWaiters()
		c.arrivals.InputEnded()
	}
	s := c.server
	if c.Owed() == 0 && c.Out.Unsent() == 0 || s.Stopping.Load() {
		return
	}
	p := &s.places
	p.mu.Lock()
	defer p.mu.Unlock()
	if !c.place.held || c.place.ended != nil {
		return
	}
	c.place.ended = p.ended.PushBack(c)
	c.moved, c.movedAt = c.movement(), time.Now()
	p.makeRoom(p.shares.Clients + p.shares.Operators)
	if !p.sweeping {
		p.sweeping = true
		go s.sweep()
	}
}

// noteHangUp is for a reader that waits, and so cannot come to the end of its input.
// The socket of a broken connection is closed, and the kernel can no longer be asked about it.
func (c *conn) noteHangUp() {
	if c.Broken || socket.Inspect(c.rawSock).Peer() > socket.Open {
		c.noteEnd()
	} else if !isClosed(c.inputOver) && c.inputMayHideHangUp() {
		// Only a reply can show if the client is still there, and a block sends none.
		c.endFollowing()
		c.MayHaveLeft = true
		if c.waitsBeforeHiddenInput() && !c.mustLook(true) {
			c.AbandonWaiters()
		}
	}
}

// waitsBeforeHiddenInput reports whether a command blocks, and a hang-up behind it can be seen only by reading ahead.
// Such a command must not end early, since its empty reply would say that nothing has come.
func (c *conn) waitsBeforeHiddenInput() bool {
	return c.ReaderWaits && c.Waiters() > 0 && c.kernelMayHideHangUp(0)
}

// endBlocks ends the blocks that have begun.
func (c *conn) endBlocks() {
	c.endFollowing()
	c.InterruptWaiters()
}

// endFollowing ends those of CHANGES and CART WAIT, whose replies are true at any time.
func (c *conn) endFollowing() {
	if !isClosed(c.inputOver) {
		close(c.unblock)
		c.unblock = make(chan struct{})
	}
}

// hidesHangUp is so much unread input that the client's machine may be holding more, and a hang-up behind it.
const hidesHangUp = 32 << 10

func (c *conn) inputMayHideHangUp() bool { return c.kernelMayHideHangUp(c.lookahead.Len()) }

// kernelMayHideHangUp counts so many bytes as unread, besides the kernel's.
func (c *conn) kernelMayHideHangUp(taken int) bool {
	kernel := socket.Inspect(c.rawSock)
	unread := kernel.Unread()
	return unread+taken >= hidesHangUp || unread > 0 && kernel.Input().WindowIsShut()
}

func isClosed(ch <-chan struct{}) bool {
	select {
	case <-ch:
		return true
	default:
		return false
	}
}

// movement rises with each reply, and with each part of one that the client takes.
func (c *conn) movement() int64 {
	appended, _ := c.Out.Progress()
	return appended + c.traffic.Load() - int64(c.undelivered())
}

// makeRoom gives up ended connections until at most limit places are taken, or none is left.
func (p *places) makeRoom(limit int) {
	for p.taken > limit && p.ended.Len() > 0 {
		p.giveUp(p.ended.Front().Value.(*conn))
	}
}

// giveUp closes c's socket, and has its goroutines withdraw its calls. It needs only p's mutex.
func (p *places) giveUp(c *conn) {
	p.free(c)
	c.rawSock.Close() // first, for no client may hear what a withdrawn request is answered
	c.givenUp.Store(true)
	c.writing.Wake()
}

// sweep gives up ended connections whenever memory is short, for as long as there are any.
func (s *Server) sweep() {
	p := &s.places
	for ; ; time.Sleep(sweepEvery) {
		p.mu.Lock()
		if p.ended.Len() == 0 {
			p.sweeping = false
			p.mu.Unlock()
			return
		}
		excess := s.Budget.All.Load() + int64(p.ended.Len())*endedCost - s.Budget.Total
		var oldest []*conn
		for e := p.ended.Front(); e != nil && excess > 0; e = e.Next() {
			oldest = append(oldest, e.Value.(*conn))
		}
		p.mu.Unlock()

		for _, c := range oldest {
			if excess > 0 && !s.Stopping.Load() {
				excess -= c.giveUpIfStalled()
			}
		}
	}
}

// giveUpIfStalled returns how much memory that will free.
func (c *conn) giveUpIfStalled() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.moved != c.movement() {
		c.moved, c.movedAt = c.movement(), time.Now()
	}
	if time.Since(c.movedAt) < stalledAfter {
		return 0
	}
	p := &c.server.places
	p.mu.Lock()
	defer p.mu.Unlock()
	p.giveUp(c)
	return endedCost + c.Account.All()
}
