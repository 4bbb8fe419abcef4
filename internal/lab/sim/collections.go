package sim

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/tallyhoe/verdict/internal/lab/family"
	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// This file has the buyers who use collections, with the commands of package family.

func drawCollectionShape(dice *rand.Rand) shape {
	sh := drawShape(dice)
	sh.collections, sh.level, sh.buyerGap = true, cluster.NewestLevel, 2*sh.buyerGap
	return sh
}

// collect sends a few commands on the group's collections: alone, in transactions and in scripts.
func (s *sim) collect(g cluster.GroupID) {
	draw := family.Generator{Rand: s.rand, Lifetimes: []int64{(timeout / 4).Milliseconds(), (4 * timeout).Milliseconds(), (30 * timeout).Milliseconds()}}
	draw.Keys = family.KeysWith(fmt.Sprintf("%d", g))
	for range 4 {
		commands := [][]string{draw.Command()}
		for s.chance(0.3) {
			commands = append(commands, draw.Command())
		}
		s.later(timeout, func() {
			if j := s.collectionJob(g, commands); j.write == nil {
				s.send(s.anyNode(), newCall(j, history.Plain, 0), nil)
			} else {
				s.attemptSomehow(j)
			}
		})
	}
}

func (s *sim) collectionJob(g cluster.GroupID, commands [][]string) *job {
	j := &job{group: g, id: s.newID(0), key: family.KeyOf(commands[0]), room: replyRoom, whole: true}
	switch {
	case len(commands) == 1:
		q := encode(commands[0])
		j.write, j.query = q.Write, q.Query
	case s.chance(0.5):
		compiled(family.Script)
		j.write = scriptOf(j.key, commands)
	default:
		var queue command.Queue
		for _, words := range commands {
			queue = queue.With(encode(words))
		}
		j.write = command.NewMulti(nil, nil, queue)
	}
	if j.write == nil {
		j.id = outcome.ID{}
	}
	j.args = history.Collections(j.write == nil, commands...)
	return j
}

// scriptOf returns the script that runs the commands. Some are as from a proxy with --tag, unless a reply would then lack the tag that the model expects.
func scriptOf(key string, commands [][]string) command.Write {
	words := family.ScriptArgs(key, commands)
	if len(words)%2 == 0 || slices.ContainsFunc(words, func(word string) bool { return syntax.Hiding[strings.ToLower(word)] != nil && word != words[0] }) {
		return encode(words).Write
	}
	prefix := syntax.PrefixOf([]byte(key))
	var args [][]byte
	for _, word := range words {
		args = append(args, bytes.TrimPrefix([]byte(word), prefix))
	}
	args, _ = prefix.Apply(syntax.Hiding["eval"], args)
	w, _ := syntax.Hiding["eval"].Write(nil, args)
	return w
}

// encode returns a command as a transaction holds it.
func encode(words []string) (q command.Queued) {
	var args [][]byte
	for _, word := range words {
		args = append(args, []byte(word))
	}
	c := syntax.Named(args[0])
	var err error
	if c.Reads {
		q.Format = c.Number
		q.Query, err = c.Query(nil, args)
	} else {
		q.Write, err = c.Write(nil, args)
	}
	if err != nil {
		panic(err)
	}
	return q
}

// spellWhole is spell for a job on collections.
func spellWhole(v value.Value) []history.Item {
	if v.Kind == value.OutOfMemory {
		return spell(v)
	}
	return []history.Item{{Type: history.BulkType, Text: family.ReplyOf(v).String()}}
}
