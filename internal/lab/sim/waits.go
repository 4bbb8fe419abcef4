package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/tallyhoe/verdict/internal/core/eval"
	"github.com/tallyhoe/verdict/internal/lab/family"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/refusal"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/network/resp"
)

// This file has the scripts in which clients block on streams or lists, at nodes and proxies, while others add to them.

func drawWaitShape(dice *rand.Rand) shape {
	sh := drawShape(dice)
	sh.level = cluster.NewestLevel
	return sh
}

var awaitedKeys = []string{"{w}a", "{w}b", "{x}c"}

// waits is the clients of that script. Each sends one command.
type waits struct {
	connections
	lists   bool                     // the keys are those, and not streams
	added   map[string]time.Duration // when each value was sent
	waiters []*blocked
}

// A blocked is an XREAD, an XREADGROUP by a consumer of its own name, or a BLMOVE to a list of that name.
type blocked struct {
	*batch
	key, consumer string
	sent, block   time.Duration
}

// playWaits is long, and reaches little of the core that the other scripts do not. So few seeds play it.
func (s *sim) playWaits() {
	if s.chance(0.15) {
		s.playWaiters(false)
	}
}

func (s *sim) playPops() {
	if s.chance(0.05) {
		s.playWaiters(true)
	}
}

func (s *sim) playWaiters(lists bool) {
	w := &waits{lists: lists, connections: connections{s: s, doors: map[*process]*door{}, calm: true}, added: map[string]time.Duration{}}
	defer w.stop()
	for _, n := range s.nodes {
		n.start()
	}
	s.await("the cluster to become whole", s.whole)
	s.publish(1)
	s.pass(4 * timeout)
	forgetting := s.forgetting
	s.forgetting = 0
	for _, key := range awaitedKeys {
		if !lists {
			w.send(&batch{}, "XGROUP", "CREATE", key, "g", "0", "MKSTREAM")
		}
	}
	s.await("the groups to be made", s.quiet)
	w.idle()
	w.calm, s.forgetting = false, forgetting
	for range 2 {
		for range 12 {
			s.later(16*timeout, pick(s.rand, w.block, func() { w.add(pick(s.rand, awaitedKeys...)) }))
		}
		s.storm()
		s.calm()
		s.await("the waiters to take what there is", w.settled)
	}
	s.await("the last waiters to get an entry", w.release)
	s.conclude()
	w.judgeWaiters()
	w.judgeAccounts()
}

func (w *waits) send(b *batch, words ...string) {
	if !syntax.Named([]byte(words[0])).Reads {
		words = b.write(w.s, words...)
	}
	b.commands, b.calm, w.batches = []order{{words: words}}, w.calm, append(w.batches, b)
	w.dial(b, w.s.anyNode())
}

func (w *waits) add(key string) {
	words := []string{"XADD", key, "*", "f", fmt.Sprint("v", len(w.added))}
	if w.lists {
		words = []string{"RPUSH", key, fmt.Sprint("v-", len(w.added))} // which looks like an ID
	}
	w.added[words[len(words)-1]] = w.s.now
	w.send(&batch{prefix: "ONCE"}, words...)
}

func (w *waits) block() {
	s := w.s
	b := &blocked{batch: &batch{}, key: pick(s.rand, awaitedKeys...), sent: s.now, block: pick(s.rand, 0, 0, timeout, 8*timeout)}
	if !w.calm && s.chance(0.3) {
		b.patience = s.between(timeout, 4*timeout)
	}
	words := []string{"XREAD", "BLOCK", fmt.Sprint(b.block.Milliseconds()), "STREAMS", b.key, "$"}
	if s.chance(0.7) || w.lists {
		b.prefix, b.consumer = pick(s.rand, "", "", "", "ONCE"), fmt.Sprint("c", len(w.batches))
		b.resends = b.prefix != ""
		words = slices.Concat([]string{"XREADGROUP", "GROUP", "g", b.consumer, "COUNT", "1"}, words[1:5], []string{">"})
	}
	if w.lists {
		words = []string{"BLMOVE", b.key, b.key + b.consumer, "LEFT", "RIGHT", fmt.Sprint(b.block.Seconds())}
	}
	w.waiters = append(w.waiters, b)
	w.send(b.batch, words...)
}

