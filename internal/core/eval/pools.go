package eval

import (
	"strconv"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// This file has the commands on pools. Only a reserve adds to sold plus held, and only if that stays within the limit.

func init() {
	define("pool", showPool)
	define("poollimit", poolLimit)
	define("poolorigin", poolOrigin)
	define("refund", refund)
}

// A pool is the state of a pool's key. Its ID is 0 if that is absent.
type pool struct {
	effect.PoolValue
	deadline int64
}

// pool returns the pool under key, unless that has another type.
func (t *Tx) pool(key []byte) (p pool, ok bool) {
	k := t.get(key)
	if k.Type != effect.Pool {
		return p, !k.Present()
	}
	return pool{effect.PoolOf(k.Value), k.Deadline}, true
}

// putPool stores p, and returns its ID. Every write to a pool does this, so that its version rises and a watch fails.
func (t *Tx) putPool(key []byte, p pool) (id uint64) {
	if p.ID == 0 {
		p.ID = t.version() + 1
		if t.guardsCarts() {
			p.Origin = p.ID
		}
	}
	var encoded [4 * 8]byte
	t.Put(key, kv.Key{Type: effect.Pool, Value: p.Append(encoded[:0]), Deadline: p.deadline})
	return p.ID
}

// holdKey returns the key of token's hold. It is good until the next call.
func (t *Tx) holdKey(pool uint64, token []byte) []byte {
	t.holdName = effect.AppendHoldKey(t.holdName[:0], pool, token)
	return t.holdName
}

// hold returns token's hold in p, which may be absent.
func (t *Tx) hold(p pool, token []byte) kv.Key {
	if p.ID == 0 {
		return kv.Key{}
	}
	return t.get(t.holdKey(p.ID, token))
}

// A heldChange is what the last of so many effects has added to a pool's held units.
type heldChange struct {
	effects int
	pool    uint64
	units   int64
}

// changeHeld is told what the last effect has added to a pool's held units.
func (d *draft) changeHeld(pool uint64, units int64) {
	if d.heldByPool == nil {
		d.heldByPool = map[uint64]int64{}
	}
	d.heldChanges = append(d.heldChanges, heldChange{len(d.effects), pool, units})
	d.heldByPool[pool] += units
}

func (d *draft) held(pool uint64) int64 { return d.view.Held(pool) + d.heldByPool[pool] }

// reserve performs a Reserve step.
func (t *Tx) reserve(step command.Step) (int64, value.Kind) {
	r := step.Reservation()
	p, ok := t.pool(step.Key)
	if !ok {
		return 0, value.WrongType
	}
	if p.ID == 0 {
		p.Limit = r.Limit
	}
	had := effect.UnitsOf(t.hold(p, r.Token).Value)
	if others := p.Sold + t.held(p.ID) - had; step.N > p.Limit || others > p.Limit-step.N {
		return 0, 0
	}
	id := t.putPool(step.Key, p)
	var units [8]byte
	t.Put(t.holdKey(id, r.Token), kv.Key{Type: effect.Hold, Value: effect.AppendUnits(units[:0], step.N), Deadline: t.Stopwatch() + r.TTL})
	t.changeHeld(id, step.N-had)
	return 1, 0
}

// endHold performs a Claim or an Unreserve step.
func (t *Tx) endHold(step command.Step) (int64, value.Kind) {
	p, ok := t.pool(step.Key)
	if !ok {
		return 0, value.WrongType
	}
	units := effect.UnitsOf(t.hold(p, step.Value).Value)
	if units == 0 {
		return 0, 0
	}
	if step.Op == command.Claim {
		p.Sold += units
	}
	t.add(effect.Effect{Kind: effect.Delete, Key: t.copy(t.holdKey(p.ID, step.Value))})
	t.changeHeld(p.ID, -units)
	t.putPool(step.Key, p)
	return units, 0
}

// dropHolds is told that the pool k has been deleted. It leaves a note by which the state frees the holds, a few at a time.
func (t *Tx) dropHolds(k kv.Key) {
	if id := effect.PoolOf(k.Value).ID; t.held(id) != 0 {
		t.add(effect.Effect{Kind: effect.Put, Type: effect.DeletedPool, Key: effect.AppendDeletedKey(nil, id)})
	}
}

// POOL pool
func showPool(t *Tx, args [][]byte) value.Value {
	p, ok := t.pool(args[1])
	switch {
	case !ok:
		return value.Of(value.WrongType)
	case p.ID == 0:
		return value.Of(value.Nil)
	}
	return value.ArrayOf(value.Int(p.Limit), value.Int(p.Sold), value.Int(t.held(p.ID)))
}

// POOLLIMIT pool max
func poolLimit(t *Tx, args [][]byte) value.Value {
	p, ok := t.pool(args[1])
	if !ok {
		return value.Of(value.WrongType)
	}
	p.Limit, _ = syntax.ParseUnits(args)
	t.putPool(args[1], p)
	return value.Of(value.OK)
}

// POOLORIGIN pool [n]
func poolOrigin(t *Tx, args [][]byte) value.Value {
	p, ok := t.pool(args[1])
	switch {
	case !ok:
		return value.Of(value.WrongType)
	case p.ID == 0:
		return value.Int(0)
	case len(args) == 2:
		return value.BytesOf(strconv.AppendUint(nil, p.Origin, 10)) // a script's numbers would round it
	}
	origin, _ := syntax.ParseUnits(args)
	p.Origin = uint64(origin)
	t.putPool(args[1], p)
	return value.Int(1)
}

// REFUND pool n
func refund(t *Tx, args [][]byte) value.Value {
	p, ok := t.pool(args[1])
	if !ok {
		return value.Of(value.WrongType)
	}
	asked, _ := syntax.ParseUnits(args)
	units := min(asked, p.Sold)
	if t.returning != nil && !t.returning.has(p) {
		units = 0
	}
	if units > 0 {
		p.Sold -= units
		t.putPool(args[1], p)
	}
	return value.Int(units)
}
