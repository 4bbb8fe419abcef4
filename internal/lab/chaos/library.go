package chaos

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// A libraryBuyer goes through the Go client, and records what it was told by that.
type libraryBuyer struct {
	*buyer
	client *client.Client
}

func (b *libraryBuyer) act() {
	if b.section.rows && b.IntN(4) == 0 {
		b.tryHold()
	} else if args, write := b.next(); write {
		b.write(args)
	} else {
		b.read(args)
	}
}

// callContext is usually long, but now and then ends while the write is on its way.
func (b *libraryBuyer) callContext() (context.Context, context.CancelFunc) {
	if b.IntN(100) == 0 {
		return context.WithTimeout(b.ctx, between(b.Rand, 0, 3*time.Millisecond))
	}
	return context.WithTimeout(b.ctx, between(b.Rand, 100*time.Millisecond, 3*time.Second))
}

func (b *libraryBuyer) read(args []string) {
	ctx, cancel := b.callContext()
	defer cancel()
	op := &history.Op{Args: args, Call: history.Now()}
	if b.section.rows {
		b.readRows(ctx, op)
		return
	}
	found, err := make([]client.Item, 1), error(nil)
	var pool client.Pool
	switch args[0] {
	case "POOL":
		pool, err = b.client.Pool(ctx, args[1])
	case "GETV":
		found[0], err = b.client.GetV(ctx, args[1])
	case "MGET", "EXISTS":
		args[0] = "MGET"
		found, err = b.client.MGet(ctx, args[1:]...)
	default:
		args[0] = "GET"
		found[0], err = b.client.Get(ctx, args[1])
	}
	op.Return = history.Now()
	if err == nil {
		op.Answer, op.Result = history.Served, readResult(args[0], found)
		b.learn(args, op.Result)
	}
	if pool.Found {
		op.Result = []history.Item{history.Int(pool.Limit), history.Int(pool.Sold), history.Int(pool.Held)}
	}
	b.record(op)
}

func readResult(verb string, found []client.Item) (result []history.Item) {
	for _, it := range found {
		if !it.Found {
			result = append(result, history.Nil())
			continue
		}
		result = append(result, history.Item{Type: history.BulkType, Text: string(it.Value)})
		if ttl := it.TTL.Milliseconds(); verb == "GETV" {
			if it.TTL == 0 {
				ttl = -1
			}
			result = append(result, history.Int(int64(it.Version)), history.Int(ttl))
		}
	}
	return result
}

func (b *libraryBuyer) write(args []string) {
	var o client.Outcome
	if b.IntN(2) == 0 {
		o = b.do(args)
	} else {
		o = b.do(args, client.Once())
		if o.Status == client.NotApplied && b.IntN(2) == 0 {
			o = b.do(args, client.WithFreshID(o.ID))
		}
	}
	b.settle(args, o)
}

func (b *libraryBuyer) do(args []string, options ...client.WriteOption) client.Outcome {
	cmd := command(args)
	return b.call(&history.Op{Form: history.Library, Args: args}, func(ctx context.Context) client.Outcome {
		return b.client.Do(ctx, cmd, options...)
	})
}

// settle follows up a write whose outcome so far is o, until that is definite.
func (b *libraryBuyer) settle(args []string, o client.Outcome) {
	key, id := keyOf(args), o.ID
	for (o.Status == client.Unknown || o.Status == client.Open) && !errors.Is(o.Err, client.ErrExpired) && b.ctx.Err() == nil {
		switch term := o.Term; {
		case term != 0 && o.Status == client.Unknown && b.IntN(2) == 0:
			o = b.call(&history.Op{Form: history.Fate, Term: term, Args: []string{key}}, func(ctx context.Context) client.Outcome {
				return b.client.Fate(ctx, key, id, term)
			})
		case b.IntN(2) == 0:
			o = b.call(&history.Op{Form: history.Cancel, Args: []string{key}}, func(ctx context.Context) client.Outcome {
				return b.client.Cancel(ctx, key, id)
			})
		default:
			o = b.do(args, client.WithID(id))
		}
	}
}

