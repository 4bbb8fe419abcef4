package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/lease"
)

const orderedKey = "the-ordered-key"

func TestPipelineAtFollowerKeepsItsOrder(t *testing.T) {
	t.Parallel()
	same(t, slices.Min(pipelineAtFollower(t)), 0)
}

// pipelineAtFollower returns how many writes each of its failovers has made late.
func pipelineAtFollower(t *testing.T) []int {
	thieves := map[*local.Node]*forwardThief{}
	c := startCluster(t, local.Config{Groups: 1, ElectionTimeout: time.Second,
		Advertise: func(n *local.Node) (addr, peer string, err error) {
			thieves[n] = newForwardThief(t, n.Peer)
			return n.Addr, thieves[n].Addr().String(), nil
		},
	})
	var late []int
	for _, fault := range []string{"killed", "paused", "killed"} {
		leader, followers := roles(t, c, orderedKey)
		p := startPipeline(t, dial(t, followers[0].Addr), 500)
		for range 2 {
			p.progress()
			thieves[leader].armed.Store(true)
			eventually(t, "a forward is lost", func() bool { return !thieves[leader].armed.Load() || t.Failed() })
		}
		p.progress()
		if leader.Pause(); fault == "killed" {
			leader.Kill()
		}
		p.progress()
		if leader.Resume(); fault == "killed" {
			must(t, leader.Start())
		}
		must(t, c.WaitReady(bounded(t)))
		p.progress()
		p.stop()
		late = append(late, p.late)
	}
	return late
}

func TestAlternatingPipelineOutlivesLeaders(t *testing.T) {
	t.Parallel()
	c := startCluster(t, local.Config{Nodes: 4, Replicas: 3, Groups: 1, ElectionTimeout: time.Second})
	late := map[bool][]int{}
	for _, graceful := range []bool{true, false, true, false} {
		leader, others := roles(t, c, orderedKey)
		p := startPipeline(t, dial(t, others[len(others)-1].Addr), 2)
		p.progress()
		if graceful {
			must(t, leader.Stop(bounded(t)))
		} else {
			leader.Kill()
		}
		p.progress()
		if p.stop(); graceful && p.refused > p.besideLate {
			t.Errorf("a graceful stop of the leader cost %d reads", p.refused-p.besideLate)
		}
		must(t, leader.Start())
		must(t, c.WaitReady(bounded(t)))
		late[graceful] = append(late[graceful], p.late)
	}
	same(t, slices.Min(late[true]), 0)
	same(t, slices.Min(late[false]), 0)
}

// A pipeline adds 1, 2, 3… to one key without waiting for replies, and reads it
// now and then. Any other order, a gap or a repeat would show in the sums.
// A write may be refused only if it, or a command shortly before it, has waited for as long as a lease lasts, and must then not show.
type pipeline struct {
	t       *testing.T
	replies atomic.Int64
	wroteAt atomic.Int64 // replies, at the latest write that took effect
	refused int          // reads
	late    int          // writes
	stopped atomic.Bool
	done    sync.WaitGroup

	besideLate int // refused reads next to a late write; a node refuses those with it
}

const pipelineDepth = 2000

type sentCommand struct {
	addend int // 0 for a read
	at     time.Time
}

func startPipeline(t *testing.T, conn *conn, readEvery int) *pipeline {
	conn.expect("OK", "SET", orderedKey, 0)
	p, sent := &pipeline{t: t}, make(chan sentCommand, pipelineDepth)
	t.Cleanup(p.stop)
	p.done.Go(func() {
		defer close(sent)
		for i := 1; !p.stopped.Load(); i++ {
			command := sentCommand{at: time.Now()}
			if i%readEvery == 0 {
				conn.send("GET", orderedKey)
			} else {
				conn.send("INCRBY", orderedKey, i)
				command.addend = i
			}
			conn.flush() // the receiver reports a failure
			sent <- command
		}
	})
	p.done.Go(func() {
		sum, lateUntil := 0, int64(0)
		wasLate, wasLoneRefusal := false, false
		for command := range sent {
			if p.stopped.Load() && t.Failed() {
				continue
			}
			got, err := conn.receive()
			if time.Since(command.at) >= lease.Bound {
				lateUntil = p.replies.Load() + 2*pipelineDepth
			}
			afterLate, afterLoneRefusal := wasLate, wasLoneRefusal
			wasLate, wasLoneRefusal = false, false
			switch addend := command.addend; {
			case addend == 0 && isError(got, "REFUSED"):
				p.refused++
				if wasLoneRefusal = !afterLate; afterLate {
					p.besideLate++
				}
			case addend > 0 && isLate(got) && p.replies.Load() < lateUntil:
				p.late++
				if wasLate = true; afterLoneRefusal {
					p.besideLate++
				}
				continue // it is no progress
			case fmt.Sprint(got) == fmt.Sprint(sum+addend):
				sum += addend
				if addend > 0 {
					p.wroteAt.Store(p.replies.Load())
				}
			default:
				t.Errorf("reply %d is %v (%v), want %d", p.replies.Load()+1, got, err, sum+addend)
				p.stopped.Store(true)
				conn.Close()
			}
			p.replies.Add(1)
		}
	})
	return p
}

// progress waits until a write that has not yet been sent has taken effect.
func (p *pipeline) progress() {
	p.t.Helper()
	goal := p.replies.Load() + 2*pipelineDepth
	eventually(p.t, "the pipeline moves", func() bool { return p.wroteAt.Load() >= goal || p.t.Failed() })
	if p.t.Failed() {
		p.t.FailNow()
	}
}

func (p *pipeline) stop() {
	p.stopped.Store(true)
	p.done.Wait()
}

// A forwardThief is a proxy for a node's peer port. Once armed, it drops the next
// bytes that mention orderedKey, and their connection with them. On the way to a
// leader, those are a forward.
type forwardThief struct {
	net.Listener
	armed atomic.Bool
}

func newForwardThief(t *testing.T, target string) *forwardThief {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { l.Close() })
	f := &forwardThief{Listener: l}
	go func() {
		for in, err := l.Accept(); err == nil; in, err = l.Accept() {
			go f.relay(in, target)
		}
	}()
	return f
}

func (f *forwardThief) relay(in net.Conn, target string) {
	defer in.Close()
	out, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	defer out.Close()
	go func() {
		io.Copy(in, out)
		in.Close()
	}()
	for buf := make([]byte, 64<<10); err == nil; {
		var n int
		if n, err = in.Read(buf); bytes.Contains(buf[:n], []byte(orderedKey)) && f.armed.CompareAndSwap(true, false) {
			return
		}
		out.Write(buf[:n]) // a failure ends the copy above, and so this loop
	}
}
