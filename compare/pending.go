package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/network/resp"
)

const (
	burstSize    = 20_000
	wiresPerNode = 8
)

// pending freezes a leader, so that a burst of holds piles up, and kills it half
// an election timeout later. Half of the holds go straight to it through the Go
// client, and half to its followers as FAILFAST.
func pending(r *run) error {
	t := r.trial("pending")
	t.Duration = 0
	var bursts []*burst
	t.script = func(s *stage) error {
		c, err := s.probe()
		if err != nil {
			return err
		}
		defer c.Close()
		return s.repeat(func(i int, victim node, leaders []leadership) error {
			ctx, cancel := context.WithCancel(s.ctx)
			defer cancel()
			b := newBurst(s, i, leaders[s.hotGroup].term)
			if err := b.connect(ctx, victim); err != nil {
				return err
			}
			bursts = append(bursts, b)
			err := s.strike(fault{history.Down, func(*stage, node) func() error {
				b.fire(c, victim)
				return func() error { return s.start(victim.process) }
			}}, victim, leaders, s.Outage)
			return errors.Join(err, b.record(c))
		})
	}
	o, err := r.play(t)
	if err != nil {
		return err
	}
	open, indefinite := burstSize, 0
	var local, forwarded, sinceKill float64
	for _, b := range bursts {
		open, indefinite = min(open, b.open), indefinite+b.indefinite
		local, forwarded = max(local, b.after(b.elected, history.Library)), max(forwarded, b.after(b.elected, history.FailFast))
		sinceKill = max(sinceKill, b.after(b.killed, history.Library), b.after(b.killed, history.FailFast))
	}
	r.held(o)
	r.atLeast("sent and unanswered at the kill", float64(open), burstSize)
	r.atMost("local: last verdict after the election, ms", local, 25)
	r.atMost("forwarded: last verdict after the election, ms", forwarded, 25)
	r.atMost("last verdict after the kill, ms", sinceKill, noBar)
	r.atMost("unknown or unanswered", float64(indefinite), 0)
	return nil
}

// probe returns a client for a script's own requests, which it records beside the generators'.
func (s *stage) probe() (*client.Client, error) {
	s.history.Note(func(f *history.Facts) { f.ClockError = clockError })
	c, err := client.Dial(s.ctx, s.Addrs(), client.Options{})
	if err != nil {
		return nil, err
	}
	return c, c.Connect(s.ctx)
}

// A burst is holds on one group, each of a seat of its own. Times are a history's.
type burst struct {
	*stage
	term     uint64
	holds    []history.Op
	wires    map[*wire][]history.Op // the forwarded half
	answered sync.WaitGroup

	killed           int64
	open, indefinite int // counted by record

	mu      sync.Mutex
	elected int64 // when any node first announced the next leader, or gave a verdict
}

func newBurst(s *stage, number int, term uint64) *burst {
	b := &burst{stage: s, term: term, holds: make([]history.Op, burstSize), wires: map[*wire][]history.Op{}}
	for i := range b.holds {
		seat := fmt.Sprintf("%s:burst%d:%d", s.hottest, number, i)
		b.holds[i] = history.Op{Form: history.Library, ID: history.ID(client.NewID()), Args: []string{"SET", seat, "held", "NX"}}
	}
	return b
}

// connect readies the forwarded holds, and listens for the election.
func (b *burst) connect(ctx context.Context, leader node) error {
	followers := slices.DeleteFunc(b.nodes(), func(n node) bool { return n.name == leader.name })
	shares := len(followers) * wiresPerNode
	for i, holds := range slices.Collect(slices.Chunk(b.holds[burstSize/2:], (burstSize/2+shares-1)/shares)) {
		n := followers[i%len(followers)]
		w, err := dial(ctx, n.addr)
		if err != nil {
			return err
		}
		for j := range holds {
			holds[j].Form, holds[j].Node = history.FailFast, n.name
			w.queue(append([]string{"REQ", holds[j].ID.String(), "FAILFAST"}, holds[j].Args...)...)
		}
		b.wires[w] = holds
	}
	for _, n := range followers {
		w, err := dial(ctx, n.addr)
		if err != nil {
			return err
		}
		w.queue("HELLO", "3")
		w.queue("CLIENT", "TAGGED")
		w.flush()
		go b.listen(w)
	}
	return nil
}

