package syntax

import (
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// The functions here give the replies of the compact reads.

// Reply returns the reply of the read c, given the answer to its query. It may point into items.
func (c *Command) Reply(items command.Items) value.Value {
	switch {
	case c.Show != nil:
		return c.Show(items)
	case c.Each == nil:
		v, _ := value.Cut(items.First().Value)
		return v
	}
	body := make([]byte, 0, len(items))
	for it := range items.All() {
		body = c.Each(it).Append(body)
	}
	return value.WithBody(value.Array, body)
}

func stringOrNil(it command.Item) value.Value {
	if it.Version == 0 || it.Type != effect.String {
		return value.Of(value.Nil)
	}
	return value.BytesOf(it.Value)
}

func showValue(items command.Items) value.Value {
	it := items.First()
	if it.Type != effect.String {
		return value.Of(value.WrongType)
	}
	return stringOrNil(it)
}

func showVersioned(items command.Items) value.Value {
	it := items.First()
	if it.Type != effect.String {
		return value.Of(value.WrongType)
	}
	return value.ArrayOf(stringOrNil(it), value.Int(it.SignedVersion()), value.Int(ttlOf(it, Milliseconds)))
}

func showPresent(items command.Items) value.Value {
	var present int64
	for it := range items.All() {
		if it.Version != 0 {
			present++
		}
	}
	return value.Int(present)
}

func showLength(items command.Items) value.Value {
	it := items.First()
	if it.Type != effect.String {
		return value.Of(value.WrongType)
	}
	return value.Int(int64(it.Size))
}

func showTTL(u Unit) func(command.Items) value.Value {
	return func(items command.Items) value.Value { return value.Int(ttlOf(items.First(), u)) }
}

// ttlOf is -2 for an absent key, -1 for one that does not expire, and otherwise
// the time left, to the nearest unit.
func ttlOf(it command.Item, u Unit) int64 {
	switch {
	case it.Version == 0:
		return -2
	case it.TTL == 0:
		return -1
	}
	return (it.TTL + int64(u)/2) / int64(u)
}

// ReplyOf is [Command.Reply] for the compact read with the given number, which a transaction holds.
func ReplyOf(number uint8, items command.Items) value.Value {
	if c := Numbered(number); c != nil && c.Items != 0 {
		return c.Reply(items)
	}
	return value.ErrorOf("ERR the transaction holds a read that Verdict does not have")
}
