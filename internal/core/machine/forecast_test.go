package machine

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/zeebo/xxh3"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/room"
	"github.com/tallyhoe/verdict/internal/model/syntax"
)

// A twin gives one machine a leader's entries, late, and another the same entries with every write whole, at once.
type twin struct {
	t              *testing.T
	leader, whole  *Machine
	forecast       Forecast
	log            []*raftpb.Entry
	buffers, truth [][]byte // by index: what was lent to the forecast, and what the whole entry did
	decided, all   int
}

func newTwin(t *testing.T) *twin {
	return &twin{t: t, leader: Of(kv.New(0, kv.Heap, 1)), whole: Of(kv.New(0, kv.Heap, 2))}
}

func (tw *twin) Entry(index uint64) *raftpb.Entry { return tw.log[index-1] }

func (tw *twin) propose(e Entry) Entry {
	index := uint64(len(tw.log) + 1)
	buf, writes := tw.forecast.Decide(tw.leader, tw, index, e, nil)
	if len(buf) == 0 {
		tw.apply(0)
		return tw.propose(e)
	}
	logged := slices.Clone(buf)
	e, _ = e.Split(writes, nil)
	for _, w := range logged.Writes() {
		tw.all++
		if w.Kind() == command.Decided {
			tw.decided++
		}
	}
	entry := func(data []byte) *raftpb.Entry { return &raftpb.Entry{Term: new(uint64(1)), Index: &index, Data: data} }
	tw.log, tw.buffers = append(tw.log, entry(logged)), append(tw.buffers, buf)
	e, kept := leftOutLast(e, logged)
	res := tw.whole.Apply(entry(e))
	res.Outcomes = res.Outcomes[:kept]
	tw.truth = append(tw.truth, describe(tw.whole, res))
	return logged
}

// leftOutLast moves the writes that logged lacks to the end of e, so that the others have the same offsets in both.
// One that is executed there shows in the count of outcomes.
func leftOutLast(e, logged Entry) (_ Entry, kept int) {
	var ids []outcome.ID
	var writes []command.Write
	for id, w := range logged.Writes() {
		ids, writes = append(ids, id), append(writes, w)
	}
	front, back := Entry(slices.Clone(e.header())), Entry(nil)
	for id, w := range e.Writes() {
		if kept < len(ids) && ids[kept] == id {
			front, kept = front.With(id, cutLike(w, writes[kept])), kept+1
		} else {
			back = back.With(id, w)
		}
	}
	return append(front, back...), kept
}

// cutLike returns w, or if the leader has logged only the first parts of that sequence, those parts whole.
func cutLike(w, logged command.Write) command.Write {
	if logged.Kind() != command.DecidedParts || len(maps.Collect(logged.Parts())) == int(w.Width())-1 {
		return w
	}
	cut, parts := command.StartDecidedParts(nil, w), maps.Collect(w.Parts())
	for i := range logged.Parts() {
		cut = parts[i].Append(cut)
	}
	return cut
}

// apply applies the leader's entries, but for the last so many.
func (tw *twin) apply(behind int) {
	for i := int(tw.leader.Applied.Index); i < len(tw.log)-behind; i++ {
		if got := describe(tw.leader, tw.leader.Apply(tw.log[i])); !bytes.Equal(got, tw.truth[i]) {
			tw.t.Fatalf("entry %d did\n%.900s\nand with whole writes\n%.900s", i+1, got, tw.truth[i])
		}
		tw.leader.KV.Tidy()
		tw.forecast.Applied(tw.leader.Applied.Index)
		clear(tw.buffers[i]) // a ledger uses it again
	}
}

func describe(m *Machine, res Result) (text []byte) {
	for _, o := range res.Outcomes {
		text = fmt.Appendf(text, "%v %x %x\n", o, xxh3.Hash(m.KV.Response(o)), xxh3.Hash(m.KV.Transcript(o)))
	}
	q := command.NewQuery(nil, command.Values)
	for _, key := range "abcde" {
		q = q.With([]byte{byte(key)})
	}
	return fmt.Appendf(text, "%d outcomes, version %d, keys %x", m.KV.Stats().Outcomes, m.KV.Version(), xxh3.Hash(m.KV.Read(nil, q, 0)))
}

func parsed(words ...string) command.Write {
	var args [][]byte
	for _, word := range words {
		args = append(args, []byte(word))
	}
	c := syntax.Commands[slices.IndexFunc(syntax.Commands, func(c *syntax.Command) bool { return c.Name == words[0] })]
	w, _ := c.Write(nil, args)
	return w
}

func TestDecidedWritesDoWhatWholeOnesWould(t *testing.T) {
	var decided, all int
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			l, tw, now := writeSource{rand.New(rand.NewPCG(seed, 0)), valuesFor(seed)}, newTwin(t), int64(epoch)
			ids := []outcome.ID{{}}
			for range 300 {
				now += oneOf[int64](l, 0, 1, 3, 20, 700)
				e := NewEntry(nil, 1)
				if l.IntN(100) == 0 {
					e = e.WithRetention(kv.Retention{Period: oneOf[int64](l, 900, 5000), Version: uint64(now)})
				}
				for range oneOf(l, 0, 1, 3, 12) {
					id := oneOf(l, outcome.NewID, outcome.NewBriefID)(now+oneOf[int64](l, 0, 0, 0, 0, 0, 0, -899, -2001, 60_001), l.Uint64(), l.Uint64())
					if l.IntN(8) == 0 {
						id = oneOf(l, ids[max(len(ids)-30, 0):]...)
					}
					ids = append(ids, id)
					e = e.With(id, l.anyWrite(tw.whole.KV.Version()))
				}
				stamp := kv.Stamp{Time: now, Floor: now - 2000, Mark: now - 1000, Full: l.IntN(10) == 0, MarksSums: true, Level: cluster.NewestLevel}
				if l.IntN(100) == 0 {
					stamp.Short = oneOf(l, room.Outcomes, room.Outcomes|room.Reserve, room.Brief)
				}
				e.SetStamp(stamp)
				switch l.IntN(40) {
				case 0: // an election
					tw.forecast = Forecast{}
				case 1: // Raft refuses another entry first
					refused := NewEntry(nil, 1).With(outcome.NewID(now, 1, 1), parsed("incr", "a"))
					refused.SetStamp(stamp)
					tw.forecast.Decide(tw.leader, tw, uint64(len(tw.log)+1), refused, nil)
					tw.forecast.Retract()
				}
				tw.propose(e)
				tw.apply(oneOf(l, 0, 2, 5, 5, 30))
			}
			tw.apply(0)
			decided, all = decided+tw.decided, all+tw.all
		})
	}
	if decided < all/10 {
		t.Errorf("only %d of %d writes were decided", decided, all)
	}
}

