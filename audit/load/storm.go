package load

import (
	"bufio"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

const (
	stormGateways = 4
	stormTimeout  = 120 * time.Millisecond
	stormResends  = 5
	stormUnsent   = 1 << 20 // bytes that may wait for a node that does not read; further attempts are dropped
)

// StormTag begins every key of a [Storm].
const StormTag = "{storm}"

// A Storm is impatient gateways, with two writes for every three reads. Each sends an unanswered
// call to the next node after 120 ms, up to five times, and heeds no push. Its calls are counted, and not recorded.
type Storm struct {
	rate   atomic.Int64 // calls a second, or 0 for a closed loop without resends
	open   atomic.Int64
	begun  atomic.Int64
	served atomic.Int64
	prompt atomic.Int64 // served before a resend was due

	stop    context.CancelFunc
	workers sync.WaitGroup
}

type stormCall struct {
	command  []byte
	began    time.Time
	attempts int
	node     int
	answered atomic.Bool
}

type stormConn struct {
	mu       sync.Mutex
	unsent   []byte
	sent     uint64
	byNumber map[uint64]*stormCall
}

// StartStorm connects to the nodes, and begins with a closed loop.
func StartStorm(nodes []string, tagged bool) (*Storm, error) {
	ctx, stop := context.WithCancel(context.Background())
	s := &Storm{stop: stop}
	for range stormGateways {
		var conns []*stormConn
		for _, node := range nodes {
			c, err := s.connect(ctx, node, tagged)
			if err != nil {
				s.Stop()
				return nil, err
			}
			conns = append(conns, c)
		}
		s.workers.Go(func() { s.send(ctx, conns) })
	}
	return s, nil
}

// Stop closes the connections.
func (s *Storm) Stop() {
	s.stop()
	s.workers.Wait()
}

// NearLimit finds how many calls a second the nodes serve, and from then on offers 80% of that.
func (s *Storm) NearLimit() (rate int64) {
	time.Sleep(time.Second)
	before := s.served.Load()
	time.Sleep(2 * time.Second)
	rate = max(1000, (s.served.Load()-before)/2*8/10)
	s.rate.Store(rate)
	return rate
}

// PromptShare watches for so long, and returns the percentage of calls that were served before a resend was due.
func (s *Storm) PromptShare(d time.Duration) int64 {
	begun, prompt := s.begun.Load(), s.prompt.Load()
	time.Sleep(d)
	return 100 * (s.prompt.Load() - prompt) / max(1, s.begun.Load()-begun)
}

func (s *Storm) connect(ctx context.Context, node string, tagged bool) (*stormConn, error) {
	socket, err := net.DialTimeout("tcp", node, longTimeout())
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	raw := &conn{Conn: socket, in: bufio.NewReader(socket), tagged: tagged, timeout: longTimeout()}
	greeting := [][]string{{"HELLO", "3"}}
	if tagged {
		greeting = append(greeting, []string{"CLIENT", "TAGGED"})
	}
	for _, words := range greeting {
		if _, err := raw.ask(words...); err != nil {
			return nil, err
		}
	}
	socket.SetDeadline(time.Time{})
	c := &stormConn{byNumber: map[uint64]*stormCall{}}
	s.workers.Go(func() { s.receive(raw, c) })
	s.workers.Go(func() {
		for out := []byte{}; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			c.mu.Lock()
			out, c.unsent = c.unsent, out[:0]
			c.mu.Unlock()
			socket.Write(out) // a failure shows as calls that are not served
		}
	})
	return c, nil
}

func (s *Storm) receive(raw *conn, c *stormConn) {
	for inOrder := uint64(1); ; inOrder++ {
		number, r, err := raw.receive(inOrder)
		if err != nil {
			return
		}
		c.mu.Lock()
		call := c.byNumber[number]
		delete(c.byNumber, number)
		c.mu.Unlock()
		s.open.Add(-1)
		served := r.kind != '-' && (len(r.items) == 0 || r.items[0].text == "committed")
		if call != nil && served && !call.answered.Swap(true) {
			s.served.Add(1)
			if time.Since(call.began) < stormTimeout {
				s.prompt.Add(1)
			}
		}
	}
}

// send is one gateway.
func (s *Storm) send(ctx context.Context, conns []*stormConn) {
	const closedLoop, longestGap = 8000, 20 * time.Millisecond
	type timer struct {
		call *stormCall
		due  time.Time
	}
	var timers []timer
	for last := time.Now(); ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
		now, rate := time.Now(), s.rate.Load()
		fresh := rate * int64(min(now.Sub(last), longestGap)) / int64(time.Second) / stormGateways
		if rate == 0 {
			fresh = (closedLoop - s.open.Load()) / stormGateways
		}
		last = now
		attempt := func(call *stormCall) {
			call.attempts++
			s.attempt(conns[(call.node+call.attempts)%len(conns)], call)
			if rate != 0 && call.attempts <= stormResends {
				timers = append(timers, timer{call, now.Add(stormTimeout)})
			}
		}
		for ; len(timers) > 0 && timers[0].due.Before(now); timers = timers[1:] {
			if call := timers[0].call; !call.answered.Load() {
				attempt(call)
			}
		}
		for range fresh {
			s.begun.Add(1)
			attempt(&stormCall{command: stormCommand(now), began: now, node: rand.N(len(conns))})
		}
	}
}

func stormCommand(now time.Time) []byte {
	seat := StormTag + strconv.Itoa(rand.N(10_000))
	if rand.N(5) < 3 {
		return appendCommand(nil, []string{"GET", seat})
	}
	return appendCommand(nil, []string{"REQ", newID(now), "SET", seat, fmt.Sprint("buyer", rand.Int64())})
}

func (s *Storm) attempt(c *stormConn, call *stormCall) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.unsent) < stormUnsent {
		s.open.Add(1)
		c.sent++
		c.unsent, c.byNumber[c.sent] = append(c.unsent, call.command...), call
	}
}