// call makes one call of the library, and records it as op.
func (b *libraryBuyer) call(op *history.Op, do func(context.Context) client.Outcome) client.Outcome {
	ctx, cancel := b.callContext()
	defer cancel()
	op.Call = history.Now()
	o := do(ctx)
	op.Return, op.ID = history.Now(), history.ID(o.ID)
	switch {
	case o.Status == client.Committed:
		op.Answer, op.Result = history.Committed, writeResult(o)
		op.Position = positionOf(o)
	case o.Status == client.NotApplied:
		op.Answer, op.Reason = history.NotApplied, o.Reason.String()
	case o.Status == client.Open:
		op.Answer = history.Open
	case errors.Is(o.Err, client.ErrExpired):
		op.Answer = history.Expired
	}
	b.record(op)
	return o
}

func positionOf(o client.Outcome) history.Position {
	p := o.Position
	return history.Position{Group: uint32(p.Group), Term: p.Term, Index: p.Index, Offset: uint32(p.Offset)}
}

func writeResult(o client.Outcome) []history.Item {
	switch {
	case o.Err != nil:
		return items(o.Err)
	case o.Result.Kind == value.Array:
		return items(replyOf(o.Reply()))
	case o.Result.N != 0:
		return items(o.Result.N)
	}
	return []history.Item{history.Won(o.Won() && o.Result.Kind != value.Integer)}
}

// replyOf returns a script's reply as [readReply] would.
func replyOf(v value.Value) any {
	switch v.Kind {
	case value.Array:
		var elements []any
		for e := range v.Elements() {
			elements = append(elements, replyOf(e))
		}
		return elements
	case value.Bytes:
		return string(v.Body)
	case value.Integer:
		return v.N
	case value.OK:
		return status("OK")
	}
	return nil
}

// command is the library's form of one of a buyer's writes.
func command(args []string) *client.Command {
	raw := make([][]byte, len(args))
	for i, arg := range args {
		raw[i] = []byte(arg)
	}
	last := len(args) - 1
	switch args[0] {
	case "MSETEX":
		ttl, _ := time.ParseDuration(args[last] + "ms")
		return new(client.Command).HoldAll([][]byte{raw[2], raw[4]}, raw[3], ttl)
	case "EVAL":
		return new(client.Command).Eval(callInTurn, [][]byte{[]byte(keyOf(args))}, raw[1:]...)
	case "TXN":
		then := slices.Index(args, "THEN")
		return new(client.Command).Txn(conditions(args[1:then]), effects(args[then+1:]))
	}
	return new(client.Command).Raw(args[0], raw[1], raw[2:]...)
}

func number(word string) int64 {
	n, _ := strconv.ParseInt(word, 10, 64)
	return n
}

// conditions reads words of the form IF key test, as far as they go.
func conditions(words []string) (all []client.Condition) {
	for len(words) > 0 {
		var c client.Condition
		key, used := words[1], 4
		switch words[2] {
		case "ABSENT":
			c, used = client.Absent(key), 3
		case "PRESENT":
			c, used = client.Present(key), 3
		case "EQ":
			c = client.Equal(key, words[3])
		case "VERSION":
			c = client.Version(key, uint64(number(words[3])))
		case "GE":
			c = client.AtLeast(key, number(words[3]))
		case "LE":
			c = client.AtMost(key, number(words[3]))
		}
		all, words = append(all, c), words[used:]
	}
	return all
}

// effects reads the effects that buyers put in a TXN.
func effects(words []string) (all []client.Effect) {
	millis := func(i int) time.Duration { return time.Duration(number(words[i])) * time.Millisecond }
	for len(words) > 0 {
		var e client.Effect
		key, used := words[1], 3
		switch verb := words[0]; {
		case verb == "DEL":
			e, used = client.Delete(key), 2
		case verb == "SET" && len(words) > 3 && words[3] == "PX":
			e, used = client.Put(key, words[2], millis(4)), 5
		case verb == "SET":
			e = client.Put(key, words[2], 0)
		case verb == "INCRBY":
			e = client.Add(key, number(words[2]))
		case verb == "CLAIM":
			e = client.Claim(key, words[2])
		case verb == "RESERVE":
			e, used = client.ReserveWithin(key, words[2], number(words[3]), millis(5), number(words[7])), 8
		}
		all, words = append(all, e), words[used:]
	}
	return all
}
