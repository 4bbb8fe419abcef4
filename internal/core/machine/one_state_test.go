package machine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/eval"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/lua"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/room"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// reloaded returns a machine that has loaded a snapshot of m.
func reloaded(t *testing.T, m *Machine) *Machine {
	source, loader := m.KV.Snapshot(), kv.NewLoader(0, kv.Heap, m.Applied.Index)
	for last := false; !last; {
		var chunk []byte
		chunk, last = source.Next(nil)
		loader.Load(chunk)
	}
	state, err := loader.Finish()
	if err != nil {
		t.Fatal(err)
	}
	return &Machine{KV: state, Applied: m.Applied}
}

func multiOf(guards command.Guards, lines ...[]string) command.Write {
	var queue command.Queue
	for _, words := range lines {
		queue = queue.With(encoded(words))
	}
	return command.NewMulti(nil, guards, queue)
}

func sequenceOf(lines ...[]string) command.Write {
	w := command.NewSequence(nil)
	for _, words := range lines {
		q := encoded(words)
		w = w.WithPart(command.Part{Write: q.Write, Query: q.Query})
	}
	return w
}

func words(format string, args ...any) []string { return strings.Fields(fmt.Sprintf(format, args...)) }

// A pager draws writes whose ranges end early, and whose results depend on what those cost.
type pager struct{ *rand.Rand }

func (p pager) change() command.Write {
	form := [][2]string{{"sadd {t}s", "m%d"}, {"sadd {t}s", "m%d"}, {"srem {t}s", "m%d"}, {"hset {t}h", "m%d v"}, {"hdel {t}h", "m%d"}}[p.IntN(5)]
	line := words("%s", form[0])
	for range 1 + p.IntN(400) {
		line = append(line, words(form[1], p.IntN(4000))...)
	}
	return encoded(line).Write
}

func (p pager) page() []string {
	return words("%s %d count %d", []string{"sscan {t}s", "hscan {t}h"}[p.IntN(2)], p.Int64N(1<<47), 20+p.IntN(80))
}

// scansAndSales is long enough to use up its entry's room.
func (p pager) scansAndSales() command.Write {
	var lines [][]string
	for range 400 {
		lines = append(lines, p.page(), words("incr {t}sold"))
	}
	return sequenceOf(lines...)
}

const (
	pageScript = "return redis.call('sscan', KEYS[1], ARGV[1], 'count', 100)"
	drawScript = "local n = math.random(2) return {n, redis.call('incr', KEYS[n])}"
	longScript = "for i = 1, tonumber(ARGV[1]) do redis.call('sscan', KEYS[1], i * 2^36, 'count', 10) end redis.call('incr', KEYS[2]) return string.rep('x', 1000)"
)

func (p pager) draw(guards command.Guards) command.Write {
	return multiOf(guards, []string{"eval", pageScript, "1", "{t}s", fmt.Sprint(p.Int64N(1 << 47))}, []string{"eval", drawScript, "2", "{t}a", "{t}b"})
}

func nearTheLimit(pages int) command.Write {
	return parsed("eval", longScript, "2", "{t}s", "{t}sold", fmt.Sprint(pages))
}

func (p pager) write(version uint64) command.Write {
	switch p.IntN(40) {
	case 0:
		return p.scansAndSales()
	case 1:
		return nearTheLimit(500 + p.IntN(1300))
	case 2, 3, 4, 5:
		return p.draw(nil)
	case 6, 7:
		return p.draw(command.Guards(nil).With([]byte("{t}a"), version+1))
	case 8:
		return command.NewWatch(nil, []byte("{t}a"))
	case 9, 10, 11, 12, 13, 14, 15, 16:
		return p.change()
	}
	return encoded(words("%s {t}%s", []string{"incr", "incr", "del"}[p.IntN(3)], []string{"a", "b", "sold"}[p.IntN(3)])).Write
}

// deed describes all that an entry has done and cost.
func deed(m *Machine, res Result) string {
	text := fmt.Appendf(nil, "digest %x, metered %d, room %d, keys %x", m.KV.Digest(), res.Work.Metered, m.KV.RoomForItems(), m.KV.Read(nil, queued("mget {t}a {t}b {t}sold").Query, 0))
	for _, o := range res.Outcomes {
		text = fmt.Appendf(text, "\n%v %x %x", o, xxh3.Hash(m.KV.Response(o)), xxh3.Hash(m.KV.Transcript(o)))
	}
	return string(text)
}

