package main

import (
	"fmt"

	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

func (r *run) crowd() (readout, error) {
	t := r.closed(r.Connections)
	t.label, t.Plain, t.Warmup = "crowd", r.Connections, t.Warmup/2
	if !r.isEtcd() {
		t.Deadline = t.Drain
	}
	m, err := r.sale(t)
	if err == nil {
		r.atMost("p99, ms", m["p99"], noBar)
		r.atMost("operations that failed", m["unserved"], noBar)
	}
	return m, err
}

func etcdCrowd(r *run) error {
	m, err := r.crowd()
	if err != nil {
		return err
	}
	r.rival.figure = m["ops"]
	r.atMost("ops/s", m["ops"], noBar)
	return nil
}

func verdictCrowd(r *run) error {
	m, err := r.crowd()
	if err != nil {
		return err
	}
	r.atLeast("ops/s", m["ops"], noBar)
	if r.rival.figure > 0 {
		r.atLeast("times etcd's ops/s", m["ops"]/r.rival.figure, 5)
	}
	if m, err = r.idleConnections(min(r.Connections, connectionsPerPart)); err != nil {
		return err
	}
	r.atMost("KB an idle connection", m["KB"], 32)
	return nil
}

// idleConnections weighs n connections that have each been used, on an empty cluster.
func (r *run) idleConnections(n int) (readout, error) {
	return r.read(fmt.Sprint("idle,", n), func(r *run) (m readout, err error) {
		err = r.onStage(false, func(s *stage) error {
			sleep.For(s.ctx, s.Warmup/2)
			addrs, before := s.Addrs(), s.Usage()
			for i := range n {
				w, err := dial(s.ctx, addrs[i%len(addrs)])
				if err == nil {
					_, err = w.ask("GET", "seat")
				}
				if err != nil {
					return err
				}
			}
			m = readout{"KB": float64(s.Usage().RSS-before.RSS) / 1000 / float64(n)}
			return nil
		})
		return m, err
	})
}