// idle has some clients wait on empty streams in a whole cluster. Each may log one write, which makes its consumer or has its ID.
func (w *waits) idle() {
	for range 9 {
		w.block()
	}
	w.s.pass(10 * timeout)
	for _, b := range w.waiters {
		if st := b.streams[0]; len(st.writes) > 1 || w.lists && b.prefix == "" && len(st.writes) > 0 {
			w.s.fail("idle-waiter", "%q has made %d writes", b.commands[0].words, len(st.writes))
		}
	}
	if !w.lists {
		w.remakeGroup(awaitedKeys[0])
	}
}

// remakeGroup makes one change that must end all waits in a group.
func (w *waits) remakeGroup(key string) {
	inGroup := func(b *blocked) bool { return b.key == key && b.consumer != "" }
	w.send(&batch{}, "XGROUP", "DESTROY", key, "g")
	w.s.await("the consumers to learn that their group is gone", func() bool {
		return !w.batches[len(w.batches)-1].open() && !slices.ContainsFunc(w.waiters, func(b *blocked) bool { return inGroup(b) && b.open() })
	})
	w.waiters = slices.DeleteFunc(w.waiters, inGroup)
	w.send(&batch{}, "XGROUP", "CREATE", key, "g", "0")
	w.s.await("the group to be made again", func() bool { return !w.batches[len(w.batches)-1].open() })
}

// open reports whether b's client still waits.
func (b *batch) open() bool {
	return slices.ContainsFunc(b.streams, func(st *stream) bool { return st.ended == 0 })
}

// read evaluates a command on the reference state.
func (w *waits) read(key string, words ...string) family.Reply {
	state := w.s.groups[cluster.GroupOf(cluster.Slot([]byte(key)), len(w.s.groups))].state
	return family.ReplyOf(commandNamed(words[0]).Reply(new(eval.Evaluator).Read(state, nil, encode(words).Query, 0)))
}

// settled reports whether no client waits for what is there.
func (w *waits) settled() bool {
	return !slices.ContainsFunc(w.waiters, func(b *blocked) bool {
		if !b.open() {
			return false
		}
		if w.lists {
			return len(w.elements(b.key)) > 0
		}
		entries := w.read(b.key, "XRANGE", b.key, "-", "+").Elements
		if b.consumer != "" {
			return len(entries) > len(w.owners(b.key))
		}
		return slices.ContainsFunc(entries, func(e family.Reply) bool { return w.isOwed(b, e) })
	})
}

// isOwed reports whether the entry e was sent after the XREAD b had begun to wait.
func (w *waits) isOwed(b *blocked, e family.Reply) bool {
	parked := b.streams[0].port.parked
	return parked != 0 && w.added[e.Elements[1].Elements[1].Text] > parked
}

// release adds an entry for a client that still waits, once all else is done. It reports whether all have ended.
func (w *waits) release() bool {
	i := slices.IndexFunc(w.waiters, func(b *blocked) bool { return b.open() })
	adding := slices.ContainsFunc(w.batches, func(b *batch) bool {
		return (slices.Contains(b.commands[0].words, "XADD") || slices.Contains(b.commands[0].words, "RPUSH")) && b.open()
	})
	if i >= 0 && !adding && w.settled() {
		w.add(w.waiters[i].key)
	}
	return w.s.plans == 0
}

// owners returns the consumer of each entry that has been delivered. Nothing is ever acknowledged.
func (w *waits) owners(key string) map[string]string {
	owners := map[string]string{}
	for _, p := range w.read(key, "XPENDING", key, "g", "-", "+", "9999").Elements {
		owners[p.Elements[0].Text] = p.Elements[1].Text
	}
	return owners
}

// entriesIn returns the IDs in a reply that has the entries of one stream.
func entriesIn(reply resp.Reply) (ids []string) {
	for t := reply.Next(); t.Kind != 0; t = reply.Next() {
		if strings.Contains(string(t.Text), "-") {
			ids = append(ids, string(t.Text))
		}
	}
	return ids
}

func (w *waits) elements(key string) (all []string) {
	for _, e := range w.read(key, "LRANGE", key, "0", "-1").Elements {
		all = append(all, e.Text)
	}
	return all
}