// The leader applies late, and one replica keeps loading snapshots. At level 11 the leader must log nothing that is ambiguous.
func TestOneLogGivesOneState(t *testing.T) {
	for _, level := range []cluster.Level{cluster.CollectionLevel, cluster.NewestLevel} {
		for seed := range uint64(8) {
			if testing.Short() && seed > 0 {
				continue
			}
			t.Run(fmt.Sprint("level ", level, ", seed ", seed), func(t *testing.T) {
				t.Parallel()
				p, s := pager{rand.New(rand.NewPCG(seed, 0))}, newSolo(level)
				other := reloaded(t, s.Machine)
				apply := func(behind int) {
					for _, e := range s.log[s.Applied.Index:max(int(s.Applied.Index), len(s.log)-behind)] {
						if p.IntN(10) == 0 {
							other = reloaded(t, other)
						}
						mine, its := s.Apply(e), other.Apply(e)
						s.forecast.Applied(s.Applied.Index)
						if a, b := deed(s.Machine, mine), deed(other, its); a != b {
							t.Fatalf("entry %d did\n%.500s\nand after a snapshot\n%.500s", e.GetIndex(), a, b)
						}
						cancelled := slices.ContainsFunc(mine.Outcomes, func(o outcome.Outcome) bool { return o.Reason == outcome.Cancelled })
						if mine.Differs || its.Differs || mine.Ambiguous || its.Ambiguous || cancelled || s.forecast.Mistakes > 0 {
							t.Fatalf("entry %d: %+v and %+v, after %d mistakes", e.GetIndex(), mine, its, s.forecast.Mistakes)
						}
					}
				}
				for range 250 {
					var writes []command.Write
					for range 1 + p.IntN(4) {
						writes = append(writes, p.write(s.KV.Version()))
					}
					s.stamp.Short = 0
					if seed%2 == 1 && p.IntN(20) == 0 {
						s.stamp.Short = room.Outcomes
					}
					for len(writes) > 0 {
						n := s.propose(s.entry(writes...))
						if n == 0 && s.Applied.Index == uint64(len(s.log)) {
							t.Fatal("a write waits though all of the log is applied")
						} else if n == 0 {
							apply(0)
						}
						writes = writes[n:]
					}
					apply([]int{0, 3, 10, 10}[p.IntN(4)])
				}
				apply(0)
			})
		}
	}
}

// withASet returns a group whose tree has other leaves than a snapshot of it would give.
func withASet(level cluster.Level) *solo {
	s := newSolo(level)
	for _, change := range []struct {
		name string
		step int
	}{{"sadd", 1}, {"srem", 2}} {
		line := words("%s {t}s", change.name)
		for i := 0; i < 8000; i += change.step {
			line = append(line, fmt.Sprint("m", i))
		}
		s.whole(encoded(line).Write)
	}
	return s
}

func TestUntilFinalizeALeaderRefusesOnlyWhatWouldBeAmbiguous(t *testing.T) {
	p := pager{rand.New(rand.NewPCG(1, 0))}
	for name, c := range map[string]struct {
		write     command.Write
		ambiguous bool
	}{
		"a draw after a page":     {p.draw(nil), true},
		"a script near its limit": {nearTheLimit(1500), true},
		"a shorter script":        {nearTheLimit(500), false},
		"a page after a draw":     {multiOf(nil, []string{"eval", drawScript, "2", "{t}a", "{t}b"}, []string{"eval", pageScript, "1", "{t}s", "0"}), false},
	} {
		for _, level := range []cluster.Level{cluster.CollectionLevel, cluster.NewestLevel} {
			s := withASet(level)
			before := s.KV.Version()
			reply := s.do(c.write)
			refused := c.ambiguous && level < cluster.MemberChargeLevel
			if reply.Failed() != refused || refused != (s.KV.Version() == before) || refused && !strings.Contains(reply.Message(), "finalize") {
				t.Errorf("%s at level %d: got %.100q", name, level, reply.Body)
			}
		}
	}
}

