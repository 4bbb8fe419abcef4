package eval_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/eval"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/syntax"
)

func (g *group) pass(ms int64) { g.begin(kv.Stamp{Time: g.KV.Time() + ms}) }

// reload replaces the state by what its snapshot holds.
func (g *group) reload(t testing.TB) {
	loader := kv.NewLoader(0, kv.Heap, 2)
	for snapshot, last := g.KV.Snapshot(), false; !last; {
		var chunk []byte
		chunk, last = snapshot.Next(nil)
		loader.Load(chunk)
	}
	loaded, err := loader.Finish()
	if err != nil {
		t.Fatal(err)
	}
	loaded.Begin(1, g.KV.Entry().Index, kv.Stamp{})
	g.KV = loaded
	g.pass(0)
}

func TestAPool(t *testing.T) {
	g := newGroup()
	g.expect(t, "POOL p -> nil", "RESERVE p ann 1 PX 10 -> :0", "RESERVE p ann 6 PX 10 LIMIT 5 -> :0", "CLAIM p ann -> :0", "REFUND p 1 -> :0", "EXISTS p -> :0",
		"RESERVE p ann 2 PX 10 LIMIT 5 -> :1", "RESERVE p bob 4 PX 20 LIMIT 9 -> :0", "RESERVE p bob 3 PX 20 -> :1", "POOL p -> [:5 :0 :5]",
		"RESERVE p ann 3 PX 99 -> :0", "RESERVE p bob 2 PX 30 -> :1", "POOL p -> [:5 :0 :4]", "TYPE p -> +pool", "PTTL p -> :-1")
	g.pass(10)
	g.expect(t, "POOL p -> [:5 :0 :2]", "CLAIM p ann -> :0", "RESERVE p cy 3 PX 50 -> :1")
	g.pass(19)
	g.expect(t, "CLAIM p bob -> :2", "CLAIM p bob -> :0", "POOLLIMIT p 1 -> +OK", "POOL p -> [:1 :2 :3]", "RESERVE p cy 1 PX 50 -> :0",
		"UNRESERVE p cy -> :3", "UNRESERVE p cy -> :0", "REFUND p 7 -> :2", "POOL p -> [:1 :0 :0]",

		"POOLLIMIT p 9223372036854775807 -> +OK", "RESERVE p ann 9223372036854775807 PX 9 -> :1", "RESERVE p bob 9223372036854775807 PX 9 -> :0",
		"DEL p -> :1", "POOLLIMIT p 1 -> +OK", "CLAIM p ann -> :0", "POOL p -> [:1 :0 :0]",
		"PEXPIRE p 5 -> :1", "RESERVE p ann 1 PX 99 -> :1", "PTTL p -> :5")
	g.pass(5)
	g.expect(t, "POOL p -> nil", "CLAIM p ann -> :0", "RESERVE p bob 1 PX 9 LIMIT 1 -> :1")
}

func TestPoolsAndStringsDoNotMix(t *testing.T) {
	g := newGroup()
	g.expect(t, "SET s 1 -> +OK", "POOLLIMIT p 1 -> +OK")
	for _, line := range []string{
		"RESERVE s t 1 PX 9 LIMIT 1", "CLAIM s t", "UNRESERVE s t", "REFUND s 1", "POOLLIMIT s 1", "POOL s",
		"GETSET p 1", "GETEX p", "SET p 1 PXAT 1", "SETRANGE p 0 1", "GETRANGE p 0 1", "INCREX p", "INCRBYFLOAT p 1", "RENAME p q", "COPY p q",
		"TXN IF p GE 0 THEN DEL s", "TXN THEN RESERVE q t 1 PX 9 LIMIT 1 SET q 1", "TXN THEN SET q 1 RESERVE q t 1 PX 9 LIMIT 1",
	} {
		g.expect(t, line+" -> -WRONGTYPE…")
	}
	g.expect(t, "EXISTS q -> :0", "RENAME s p -> +OK", "GET p -> $1",
		"RESERVE p t 0 PX 9 -> -ERR the number of units…", "RESERVE p t 1 PX 0 -> -ERR invalid expire time…", "RESERVE p t 1 PX 9 LIMIT -> -ERR syntax…",
		"POOLLIMIT p -1 -> -ERR a number of units…", "CLAIM p "+strings.Repeat("t", command.MaxToken+1)+" -> -ERR token too large…")
	if _, err := syntax.SlotOf([][]byte{effect.AppendHoldKey(nil, 1, nil)}); err == nil {
		t.Error("a client may name a hold's key")
	}
}