// takenBy returns the entries or elements that the state says b has taken.
func (w *waits) takenBy(b *blocked) (ids, values []string) {
	if w.lists {
		values = w.elements(b.key + b.consumer)
		return values, values
	}
	for _, e := range w.read(b.key, "XRANGE", b.key, "-", "+").Elements {
		if id := e.Elements[0].Text; b.consumer != "" && w.owners(b.key)[id] == b.consumer {
			ids, values = append(ids, id), append(values, e.Elements[1].Elements[1].Text)
		}
	}
	return ids, values
}

func (w *waits) judgeWaiters() {
	taken := map[string]bool{}
	for _, b := range w.waiters {
		owned, values := w.takenBy(b)
		for _, value := range values {
			w.judgeHangUp(b, value)
			if taken[value] {
				w.s.fail("delivery", "%q has taken %s, and so has another", b.commands[0].words, value)
			}
			taken[value] = true
		}
		if len(owned) > 1 {
			w.s.fail("delivery", "%q has taken %v", b.commands[0].words, owned)
		}
		for _, st := range b.streams {
			if reply := st.replies[0]; reply != nil {
				w.judgeReply(b, st, reply, owned)
			}
		}
	}
}

// judgeHangUp is for a value that b has taken.
func (w *waits) judgeHangUp(b *blocked, value string) {
	sent := w.added[value]
	if !slices.ContainsFunc(b.streams, func(st *stream) bool {
		pt := st.port
		return pt.parked == 0 || pt.closedAt == 0 || pt.closedAt >= sent
	}) {
		w.s.fail("delivery", "%q has taken %v, which was added after its client was known to have gone", b.commands[0].words, value)
	}
}

func (w *waits) judgeReply(b *blocked, st *stream, reply resp.Reply, owned []string) {
	s, words, ids := w.s, b.commands[0].words, entriesIn(reply)
	early := b.block == 0 || st.ended-b.sent < b.block
	if head := reply; head.Next().IsError() {
		r, _ := refusal.Of(string(reply[1:]))
		gaveUp := st.port.parked != 0 && b.consumer == "" && (early || r.Code != "REFUSED") // only its last look may be refused
		if gaveUp || r.Code == "" || r.Resend == refusal.Mended && r.Code != "IDAHEAD" || r.Effect == refusal.None && len(owned) > 0 {
			s.fail("wait-reply", "%q got %q, and has taken %v", words, reply, owned)
		}
		return
	}
	switch {
	case b.consumer != "" && !slices.Equal(ids, owned):
		s.fail("delivery", "%q got %q, and has taken %v", words, reply, owned)
	case len(ids) == 0 && early && b.prefix == "":
		s.fail("wait-reply", "%q got %q after %v", words, reply, st.ended-b.sent)
	case len(ids) == 0 && b.consumer == "" && w.missedEntry(b):
		s.fail("wait-reply", "%q got %q, though an entry was acknowledged while it waited", words, reply)
	case len(ids) == 0:
		s.mark("wait.timed-out")
	case b.consumer == "":
		w.judgeStart(b, ids[0])
	case st.port.parked != 0 && w.lists:
		s.mark("wait.popped")
	case st.port.parked != 0:
		s.mark("wait.delivered")
	}
}

// missedEntry reports whether an entry that the XREAD b is owed was acknowledged before its time was up.
func (w *waits) missedEntry(b *blocked) bool {
	acknowledged := func(st *stream) bool {
		reply := st.replies[0]
		return reply != nil && !reply.Next().IsError() && st.ended != 0 && st.ended < b.sent+b.block
	}
	return slices.ContainsFunc(w.read(b.key, "XRANGE", b.key, "-", "+").Elements, func(e family.Reply) bool {
		return w.isOwed(b, e) && slices.ContainsFunc(w.batches, func(add *batch) bool {
			return slices.Contains(add.commands[0].words, e.Elements[1].Elements[1].Text) && slices.ContainsFunc(add.streams, acknowledged)
		})
	})
}

// judgeStart checks that an XREAD from $ has skipped nothing that came while it waited.
func (w *waits) judgeStart(b *blocked, first string) {
	w.s.mark("wait.followed")
	for _, e := range w.read(b.key, "XRANGE", b.key, "-", "("+first).Elements {
		if w.isOwed(b, e) {
			w.s.fail("wait-reply", "%q began at %s, and has skipped %v", b.commands[0].words, first, e)
		}
	}
}
