package eval

import (
	"bytes"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// This file has the commands about keys themselves: their types, names and deadlines.

func init() {
	define("type", typeOf)
	for _, name := range []string{"expire", "pexpire", "expireat", "pexpireat"} {
		define(name, expire)
	}
	define("expiretime", expireTime(syntax.Seconds))
	define("pexpiretime", expireTime(syntax.Milliseconds))
	define("rename", rename)
	define("renamenx", renameNX)
	define("copy", copyKey)
}

// TYPE key
func typeOf(t *Tx, args [][]byte) value.Value {
	name := "none"
	if k := t.Get(args[1]); k.Present() {
		name = k.Type.String()
	}
	return value.WithBody(value.Status, []byte(name))
}

// deadlineOf returns the deadline that l asks for, or otherwise if it asks for none. A Unix time becomes a
// reading of the stopwatch here, once, by the entry's group time. So no later step of a clock moves it.
func (t *Tx) deadlineOf(l syntax.Lifetime, otherwise int64) int64 {
	switch l.Expiry {
	case syntax.NoExpiry, syntax.KeepTTL:
		return otherwise
	case syntax.Persist:
		return 0
	}
	if ttl := l.TTL(t.Time()); ttl > 0 {
		return t.Stopwatch() + ttl
	}
	return past
}

// past is a deadline that has come, whatever the stopwatch reads.
const past = -1

// EXPIREAT and PEXPIREAT, and with options EXPIRE and PEXPIRE
func expire(t *Tx, args [][]byte) value.Value {
	e, _ := syntax.ParseExpire(args)
	k, deadline := t.Get(args[1]), t.deadlineOf(e.Lifetime, 0)
	expires := k.Deadline != 0
	later, sooner := expires && deadline > k.Deadline, !expires || deadline < k.Deadline
	unmet := e.NX && expires || e.XX && !expires || e.GT && !later || e.LT && !sooner
	if !k.Present() || unmet {
		return value.Int(0)
	}
	t.SetDeadline(args[1], deadline)
	return value.Int(1)
}

// EXPIRETIME key, PEXPIRETIME key
func expireTime(u syntax.Unit) function {
	return func(t *Tx, args [][]byte) value.Value {
		k := t.Get(args[1])
		switch {
		case !k.Present():
			return value.Int(-2)
		case k.Deadline == 0:
			return value.Int(-1)
		}
		return value.Int((k.Deadline - t.Stopwatch() + t.Time() + int64(u)/2) / int64(u))
	}
}

// RENAME key newkey
func rename(t *Tx, args [][]byte) value.Value {
	k := t.Get(args[1])
	switch {
	case !k.Present():
		return errNoKey
	case k.Type == effect.Pool:
		return value.Of(value.WrongType)
	case t.exhaustsOutboxWith(args[2], args[1]):
		return errOutboxID
	case !bytes.Equal(args[1], args[2]):
		t.add(effect.Effect{Kind: effect.Delete, Key: t.copy(args[1])}) // not Delete, which would end a collection's rows
		t.replace(args[2], k)
	}
	return value.Of(value.OK)
}

var errNoKey = value.ErrorOf("ERR no such key")

// RENAMENX key newkey
func renameNX(t *Tx, args [][]byte) value.Value {
	if t.Get(args[1]).Present() && t.Get(args[2]).Present() {
		return value.Int(0)
	}
	if v := rename(t, args); v.Failed() {
		return v
	}
	return value.Int(1)
}

// COPY source destination [REPLACE]
func copyKey(t *Tx, args [][]byte) value.Value {
	replace, _ := syntax.ParseCopy(args)
	k := t.Get(args[1])
	switch {
	case k.Type == effect.Pool:
		return value.Of(value.WrongType)
	case !k.Present(), !replace && t.Get(args[2]).Present():
		return value.Int(0)
	case t.exhaustsOutboxWith(args[2], args[1]):
		return errOutboxID
	case k.Type.IsCollection() && effect.HeadOf(k.Value).ID != 0:
		t.copyCollection(args[2], k)
	default:
		t.replace(args[2], k)
	}
	return value.Int(1)
}

// replace is Put for a key that may have another type. A key keeps its type for as long as it is present.
func (t *Tx) replace(key []byte, k kv.Key) {
	if t.Get(key).Type != k.Type || k.Type.IsCollection() {
		t.Delete(key)
	}
	t.Put(key, k)
}