// oldSequence is scans and INCRs as b01ab46a logs them, if its forecast has room for so many of the pairs.
func oldSequence(foreseen, all int) command.Write {
	w := command.StartDecidedParts(nil, command.NewSequence(nil))
	for i := range all {
		w = command.Part{Query: encoded(words("sscan {t}s %d count 70", i<<38)).Query}.Append(w)
		write := parsed("incr", "{t}sold")
		if i < foreseen {
			effects, _ := new(eval.Evaluator).Run(kv.New(0, kv.Heap, 1), parsed("set", "{t}sold", fmt.Sprint(i+1)))
			write = command.AppendDecided(nil, write.Hash(), command.Premise{}, effects, value.Int(int64(i+1)))
		}
		w = command.Part{Write: write}.Append(w)
	}
	return w
}

func TestAnOldSequenceGoesAsFarAsItsLeaderForesaw(t *testing.T) {
	const all = 400
	loads := false
	sold := func(foreseen int) (n int, res Result) {
		s := withASet(cluster.CollectionLevel)
		if loads {
			s.Machine = reloaded(t, s.Machine)
		}
		s.append(s.entry(oldSequence(foreseen, all)))
		res = s.Apply(s.log[len(s.log)-1])
		fmt.Sscan(string(s.KV.Get([]byte("{t}sold")).Value), &n)
		return n, res
	}
	lived, _ := sold(0)
	if got, _ := sold(lived); got != lived {
		t.Errorf("a state that has loaded no rows sold %d, and its release %d", got, lived)
	}
	loads = true
	own, res := sold(0)
	if own == 0 || own > all-20 || !res.Ambiguous {
		t.Fatalf("by its own leaves the replica sold %d, with %+v", own, res)
	}
	for foreseen, want := range map[int]int{own - 10: own, own: own + 5, own + 10: own + 15} {
		if got, res := sold(foreseen); got != want || !res.Ambiguous {
			t.Errorf("with %d sales foreseen, and room for %d here: sold %d, want %d; ambiguous: %v", foreseen, own, got, want, res.Ambiguous)
		}
	}
}

func TestAnOldScriptSucceedsIfItHasAtAnyReplica(t *testing.T) {
	s := withASet(cluster.CollectionLevel)
	s.append(s.entry(nearTheLimit(1500)))
	loaded := reloaded(t, s.Machine)
	res := loaded.Apply(s.log[len(s.log)-1])
	if got := string(loaded.KV.Get([]byte("{t}sold")).Value); got != "1" || !res.Ambiguous {
		t.Errorf("sold %q, with %+v", got, res)
	}
}

// long is a write that is logged whole, since its reply is long.
func long(lua string) command.Write {
	return parsed("eval", lua+" return string.rep('x', 1000)", "2", "{t}a", "{t}b")
}

// The log's whole write is swapped for one that takes as many versions, which stands for a bug that makes the forecast wrong.
func TestAWrongForecastCostsARetry(t *testing.T) {
	for _, followed := range []bool{true, false} {
		s := newSolo(cluster.NewestLevel)
		s.propose(s.entry(long("redis.call('set', KEYS[1], 5)")))
		logged := s.log[len(s.log)-1]
		logged.Data = []byte(strings.Replace(string(logged.Data), "KEYS[1]", "KEYS[2]", 1))
		if followed {
			s.propose(s.entry(parsed("del", "{t}a"), parsed("incr", "{t}b")))
			if o := s.commit(); o.Status != outcome.NotApplied {
				t.Fatalf("a write that was decided on a false state got %+v", o)
			}
		}
		s.commit()
		if got := s.do(parsed("incr", "{t}b")); got.N != 6 || s.forecast.Mistakes != 1 {
			t.Errorf("the retry got %+v, after %d mistakes", got, s.forecast.Mistakes)
		}
	}
}

func TestOnlyAWriteBehindAWholeOneHasAPremise(t *testing.T) {
	s := newSolo(cluster.NewestLevel)
	hasPremise := func() (given bool) {
		s.propose(s.entry(parsed("incr", "{t}a")))
		for _, w := range Contents(s.log[len(s.log)-1]).Writes() {
			premise, _, _ := w.Decision()
			given = premise.Given
		}
		return given
	}
	first, second := hasPremise(), hasPremise()
	s.propose(s.entry(long("")))
	behind := hasPremise()
	s.commit()
	if after := hasPremise(); first || second || !behind || after {
		t.Errorf("premises: %v, %v, %v, %v", first, second, behind, after)
	}
}

