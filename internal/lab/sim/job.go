package sim

import (
	"fmt"
	"strconv"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// A job is a write or a read, both as the core takes it and as the history spells it.
type job struct {
	group cluster.GroupID
	id    outcome.ID
	write command.Write
	query command.Query
	args  []string
	key   string // any of its keys; empty for a membership change
	room  int32  // for the body of its reply
	whole bool   // the history has its reply as one item: see [history.Collections]
}

const seats = 4 // of each group; so few that every write meets others

func key(g cluster.GroupID, name any) string { return fmt.Sprintf("{%d}%v", g, name) }

func cancellation() command.Write { return command.NewVoid(outcome.Cancelled) }

func (s *sim) newID(age time.Duration) outcome.ID {
	if age == 0 && s.shared.Version != 0 {
		age = -s.buyersLead()
	}
	return outcome.NewID(s.wall().Add(-age).UnixMilli(), s.rand.Uint64(), s.rand.Uint64())
}

func (s *sim) txn(g cluster.GroupID, args []string, reply command.Reply, steps ...command.Step) *job {
	w := command.NewTxn(nil, reply)
	for _, step := range steps {
		w = w.With(step)
	}
	return &job{group: g, id: s.newID(0), write: w, args: args, key: string(steps[0].Key)}
}

func step(op command.Op, key, value string, n int64) command.Step {
	return command.Step{Op: op, Key: []byte(key), Value: []byte(value), N: n}
}

func (s *sim) set(g cluster.GroupID, key, value string) *job {
	return s.txn(g, []string{"SET", key, history.Value([]byte(value))}, command.ReplyOK, step(command.Set, key, value, command.Forever))
}

func (s *sim) del(g cluster.GroupID, key string) *job {
	return s.txn(g, []string{"DEL", key}, command.ReplySum, step(command.Delete, key, "", 0))
}

func (s *sim) incr(g cluster.GroupID) *job {
	count := key(g, "count")
	return s.txn(g, []string{"INCR", count}, command.ReplySum, step(command.Add, count, "", 1))
}

func (s *sim) hold(g cluster.GroupID, seat, token string, ttl time.Duration) *job {
	ms := ttl.Milliseconds()
	return s.txn(g, []string{"SET", seat, token, "NX", "PX", strconv.FormatInt(ms, 10)}, command.ReplyOK,
		step(command.IfAbsent, seat, "", 0), step(command.Set, seat, token, ms))
}

// anyWrite returns a write of a flash sale, or an increment, which shows a second application.
func (s *sim) anyWrite(g cluster.GroupID) *job {
	s.serial++
	i := s.rand.IntN(seats)
	seat, next, token := key(g, i), key(g, (i+1)%seats), fmt.Sprint("t", s.serial)
	recent := fmt.Sprint("t", s.serial-s.rand.IntN(8))
	ttl := s.between(timeout/4, 8*timeout)

	switch s.rand.IntN(10) {
	case 0, 1:
		return s.hold(g, seat, token, ttl)
	case 2:
		ms := ttl.Milliseconds()
		return s.txn(g, []string{"MSETEX", "2", seat, token, next, token, "NX", "PX", strconv.FormatInt(ms, 10)}, command.ReplyFlag,
			step(command.IfAbsent, seat, "", 0), step(command.IfAbsent, next, "", 0),
			step(command.Set, seat, token, ms), step(command.Set, next, token, ms))
	case 3:
		return s.txn(g, []string{"SET", seat, token, "IFEQ", recent}, command.ReplyOK,
			step(command.IfEqual, seat, recent, 0), step(command.Set, seat, token, command.Forever))
	case 4, 5:
		return s.del(g, seat)
	case 6:
		return s.set(g, seat, token)
	}
	return s.incr(g)
}

// read returns a GETV of one key, or an MGET of several.
func read(g cluster.GroupID, keys ...string) *job {
	j := &job{group: g, query: command.NewQuery(nil, command.Values), args: append([]string{"MGET"}, keys...), key: keys[0]}
	if len(keys) == 1 {
		j.args[0] = "GETV"
	}
	for _, key := range keys {
		j.query = j.query.With([]byte(key))
	}
	return j
}

func readAll(g cluster.GroupID) *job {
	keys := []string{key(g, "count")}
	for i := range seats {
		keys = append(keys, key(g, i))
	}
	return read(g, keys...)
}

func (s *sim) anyRead(g cluster.GroupID) *job {
	switch s.rand.IntN(3) {
	case 0:
		return read(g, key(g, "count"))
	case 1:
		return read(g, key(g, s.rand.IntN(seats)))
	}
	return readAll(g)
}

func (s *sim) change(g cluster.GroupID, op command.ChangeOp, n *node) *job {
	name := [...]string{command.AddLearner: "add", command.Promote: "promote", command.Remove: "remove"}[op]
	return &job{group: g, id: s.newID(0), write: command.NewChange(op, n.id), args: []string{name, n.String()}}
}
