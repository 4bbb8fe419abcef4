package main

import (
	"bytes"
	"time"

	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

func moves(r *run) error {
	var from, to time.Time
	var removed int
	t := r.trial("moves")
	t.Duration = 0
	t.script = func(s *stage) error {
		if _, err := s.awaitCalm(); err != nil {
			return err
		}
		sleep.For(s.ctx, r.Warmup)
		from = time.Now()
		changes, err := s.store.(verdictStore).Run(s.ctx, "move", "--all", "--json")
		to = time.Now()
		for line := range bytes.Lines(changes) {
			if bytes.Contains(line, []byte(`"remove"`)) && bytes.Contains(line, []byte(`"committed"`)) {
				removed++
			}
		}
		sleep.For(s.ctx, calm)
		return err
	}
	o, err := r.play(t)
	if err != nil {
		return err
	}
	usual, during := p99(&o.Between(o.Start, from).Settle), p99(&o.Between(from, to).Settle)
	r.held(o)
	r.atLeast("groups moved", float64(removed), groups)
	r.atMost("time for all, s", to.Sub(from).Seconds(), noBar)
	r.atMost("write p99 meanwhile, ms", during, noBar)
	r.atMost("write p99 / usual", during/usual, 2)
	return nil
}

func fleet(r *run) error {
	t := r.trial("fleet")
	t.Duration, t.proxied, t.script = 0, true, torment(delay, pause, cut)
	// Clients that sent any key to any node would have every node connect to every
	// leader, which is more connections than one process's proxies can hold.
	t.access = access{Pooled: r.Connections}
	t.idle = func(s *stage) error {
		const watched = 5 * time.Second
		r.atMost("ready after, s", s.startup.Seconds(), 30)
		sleep.For(s.ctx, r.Warmup)
		before := s.Usage()
		sleep.For(s.ctx, watched)
		after := s.Usage()
		r.atMost("idle cores", (after.CPUSeconds-before.CPUSeconds)/watched.Seconds(), 4)
		r.atMost("idle memory, GB", float64(after.RSS)/1e9, 16)
		return nil
	}
	o, err := r.play(t)
	if err != nil {
		return err
	}
	r.held(o)
	r.atMost("p99 over the whole run, ms", p99(&o.Latency), noBar)
	r.atMost("settle max over the writes hit, ms", o.most(func(i impact) float64 { return ms(i.Settle.Max()) }), noBar)
	r.atMost("unknown or failed operations", unserved(o), noBar)
	return nil
}
