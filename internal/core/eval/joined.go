package eval

import (
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
)

func init() { defineRow(syntax.Joined, joined) }

// joined is [syntax.Joined]. It leaves out the queries after about a megabyte of answers, or as much work,
// unless they are a transaction's.
func joined(t *Tx, args [][]byte) value.Value {
	var body, encoded []byte
	var items command.Items
	// An idle group may have no entry of the cluster's level yet.
	whole := (t.unlogged || t.rules.Level >= cluster.WholeJoinLevel) && syntax.AsksForWhole(args[2])
	for _, word := range args[2:] {
		full := len(body) > command.MaxItems || t.work > WorkOfBytes(command.MaxItems)
		if whole { // each answer has the overhead of an item, which a logged transaction's has not
			full = len(body) > command.MaxResponse+len(args)*(command.ItemOverhead+value.Overhead) || t.stopped()
		}
		if full {
			break
		}
		if q := command.Query(word); q.Kind() == command.Evaluated {
			encoded = t.call(q.Call()).Append(encoded[:0])
			items = items[:0].With(command.Item{Version: 1, Value: encoded})
		} else {
			items = append(items[:0], t.items(q)...)
			if len(items) > command.MaxResponse { // and so only a part of its answer
				break
			}
		}
		body = value.BytesOf(items).Append(body)
	}
	return value.WithBody(value.Array, body)
}