// valuesFor returns the values for a seed. Large ones are slow, and keep writes whole.
func valuesFor(seed uint64) [][]byte {
	if seed%20 == 0 {
		return oldValues
	}
	return append(slices.Clone(oldValues[:6]), make([]byte, 300))
}

func (l writeSource) anyWrite(version uint64) command.Write {
	switch n := l.IntN(5000); {
	case n == 0:
		return command.NewSeal()
	case n < 200:
		return command.NewVoid(outcome.Cancelled)
	case n < 300:
		const source = "local n = redis.call('append', KEYS[1], math.random(9)) return {n, redis.call('getdel', KEYS[1])}"
		return parsed("eval", oneOf(l, source, "return redis.call('incr', KEYS[1])"), "1", string(l.key()))
	case n < 600:
		return parsed("getdel", string(l.key()))
	case n < 650:
		return parsed("txn", "if", string(l.key()), "version", fmt.Sprint(-int64(version)), "then", "set", string(l.key()), "1")
	case n < 700:
		getDel := command.Part{Write: parsed("getdel", string(l.key()))}
		return command.NewSequence(nil).WithPart(getDel).WithPart(command.Part{Write: l.txn(version)}).WithPart(getDel)
	case n < 800:
		read := command.NewQuery(nil, command.Values).With(l.key())
		read.SetLimit(oneOf(l, 20, 400, command.MaxReply))
		return command.NewSequence(nil).WithPart(command.Part{Query: read}).WithPart(command.Part{Write: l.txn(version)})
	case n < 2000:
		return l.poolWrite()
	}
	return l.write(version)
}

func (l writeSource) poolWrite() command.Write {
	pool, token, n, ttl := oneOf(l, "p", "p", "q", "a"), oneOf(l, "r", "s", "t", "u"), oneOf(l, "1", "2", "3"), oneOf(l, "1", "3", "25", "5000")
	reserve := []string{"reserve", pool, token, n, "px", ttl, "limit", "6"}
	return parsed(oneOf(l,
		reserve, reserve, reserve, reserve, reserve,
		[]string{"claim", pool, token}, []string{"unreserve", pool, token}, []string{"refund", pool, "9"},
		oneOf(l, []string{"del", pool}, []string{"pexpire", pool, ttl}, []string{"poollimit", pool, n}),
		append([]string{"txn", "then", "unreserve", pool, "r", "incrby", "b", "1"}, reserve...),
	)...)
}

func TestOnlyTheWinnerOfACrowdCarriesItsValue(t *testing.T) {
	tw, token := newTwin(t), string(make([]byte, 1000))
	propose := func(n int, w command.Write) (size int) {
		e := NewEntry(nil, 1)
		for range n {
			e = e.With(outcome.NewID(epoch, rand.Uint64(), rand.Uint64()), w)
		}
		e.SetStamp(kv.Stamp{Time: epoch, Level: cluster.NewestLevel})
		return len(tw.propose(e))
	}
	propose(1, parsed("del", "b"))
	tw.apply(0)
	size := 0
	for range 10 {
		size += propose(100, parsed("set", "a", token, "nx", "px", "5000"))
	}
	if size > len(token)+1000*32 {
		t.Errorf("1,000 holds of one free seat take %d bytes", size)
	}
	if tw.leader.KV.Get([]byte("a")).Present() {
		t.Error("the hold shows before it is applied")
	}
	tw.apply(0)
}

func TestALeaderBoundsTheScriptsOfAnEntry(t *testing.T) {
	tw, runaway := newTwin(t), parsed("eval", "while true do end", "1", "a")
	entry := func(writes ...command.Write) Entry {
		e := NewEntry(nil, 1)
		for i, w := range writes {
			e = e.With(outcome.NewID(epoch, uint64(len(tw.log)), uint64(i)<<20), w)
		}
		e.SetStamp(kv.Stamp{Time: epoch, MarksSums: true, Level: cluster.NewestLevel})
		return e
	}
	tw.propose(entry(parsed("incr", "a")))
	tw.apply(0)
	tw.propose(entry(slices.Repeat([]command.Write{runaway}, 20)...))
	if tw.all != 1+1 {
		t.Errorf("an entry had %d runaway scripts", tw.all-1)
	}
	tw.apply(0)

	sequence, before := command.NewSequence(nil), tw.leader.KV.Stats().Outcomes
	for range 20 {
		sequence = sequence.WithPart(command.Part{Write: runaway})
	}
	tw.propose(entry(sequence))
	tw.apply(0)
	if ran := tw.leader.KV.Stats().Outcomes - before - 1; ran != 1 {
		t.Errorf("a sequence ran %d runaway scripts", ran)
	}
}
