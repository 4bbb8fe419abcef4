package store

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/tallyhoe/verdict/internal/storage/vfs/crashfs"
)

// A crash is a disk as a power loss or a kill left it.
type crash struct {
	promise
	image *crashfs.FS
	at    string
}

// A crasher takes a crash before every operation that changes a disk.
type crasher struct {
	mu       sync.Mutex
	rng      *rand.Rand
	promised func() promise
	crashes  []crash
}

// cut returns the crashes so far. Later ones are held to a new promise.
func (c *crasher) cut(promised func() promise) (crashes []crash) {
	c.mu.Lock()
	defer c.mu.Unlock()
	crashes, c.crashes, c.promised = c.crashes, nil, promised
	return crashes
}

func crashEverywhere(mem *crashfs.FS, seed uint64, promised func() promise) *crasher {
	c := &crasher{rng: rand.New(rand.NewPCG(seed, 1)), promised: promised}
	mem.SetHook(func(op crashfs.Op, name string) error {
		if op == crashfs.Read {
			return nil
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		p := c.promised()
		var image *crashfs.FS
		if keep := []float64{0, 0.5, 0.95, 1}[c.rng.IntN(4)]; keep < 1 {
			image = mem.PowerLoss(c.rng, keep)
		} else {
			image = mem.Kill()
		}
		c.crashes = append(c.crashes, crash{p, image, fmt.Sprint(op, " ", name)})
		return nil
	})
	return c
}

// reopen opens a copy of image, and returns what it holds.
func reopen(t *testing.T, image *crashfs.FS) []Replica {
	t.Helper()
	s, replicas, err := Open(testDir, Options{FS: image.Kill(), LogBudget: testBudget})
	must(t, err)
	must(t, s.Close())
	return replicas
}

func eachSeed(t *testing.T, seeds uint64, test func(t *testing.T, rng *rand.Rand)) {
	if testing.Short() {
		seeds = (seeds + 3) / 4
	}
	for seed := range seeds {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			test(t, rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

// Each life of a node starts from one of the crashes of the life before, and
// crashes at every point of its own, recovery included.
func TestCrashAtEveryPointLosesNothingDurable(t *testing.T) {
	eachSeed(t, 4, func(t *testing.T, rng *rand.Rand) {
		from := crash{image: crashfs.New()}
		before := newDriver(t, rng, nil, nil)
		for range 6 {
			mem := from.image
			c := crashEverywhere(mem, rng.Uint64(), func() promise { return from.promise })
			s, replicas := open(t, mem)
			d := newDriver(t, rng, replicas, s)
			starting := c.cut(d.promise)
			d.run(150)
			d.settle()
			must(t, s.Close())

			before.check(starting...)
			d.check(c.crashes...)
			before, from = d, c.crashes[rng.IntN(len(c.crashes))]
		}
	})
}

func (d *driver) check(crashes ...crash) {
	for _, c := range crashes {
		replicas := reopen(d.t, c.image)
		for g := range modelGroups {
			if err := d.kept(c.promise, g, replicaOf(replicas, g)); err != nil {
				d.t.Fatalf("crash before %s: %v", c.at, err)
			}
		}
	}
}

// A killed process leaves unsynced writes that the next one can read. Once Open
// has returned them they may be acknowledged, so they must have become durable.
func TestWhatOpenReturnsIsDurable(t *testing.T) {
	eachSeed(t, 4, func(t *testing.T, rng *rand.Rand) {
		mem := crashfs.New()
		s, _ := open(t, mem)
		d := newDriver(t, rng, nil, s)
		c := crashEverywhere(mem, rng.Uint64(), d.promise)
		d.run(400)
		d.settle()
		must(t, s.Close())

		for _, crash := range c.crashes {
			s, replicas := open(t, crash.image)
			opened := newDriver(t, rng, replicas, s)
			crash.promise, crash.image = opened.promise(), crash.image.PowerLoss(rng, 0)
			must(t, s.Close())
			opened.check(crash)
		}
	})
}
