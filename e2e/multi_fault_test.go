package e2e

import (
	"bufio"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"reflect"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// A seller runs transactions that each add one to three keys: sold, paid and its own count.
// It moves to another node whenever its connection breaks.
type seller struct {
	t     *testing.T
	addrs []string
	count string // its own key
	conn  *conn

	sales       map[outcome.ID]any // the verdicts of those that were executed
	interrupted int                // attempts that got no answer
}

// exchange runs f on the seller's connection, and reports whether that held.
func (s *seller) exchange(f func(*conn) error) bool {
	if s.conn == nil {
		sock, err := net.Dial("tcp", s.addrs[rand.IntN(len(s.addrs))])
		if err != nil {
			return false
		}
		s.conn = &conn{sock, s.t, bufio.NewReader(sock), bufio.NewWriter(sock)}
	}
	err := f(s.conn)
	if err != nil {
		s.hangUp()
	}
	return err == nil
}

func (s *seller) hangUp() {
	if s.conn != nil {
		s.conn.Close()
		s.conn = nil
	}
}

func (c *conn) try(args ...any) (any, error) {
	c.send(args...)
	if err := c.flush(); err != nil {
		return nil, err
	}
	return c.receive()
}

// decide runs first, and then again for as long as no verdict is known.
func (s *seller) decide(id outcome.ID, first, again func(*conn) (any, error)) {
	var verdict any
	for next, began := first, time.Now(); time.Since(began) < testTimeout; next = again {
		answered := s.exchange(func(c *conn) (err error) {
			verdict, err = next(c)
			return err
		})
		switch {
		case !answered:
			s.interrupted++
		case verdictOf(verdict) == "not-applied":
			return
		case verdictOf(verdict) == "committed":
			if resultOf(verdict) != nil {
				s.sales[id] = verdict
			}
			return
		case verdictOf(verdict) != "unknown" && !isError(verdict, "NOTREADY"):
			s.t.Errorf("request %v got %v", id, verdict)
			return
		}
	}
	s.t.Errorf("request %v was never decided", id)
}

// sell sends a transaction in the given form of REQ. Without an answer it resends, or if it must not, cancels.
func (s *seller) sell(form ...any) {
	id := newID()
	send := func(c *conn) (any, error) {
		return c.tryExec(id, form, []any{"INCR", "{t}sold"}, []any{"INCR", s.count}, []any{"INCR", "{t}paid"}, []any{"MGET", "{t}sold", "{t}paid"})
	}
	if len(form) == 0 {
		s.decide(id, send, send)
	} else {
		s.decide(id, send, cancelling(id))
	}
}

func cancelling(id outcome.ID) func(*conn) (any, error) {
	return func(c *conn) (any, error) { return c.try("CANCEL", "{t}sold", id) }
}

// sellWatching also reads and sets a fourth key, which only its watch keeps from losing a count.
func (s *seller) sellWatching() {
	id := newID()
	s.decide(id, func(c *conn) (any, error) {
		watched, watchErr := c.try("WATCH", "{t}watched")
		value, getErr := c.try("GET", "{t}watched")
		n, parseErr := strconv.Atoi(fmt.Sprint(value))
		if err := errors.Join(watchErr, getErr, parseErr); err != nil || watched != "OK" {
			return nil, errors.New("the key is not watched")
		}
		return c.tryExec(id, nil,
			[]any{"INCR", "{t}sold"}, []any{"INCR", s.count}, []any{"INCR", "{t}paid"}, []any{"MGET", "{t}sold", "{t}paid"}, []any{"SET", "{t}watched", n + 1})
	}, cancelling(id))
}

func TestTransactionsApplyOnceAndWhollyWhileLeadersDie(t *testing.T) {
	heavy(t)
	t.Parallel()
	c := startCluster(t, local.Config{Nodes: 5, Groups: 1, Replicas: 5})
	dial(t, c.Addrs()[0]).commit(newID(), "SET", "{t}watched", 0)

	var running sync.WaitGroup
	var stop atomic.Bool
	var tried atomic.Int64
	finish := func() {
		stop.Store(true)
		running.Wait()
	}
	defer finish()
	sellers := make([]*seller, 48)
	for i := range sellers {
		s := &seller{t: t, addrs: c.Addrs(), count: fmt.Sprint("{t}", i), sales: map[outcome.ID]any{}}
		sellers[i] = s
		sell := []func(){func() { s.sell() }, func() { s.sell("FAILFAST") }, s.sellWatching}[i%3]
		running.Go(func() {
			defer s.hangUp()
			for ; !stop.Load(); tried.Add(1) {
				sell()
			}
		})
	}
	for range 6 {
		before := tried.Load()
		eventually(t, "transactions go on", func() bool { return tried.Load() > before+2000 })
		leader, _ := roles(t, c, "{t}sold")
		leader.Kill()
		roles(t, c, "{t}sold")
		must(t, leader.Start())
		must(t, c.WaitReady(bounded(t)))
	}
	finish()
	checkSales(t, dial(t, c.Addrs()[0]), sellers)
}

// checkSales holds what the sellers were told against the keys, and against what FATE says now.
func checkSales(t *testing.T, c *conn, sellers []*seller) {
	var numbers []int64
	watched, interrupted := 0, 0
	for i, s := range sellers {
		if len(s.sales) > 0 {
			same(t, c.served("GET", s.count), len(s.sales))
		} else {
			same(t, c.served("GET", s.count), nil)
		}
		for ids := range slices.Chunk(slices.Collect(maps.Keys(s.sales)), 1000) {
			question := []any{"FATE", "{t}sold", "TERM", 1}
			for _, id := range ids {
				question = append(question, id)
			}
			for j, fate := range c.do(question...).([]any) {
				if !reflect.DeepEqual(fate, s.sales[ids[j]]) {
					t.Fatalf("request %v was told %v, and FATE says %v", ids[j], s.sales[ids[j]], fate)
				}
				result := resultOf(fate).([]any)
				same(t, []any{result[2], result[3]}, []any{result[0], []any{result[0], result[0]}})
				numbers = append(numbers, result[0].(int64))
			}
		}
		if i%3 == 2 {
			watched += len(s.sales)
		}
		interrupted += s.interrupted
	}
	slices.Sort(numbers)
	for i, n := range numbers {
		same(t, n, i+1)
	}
	same(t, c.served("MGET", "{t}sold", "{t}paid", "{t}watched"), []int{len(numbers), len(numbers), watched})
	t.Logf("%d transactions were executed, %d of them watching; %d attempts got no answer", len(numbers), watched, interrupted)
	if watched == 0 || interrupted == 0 {
		t.Error("the run proves too little")
	}
}
