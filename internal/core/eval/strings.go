package eval

import (
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
)

func init() {
	defineWithPriority("set", set, priorityOfSet)
	defineWithPriority("getdel", getDel, priorityOfGetDel)
	define("msetex", msetEx)
	define("getset", getSet)
	define("getex", getEx)
	define("getrange", getRange)
	define("substr", getRange)
	define("setrange", setRange)
}

func failure(err error) value.Value { return value.ErrorOf(err.Error()) }

// valueOf returns the reply of GET for k.
func valueOf(k kv.Key) value.Value {
	switch {
	case k.Type != effect.String:
		return value.Of(value.WrongType)
	case !k.Present():
		return value.Of(value.Nil)
	}
	return value.BytesOf(k.Value)
}

// GETDEL key
func getDel(t *Tx, args [][]byte) value.Value {
	old := valueOf(t.Get(args[1]))
	t.Delete(args[1])
	return old
}

func priorityOfGetDel(t *Tx, args [][]byte, version uint64) kv.Priority {
	if k := t.Get(args[1]); k.Type == effect.String && t.stayed(args[1], k, version) {
		return kv.Releases
	}
	return kv.Ordinary
}

// SET, with GET, EXAT or PXAT
func set(t *Tx, args [][]byte) value.Value {
	s, _ := syntax.ParseSet(args)
	return t.setAll(s, value.Of(value.OK), value.Of(value.Nil))
}

func priorityOfSet(t *Tx, args [][]byte, version uint64) kv.Priority {
	s, _ := syntax.ParseSet(args)
	return t.priorityOfTxn(s.Txn(nil, command.ReplyOK), version, false)
}

// MSETEX, with EXAT or PXAT
func msetEx(t *Tx, args [][]byte) value.Value {
	s, _ := syntax.ParseMSetEx(args)
	return t.setAll(s, value.Int(1), value.Int(0))
}

// GETSET key value
func getSet(t *Tx, args [][]byte) value.Value {
	return t.setAll(syntax.Set{Pairs: args[1:], Get: true}, value.Value{}, value.Value{})
}

// judged returns a reply that tells whether the write has won, also to one who has only its ID.
func (t *Tx) judged(reply value.Value, won bool) value.Value {
	reply.Misleads = !t.rules.Level.Old() && !reply.Failed() && reply.Won() != won
	return reply
}

// setAll carries out s. Unless that asks for the old value, the reply is won or lost.
func (t *Tx) setAll(s syntax.Set, won, lost value.Value) value.Value {
	if s.Get {
		k := t.Get(s.Pairs[0])
		old := valueOf(k)
		if k.Type.IsCollection() {
			return old
		}
		won, lost = t.judged(old, true), t.judged(old, false)
	}
	for i := 0; i < len(s.Pairs) && s.Condition != 0; i += 2 {
		holds, failure := t.test(command.Step{Op: s.Condition, Key: s.Pairs[i], Value: s.Operand})
		if failure != 0 {
			return value.Of(failure)
		}
		if !holds {
			return lost
		}
	}
	for i := 0; i < len(s.Pairs); i += 2 {
		old := t.Get(s.Pairs[i])
		k := kv.Key{Value: s.Pairs[i+1], Deadline: t.deadlineOf(s.Lifetime, 0)}
		if s.Expiry == syntax.KeepTTL {
			k.Deadline = old.Deadline
		}
		if old.Type.IsCollection() {
			t.Delete(s.Pairs[i])
		} else if old.Type != effect.String {
			return value.Of(value.WrongType)
		}
		if !t.Put(s.Pairs[i], k) {
			return value.Of(value.TooLarge)
		}
	}
	return won
}

// GETEX key [EX s | PX ms | EXAT s | PXAT ms | PERSIST]
func getEx(t *Tx, args [][]byte) value.Value {
	k := t.Get(args[1])
	if !k.Present() || k.Type != effect.String {
		return valueOf(k)
	}
	option, _ := syntax.ParseGetEx(args)
	lifetime, err := option.Lifetime(args[0])
	if err != nil {
		return failure(err)
	}
	if deadline := t.deadlineOf(lifetime, k.Deadline); deadline != k.Deadline || lifetime.Millis != 0 {
		t.SetDeadline(args[1], deadline)
	}
	return valueOf(k)
}

// GETRANGE key start end
func getRange(t *Tx, args [][]byte) value.Value {
	start, badStart := syntax.ParseInt(args[2])
	end, badEnd := syntax.ParseInt(args[3])
	k := t.Get(args[1])
	switch {
	case badStart != nil || badEnd != nil:
		return value.Of(value.NotInteger)
	case k.Type != effect.String:
		return value.Of(value.WrongType)
	case start < 0 && end < start:
		return value.BytesOf(nil)
	}
	size := int64(len(k.Value))
	if start < 0 {
		start = max(start+size, 0)
	}
	if end < 0 {
		end = max(end+size, 0)
	}
	end = min(end, size-1)
	if start > end {
		return value.BytesOf(nil)
	}
	return value.BytesOf(k.Value[start : end+1])
}

// maxRewritten is the longest value that SETRANGE puts anew. A leader can log such an effect.
const maxRewritten = 256

// SETRANGE key offset value
func setRange(t *Tx, args [][]byte) value.Value {
	offset, _ := syntax.ParseOffset(args)
	k, part := t.Get(args[1]), args[3]
	switch {
	case k.Type != effect.String:
		return value.Of(value.WrongType)
	case len(part) == 0:
		return value.Sum(int64(len(k.Value)))
	case offset > int64(command.MaxValue-len(part)):
		return value.Of(value.TooLarge)
	}
	return value.Int(int64(t.patch(args[1], k, int(offset), part)))
}

// patch writes part into the string k, and returns its new size, which must be within the limit. It does not copy key or part.
func (t *Tx) patch(key []byte, k kv.Key, offset int, part []byte) (size int) {
	size = max(len(k.Value), offset+len(part))
	if len(k.Value) > maxRewritten {
		t.add(effect.Effect{Kind: effect.Patch, Key: key, Offset: uint32(offset), Value: part})
		return size
	}
	changed := make([]byte, size)
	copy(changed, k.Value)
	copy(changed[offset:], part)
	t.Put(key, kv.Key{Value: changed, Deadline: k.Deadline})
	return size
}
