//go:build pebblestate

package kv

import (
	"cmp"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// The states of a process share two databases. Outcomes are apart so that their
// range deletions cost the keys nothing, and lead with their date so that
// flushes seldom overlap.
//
//	keys      owner:4 | key           → record
//	outcomes  date:8 | owner:4 | ID   → row
var (
	keyDB, outcomeDB *pebble.DB
	owners           atomic.Uint32
)

// LeastLog keeps checkpoints, which are tiny, from being needlessly frequent.
const LeastLog = 1 << 30

// Open makes the databases afresh in dir. They have no log of their own.
func Open(dir string) (err error) {
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	megabytes, _ := strconv.Atoi(os.Getenv("PEBBLE_MEMTABLE_MB"))
	cache := pebble.NewCache(3 << 30)
	defer cache.Unref()
	open := func(name string, memtable int) (*pebble.DB, error) {
		o := &pebble.Options{
			Cache: cache, DisableWAL: true, FormatMajorVersion: pebble.FormatNewest,
			MemTableSize: uint64(memtable) << 20, MemTableStopWritesThreshold: 8,
			L0CompactionThreshold: 4, L0StopWritesThreshold: 1000, LBaseMaxBytes: 1 << 30,
			MaxOpenFiles:               10000,
			CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
		}
		o.TargetFileSizes[0] = 16 << 20
		for i := range o.Levels {
			o.Levels[i].FilterPolicy = bloom.FilterPolicy(10)
			o.Levels[i].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
		}
		return pebble.Open(filepath.Join(dir, name), o)
	}
	if keyDB, err = open("keys", cmp.Or(megabytes, 64)); err == nil {
		outcomeDB, err = open("outcomes", 16)
	}
	return err
}

// A table is one state's way into a database. Its changes wait in a batch until
// the turn ends.
type table struct {
	db    *pebble.DB
	batch *pebble.Batch // nil if there are none
}

// get appends the value of key to dst.
func (t *table) get(dst, key []byte) ([]byte, bool) {
	var from pebble.Reader = t.db
	if t.batch != nil {
		from = t.batch
	}
	value, closer, err := from.Get(key)
	if err == pebble.ErrNotFound {
		return dst, false
	}
	must(err)
	dst = append(dst, value...)
	must(closer.Close())
	return dst, true
}

func (t *table) change() *pebble.Batch {
	if t.batch == nil {
		t.batch = t.db.NewIndexedBatch()
	}
	return t.batch
}

func (t *table) commit() {
	if t.batch != nil {
		must(t.batch.Commit(pebble.NoSync))
		must(t.batch.Close())
		t.batch = nil
	}
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}
