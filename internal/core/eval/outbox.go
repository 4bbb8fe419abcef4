package eval

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/tallyhoe/verdict/internal/model/cart"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/effect"
)

// This file has what sets an outbox, the stream of a list's results, apart from other streams.

// outboxKeeps is how many of its newest entries an outbox keeps although every worker has acknowledged them.
const outboxKeeps = 1000

// announce appends a cart's result to the outbox. The entry leaves out the cart's data, so that it costs little if no worker runs.
func (t *Tx) announce(r cartRecord, result cart.State) (ok bool) {
	t.openOwn(r.list.Outbox(), effect.Stream)
	return !t.AppendToStream([]byte(r.list.Outbox()), outboxKeeps, []byte("cart"), []byte(r.name), []byte("result"), []byte(result)).Failed()
}

// Beyond the memory limit, an outbox's groups get new entries only while each has less than its share of pendingBeyondLimit.
// Each pending entry has a copy of its consumer's name, so that must be short too.
const (
	pendingBeyondLimit = 2048
	nameBeyondLimit    = 128
)

// countBeyondLimit returns how many new entries g may be given, if a consumer asks for count. 0 is any number.
// If it may have none, the write loses its exemption.
func (g *consumerGroup) countBeyondLimit(count int64) int64 {
	if !g.t.rules.Full || !g.t.guardsCarts() || !isOutbox(g.key) {
		return count
	}
	room := int64(pendingBeyondLimit/g.Part(groupsPart).Len() - g.pendingRun().len())
	if room <= 0 {
		g.t.knownConsumer = false
		return 1
	}
	return min(cmp.Or(count, room), room)
}

// takesResults reports whether c hands entries of an outbox, and of no other stream, to a consumer.
func takesResults(c command.Call) bool {
	switch string(functions[c.Number()].name) {
	case "xreadgroup", "xclaim", "xautoclaim":
		keys := slices.Collect(c.Keys())
		return len(keys) == 1 && isOutbox(keys[0])
	}
	return false
}

func isOutbox(key []byte) bool {
	list, ok := bytes.CutSuffix(key, []byte(cart.List("").Outbox()))
	return ok && slices.Contains(cart.Lists[:], cart.List(list))
}

// exhaustsOutbox reports whether last, as the last ID of the stream under key, could leave a cart's result without an ID.
func (t *Tx) exhaustsOutbox(key []byte, last entryID) bool {
	return t.rules.Level >= cluster.OutboxIDLevel && last.ms > math.MaxInt64 && isOutbox(key)
}

// exhaustsOutboxWith is exhaustsOutbox for the stream, if any, that is to be moved or copied from source.
func (t *Tx) exhaustsOutboxWith(key, source []byte) bool {
	if t.rules.Level < cluster.OutboxIDLevel || !isOutbox(key) {
		return false
	}
	s, ok := t.openStream(source)
	return ok && t.exhaustsOutbox(key, s.last)
}