func (b *burst) listen(w *wire) {
	for push, err := w.receive(); err == nil; push, err = w.receive() {
		if push.Next().Kind != '>' || string(push.Next().Text) != "leader" || push.Next().N != int64(b.hotGroup) {
			continue
		}
		if term, leader := push.Next().N, push.Next().N; uint64(term) > b.term && leader != 0 {
			b.electedBy(history.Now())
			return
		}
	}
}

func (b *burst) electedBy(at int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.elected == 0 || at < b.elected {
		b.elected = at
	}
}

func (b *burst) fire(c *client.Client, leader node) {
	leader.Pause()
	wait := time.After(b.Timeout / 2)
	var sent sync.WaitGroup
	for w, holds := range b.wires {
		call := history.Now()
		sent.Go(w.flush)
		b.answered.Go(func() {
			for i := range holds {
				reply, _ := w.receive() // with no reply, it stays unanswered
				holds[i].Call, holds[i].Return = call, history.Now()
				readVerdict(&holds[i], reply)
			}
		})
	}
	var cmd client.Command
	for i := range burstSize / 2 {
		op := &b.holds[i]
		op.Call = history.Now()
		b.answered.Add(1)
		c.Start(cmd.Hold([]byte(op.Args[1]), []byte(op.Args[2]), 0), func(o client.Outcome) {
			noteOutcome(op, o)
			b.answered.Done()
		}, client.WithFreshID(client.ID(op.ID)), client.Once())
	}
	sent.Wait()
	<-wait
	b.killed = history.Now()
	leader.Kill()
}

// record waits for the answers, and puts them in the history with what the seats now hold.
func (b *burst) record(c *client.Client) error {
	b.answered.Wait()
	for holds := range slices.Chunk(b.holds, 500) {
		var seats []string
		for i, op := range holds {
			if op.Return > b.killed {
				b.open++
				b.electedBy(op.Return)
			}
			if op.Answer != history.Committed && op.Answer != history.NotApplied {
				b.indefinite++
			}
			b.history.Record(&holds[i])
			seats = append(seats, op.Args[1])
		}
		call := history.Now()
		items, err := c.MGet(b.ctx, seats...)
		if err != nil {
			return err
		}
		for i, item := range items {
			b.history.Record(&history.Op{Args: []string{"GET", seats[i]}, Call: call, Return: history.Now(), Final: true,
				Answer: history.Served, Result: []history.Item{itemOf(item.Value)}})
		}
	}
	return nil
}

// after returns how many milliseconds after a time the last hold of a form was answered.
func (b *burst) after(at int64, form history.Form) (last float64) {
	for _, op := range b.holds {
		if op.Form == form {
			last = max(last, ms(time.Duration(op.Return-at)))
		}
	}
	return last
}

func readVerdict(op *history.Op, reply resp.Reply) {
	if first := reply.Next(); first.IsError() {
		op.Answer, op.Reason = history.Failed, string(first.Text)
		return
	}
	switch string(reply.Next().Text) {
	case "committed":
		op.Position = history.Position{Group: uint32(reply.Next().N), Term: uint64(reply.Next().N), Index: uint64(reply.Next().N), Offset: uint32(reply.Next().N)}
		op.Answer, op.Result = history.Committed, []history.Item{history.Won(reply.Next().Kind == '+')}
	case "not-applied":
		op.Answer, op.Reason = history.NotApplied, string(reply.Next().Text)
	case "unknown":
		op.Answer = history.Unknown
	}
}

func noteOutcome(op *history.Op, o client.Outcome) {
	switch op.Return = history.Now(); o.Status {
	case client.Committed:
		op.Position = history.Position{Group: uint32(o.Position.Group), Term: o.Position.Term, Index: o.Position.Index, Offset: uint32(o.Position.Offset)}
		op.Answer, op.Result = history.Committed, []history.Item{history.Won(o.Won())}
	case client.NotApplied:
		op.Answer, op.Reason = history.NotApplied, o.Reason.String()
	}
}

func itemOf(value []byte) history.Item {
	if len(value) == 0 {
		return history.Nil()
	}
	return history.Bulk(value)
}
