package main

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// healthyMembers tracks which members of etcd can serve. etcd's own client sends
// to all members in turn, also to one that is paused or cut off. Here a member
// that fails an attempt gets no more until it has served a linearizable read.
type healthyMembers struct {
	mu      sync.Mutex
	added   sync.Cond
	members []*memberClient // the healthy ones
}

// A memberClient is a client of a single member.
type memberClient struct {
	client       *clientv3.Client
	healthySince time.Time // guarded by healthyMembers.mu
}

// Probes overlap, so that one that is lost in an election delays nothing.
const probeDeadline = 100 * time.Millisecond

func newHealthyMembers(addrs []string, probeInterval time.Duration) (*healthyMembers, error) {
	h := new(healthyMembers)
	h.added.L = &h.mu
	for _, addr := range addrs {
		c, err := dialEtcd([]string{addr})
		if err != nil {
			return nil, err
		}
		go h.watch(&memberClient{client: c}, probeInterval)
	}
	return h, nil
}

// await returns a healthy member, and waits if there is none.
func (h *healthyMembers) await() *memberClient {
	h.mu.Lock()
	defer h.mu.Unlock()
	for len(h.members) == 0 {
		h.added.Wait()
	}
	return h.members[rand.N(len(h.members))]
}

// failed takes m out of use, unless it has recovered since the failed attempt was sent.
func (h *healthyMembers) failed(m *memberClient, sent time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if i := slices.Index(h.members, m); i >= 0 && sent.After(m.healthySince) {
		h.members = slices.Delete(h.members, i, i+1)
	}
}

// watch probes m whenever it is out of use.
func (h *healthyMembers) watch(m *memberClient, probeInterval time.Duration) {
	for range time.Tick(probeInterval) {
		h.mu.Lock()
		if !slices.Contains(h.members, m) {
			go h.probe(m)
		}
		h.mu.Unlock()
	}
}

func (h *healthyMembers) probe(m *memberClient) {
	ctx, cancel := context.WithTimeout(context.Background(), probeDeadline)
	defer cancel()
	if _, err := m.client.Get(ctx, "health"); err != nil {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if !slices.Contains(h.members, m) {
		m.healthySince = time.Now()
		h.members = append(h.members, m)
		h.added.Broadcast()
	}
}
