package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/tallyhoe/verdict/internal/core/eval"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/machine"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// sentWrites has every write that a node was given, by its hash. Transactions that differ only in their watches share one.
// Cancellations are left out, since each has the hash of its write.
type sentWrites map[command.Hash][]command.Write

func (s sentWrites) note(w command.Write) {
	if len(w) > 0 && w.Kind() != command.Void && !slices.ContainsFunc(s[w.Hash()], func(known command.Write) bool { return bytes.Equal(known, w) }) {
		s[w.Hash()] = append(s[w.Hash()], bytes.Clone(w))
	}
}

// whole returns the write that a leader has replaced with decided, which is about to be applied.
// That write must have, on the committed state, the very effects and reply that the log holds.
func (c *referenceLog) whole(id outcome.ID, decided command.Write) command.Write {
	c.s.mark("log.decided")
	var e eval.Evaluator
	e.SetID(id)
	premise, effects, reply := decided.Decision()
	if premise.Given {
		c.s.mark("log.premise")
	}
	for _, w := range c.s.sent[decided.Hash()] {
		effects, reply := e.Run(c.state, w)
		if bytes.Equal(command.AppendDecided(nil, w.Hash(), premise, effects, reply), decided) {
			return w
		}
	}
	c.s.fail("decided-as-whole", "the log of group %d gives %v the reply %+v and the effects %+v, which its command %q does not have at index %d",
		c.id, id, reply.Head, effects.AppendTo(nil), c.s.sent[decided.Hash()], c.last)
	return nil
}

// performWhole applies the sequence that a leader has replaced with logged. Each part
// that is decided there must have the reply and the effects that the whole part has.
func (c *referenceLog) performWhole(id outcome.ID, logged command.Write, offset uint16) {
	sent := c.s.sent[logged.Hash()]
	if len(sent) != 1 {
		c.s.fail("decided-as-whole", "the log of group %d gives %v the hash of %d sequences", c.id, id, len(sent))
	}
	m, done := machine.Of(c.state), map[uint16][]string{}
	m.Watcher = func(at outcome.Position, kind effect.Kind, key []byte, k kv.Key) {
		done[at.Offset] = append(done[at.Offset], describeEffect(effect.Effect{Kind: kind, Key: key, Value: k.Value, Deadline: k.Deadline}))
	}
	if o, fresh := m.Write(id, c.asFarAs(sent[0], logged), offset); fresh {
		c.outcomes[id] = o
		c.performed(id, sent[0])
	} else { // as for any write, a refusal for lack of room is no outcome; and no part may then be decided
		c.s.mark("log.barred")
	}
	for i, p := range logged.Parts() {
		if p.Write == nil || p.Write.Kind() != command.Decided {
			continue
		}
		c.s.mark("log.decided-part")
		_, effects, reply := p.Write.Decision()
		var claimed []string
		for _, e := range effects.AppendTo(nil) {
			claimed = append(claimed, describeEffect(e))
		}
		o, _ := c.state.Lookup(cmp.Or(p.ID, command.PartID(id, i)), p.Write.Hash())
		at := offset + 1 + uint16(i)
		if o.Position.Offset != at || o.Result != reply.Head || !slices.Equal(claimed, done[at]) {
			c.s.fail("decided-as-whole", "the log of group %d gives part %d of %v %+v and %q, where its command has %+v and %q", c.id, i, id, reply.Head, claimed, o, done[at])
		}
	}
}

// asFarAs returns the sequence w, whole, without the last parts if the leader has left those out.
func (c *referenceLog) asFarAs(w, logged command.Write) command.Write {
	cut, parts := command.StartDecidedParts(nil, w), maps.Collect(w.Parts())
	for i := range logged.Parts() {
		cut = parts[i].Append(cut)
		delete(parts, i)
	}
	if len(parts) == 0 {
		return w
	}
	c.s.mark("log.sequence-cut")
	return cut
}

// describeEffect shows what an effect and the key that it leaves have in common.
func describeEffect(e effect.Effect) string {
	switch e.Kind {
	case effect.Put:
		return fmt.Sprintf("put %s %s %d", e.Key, e.Value, e.Deadline)
	case effect.SetDeadline:
		return fmt.Sprintf("set deadline %s %d", e.Key, e.Deadline)
	}
	return fmt.Sprintf("%d %s", e.Kind, e.Key)
}
