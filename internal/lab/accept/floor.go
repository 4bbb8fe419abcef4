package accept

import (
	"context"
	"crypto/tls"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhoe/verdict/internal/lab/load"
)

// A floor is the latencies of probes, one in six of them a write, while no node runs.
type floor struct {
	Bare   load.Latencies `json:"bare"`   // each has the bytes of one operation
	Loaded load.Latencies `json:"loaded"` // together they have the bytes and the packets of the sale, spread evenly

	Packets float64 `json:"packets_per_s"` // that the servers answered, one by one, while all generators sent all that they could
}

// The floor's time has five equal stages. Each leaves its last quarter for late replies.
const (
	connectStage = iota
	bareStage
	loadedStage
	packetStage // all generators send small packets as fast as they are answered
	linkStage   // all servers send to their followers as fast as they can
	stages
)

func (r *Run) stage(n int) (start time.Time, length time.Duration) {
	return r.Start.Add(r.Floor * time.Duration(n) / stages), r.Floor / stages * 3 / 4
}

const (
	replicas   = 5
	probeEvery = 500 * time.Microsecond // at each generator, or at each server if those are fewer

	packetsInFlight = 64 // at each generator, at least; one to a connection, so that none share a packet

	// About what an operation of the sale has on the wire.
	valueBytes, plainBytes = 450, 50
)

// dialProbes makes n connections to the servers that follow the given one, going round them if they are fewer.
// It returns those that have opened by the middle of the first probes' time, and an error if any has not.
func dialProbes(ctx context.Context, p *part, after, n int) ([]*probeConn, error) {
	start, length := p.run.stage(bareStage)
	deadline := start.Add(length / 2)
	dialing, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	conns := make([]*probeConn, n)
	var dials errgroup.Group
	for i := range conns {
		dials.Go(func() error {
			return retry(dialing, deadline, func() error {
				conn, err := p.dial(dialing, p.fleet.addr(p.run, (after+1+i)%len(p.fleet.Servers), probePort))
				if err != nil {
					return fmt.Errorf("measuring the floor: %w", err)
				}
				conns[i] = newProbeConn(ctx, conn)
				go conns[i].receive(conns[i].replied)
				conns[i].call(probe{}, func() {}) // so that a handshake's lost last packet is sent again now
				return nil
			})
		})
	}
	err := dials.Wait()
	return slices.DeleteFunc(conns, func(c *probeConn) bool { return c == nil }), err
}

// measureFloor is a generator's side.
func measureFloor(ctx context.Context, p *part, me int) error {
	r, generators := p.run, len(p.fleet.Generators)
	ctx, cancel := context.WithDeadline(ctx, r.nodesStart())
	defer cancel()
	usual := max(r.Connections/generators, len(p.fleet.Servers), p.workers()*min(len(p.fleet.Servers), r.Groups))
	all, err := dialProbes(ctx, p, me, max(usual, packetsInFlight))
	if len(all) == 0 {
		return err
	}
	conns := all[:min(usual, len(all))]
	every := max(probeEvery, probeEvery*time.Duration(generators)/time.Duration(len(p.fleet.Servers)))
	f := &floor{Bare: sendProbes(ctx, r, bareStage, conns, every, 1)}
	if r.Rate > 0 {
		f.Loaded = sendProbes(ctx, r, loadedStage, conns, every, max(1, r.Rate/float64(generators)*every.Seconds()))
	}
	f.Packets = repeatProbe(ctx, r, packetStage, all, probe{Size: plainBytes, ReplySize: plainBytes})
	p.note(event{Floor: f})
	return err
}

// packetsPerProbe returns the fewest packets that can carry the operations that a probe stands for.
// The Go client gathers a connection's commands for 4 ms at most.
func packetsPerProbe(every time.Duration, operations float64, connections int) int {
	chances := float64(connections) * float64(every) / float64(4*time.Millisecond)
	return max(1, int(math.Round(chances*(1-math.Exp(-operations/chances)))))
}

