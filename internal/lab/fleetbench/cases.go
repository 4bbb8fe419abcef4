package fleetbench

import (
	"cmp"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

// customer returns the shape of the customer's cluster.
func (t *trial) customer() local.Config {
	return local.Config{Nodes: t.scaled(320, 6), Groups: t.scaled(64, 1)}
}

func found(t *trial) error {
	if err := t.start(local.Config{Nodes: t.scaled(1000, 5), Groups: t.scaled(200, 1), ElectionTimeout: time.Second}); err != nil {
		return err
	}
	if err := t.phase("settling", t.waitFor(2)); err != nil {
		return err
	}
	if err := t.phase("idle", t.waitFor(2)); err != nil {
		return err
	}
	leader, _, err := t.cluster.Leader(t.ctx, 0)
	if err != nil {
		return err
	}
	return t.phase("kill", func() error {
		leader.Kill()
		return t.waitFor(2)()
	})
}

// underLoad runs a phase while stock clients write at five nodes.
func (t *trial) underLoad(name string, f func() error) error {
	w, err := startWriters(t.ctx, t.cluster.Addrs()[:5], t.scaled(1000, 100))
	if err != nil {
		return err
	}
	t.waitFor(1)()
	var began, ended time.Time
	err = t.phase(name, func() error {
		began = time.Now()
		defer func() { ended = time.Now() }()
		return f()
	})
	w.stop()
	t.printf("writes before: %s", w.summary(began.Add(-t.Window/2), began))
	t.printf("writes meanwhile: %s", w.summary(began, ended))
	return err
}

func join(t *trial) error {
	cfg := t.customer()
	cfg.Nodes, cfg.GrowsTo = t.scaled(80, 5), cfg.Nodes
	if err := t.start(cfg); err != nil {
		return err
	}
	err := t.underLoad("joining", func() error {
		_, err := t.cluster.AddMany(t.ctx, cfg.GrowsTo-cfg.Nodes)
		return err
	})
	if err != nil {
		return err
	}
	m, err := t.cluster.Status(t.ctx)
	if err == nil {
		t.printf("%d members, %d counted as replaced", len(m.Nodes), len(m.Incarnations()))
	}
	return err
}

func moves(t *trial) error {
	if err := t.start(t.customer()); err != nil {
		return err
	}
	return t.underLoad("moving", func() error {
		_, err := t.cluster.Run(t.ctx, "move", "--all")
		return err
	})
}

func starve(t *trial) error {
	if err := t.start(t.customer()); err != nil {
		return err
	}
	w, err := startWriters(t.ctx, t.cluster.Addrs(), t.scaled(1000, 100))
	if err != nil {
		return err
	}
	defer w.stop()
	if err := t.phase("usual", t.waitFor(2)); err != nil {
		return err
	}
	var held, freed time.Time
	// It is one phase, since a cluster that is held cannot say how it is.
	err = t.phase("held-and-freed", func() error {
		held = time.Now()
		cost, err := t.costOf(func() error { return cmp.Or(t.cluster.Confine(t.scaled(4, 1)), t.waitFor(4)()) })
		t.printf("held: %s", cost)
		freed = time.Now()
		return cmp.Or(err, t.cluster.Confine(0), t.waitFor(2)())
	})
	w.stop()
	t.printf("writes before: %s", w.summary(held.Add(-t.Window*6/5), held.Add(-t.Window/5)))
	t.printf("writes while held: %s", w.summary(held, freed))
	for step, after := t.Window/5, time.Duration(0); after < 2*t.Window; after += step {
		t.printf("after %v: %s", after, w.summary(freed.Add(after), freed.Add(after+step)))
	}
	return err
}
