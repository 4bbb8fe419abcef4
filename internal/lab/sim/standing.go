package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/tallyhoe/verdict/internal/core/lua"
	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// This file has the buyers who use pools, transactions and scripts.

var poolBuyers = []buyer{(*sim).stand, (*sim).transact}

func drawPoolShape(dice *rand.Rand) shape {
	sh := drawShape(dice)
	sh.pools, sh.buyerGap = true, 2*sh.buyerGap
	return sh
}

func (s *sim) playPools() { pick(s.rand, s.play, s.play, s.play, s.playShortage)() }

// replyRoom is enough for the reply of any transaction here.
const replyRoom = 4 << 10

func commandNamed(name string) *syntax.Command {
	return syntax.Commands[slices.IndexFunc(syntax.Commands, func(c *syntax.Command) bool { return strings.EqualFold(name, c.Name) })]
}

// spelt returns the job of a command that is given in words. It sends one write in three as a script.
func (s *sim) spelt(g cluster.GroupID, format string, args ...any) *job {
	j := &job{group: g, key: key(g, "pool"), args: strings.Fields(fmt.Sprintf(format, args...))}
	words := j.args
	if !commandNamed(words[0]).Reads {
		j.id = s.newID(0)
		if j.id[len(j.id)-2]%3 == 0 { // a script that makes the one call must do just what the command does
			words, j.room = append([]string{"EVAL", string(compiled("return redis.call(unpack(ARGV))")), "1", j.key}, words...), replyRoom
		}
	}
	q := encode(words)
	j.write, j.query = q.Write, q.Query
	return j
}

func (s *sim) anyPoolWrite(g cluster.GroupID) *job {
	pool, seat, token := key(g, "pool"), key(g, s.rand.IntN(seats)), fmt.Sprint("c", s.rand.IntN(4))
	ttl := s.between(timeout/4, 16*timeout).Milliseconds()
	reserve := fmt.Sprintf("RESERVE %s %s %d PX %d LIMIT 6", pool, token, 1+s.rand.IntN(3), ttl)
	switch s.rand.IntN(12) {
	case 0:
		return s.spelt(g, "POOLLIMIT %s %d", pool, 4+s.rand.IntN(4))
	case 1:
		return s.spelt(g, "REFUND %s 4", pool)
	case 2, 3:
		return s.spelt(g, "CLAIM %s %s", pool, token)
	case 4:
		return s.spelt(g, "UNRESERVE %s %s", pool, token)
	case 5:
		s.serial++
		return s.spelt(g, "TXN IF %s ABSENT THEN SET %[1]s t%d PX %d %s", seat, s.serial, ttl, reserve)
	case 6:
		return s.spelt(g, "TXN IF %s GE 1 THEN INCRBY %[1]s 1 CLAIM %s %s", key(g, "count"), pool, token)
	}
	return s.spelt(g, "%s", reserve)
}

// stand makes a few writes to the group's pool, and reads it.
func (s *sim) stand(g cluster.GroupID) {
	for range 3 {
		s.later(timeout/2, func() { s.attemptSomehow(s.anyPoolWrite(g)) })
	}
	s.later(timeout, func() { s.send(s.anyNode(), newCall(s.spelt(g, "POOL %s", key(g, "pool")), history.Plain, 0), nil) })
}

// transact sends writes and a read as one transaction.
func (s *sim) transact(g cluster.GroupID) {
	look := readAll(g)
	parts := []*job{s.anyWrite(g), pick(s.rand, s.anyWrite, s.anyPoolWrite)(g), look, s.anyWrite(g)}
	var queue command.Queue
	var commands [][]string
	for _, part := range parts {
		q := command.Queued{Write: part.write}
		if part == look {
			q = command.Queued{Query: part.query, Format: commandNamed("MGET").Number}
		}
		queue, commands = queue.With(q), append(commands, part.args)
	}
	s.attemptSomehow(&job{group: g, id: s.newID(0), key: look.key, room: replyRoom, write: command.NewMulti(nil, nil, queue), args: history.Multi(commands...)})
}

// attemptSomehow makes single attempts at j, or sends it twice.
func (s *sim) attemptSomehow(j *job) {
	if s.chance(0.5) {
		s.attemptOnce(j, 3)
		return
	}
	s.send(s.anyNode(), newCall(j, history.Resendable, 0), nil)
	s.later(4*timeout, func() { s.send(s.anyNode(), newCall(j, history.Resendable, 0), nil) })
}

// spell returns a reply as the history has it.
func spell(v value.Value) (items []history.Item) {
	switch {
	case v.Failed():
		return []history.Item{history.Error(v.Message())}
	case v.Kind == value.Array:
		for e := range v.Elements() {
			items = append(items, spell(e)...)
		}
		return items
	case v.Kind == value.Bytes:
		return []history.Item{history.Bulk(v.Body)}
	case v.Kind == value.Integer:
		return []history.Item{history.Int(v.N)}
	case v.Kind == value.OK:
		return []history.Item{history.Won(true)}
	}
	return []history.Item{history.Nil()}
}

// compiled returns a script that the process has in its cache. Otherwise its first run would be more work than in any later seed.
func compiled(source string) []byte {
	if err := lua.Check([]byte(source)); err != nil {
		panic(err)
	}
	return []byte(source)
}
