package machine

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/room"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
)

const oldLevel cluster.Level = 9 // that of d0d74786, whose entries are only replayed

// A solo is a group of one replica.
type solo struct {
	*Machine
	forecast Forecast
	stamp    kv.Stamp
	log      []*raftpb.Entry
	serial   uint64
	fed      int // bytes that a feed would have copied
}

func newSolo(level cluster.Level) *solo {
	s := &solo{Machine: Of(kv.New(0, kv.Heap, 1)), stamp: kv.Stamp{Time: epoch, MarksSums: true, Level: level}}
	s.Watcher = func(_ outcome.Position, _ effect.Kind, _ []byte, k kv.Key) { s.fed += len(k.Value) }
	s.Overrun = func() {}
	s.whole(parsed("set", "big", strings.Repeat("0", command.MaxValue-command.MaxSteps)))
	return s
}

func atBothLevels(t *testing.T, test func(*testing.T, *solo)) {
	for _, level := range []cluster.Level{cluster.OldestLevel, cluster.NewestLevel} {
		t.Run(fmt.Sprint("level ", level), func(t *testing.T) { test(t, newSolo(level)) })
	}
}

func (s *solo) Entry(index uint64) *raftpb.Entry { return s.log[index-1] }

func (s *solo) newID() outcome.ID {
	s.serial++
	return outcome.NewID(epoch, 0, s.serial<<20)
}

func (s *solo) entry(writes ...command.Write) Entry {
	e := NewEntry(nil, 1)
	for _, w := range writes {
		e = e.With(s.newID(), w)
	}
	e.SetStamp(s.stamp)
	return e
}

func (s *solo) append(e Entry) {
	s.log = append(s.log, &raftpb.Entry{Term: new(uint64(1)), Index: new(uint64(len(s.log) + 1)), Data: e})
}

// propose logs as many of e's writes as the forecast lets in, and returns their number.
func (s *solo) propose(e Entry) int {
	logged, n := s.forecast.Decide(s.Machine, s, uint64(len(s.log)+1), e, nil)
	if n > 0 {
		s.append(logged)
	}
	return n
}

// commit applies the log, and returns the last outcome.
func (s *solo) commit() (last outcome.Outcome) {
	for _, e := range s.log[s.Applied.Index:] {
		for _, last = range s.Apply(e).Outcomes {
		}
		s.forecast.Applied(s.Applied.Index)
	}
	return last
}

func (s *solo) reply(o outcome.Outcome) value.Value {
	return value.Value{Head: o.Result, Body: s.KV.Response(o)}
}

func (s *solo) do(w command.Write) value.Value {
	s.propose(s.entry(w))
	return s.reply(s.commit())
}

// whole is do for a leader that has not evaluated w.
func (s *solo) whole(w command.Write) value.Value {
	s.append(s.entry(w))
	return s.reply(s.commit())
}

func (s *solo) watchAbsent(key string) command.Guards {
	return command.Guards(nil).With([]byte(key), uint64(s.do(command.NewWatch(nil, []byte(key))).N))
}

func queued(line string) (q command.Queued) {
	args := bytes.Fields([]byte(line))
	if c := syntax.Named(args[0]); c.Reads {
		q.Format = c.Number
		q.Query, _ = c.Query(nil, args)
	} else {
		q.Write, _ = c.Write(nil, args)
	}
	return q
}

// repeated queues the commands between semicolons at most so many times, with each # the round and each @ the next.
func repeated(lines string, times int) (queue command.Queue) {
	for i, steps := 0, 0; i < times; i++ {
		for line := range strings.SplitSeq(lines, ";") {
			q := queued(strings.ReplaceAll(strings.ReplaceAll(line, "#", fmt.Sprint(i)), "@", fmt.Sprint(i+1)))
			if steps += q.Steps(); steps > command.MaxSteps {
				return queue
			}
			queue = queue.With(q)
		}
	}
	return queue
}

func memory() (m runtime.MemStats) {
	runtime.ReadMemStats(&m)
	return m
}

