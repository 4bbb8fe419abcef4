package sim

import (
	"bytes"
	"slices"

	"github.com/tallyhoe/verdict/internal/core/eval"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// sentWrites has every write that a node was given, by its hash. Transactions that differ only in their watches share one.
type sentWrites map[command.Hash][]command.Write

func (s sentWrites) note(w command.Write) {
	if len(w) > 0 && !slices.ContainsFunc(s[w.Hash()], func(known command.Write) bool { return bytes.Equal(known, w) }) {
		s[w.Hash()] = append(s[w.Hash()], bytes.Clone(w))
	}
}

// whole returns the write that a leader has replaced with decided, which is about to be applied.
// That write must have, on the committed state, the very effects and reply that the log holds.
func (c *chronicle) whole(id outcome.ID, decided command.Write) command.Write {
	c.s.mark("log.decided")
	var e eval.Evaluator
	for _, w := range c.s.sent[decided.Hash()] {
		effects, reply := e.Run(c.state, w)
		if bytes.Equal(command.AppendDecided(nil, w.Hash(), effects, reply), decided) {
			return w
		}
	}
	effects, reply := decided.Decision()
	c.s.fail("decided-as-whole", "the log of group %d gives %v the reply %+v and the effects %+v, which its command %q does not have at index %d",
		c.id, id, reply.Head, effects.AppendTo(nil), c.s.sent[decided.Hash()], c.last)
	return nil
}
