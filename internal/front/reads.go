package front

import (
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// NewEvaluatedRead returns the call for a read in the general form, whose answer counts as one value.
func (p *Pipeline) NewEvaluatedRead(slot int, q command.Query, f Form) *Call {
	reserve := p.claimAnswer(min(int(p.guess), LargeReply))
	k := p.NewCall(len(q)+reserve, f)
	k.Slot, k.Buf, k.Values, k.Reserve = slot, append(k.Buf[:0], q...), 1, reserve
	r := k.Request()
	r.Kind, r.Group, r.Query = request.Read, p.GroupOf(slot), k.Buf
	return k
}

// NewRead returns a call that reads the values of some keys of one slot, and then the facts of others.
func (p *Pipeline) NewRead(slot int, values, facts [][]byte, f Form) *Call {
	reserve := min(p.claimAnswer(min(len(values)*int(p.guess), LargeReply))+len(facts)*command.ItemOverhead, LargeReply)
	k := p.NewCall(SizeOf(values)+SizeOf(facts)+reserve, f)
	var q command.Query
	switch {
	case len(facts) == 0:
		q = newQuery(k.Buf, command.Values, values)
	case len(values) == 0:
		q = newQuery(k.Buf, command.Facts, facts)
	default:
		q = withKeys(withKeys(command.NewMixed(k.Buf, len(values)), values), facts)
	}
	k.Slot, k.Buf, k.Values, k.Reserve = slot, q, len(values), reserve
	r := k.Request()
	r.Kind, r.Group, r.Query = request.Read, p.GroupOf(slot), q
	return k
}

// NewJoinedRead returns the call of a tagged connection for a query of values, which stands for so many reads.
func (p *Pipeline) NewJoinedRead(g cluster.GroupID, q command.Query, keys, reads int, f Form) *Call {
	reserve := p.claimAnswer(min(keys*int(p.guess), LargeReply))
	k := p.NewCall(len(q)+reserve, f)
	k.Buf, k.Values, k.Reserve = append(k.Buf[:0], q...), keys, reserve
	r := k.Request()
	r.Kind, r.Group, r.Query, r.Joined = request.Read, g, k.Buf, int32(reads-1)
	return k
}

// NewPageCall returns the call for a List or a Changes. Its page ends early if it cannot have the room that it wants.
func (p *Pipeline) NewPageCall(g cluster.GroupID, q command.Query, want int, f Form) *Call {
	reserve := p.claimAnswer(want)
	k := p.NewCall(len(q), f)
	k.Buf, k.Values, k.Reserve = append(k.Buf[:0], q...), 1, reserve
	r := k.Request()
	r.Kind, r.Group, r.Query = request.Read, g, k.Buf
	return k
}

func newQuery(buf []byte, kind command.QueryKind, keys [][]byte) command.Query {
	return withKeys(command.NewQuery(buf, kind), keys)
}

func withKeys(q command.Query, keys [][]byte) command.Query {
	for _, key := range keys {
		q = q.With(key)
	}
	return q
}

// SizeOf returns the bytes in some words.
func SizeOf(args [][]byte) (n int) {
	for _, arg := range args {
		n += len(arg)
	}
	return n
}

// GroupOf returns the group that has a slot.
func (p *Pipeline) GroupOf(slot int) cluster.GroupID { return cluster.GroupOf(slot, p.env.Groups) }
