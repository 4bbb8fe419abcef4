package eval

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyhoe/verdict/internal/model/cart"
	"github.com/tallyhoe/verdict/internal/model/effect"
)

// origins says which pools a part of a cart has taken its units from. See journal/490-a-cart-names-its-pools.md.
type origins struct {
	named []string // by its lock; nil if that was below level 12, or the operator has written the part
	since uint64   // the version of its mark, which then has to do
}

func (t *Tx) originsOf(tag, name string) *origins {
	o := &origins{since: t.Get([]byte(cart.Mark(tag, name))).Version}
	if text := t.text(cart.Pools(tag, name)); text != "" && len(text) <= cart.MaxParts {
		o.named = strings.Fields(text)
	}
	return o
}

// has is true of any pool from below level 12, since those cannot be told apart.
func (o *origins) has(p pool) bool {
	if o.named == nil {
		return p.Origin <= o.since
	}
	return p.Origin == 0 || slices.Contains(o.named, strconv.FormatUint(p.Origin, 10))
}

// namePools records the origins of the pools that a part's lock has written, after the first so many effects.
func (t *Tx) namePools(tag, name string, before int) {
	if !t.guardsCarts() {
		return
	}
	var named []string
	for _, e := range t.effects[before:] {
		if e.Kind == effect.Put && e.Type == effect.Pool {
			named = append(named, strconv.FormatUint(effect.PoolOf(e.Value).Origin, 10))
		}
	}
	if named != nil {
		t.putText(cart.Pools(tag, name), strings.Join(named, " "), 0)
	}
}

// beginStepOfScript holds a script of an old gateway, or of a repair, to a part's origins. Those have the part's tag as their key,
// and the step and the cart's name as their first arguments. end must follow the script.
func (t *Tx) beginStepOfScript(keys, args [][]byte) (end func()) {
	isStep := len(keys) == 1 && len(args) >= 5 && (string(args[0]) == string(cart.Lock) || string(args[0]) == string(cart.Drop))
	if !isStep || !t.guardsCarts() || len(t.prefix) > 0 || !bytes.HasSuffix(keys[0], []byte("}")) || !cart.ValidName(string(args[1])) {
		return func() {}
	}
	tag, name, before := string(keys[0]), string(args[1]), len(t.effects)
	mark := func() cart.State { return cart.State(t.text(cart.Mark(tag, name))) }
	wasLocked := mark() == cart.Locked
	if wasLocked {
		t.returning = t.originsOf(tag, name)
	}
	return func() {
		t.returning = nil
		switch now := mark(); {
		case !wasLocked && now == cart.Locked:
			t.namePools(tag, name, before)
		case wasLocked && now == cart.Void:
			t.Delete([]byte(cart.Pools(tag, name)))
		}
	}
}
