package store

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhoe/verdict/internal/storage/vfs"
)

// A slowToFree is a file of two steps, each of which takes stepTime.
type slowToFree struct {
	vfs.File
	open *atomic.Int64
}

const stepTime = 10 * time.Millisecond

func (slowToFree) Size() (int64, error) { return 2 * erodeStep, nil }

func (slowToFree) Truncate(int64) error {
	time.Sleep(stepTime)
	return nil
}

func (f slowToFree) Close() error {
	f.open.Add(-1)
	return nil
}

func TestAnEroderRestsUnlessItsSpaceIsNeeded(t *testing.T) {
	for name, c := range map[string]struct {
		hasRoom bool
		waiting int64
		want    time.Duration
	}{
		"with room":          {true, 0, 2 * (1 + restFactor) * stepTime},
		"short of room":      {false, 0, 2 * (stepTime + time.Millisecond)},
		"many files waiting": {true, maxEroding, 2 * (stepTime + time.Millisecond)},
	} {
		synctest.Test(t, func(t *testing.T) {
			e := eroder{hasRoom: func() bool { return c.hasRoom }}
			e.files.Store(c.waiting)
			var open atomic.Int64
			open.Store(1)
			began := time.Now()
			e.free(slowToFree{open: &open})
			if took := time.Since(began); took != c.want || open.Load() != 0 || e.bytes.Load() != 0 {
				t.Errorf("%s: it took %v, want %v; %d files and %d bytes are left", name, took, c.want, open.Load(), e.bytes.Load())
			}
		})
	}
}