func TestAReplicaFindsThatItDiffersFromItsLeader(t *testing.T) {
	for _, reloads := range []bool{false, true} {
		s := newSolo(cluster.NewestLevel)
		same, other := reloaded(t, s.Machine), reloaded(t, s.Machine)
		s.do(long("redis.call('set', KEYS[1], 5)"))
		logged := s.log[len(s.log)-1]
		same.Apply(logged)
		swapped := &raftpb.Entry{Term: logged.Term, Index: logged.Index, Data: []byte(strings.Replace(string(logged.Data), "KEYS[1], 5", "KEYS[1], 6", 1))}
		if other.Apply(swapped).Differs {
			t.Fatal("it differs before any entry has said what the leader did")
		}
		if reloads {
			same, other = reloaded(t, same), reloaded(t, other)
		}
		s.do(parsed("set", "{t}c", "1"))
		next := s.log[len(s.log)-1]
		if same.Apply(next).Differs || !other.Apply(next).Differs || other.KV.Version() != same.KV.Version() {
			t.Errorf("after a snapshot: %v; the wrong replica was not told from the right one, or their versions differ", reloads)
		}
	}
}

func TestOnlyAReplicaBehindAnAmbiguousEntryPassesOverAnEffectThatDoesNotFit(t *testing.T) {
	misfit := command.AppendDecided(nil, 1, command.Premise{}, effect.List{{Kind: effect.Delete, Key: []byte("{t}gone")}, {Kind: effect.Put, Key: []byte("{t}c"), Value: []byte("1")}}, value.Int(1))
	for _, c := range []struct{ lenient, ambiguous bool }{{true, true}, {true, false}, {false, true}} {
		s := withASet(cluster.CollectionLevel)
		s.Lenient = c.lenient
		if c.ambiguous {
			s.whole(pager{rand.New(rand.NewPCG(1, 0))}.draw(nil))
		}
		func() {
			defer func() { _ = recover() }()
			s.whole(misfit)
		}()
		if got := s.KV.Get([]byte("{t}c")).Present(); got != (c.lenient && c.ambiguous) {
			t.Errorf("%+v: it went on: %v", c, got)
		}
	}
}

func TestAnEntryOfLevel11DoesWhatItsReleaseDid(t *testing.T) {
	for _, level := range []cluster.Level{cluster.CollectionLevel, cluster.NewestLevel} {
		s, old := newSolo(level), level == cluster.CollectionLevel
		packs := !s.whole(parsed("eval", "return cmsgpack.pack(1)", "1", "{t}a")).Failed()
		takesID := !s.whole(parsed("xadd", "{carts:0}:outbox", "9223372036854775808-1", "a", "b")).Failed()
		if packs == old || takesID != old {
			t.Errorf("level %d: it has cmsgpack: %v; an outbox takes a large ID: %v", level, packs, takesID)
		}
	}
}

func TestAScriptThatTakesItsVeryLastStepIsAmbiguous(t *testing.T) {
	s := withASet(cluster.CollectionLevel)
	const bytesPerStep = 64
	var e eval.Evaluator
	run := func(padding int) value.Value {
		const source = "for i = 1, 1500 do redis.call('sscan', KEYS[1], i * 2^36, 'count', 10) end for i = 1, tonumber(ARGV[1]) do end return #ARGV[2]"
		_, reply := e.Run(s.KV, parsed("eval", source, "1", "{t}s", fmt.Sprint(padding/8), strings.Repeat("x", padding%8*bytesPerStep)))
		return reply
	}
	last := sort.Search(8*lua.MaxSteps, func(padding int) bool { return run(padding &^ 7).Failed() }) - 8
	for padding := last; padding < last+8; padding++ {
		if !run(padding).Failed() && e.Scripts().Steps() == lua.MaxSteps {
			if !e.Ambiguous() {
				t.Error("it is not")
			}
			return
		}
	}
	t.Fatal("no script took just so many steps")
}