func TestATxnChangesAllOrNothing(t *testing.T) {
	g := newGroup()
	g.expect(t, "POOLLIMIT p 3 -> +OK", "SET word w PX 70 -> +OK",
		"TXN THEN INCRBY n 5 RESERVE p ann 2 PX 9 RESERVE buyer ann 2 PX 9 LIMIT 1 -> :0",
		"TXN THEN RESERVE p ann 2 PX 9 RESERVE p bob 2 PX 9 -> :0",
		"TXN THEN RESERVE p ann 2 PX 9 INCRBY word 1 -> -ERR value is not an integer…",
		"TXN THEN DEL word CLAIM p ann -> :0", "TXN IF word GE 1 THEN DEL word -> -ERR value is not an integer…",
		"POOL p -> [:3 :0 :0]", "EXISTS n buyer word -> :1",

		"TXN IF n GE 0 IF n LE 0 THEN INCRBY n 5 INCRBY n -1 RESERVE p ann 2 PX 9 SET word v KEEPTTL PEXPIRE n 40 -> :1",
		"MGET n word -> [$4 $v]", "PTTL word -> :70", "PTTL n -> :40", "TXN IF n GE 5 THEN DEL n -> :0", "TXN IF n LE 3 THEN DEL n -> :0",
		"TXN THEN UNRESERVE p nobody CLAIM p ann RESERVE p bob 1 PX 9 PERSIST n -> :1", "POOL p -> [:3 :2 :1]", "PTTL n -> :-1")
}

func TestHoldsEndWhenThereIsNoRoom(t *testing.T) {
	g := newGroup()
	g.expect(t, "RESERVE p ann 1 PX 9 LIMIT 9 -> :1", "RESERVE p bob 1 PX 9 -> :1", "RESERVE p cy 1 PX 9 -> :1", "SET seat ann -> +OK")
	g.expectPriority(t, kv.Releases, "CLAIM p ann", "UNRESERVE p ann", "DEL p", "TXN IF seat EQ ann THEN SET seat ok CLAIM p ann")
	g.expectPriority(t, kv.Ordinary, "CLAIM p di", "UNRESERVE p di", "RESERVE p ann 1 PX 9", "TXN THEN DEL seat CLAIM p di")
	g.begin(kv.Stamp{Full: true})
	g.expect(t, "RESERVE p di 1 PX 9 -> -OOM…", "POOLLIMIT q 1 -> -OOM…",
		"RESERVE p ann 2 PX 99 -> :1", "CLAIM p ann -> :2", "UNRESERVE p bob -> :1", "REFUND p 1 -> :1", "POOLLIMIT p 99 -> +OK", "DEL p -> :1")
}

func TestHoldsAreNoKeysAndGoWithTheirPool(t *testing.T) {
	const holds = 5000
	g := newGroup()
	g.do("POOLLIMIT p 99999")
	for i := range holds {
		g.do(fmt.Sprint("RESERVE p t", i, " 1 PX ", 1+i%2*1_000_000))
	}
	g.pass(1)
	var keys []string
	for cursor, first := uint64(0), true; cursor != 0 || first; first = false {
		for it := range g.KV.Read(nil, command.NewScan(nil, cursor, 10), 0).All() {
			if cursor = it.Size; it.Version != 0 {
				keys = append(keys, string(it.Value))
			}
		}
	}
	if size := g.KV.Read(nil, command.NewQuery(nil, command.Size), 0).First().Size; size != 1 || !slices.Equal(keys, []string{"p"}) {
		t.Errorf("the group counts %d keys, and lists %q", size, keys)
	}
	if used := g.KV.Use().Keys; used < holds*100 {
		t.Errorf("the holds count as %d bytes", used)
	}
	g.do("DEL p")
	g.reload(t)
	for entries := 0; g.KV.NextExpiry() != 0 && entries < 10; entries++ {
		g.pass(0)
	}
	if used := g.KV.Use().Keys; used != 0 {
		t.Errorf("%d bytes are left", used)
	}
}

