package eval_test

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/core/kv"
)

// Carts finish and are refunded at the limit, so their buyers must be charged and paid back there too.
func TestPaymentWorkersGoOnAtTheMemoryLimit(t *testing.T) {
	const outbox, other = "{carts:3}:outbox", "{carts:3}:other"
	g := newGroup()
	for _, key := range []string{outbox, other} {
		g.expect(t, "XADD "+key+" 1 cart a -> $1-0", "XADD "+key+" 2 cart b -> $2-0", "XGROUP CREATE "+key+" pay 0 -> +OK",
			"XGROUP CREATECONSUMER "+key+" pay ann -> :1", "XGROUP CREATECONSUMER "+key+" pay bob -> :1")
	}
	g.begin(kv.Stamp{Full: true})
	g.expect(t,
		"XREADGROUP GROUP pay ann STREAMS "+other+" > -> -OOM…",
		"XREADGROUP GROUP pay ann STREAMS "+other+" "+outbox+" > > -> -OOM…",
		"XREADGROUP GROUP pay stranger STREAMS "+outbox+" > -> -OOM…",
		"EVAL redis.call('xautoclaim',KEYS[1],'pay','ann',0,0)redis.call('set','{carts:3}k','v') 1 "+outbox+" -> -OOM…",
		"XREADGROUP GROUP pay ann STREAMS "+outbox+" > -> [[$"+outbox+" [[$1-0 [$cart $a]] [$2-0 [$cart $b]]]]]",
		"XADD "+outbox+" 3 cart c -> -OOM…",
		"XAUTOCLAIM "+outbox+" pay bob 0 0 JUSTID -> [$0-0 [$1-0 $2-0] []]",
		"XCLAIM "+outbox+" pay ann 0 2 JUSTID -> [$2-0]",
		"XAUTOCLAIM "+outbox+" pay stranger 0 0 -> -OOM…",
		"XACK "+outbox+" pay 1 2 -> :2")
}
