package e2e

import (
	"errors"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhoe/verdict/clients/goredis"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// The ID stands for that of a write which the restore has lost, and which fast clocks had dated.
func TestAfterARestoreAnIDWithoutATermDoesNotLookNew(t *testing.T) {
	marked := mark.OpenBug(t, "suspect-8", "of a write that may be lost")
	t.Parallel()
	untimed(t)
	cfg := local.Config{Nodes: 1, Groups: 1, Replicas: 1}
	old := operate(t, cfg)
	cfg.Backup = filepath.Join(t.TempDir(), "sale.backup")
	old.run("backup", cfg.Backup)
	old.Close()

	c := dial(t, operate(t, cfg).Addrs()[0])
	var date int64
	lost := func() outcome.ID { return outcome.NewID(date, rand.Uint64(), rand.Uint64()) }
	eventually(t, "an ID clears the fence", func() bool {
		date = time.Now().Add(outcome.MaxLead - time.Second/2).UnixMilli()
		return verdictOf(c.do("REQ", lost(), "SET", "other", "x")) == "committed"
	})
	for _, reply := range []any{c.do("ONCE", lost(), "INCR", "sold"), c.do("CANCEL", "sold", lost())} {
		if !isError(reply, "EXPIRED") {
			marked.Errorf("it says %v of a write that may be lost", reply)
		}
	}
}

func TestGoRedisSendsNoBareWriteOnAConnectionFromBeforeTheAdapter(t *testing.T) {
	marked := mark.OpenBug(t, "wire-6", "was sent without an ID")
	t.Parallel()
	untimed(t)
	ctx, c := bounded(t), startCluster(t, withoutElections)
	r := redis.NewClient(&redis.Options{Addr: c.Addrs()[0], ReadTimeout: testTimeout})
	defer r.Close()
	_, err := r.Pipelined(ctx, func(p redis.Pipeliner) error { return p.Echo(ctx, "early").Err() })
	must(t, err)
	duplex, err := goredis.Once(r).AutoPipelineWithOptions(&redis.AutoPipelineOptions{FullDuplex: true})
	must(t, err)
	if err := duplex.Incr(ctx, "n").Err(); !errors.Is(err, goredis.ErrUnguarded) {
		marked.Errorf("the write was sent without an ID, and its error is %v", err)
	}
}
