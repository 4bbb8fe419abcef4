package syntax

import (
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
)

// Joined is the read by which a proxy sends a pipeline's reads of one slot together, if some are in the general form.
// No words give it. Its arguments are a key of that slot, and the queries. Its reply has the items of each, as Bytes.
var Joined = &Command{Name: "joined", Number: 99, Arity: -3, Keys: OneKey, Reads: true, Level: cluster.CollectionLevel}

// Join returns the query of [Joined]. Each of the queries must have a key.
func Join(queries []command.Query) command.Query {
	args := make([][]byte, 2, 2+len(queries))
	for args[1] = range queries[0].Keys() {
		break
	}
	for _, q := range queries {
		args = append(args, q)
	}
	q, _ := Joined.Query(nil, args)
	return q
}

// JoinWhole is [Join] for the reads of a transaction. It puts first a query that no command gives, whose answer is to be dropped.
// That raises the limits to those of a transaction. It needs [cluster.WholeJoinLevel].
func JoinWhole(queries []command.Query) command.Query {
	marker := command.NewMixed(nil, 0)
	for key := range queries[0].Keys() {
		marker = marker.With(key)
		break
	}
	return Join(append([]command.Query{marker}, queries...))
}

// AsksForWhole reports whether the first query of a [Joined] is that of [JoinWhole].
func AsksForWhole(first command.Query) bool {
	return first.Kind() == command.Mixed && !first.WantsValue(0)
}

// joined checks the queries of a Joined.
func (c *checker) joined(queries [][]byte) {
	for _, word := range queries {
		q := command.Query(word)
		if !q.Valid() || !q.HasKeys() || q.Kind() == command.Evaluated && q.Call().Number() == Joined.Number {
			c.note(ErrEncoding)
			return
		}
		c.either(nil, q)
	}
}
