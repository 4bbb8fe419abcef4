package chaos

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// The load is many small sections, each fought over by a few buyers who act on
// the same beat. So commands on a key overlap all the time, but never by more
// than Porcupine can search, however long an outage lasts.
const (
	rawBuyers     = 3 // in a section, with connections of their own
	libraryBuyers = 3
	beat          = 20 * time.Millisecond
	longestBatch  = 4 // commands that a raw buyer pipelines

	opsPerBeat = rawBuyers*(1+longestBatch)/2.0 + libraryBuyers
	mostOwed   = 10 * time.Second // of beats missed in an outage, and made up afterwards
)

type load struct {
	*run
	libraries []*client.Client
	sections  []*section
	followers []*follower // by section

	buyers   sync.WaitGroup
	stopping atomic.Bool        // buyers begin nothing new
	abort    context.CancelFunc // buyers give up what they have begun

	answers [history.Failed + 1]atomic.Int64
	conns   atomic.Uint32
	mu      sync.Mutex
	errors  map[string]int // replies that the contract does not name, by first word
}

func startLoad(ctx context.Context, r *run) (*load, error) {
	l := &load{run: r, errors: map[string]int{}}
	ctx, l.abort = context.WithCancel(ctx)
	for _, o := range []client.Options{{}, {SpreadReads: true}, {Routing: client.ToHomes}} {
		c, err := client.Dial(ctx, r.cluster.Addrs(), o)
		if err != nil {
			l.close()
			return nil, err
		}
		l.libraries = append(l.libraries, c)
	}
	styles := styles
	if r.Seats {
		styles = rowStyles
	} else if r.Collections {
		styles = collectionStyles
	}
	sections := max(len(styles), int(float64(r.Rate)*beat.Seconds()/opsPerBeat+1))
	for i := range sections {
		s := &section{number: i, style: styles[i%len(styles)], opened: time.Now()}
		l.sections = append(l.sections, s)
		f := newFollower(l, s)
		l.followers = append(l.followers, f)
		l.buyers.Go(func() { f.work(ctx) })
		first := time.Now().Add(beat * time.Duration(i) / time.Duration(sections))
		for j := range rawBuyers + libraryBuyers {
			b := &buyer{load: l, section: s, ctx: ctx, number: j, Rand: rand.New(rand.NewPCG(r.Seed, uint64(1+i<<8+j)))}
			l.buyers.Go(func() { b.work(first) })
		}
	}
	return l, nil
}

// work acts once a beat until the load stops.
func (b *buyer) work(due time.Time) {
	act := (&libraryBuyer{b, b.libraries[b.number%len(b.libraries)]}).act
	if b.number < rawBuyers || b.section.collections {
		raw := newRawBuyer(b)
		defer closeAll(raw.conns)
		act = raw.act
	}
	for ; !b.stopping.Load() && b.ctx.Err() == nil; due = due.Add(beat) {
		if owed := time.Since(due); owed > mostOwed {
			due = due.Add((owed - mostOwed).Truncate(beat))
		}
		sleep.For(b.ctx, time.Until(due))
		b.tag = b.section.tag()
		act()
	}
}

// record adds op to the history. Buyers keep their values whole.
func (l *load) record(op *history.Op) {
	recorded := *op
	recorded.Args = make([]string, len(op.Args))
	for i, arg := range op.Args { // only values are long enough to be digested
		recorded.Args[i] = history.Value([]byte(arg))
	}
	recorded.Result = slices.Clone(op.Result)
	for i, it := range op.Result {
		if it.Type == history.BulkType {
			recorded.Result[i] = history.Bulk([]byte(it.Text))
		}
	}
	if op.Answer == history.Served && op.Args[0] == "SEATMAP" {
		recorded.Result = history.Bits([]byte(op.Result[0].Text))
	}
	if isWhole(op) {
		recorded.Args, recorded.Result = op.Args, op.Result
	}
	l.history.Record(&recorded)
	l.answers[op.Answer].Add(1)
	if op.Answer == history.Failed {
		l.mu.Lock()
		defer l.mu.Unlock()
		word, _, _ := strings.Cut(op.Reason, " ")
		l.errors["error "+word]++
	}
}

func (l *load) answered() int64 {
	return l.answers[history.Committed].Load() + l.answers[history.NotApplied].Load() + l.answers[history.Served].Load()
}

func (l *load) tally() map[string]int {
	l.mu.Lock()
	defer l.mu.Unlock()
	tally := maps.Clone(l.errors)
	for a := range history.Failed {
		tally[a.String()] = int(l.answers[a].Load())
	}
	return tally
}

// settle stops the load. Each buyer first learns the outcome of what it has begun.
func (l *load) settle(ctx context.Context) error {
	l.stopping.Store(true)
	timer := time.AfterFunc(recoveryTimeout, l.abort)
	l.buyers.Wait()
	if !timer.Stop() {
		return fmt.Errorf("requests were still open %v after the last fault", recoveryTimeout)
	}
	return ctx.Err()
}

// readBack reads every key that was ever used, and the rest of the feed, from a node chosen by turns.
func (l *load) readBack(ctx context.Context) error {
	var readers errgroup.Group
	nodes := l.cluster.Nodes()
	for i, s := range l.sections {
		readers.Go(func() error {
			c := &conn{load: l, node: nodes[i%len(nodes)], timeout: recoveryTimeout}
			defer c.close()
			for show := range s.show + 1 {
				t := s.tagOf(show)
				ops := []*history.Op{{Args: t.readSeats("MGET")}, {Args: []string{"GETV", t.counter()}}, {Args: []string{"GETV", t.text()}}}
				if s.pool {
					ops = append(ops, &history.Op{Args: []string{"POOL", t.pool()}})
				}
				if s.rows {
					ops = append(ops, &history.Op{Args: t.readRows("SEATMAP")})
				}
				if s.collections {
					ops = t.readCollections()
				}
				for _, op := range ops {
					op.Final = true
				}
				c.exchange(ops...)
				for _, op := range ops {
					if op.Answer != history.Served || ctx.Err() != nil {
						return errors.Join(fmt.Errorf("the healed cluster did not serve a read: %v", op), ctx.Err())
					}
				}
			}
			return l.followers[i].finish(c)
		})
	}
	return readers.Wait()
}

func (l *load) close() {
	l.abort()
	l.buyers.Wait()
	for _, c := range l.libraries {
		c.Close()
	}
}