func TestNoCommandRepeatedToItsLimitDoesUnboundedWork(t *testing.T) {
	cases := []string{
		"set k# v", "set big v nx get", "setnx big v", "setex k# 9 v", "psetex k# 9 v", "mset k# v", "msetnx big v", "msetex 1 k# v exat 9999999999",
		"copy big k;del k", "copy big k;unlink k", "delex big ifeq v", "delifeq big v", "incr big", "decr big", "incrby big 1", "decrby big 1",
		"append big x", "copy big k replace;append k x", "expire big 99", "pexpire big 99", "pexpire big 1@ gt;persist big", "txn if big present then pexpire big 99",
		"get big", "getv big", "mget big big", "exists big", "strlen big", "ttl big", "pttl big", "touch big",
		"copy big k;getdel k", "copy big k replace;getset k v", "getex big px 99", "setrange big # 1", "setrange k# 1000000 1", "setrange k 1000000 1;del k",
		"incrbyfloat long 0;copy long k replace", "incrbyfloat huge 1e4900", "increx long byfloat 2 ubound 1",
		"expireat big 9999999999", "pexpireat big 9999999999999", "rename big k;rename k big", "renamenx big k;renamenx k big", "copy big k#", "copy big k replace",
		"type big", "getrange big 0 -1", "substr big # #", "expiretime big", "pexpiretime big",
		"reserve p# t 1 px 99 limit 1", "reserve p t 1 px 99 limit 99999;claim p t", "unreserve big t", "poolorigin big 1", "refund big 1", "poollimit p# 1", "pool big",
		"copy big k#;hset h # v;hmset h @ v;hsetnx h x# v;hdel h #", "hincrby h # 1;hincrbyfloat h x 1e4900", "hset h # v;copy h k replace",
		"hset h # v;hgetall h", "hset h # v;hkeys h;hvals h", "hset h # v;hscan h 0 count 9999 match x", "hset h # v;hrandfield h -9999",
		"hset h # v;hget h #;hmget h # @;hexists h #;hstrlen h #;hlen h",
		"zadd z # #;zincrby z 1 @;zrem z #;zcard z;zscore z @;zmscore z # @;zrank z @;zrevrank z @;zcount z 0 #;zlexcount z - +",
		"zadd z # a# # b# # c# # d#;zpopmin z;zpopmax z;zmpop 1 z min", "zadd z # a# # b#;zremrangebyrank z 9 9;zremrangebyscore z 0 1;zremrangebylex z [a [a",
		"zadd z # #;zrange z 0 -1;zrevrange z 0 -1;zrangebyscore z 0 #;zrevrangebyscore z # 0;zrangebylex z - +;zrevrangebylex z + -",
		"zadd z # #;zscan z 0 count 9999 match x", "zadd z # #;zrandmember z -9999", "zadd z # #;zunion 2 z z;zinter 2 z z;zdiff 2 z z;zintercard 2 z z",
		"zadd z # #;zrangestore k z 0 -1;zunionstore k 2 z z;zinterstore k 2 z z;zdiffstore k 1 z",
		"sadd s a# b# c#;srem s a#;spop s;smove s k c#;scard s;sismember s #;smismember s # @", "sadd s #;smembers s", "sadd s #;sscan s 0 count 9999 match x", "sadd s #;srandmember s -9999",
		"sadd s #;sunion s s;sinter s s;sdiff s k;sintercard 2 s s", "sadd s #;sunionstore k s s;sinterstore k s s;sdiffstore k s",
		"lpush l a# b#;rpush l c# d#;lpushx l e#;rpushx l f#;lpop l;rpop l 2;lmpop 1 l left;lmove l k left right;rpoplpush l l;llen l", "rpush l #;lrange l 0 -1",
		"rpush l a b;linsert l after a #;lset l # v;lindex l #", "rpush l # #;lrem l 0 x;lpos l x", "rpush l # # # # #;ltrim l 1 -2",
		"rpush l # # # # # #;blpop k l 0;brpop l 0;blmpop 0 1 l left;blmove l l left right 0;brpoplpush l l 0", "zadd z # a# # b# # c# # d#;bzpopmin z 0;bzpopmax z 0;bzmpop 0 1 z min",
		"publish big #;spublish big #", "eval return(redis.call('publish',KEYS[1],redis.call('get',KEYS[1]))) 1 big",
		"setbit big # 1;getbit big #", "setbit k# 8000000 1", "bitcount big;bitpos big 1 9", "bitop xor k big big big", "bitfield big incrby u8 # 1;bitfield_ro big get u8 #",
		"seatmap {a} 1-16384", "seatsleft {a}#: 1-16384", "holdbest {a}#: t 1024 px 99 1-16384",
		"xadd s * f #;xlen s;xrange s - +;xrevrange s + -;xread streams s 0", "xadd s # f #;xdel s #;xsetid s #;xtrim s maxlen 9", "xadd s * f #;xgroup create s # 0;xinfo stream s full",
		"xgroup create s g 0 mkstream;xadd s * f #;xreadgroup group g c streams s >;xpending s g - + 9999;xautoclaim s g # 0 0 count 9999;xclaim s g c 0 1;xack s g 1",
		"eval return(redis.call('pexpire',KEYS[1],99)) 1 big", "eval_ro return(redis.call('strlen',KEYS[1])) 1 big",
	}
	for _, c := range syntax.Commands {
		if !slices.ContainsFunc(cases, func(lines string) bool { return strings.Contains(";"+lines, ";"+c.Name+" ") }) {
			t.Errorf("no case has %s", c.Name)
		}
	}
	for _, lines := range cases {
		queue := repeated(lines, command.MaxSteps)
		t.Run(lines, func(t *testing.T) {
			atBothLevels(t, func(t *testing.T, s *solo) {
				s.do(parsed("set", "long", "0."+strings.Repeat("7", 5000)))
				w := command.NewMulti(nil, s.watchAbsent("lock"), queue)
				version, before := s.KV.Version(), memory().TotalAlloc
				reply := s.do(w)
				if allocated := memory().TotalAlloc - before; allocated > 400<<20 || s.fed > 1<<30 {
					t.Errorf("it allocated %d MiB, and gave the feed %d MiB", allocated>>20, s.fed>>20)
				}
				if reply.Kind != value.Array && (!reply.Failed() || s.KV.Version() != version) {
					t.Errorf("it made %d changes, and replied %+v", s.KV.Version()-version, reply.Head)
				}
			})
		})
	}
}

