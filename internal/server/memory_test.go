package server

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/model/room"
)

func TestANodeFollowsAChangeOfItsMemory(t *testing.T) {
	const plenty, little = 4 << 30, minProcessMemory
	var memory atomic.Int64
	memory.Store(plenty)
	r := newRig(t, 1)
	r.must(r.init(0))
	r.stops[0]()
	r.cfgs[0].Capacity = memory.Load
	r.start(0)
	r.awaitReady(0)
	gateway, keys := r.gateway(0), 0
	add := func() error {
		keys++
		if o := gateway.Set(r.ctx, fmt.Sprint("seat", keys), strings.Repeat("x", 512<<10), 0); o.Status != client.Committed || o.Err != nil {
			return fmt.Errorf("%v: %v", o.Status, o.Err)
		}
		return nil
	}
	for int64(keys)*512<<10 < room.Plan(little).Limit()*5/4 {
		r.must(add())
	}

	memory.Store(little)
	r.until(func() bool { return ask[report](r, 0, "report", nil).Room.KeysLimit <= room.Plan(little).Limit() })
	r.until(func() bool { err := add(); return err != nil && strings.Contains(err.Error(), "OOM") })
	memory.Store(plenty)
	r.until(func() bool { return add() == nil })
}