// A replica that is behind gets only the holds that it lacks, also while a deleted pool's are being freed.
func TestADifferenceLeavesOutTheHoldsThatAReplicaHas(t *testing.T) {
	const holds = 3000
	behind, ahead := newGroup(), newGroup()
	for _, g := range []*group{behind, ahead} {
		for i := range holds {
			g.do(fmt.Sprint("RESERVE p", i%2, " ", strings.Repeat("t", 200), i, " 1 PX 9000 LIMIT 9999"))
		}
		g.do("DEL p1")
		g.pass(1)
	}
	behind.KV.Tidy()
	ahead.pass(1)
	ahead.do("RESERVE p0 new 5 PX 9000")

	differ, loader, size := kv.NewDiffer(kv.Base{Index: behind.KV.Entry().Index, Version: behind.KV.Version()}), kv.NewLoader(0, kv.Heap, 2), 0
	for snapshot, last := ahead.KV.Snapshot(), false; !last; {
		var chunk []byte
		chunk, last = snapshot.Next(nil)
		diff := differ.Diff(nil, chunk)
		patched, err := behind.KV.Patch(nil, diff)
		if size += len(diff); err != nil || loader.Load(patched) != nil {
			t.Fatalf("the difference does not fit: %v", err)
		}
	}
	if size > holds*20 {
		t.Errorf("the difference takes %d bytes", size)
	}
	behind.KV, _ = loader.Finish()
	behind.expect(t, "POOL p0 -> [:9999 :0 :1505]")
}

// Reclaiming and snapshots come at random times, as they do on different replicas.
func TestPoolsAgreeWithAListOfHolds(t *testing.T) {
	type hold struct{ units, deadline int64 }
	const limit = 400
	rnd, g := rand.New(rand.NewPCG(1, 2)), newGroup()
	holds, sold := [3]map[int]hold{{}, {}, {}}, [3]int64{}
	for range 30_000 {
		p, token, now := rnd.IntN(3), rnd.IntN(500), g.KV.Stopwatch()
		var held int64
		for token, h := range holds[p] {
			if h.deadline <= now {
				delete(holds[p], token)
			}
			held += holds[p][token].units
		}
		had := holds[p][token].units
		switch n := rnd.IntN(1000); {
		case n < 600:
			h, won := hold{1 + rnd.Int64N(4), now + 1 + rnd.Int64N(300)}, 0
			if sold[p]+held-had+h.units <= limit {
				holds[p][token], won = h, 1
			}
			g.expect(t, fmt.Sprintf("RESERVE %d %d %d PX %d LIMIT %d -> :%d", p, token, h.units, h.deadline-now, limit, won))
		case n < 700:
			g.expect(t, fmt.Sprintf("CLAIM %d %d -> :%d", p, token, had))
			sold[p] += had
			delete(holds[p], token)
		case n < 800:
			g.expect(t, fmt.Sprintf("UNRESERVE %d %d -> :%d", p, token, had))
			delete(holds[p], token)
		case n < 900 && held > 0:
			g.expect(t, fmt.Sprintf("POOL %d -> [:%d :%d :%d]", p, limit, sold[p], held))
		case n < 980:
			g.pass(rnd.Int64N(3))
		case n < 997:
			g.KV.Tidy()
		case n < 998:
			g.reload(t)
		default:
			g.do(fmt.Sprint("DEL ", p))
			holds[p], sold[p] = map[int]hold{}, 0
		}
		if t.Failed() {
			return
		}
	}
}