func TestLargeTransactionsOfASellerAreWithinTheLimit(t *testing.T) {
	for lines, times := range map[string]int{
		"setrange big # 1": 950, "setrange big # 1;getrange big # #": 950, "copy big k#": 30,
		"reserve p# t 1 px 99 limit 1": command.MaxSteps, "increx k byfloat 19.99": command.MaxSteps, "set k# " + strings.Repeat("v", 230): command.MaxSteps,
	} {
		atBothLevels(t, func(t *testing.T, s *solo) {
			if reply := s.do(command.NewMulti(nil, s.watchAbsent("lock"), repeated(lines, times))); reply.Kind != value.Array {
				t.Errorf("%d times %.40s gave %s", times, lines, reply.Message())
			}
		})
	}
}

// However the writes travel, and whatever the leader takes to be there, what it has not applied stays small.
func TestALeaderBoundsTheWorkThatItHasNotApplied(t *testing.T) {
	const n = 200
	many := func(lines string, times int) (writes []command.Write) {
		for q := range repeated(lines, times).All() {
			writes = append(writes, q.Write)
		}
		return writes
	}
	for name, writes := range map[string]func(*solo) []command.Write{
		"a sequence": func(*solo) []command.Write {
			w := command.NewSequence(nil)
			for _, part := range many("copy big k#", n) {
				w = w.WithPart(command.Part{Write: part})
			}
			return []command.Write{w}
		},
		"deadlines": func(*solo) []command.Write { return many("pexpire big 99", 8000) },
		"watches of an absent key": func(s *solo) []command.Write {
			return slices.Repeat([]command.Write{command.NewMulti(nil, s.watchAbsent("lock"), repeated("get big;incr n", 1))}, n)
		},
		"after a wrong guess": func(s *solo) []command.Write {
			loses := command.NewMulti(nil, s.watchAbsent("lock"), repeated("del big", 1))
			return slices.Concat(many("set lock 1;del lock", 1), []command.Write{loses}, many("copy big k#", n))
		},
	} {
		t.Run(name, func(t *testing.T) {
			atBothLevels(t, func(t *testing.T, s *solo) {
				for rest := writes(s); len(rest) > 0; {
					taken := s.propose(s.entry(rest...))
					if taken == 0 {
						break
					}
					rest = rest[taken:]
				}
				version := s.KV.Version()
				s.commit()
				if size := s.KV.Stats().Bytes; size > 24<<20 || s.fed > 1<<30 || s.KV.Version() == version {
					t.Errorf("%d changes left %d MiB, and gave the feed %d MiB", s.KV.Version()-version, size>>20, s.fed>>20)
				}
				if reply := s.do(parsed("set", "next", "1")); reply.Kind != value.OK {
					t.Errorf("the next write got %+v", reply)
				}
			})
		})
	}
}

