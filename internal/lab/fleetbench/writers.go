package fleetbench

import (
	"bufio"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

const (
	maxUnanswered = 4096             // on one connection; further writes wait
	lastReplyWait = 10 * time.Second // after the end of the load
)

// writers are stock clients. Each sends plain writes of any key to one node, and does not wait for the replies.
type writers struct {
	cancel  context.CancelFunc
	running sync.WaitGroup

	mu     sync.Mutex
	writes []write
}

type write struct {
	sent time.Time
	took time.Duration
	ok   bool
}

// startWriters connects to each address. The rate, in writes a second, is that of all together.
func startWriters(ctx context.Context, addrs []string, rate int) (*writers, error) {
	w := new(writers)
	ctx, w.cancel = context.WithCancel(ctx)
	gap := time.Duration(len(addrs)) * time.Second / time.Duration(rate)
	for _, addr := range addrs {
		conn, err := net.Dial("tcp", addr)
		if err != nil {
			w.stop()
			return nil, err
		}
		sent := make(chan time.Time, maxUnanswered)
		w.running.Go(func() { sendWrites(ctx, conn, gap, sent) })
		w.running.Go(func() { w.receive(conn, sent) })
	}
	return w, nil
}

func sendWrites(ctx context.Context, conn net.Conn, meanGap time.Duration, sent chan<- time.Time) {
	defer close(sent)
	for sleep.For(ctx, rand.N(2*meanGap)) {
		sent <- time.Now()
		fmt.Fprintf(conn, "SET seat:%d held\r\n", rand.IntN(1e6)) // a failure shows in the reply
	}
	conn.SetDeadline(time.Now().Add(lastReplyWait))
}

func (w *writers) receive(conn net.Conn, sent <-chan time.Time) {
	defer conn.Close()
	in := bufio.NewReader(conn)
	for at := range sent {
		reply, _ := in.ReadString('\n')
		w.mu.Lock()
		w.writes = append(w.writes, write{at, time.Since(at), reply == "+OK\r\n"})
		w.mu.Unlock()
	}
}

// stop ends the load, and waits for its replies.
func (w *writers) stop() {
	w.cancel()
	w.running.Wait()
}

// summary describes the writes that were sent between two times. It is called after stop.
func (w *writers) summary(from, to time.Time) string {
	var took []time.Duration
	failed := 0
	for _, x := range w.writes {
		switch {
		case x.sent.Before(from) || !x.sent.Before(to):
		case x.ok:
			took = append(took, x.took)
		default:
			failed++
		}
	}
	counts := fmt.Sprintf("%d served, %d failed", len(took), failed)
	if len(took) == 0 {
		return counts
	}
	slices.Sort(took)
	ms := func(percent int) float64 { return took[(len(took)-1)*percent/100].Seconds() * 1e3 }
	return fmt.Sprintf("%s, p50 %.1f, p99 %.0f, max %.0f ms", counts, ms(50), ms(99), ms(100))
}