// sendProbes sends probes that each stand for so many operations, and times them from when they fell due.
// Empty ones make up those operations' packets. They are answered but not relayed, since a leader sends its followers batches.
func sendProbes(ctx context.Context, r *Run, stage int, conns []*probeConn, every time.Duration, operations float64) (l load.Latencies) {
	start, length := r.stage(stage)
	next, _ := r.stage(stage + 1)
	if late := time.Since(start); late > 0 { // connecting is no part of the floor
		start, length = start.Add(late), max(0, length-late)
	}
	long, short := uint32(min(operations*valueBytes, maxProbeSize)), uint32(min(operations*plainBytes, maxProbeSize))
	took := make([]atomic.Int64, length/every)
	packets := packetsPerProbe(every, operations, len(conns))
	for i := range took {
		due, p := start.Add(time.Duration(i)*every), probe{Relay: true, Size: short, ReplySize: long}
		if i%6 == 0 {
			p = probe{Relay: true, Sync: true, Size: long, ReplySize: short}
		}
		took[i].Store(int64(load.Never))
		sleepUntil(ctx, due)
		go func() {
			conns[rand.N(len(conns))].call(p, func() { took[i].Store(int64(time.Since(due))) })
			for sent := 1; sent < packets && time.Now().Before(next); sent++ {
				conns[rand.N(len(conns))].send(probe{})
			}
		}()
	}
	sleepUntil(ctx, next)
	for i := range took {
		l.Record(time.Duration(took[i].Load()))
	}
	return l
}

// answerProbes is a server's side. It lasts until the nodes are to start.
func answerProbes(ctx context.Context, p *part, me int, dir string) error {
	ctx, cancel := context.WithDeadline(ctx, p.run.nodesStart())
	defer cancel()
	file, err := os.Create(filepath.Join(dir, "probe"))
	if err != nil {
		return err
	}
	defer file.Close()
	listener, err := net.Listen("tcp", listenAddr(p.fleet.Servers[me], p.fleet.port(p.run, probePort)))
	if err != nil {
		return err
	}
	defer listener.Close()
	if p.listener != nil {
		listener = tls.NewListener(listener, p.listener)
	}
	a := &answerer{file: file, connected: make(chan struct{})}
	go a.accept(ctx, listener)
	a.followers, err = dialProbes(ctx, p, me, min(replicas, len(p.fleet.Servers))-1)
	if len(a.followers) == 0 {
		return err
	}
	close(a.connected)
	p.note(event{Link: fillLinks(ctx, p.run, a.followers)})
	<-ctx.Done()
	return err
}

// An answerer answers probes, as a leader and as a follower.
type answerer struct {
	file      *os.File
	connected chan struct{} // closed once followers is set
	followers []*probeConn
}

func (a *answerer) accept(ctx context.Context, listener net.Listener) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		c := newProbeConn(ctx, conn)
		go c.receive(func(p probe) {
			if p != (probe{}) {
				go a.answer(ctx, c, p)
			} else if c.in.Buffered() == 0 { // what came together is answered together
				c.send(p)
			}
		})
	}
}

func (a *answerer) answer(ctx context.Context, c *probeConn, p probe) {
	acks, needed := make(chan struct{}, replicas), 0
	if p.Relay && await(ctx, a.connected) {
		relayed := probe{Sync: p.Sync}
		if p.Sync {
			relayed.Size = p.Size
		}
		for _, follower := range a.followers {
			go follower.call(relayed, func() { acks <- struct{}{} })
		}
		needed = (len(a.followers) + 1) / 2
	}
	if p.Sync {
		_, err := a.file.WriteAt(filler[:p.Size], 0)
		if err != nil || a.file.Sync() != nil {
			return
		}
	}
	for range needed {
		await(ctx, acks)
	}
	c.send(probe{ID: p.ID, Size: p.ReplySize})
}

func await(ctx context.Context, c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	case <-ctx.Done():
		return false
	}
}

// fillLinks returns how many MB a second arrive at the followers together.
func fillLinks(ctx context.Context, r *Run, followers []*probeConn) float64 {
	const size, inFlight = 256 << 10, 8
	return repeatProbe(ctx, r, linkStage, slices.Repeat(followers, inFlight), probe{Size: size}) * size / 1e6
}

// repeatProbe keeps one probe open on each of conns for a stage, and returns how many are answered in a second.
func repeatProbe(ctx context.Context, r *Run, stage int, conns []*probeConn, p probe) float64 {
	start, length := r.stage(stage)
	sleepUntil(ctx, start)
	ctx, cancel := context.WithTimeout(ctx, length)
	defer cancel()
	var answered atomic.Int64
	var senders sync.WaitGroup
	for _, conn := range conns {
		senders.Go(func() {
			acks := make(chan struct{}, 1)
			for ctx.Err() == nil {
				conn.call(p, func() { acks <- struct{}{} })
				if await(ctx, acks) {
					answered.Add(1)
				}
			}
		})
	}
	senders.Wait()
	return float64(answered.Load()) / length.Seconds()
}