func TestTooMuchWorkFailsThoughTheLeaderCouldNotForeseeIt(t *testing.T) {
	for _, short := range []room.Shortage{0, room.Brief} {
		atBothLevels(t, func(t *testing.T, s *solo) {
			// The leader cannot know yet that this watch holds.
			s.propose(s.entry(command.NewWatch(nil, []byte("lock"))))
			s.stamp.Short = short
			e := s.entry(command.NewMulti(nil, command.Guards(nil).With([]byte("lock"), s.KV.Version()+1), repeated("copy big k#", 100)))
			for s.propose(e) == 0 {
				s.commit()
			}
			if o := s.commit(); !o.Result.Failed() && o.Status != outcome.NotApplied || s.KV.Stats().Keys != 1 {
				t.Errorf("it is %+v, and left %d keys", o, s.KV.Stats().Keys)
			}
		})
	}
}

// By today's rules the transaction would change nothing, and the SETNX would win.
func TestALeaderDecidesNoWriteBehindAnOldEntry(t *testing.T) {
	s := newSolo(oldLevel)
	s.append(s.entry(command.NewMulti(nil, nil, repeated("set seat ann;append big "+strings.Repeat("x", 2*command.MaxSteps), 1))))
	s.stamp.Level = cluster.NewestLevel
	hold := parsed("setnx", "seat", "bob")
	if s.propose(s.entry(hold)) != 0 {
		t.Error("a write was proposed before the old entry was applied")
	}
	s.commit()
	if reply := s.do(hold); reply.N != 0 || string(s.KV.Get([]byte("seat")).Value) != "ann" {
		t.Errorf("the hold replied %+v, and the seat is %s's", reply.Head, s.KV.Get([]byte("seat")).Value)
	}
}

func TestAnOldEntryPastTheLimitKeepsItsResultInLittleMemory(t *testing.T) {
	for _, lines := range []string{"setrange big # 1", "setrange big # 1;copy big k replace;append k x", "setrange big # 1;rename big k#;rename k# big"} {
		const n = 300
		s := newSolo(oldLevel)
		runtime.GC()
		before, most, overrun := memory().HeapAlloc, uint64(0), false
		s.Overrun = func() { overrun = true }
		s.Watcher = func(_ outcome.Position, kind effect.Kind, _ []byte, k kv.Key) {
			if most == 0 {
				runtime.GC()
				most = memory().HeapAlloc
			}
			if !overrun && kind != effect.Delete && len(k.Value) < 1e6 {
				t.Fatalf("%s: the feed was given a value of %d bytes", lines, len(k.Value))
			}
		}
		reply := s.whole(command.NewMulti(nil, nil, repeated(lines, n)))
		if got := bytes.Count(s.KV.Get([]byte("big")).Value, []byte("1")); reply.Kind != value.Array || got != n || most > before+64<<20 {
			t.Errorf("%s: %d of %d changes were made, in %d MiB", lines, got, n, (most-before)>>20)
		}
	}
}