// FuzzWords runs lines of words. No input may panic, or take a pool past a limit that it was given.
func FuzzWords(f *testing.F) {
	f.Add("RESERVE p a 2 PX 3 LIMIT 3\nRESERVE p b 2 PX 9\nCLAIM p a\nREFUND p 1\nTXN IF n LE 0 THEN INCRBY n 1 UNRESERVE p b RESERVE p c 1 PX 5\nDEL p")
	f.Add("SET p 1.5 NX GET PXAT 1800000000009\nINCRBYFLOAT p 1e3\nINCREX p BYFLOAT 2 UBOUND 5 SATURATE EX 1 ENX\nGETRANGE p -2 9\nSETRANGE p 3 x")
	f.Add("MSETEX 1 p 1 EXAT 1900000000\nEXPIREAT p 1800000001 LT\nGETEX p PERSIST\nCOPY p q DB 0 REPLACE\nRENAMENX q r\nDELEX r IFNE 2\nPEXPIRETIME p")
	f.Add("ZADD p GT CH 1 a inf b\nZRANGE p (1 +inf BYSCORE REV LIMIT 0 1\nZUNIONSTORE p 2 p p WEIGHTS 0 -1\nZMPOP 1 p MAX COUNT 2\nZREMRANGEBYLEX p [a +\nZSCAN p 7")
	f.Add("HSET p a 1 b 2\nHINCRBY p a 1\nHINCRBYFLOAT p b 1e3\nHRANDFIELD p -3 WITHVALUES\nHSCAN p 0 MATCH a* COUNT 1\nCOPY p q\nHDEL q a b\nSET p 1")
	f.Fuzz(func(t *testing.T, text string) {
		g := newGroup()
		for line := range strings.Lines(text) {
			words := strings.Fields(line)
			known := func(c *syntax.Command) bool { return syntax.Is([]byte(words[0]), c.Name) && c.Takes(len(words)) }
			if len(words) == 0 || !slices.ContainsFunc(syntax.Commands, known) {
				continue
			}
			q, err := parse(line)
			if err == nil && q.Write != nil {
				_, err = syntax.SlotOfWrite(q.Write)
				if err == nil && syntax.CheckWrite(q.Write, 0, 1, cluster.NewestLevel) != nil {
					t.Fatalf("a node would refuse the encoding of %q", line)
				}
			}
			if err != nil && (err != syntax.ErrCrossSlot || !q.Write.Valid()) { // here, keys need not share a slot
				continue
			}
			g.do(line)
			g.pass(1)
			if k := g.KV.Get([]byte("p")); k.Type == effect.Pool && !strings.Contains(strings.ToLower(text), "poollimit") {
				p := effect.PoolOf(k.Value)
				if held := g.KV.Held(p.ID); held < 0 || p.Sold < 0 || held > p.Limit-p.Sold {
					t.Fatalf("after %q, %+v has %d held", line, p, held)
				}
			}
		}
		g.reload(t)
	})
}

// Each round reserves a unit and claims an old one, in a pool that has so many holds.
func BenchmarkReserveAndClaim(b *testing.B) {
	for _, holds := range []int{100, 50_000, 2_000_000} {
		b.Run(fmt.Sprint(holds), func(b *testing.B) {
			g, rnd := newGroup(), rand.New(rand.NewPCG(1, 2))
			g.do("POOLLIMIT p 9999999999")
			var e eval.Evaluator
			var w command.Write
			var token, operand []byte
			run := func(step command.Step) {
				w = command.NewTxn(w, command.ReplySum).With(step)
				effects, _ := e.Run(g.KV, w)
				for i := range effects {
					g.KV.Do(&effects[i])
				}
			}
			reserve := func(i int) {
				token = effect.AppendUnits(token[:0], int64(i))
				operand = command.Reservation{Token: token, TTL: 600_000}.Append(operand[:0])
				run(command.Step{Op: command.Reserve, Key: []byte("p"), Value: operand, N: 1})
			}
			for i := range holds {
				reserve(i)
			}
			for b.Loop() {
				i := rnd.IntN(holds)
				token = effect.AppendUnits(token[:0], int64(i))
				run(command.Step{Op: command.Claim, Key: []byte("p"), Value: token})
				reserve(i)
			}
			b.ReportMetric(float64(g.KV.Use().Keys)/float64(holds), "B/hold")
		})
	}
}

func TestATxnMayDeleteAPoolAndThenSetItsKey(t *testing.T) {
	newGroup().expect(t,
		"POOLLIMIT p 5 -> +OK",
		"TXN THEN SET k 1 SET p closed DEL p -> -WRONGTYPE…",
		"EXISTS k p -> :1",
		"TXN THEN DEL p SET p closed -> :1",
		"STRLEN p -> :6",
	)
}
