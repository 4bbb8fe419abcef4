package faultbench

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/load"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

const (
	mapsPerSecond = 500
	seatsPerMap   = 100
)

// seatMaps is a load of one large read, again and again, on the hottest group.
type seatMaps struct {
	client *client.Client
	keys   [][]byte
	values []string
	open   sync.WaitGroup

	mu     sync.Mutex
	result load.Result
}

// readSeatMaps is [trial.sell] with seat maps for its only load.
func (t *trial) readSeatMaps(script func() error) (*load.Result, error) {
	c, err := client.Dial(t.ctx, t.cluster.Addrs(), client.Options{Dial: t.dialAsClient})
	if err != nil {
		return nil, err
	}
	defer c.Close()
	m := &seatMaps{client: c}
	if err := m.stock(t.ctx, t.hottest); err != nil {
		return nil, err
	}
	sleep.For(t.ctx, t.Warmup)

	m.result = load.Result{Start: time.Now(), Interval: 100 * time.Millisecond, Audit: load.Audit{Complete: true}}
	ctx, stop := context.WithCancel(t.ctx)
	var sender sync.WaitGroup
	sender.Go(func() {
		for due := m.result.Start; sleep.For(ctx, time.Until(due)); due = due.Add(time.Second / mapsPerSecond) {
			m.read(due)
		}
	})
	failed := script()
	stop()
	sender.Wait()
	m.result.Duration = time.Since(m.result.Start)
	m.open.Wait()
	return &m.result, errors.Join(failed, m.result.Err())
}

func (t *trial) dialAsClient(ctx context.Context, addr string) (conn net.Conn, err error) {
	err = t.clients.Do(func() error {
		conn, err = new(net.Dialer).DialContext(ctx, "tcp", addr)
		return err
	})
	return conn, err
}

// stock writes the seats, in the slot of a key that has a hash tag.
func (m *seatMaps) stock(ctx context.Context, key string) error {
	var effects []client.Effect
	for seat := range seatsPerMap {
		name := fmt.Sprint(key, ":", seat)
		value := name + strings.Repeat(".", load.Defaults().ValueSize-len(name))
		m.keys, m.values = append(m.keys, []byte(name)), append(m.values, value)
		effects = append(effects, client.Put(name, value, 0))
	}
	if o := m.client.Txn(ctx, nil, effects); !o.Won() {
		return fmt.Errorf("stocking the seats: %v", o)
	}
	return nil
}

// read starts one read. The client retries it until its timeout, after which it counts as never served.
func (m *seatMaps) read(due time.Time) {
	m.open.Add(1)
	m.client.StartMGet(m.keys, func(items []client.Item, err error) {
		defer m.open.Done()
		now := time.Now()
		m.mu.Lock()
		defer m.mu.Unlock()
		tally := m.tallyAt(due)
		if err != nil {
			tally.Failed++
			tally.Read.Record(load.Never)
			return
		}
		tally.Served++
		tally.Read.Record(now.Sub(due))
		m.tallyAt(now).ReadsDone++
		for i, want := range m.values {
			if len(items) != len(m.values) || string(items[i].Value) != want {
				m.result.Violations.Count++
				m.result.Violations.Examples = []string{fmt.Sprintf("a map had the wrong value for %s", m.keys[i])}
			}
		}
	})
}

func (m *seatMaps) tallyAt(at time.Time) *load.Tally {
	r := &m.result
	i := int(at.Sub(r.Start) / r.Interval)
	for len(r.Timeline) <= i {
		r.Timeline = append(r.Timeline, new(load.Tally))
	}
	return r.Timeline[i]
}
