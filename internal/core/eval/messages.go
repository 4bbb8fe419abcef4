package eval

import (
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/value"
)

func init() {
	define("publish", publish(effect.Publish))
	define("spublish", publish(effect.ShardPublish))
}

// PUBLISH channel message, and SPUBLISH. A message is an effect, so it goes out only with the rest of its write. No replica knows who listens.
func publish(kind effect.Kind) function {
	return func(t *Tx, args [][]byte) value.Value {
		if len(args[2]) > command.MaxValue {
			return value.Of(value.TooLarge)
		}
		t.add(effect.Effect{Kind: kind, Key: t.copy(args[1]), Value: t.copy(args[2])})
		return value.Sum(0)
	}
}