// The digest is what this test computes with d0d74786's state machine.
func TestEntriesOfLevel9OnLargeValuesDoWhatTheyDid(t *testing.T) {
	l, s, digest := writeSource{Rand: rand.New(rand.NewPCG(1, 2))}, newSolo(oldLevel), xxh3.New()
	line := func() string {
		a, b, at := string(l.key()), string(l.key()), oneOf(l, 0, 1, 3, 255, 300, 301, 70_000, 300_000)
		patch := fmt.Sprintf("redis.call('setrange',KEYS[1],%d,'%d');", at, l.Int32())
		return oneOf(l,
			fmt.Sprint("setrange ", a, " ", at, " ", l.Int32()), fmt.Sprint("setrange ", a, " ", at, " x"), fmt.Sprint("getrange ", a, " ", at, " ", at+9),
			"append "+a+" yz", "copy "+a+" f replace", "copy f "+a+" replace", "rename "+a+" "+b, "pexpire "+a+" 9999", "strlen "+a,
			oneOf(l, "del "+a, "set "+a+" 7", "reserve "+a+" t 1 px 99 limit 5", "txn then reserve p "+a+" 1 px 99 limit 4 incrby "+b+" 1", "unreserve p "+a, "pool p"),
			fmt.Sprint("txn if ", a, " version ", -int64(s.KV.Version()), " then set ", a, " 1"),
			"eval "+patch+"redis.call('append',KEYS[1],'s');"+patch+oneOf(l, "", patch, strings.Repeat(patch, 14))+oneOf(l, "error('no')", "return(1)")+" 1 "+a,
		)
	}
	for range 80 {
		var queue command.Queue
		for range oneOf(l, 1, 3, 30, 30, 600) {
			queue = queue.With(queued(line()))
		}
		s.stamp.Full = l.IntN(4) == 0
		reply := s.whole(command.NewMulti(nil, nil, queue))
		head := fmt.Sprintf("{%d %t %d}", reply.Kind, reply.ZeroWon || reply.Misleads, reply.N) // as that release prints it
		fmt.Fprintln(digest, head, xxh3.Hash(reply.Body), string(describe(s.Machine, Result{})))
	}
	if got := fmt.Sprintf("%x", digest.Sum64()); got != "f4e1ac470d07e874" {
		t.Errorf("the digest is %s", got)
	}
}

func TestReadsThatDoNotFitInTheirSequencesAreNotFree(t *testing.T) {
	s, q := newSolo(cluster.NewestLevel), queued("getrange big 0 -1").Query
	q.SetLimit(100)
	before := memory().TotalAlloc
	s.propose(s.entry(slices.Repeat([]command.Write{command.NewSequence(nil).WithPart(command.Part{Query: q})}, 1000)...))
	s.commit()
	if allocated := memory().TotalAlloc - before; allocated > 400<<20 {
		t.Errorf("one entry allocated %d MiB", allocated>>20)
	}
}

// Only a leader below level 10 could log so many. They were confirmed, so they are data, and all data must fit in memory.
func TestAnOldEntryOfCopiesTakesLittleMoreMemoryThanItsData(t *testing.T) {
	s, w := newSolo(oldLevel), command.NewSequence(nil)
	for q := range repeated("copy big k#", 100).All() {
		w = w.WithPart(command.Part{Write: q.Write})
	}
	if reply := s.whole(w); reply.N != 100 {
		t.Errorf("%d copies were made", reply.N)
	}
	data, size := int64(101*len(s.KV.Get([]byte("big")).Value)), s.KV.Stats().Reserved
	if size > data+data/8 {
		t.Errorf("%d MiB of data take %d MiB", data>>20, size>>20)
	}
}

func TestExtremeFloatsCountByTheirTime(t *testing.T) {
	for lines, times := range map[string]int{"increx long byfloat 2 ubound 1": 800, "incrbyfloat k 1e-4900": command.MaxSteps} {
		s := newSolo(cluster.NewestLevel)
		s.do(parsed("set", "long", "0."+strings.Repeat("7", 5000)))
		if reply := s.do(command.NewMulti(nil, nil, repeated(lines, times))); !strings.Contains(reply.Message(), "too much work") {
			t.Errorf("%d times %s gave %+v", times, lines, reply.Head)
		}
	}
}

// Were the leader to lose its forecast at such a read, it would count each later write as a megabyte, and take only a few.
func TestALeaderFollowsReadsThatAreEvaluated(t *testing.T) {
	s, w := newSolo(cluster.NewestLevel), command.NewSequence(nil)
	const pairs = 100
	for range pairs {
		w = w.WithPart(command.Part{Write: parsed("getset", "a", "value")}).WithPart(command.Part{Query: queued("getrange a 0 2").Query})
	}
	if n := s.propose(s.entry(w, w)); n != 2 || !s.forecast.overlay.Sure() {
		t.Errorf("it took %d of 2 sequences; it is sure of its forecast: %t", n, s.forecast.overlay.Sure())
	}
	if performed := s.commit().Result.N; performed != 2*pairs {
		t.Errorf("%d of %d parts were performed", performed, 2*pairs)
	}
}
