package chaos

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/tallyhoe/verdict/internal/lab/family"
	"github.com/tallyhoe/verdict/internal/lab/history"
)

// collectionStyles replace the usual ones in a run with [Config.Collections]. Their buyers are all raw.
var collectionStyles = []style{{write: (*buyer).changeCollections, collections: true}}

func (b *buyer) generator() family.Generator {
	return family.Generator{Rand: b.Rand, Keys: b.tag.collections(), Lifetimes: []int64{400, 1500, 60_000}}
}

func (t tag) collections() []string { return family.KeysWith(strings.Trim(string(t), "{}")) }

// drawOnCollections returns a command of package family that is a read, or one that is not.
func (b *buyer) drawOnCollections(read bool) []string {
	for {
		if words := b.generator().Command(); family.Lookup(words[0]).Reads == read {
			return words
		}
	}
}

// changeCollections returns a write, or a script that begins with one.
func (b *buyer) changeCollections() []string {
	commands := [][]string{b.drawOnCollections(false)}
	for b.IntN(4) == 0 {
		commands = append(commands, b.generator().Command())
	}
	return history.Collections(false, commands...)
}

// readCollections returns the reads of all that t's collections hold.
func (t tag) readCollections() (ops []*history.Op) {
	for _, key := range t.collections() {
		for _, f := range family.All {
			words := strings.Fields(strings.Replace(cmp.Or(f.Contents, f.Dump), "key", key, 1))
			ops = append(ops, &history.Op{Args: history.Collections(true, words)})
		}
	}
	return ops
}

// collectionWords returns what the Args of [history.Collections] are sent as.
func collectionWords(args []string) []string {
	commands := history.Queued(args[1:])
	if len(commands) == 1 {
		return commands[0]
	}
	return family.ScriptArgs(family.KeyOf(args), commands)
}

// isWhole reports whether op's reply is one on collections, which the history keeps whole. A question has only a key, so that tells.
func isWhole(op *history.Op) bool {
	return history.OnCollections(op.Args[0]) || len(op.Args) == 1 && family.IsKey(op.Args[0])
}

// isCollectionReply reports whether a read's error comes of its keys, and so is its result.
func isCollectionReply(err error) bool {
	return strings.HasPrefix(err.Error(), "WRONGTYPE ") || strings.HasPrefix(err.Error(), "NOGROUP ")
}

// wholeReply is items for a command on collections.
func wholeReply(reply any) []history.Item {
	return []history.Item{{Type: history.BulkType, Text: familyReply(reply).String()}}
}

func familyReply(reply any) family.Reply {
	switch reply := reply.(type) {
	case []any:
		r := family.Reply{Kind: "*"}
		for _, element := range reply {
			r.Elements = append(r.Elements, familyReply(element))
		}
		return r
	case int64:
		return family.Reply{Kind: ":", Text: fmt.Sprint(reply)}
	case status:
		return family.Reply{Kind: "+", Text: string(reply)}
	case string:
		return family.Reply{Kind: "$", Text: reply}
	case error:
		return family.Reply{Kind: "-", Text: reply.Error()}
	}
	return family.Reply{Kind: "_"}
}
