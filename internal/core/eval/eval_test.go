package eval_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyhoe/verdict/internal/core/eval"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/machine"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
)

const epoch = 1_800_000_000_000

// A group runs commands that are given as lines of words.
type group struct {
	*machine.Machine
	serial uint64
}

func newGroup() *group {
	g := &group{Machine: machine.Of(kv.New(0, kv.Heap, 1))}
	g.begin(kv.Stamp{Time: epoch})
	g.write(command.NewVoid(outcome.Cancelled)) // which salts the keys' hashes
	return g
}

func (g *group) begin(s kv.Stamp) {
	s.Level, s.MarksSums = cluster.NewestLevel, true
	g.KV.Begin(1, g.KV.Entry().Index+1, s)
}

func (g *group) write(w command.Write) value.Value {
	g.serial++
	o, _ := g.Write(outcome.NewID(g.KV.Time(), 0, g.serial<<2), w, uint16(g.serial))
	return value.Value{Head: o.Result, Body: g.KV.Response(o)}
}

func parse(line string) (q command.Queued, err error) {
	var args [][]byte
	for word := range strings.FieldsSeq(line) {
		args = append(args, []byte(word))
	}
	if syntax.Is(args[0], syntax.Cart.Name) {
		q.Write, err = syntax.Cart.Write(nil, args)
		return q, err
	}
	c := syntax.Commands[slices.IndexFunc(syntax.Commands, func(c *syntax.Command) bool { return syntax.Is(args[0], c.Name) })]
	if c.Reads {
		q.Format = c.Number
		q.Query, err = c.Query(nil, args)
	} else {
		q.Write, err = c.Write(nil, args)
	}
	return q, err
}

// do runs a command, and shows its reply.
func (g *group) do(line string) string {
	q, err := parse(line)
	switch {
	case err != nil:
		return "-" + err.Error()
	case q.Write != nil:
		return show(g.write(q.Write))
	}
	return show(syntax.Numbered(q.Format).Reply(new(eval.Evaluator).Read(g.KV, nil, q.Query, 0)))
}

// exec runs commands as a transaction.
func (g *group) exec(lines ...string) string {
	var queue command.Queue
	for _, line := range lines {
		q, _ := parse(line)
		queue = queue.With(q)
	}
	return show(g.write(command.NewMulti(nil, nil, queue)))
}

// expect runs lines of the form "command -> reply". A reply that ends in … is a prefix.
func (g *group) expect(t *testing.T, lines ...string) {
	t.Helper()
	for _, line := range lines {
		words, want, _ := strings.Cut(line, " -> ")
		prefix, open := strings.CutSuffix(want, "…")
		if got := g.do(words); got != want && !(open && strings.HasPrefix(got, prefix)) {
			t.Errorf("%s: got %s, want %s", words, got, want)
		}
	}
}

func show(v value.Value) string {
	switch {
	case v.Failed():
		return "-" + v.Message()
	case v.Kind.IsAggregate():
		var elements []string
		for e := range v.Elements() {
			elements = append(elements, show(e))
		}
		return fmt.Sprint(elements)
	case v.Kind == value.Integer:
		return fmt.Sprint(":", v.N)
	case v.Kind == value.OK:
		return "+OK"
	case v.Kind == value.Status:
		return "+" + string(v.Body)
	case v.Kind == value.Bytes, v.Kind == value.Double:
		return "$" + string(v.Body)
	}
	return "nil"
}

func TestEachRowOfTheTableIsComplete(t *testing.T) {
	for _, c := range syntax.Commands {
		general := c.Items == 0 && (c.Txn == nil || c.Number != 0)
		switch {
		case c.Number == 0 && c.Txn == nil, c.Number != 0 && syntax.Numbered(c.Number) != c:
			t.Errorf("%s has no number of its own", c.Name)
		case general != eval.Defines(c.Number):
			t.Errorf("%s has the general form: %t; it has a function: %t", c.Name, general, !general)
		case general && c.Keys.Movable && c.FindKeys == nil:
			t.Errorf("%s has movable keys, and no way to find them", c.Name)
		}
	}
}

func TestACommandThatTheLastReleaseLacksHasANewLevel(t *testing.T) {
	const releasedLevel, releasedCommands = 11, 142 // they change only with a release
	count := 0
	for _, c := range syntax.Commands {
		if c.Level <= releasedLevel {
			count++
		}
		if c.Level > cluster.NewestLevel {
			t.Errorf("%s needs level %d: raise cluster.NewestLevel", c.Name, c.Level)
		}
	}
	if count != releasedCommands {
		t.Errorf("%d commands run at level %d, whose release has %d: give a new row Level: %d", count, releasedLevel, releasedCommands, releasedLevel+1)
	}
}

func TestGetDel(t *testing.T) {
	g := newGroup()
	g.expect(t, "GETDEL a -> nil", "SET a ann -> +OK", "SET b bob -> +OK", "TYPE a -> +string")
	g.begin(kv.Stamp{Full: true})
	g.expect(t, "GETDEL a -> $ann", "GET a -> nil", "GET b -> $bob", "TYPE a -> +none")
}

func TestStringCommandsRefuseAKeyOfAnotherType(t *testing.T) {
	g := newGroup()
	g.KV.Do(&effect.Effect{Kind: effect.Put, Type: effect.Pool, Key: []byte("p"), Value: []byte("1")})
	g.expect(t, "PEXPIRE p 500 -> :1")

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
	loaded.Begin(1, 9, kv.Stamp{Level: cluster.NewestLevel})
	g.KV = loaded

	for _, line := range []string{"GET p", "GETV p", "STRLEN p", "GETDEL p", "SET p x", "MSET q x p x", "INCR p", "APPEND p x", "DELIFEQ p 1"} {
		g.expect(t, line+" -> -WRONGTYPE…")
	}
	g.expect(t, "TYPE p -> +pool", "MGET p q -> [nil nil]", "EXISTS p -> :1", "SET p x NX -> nil", "PTTL p -> :500", "DEL p -> :1", "SET p x -> +OK")
}

func drawLine(t *rapid.T) string {
	key := func() string { return rapid.SampledFrom([]string{"a", "b", "c"}).Draw(t, "key") }
	form := rapid.SampledFrom([]string{
		"SET K 7", "SET K x NX PX 50", "SET K 8 IFEQ 7 KEEPTTL", "MSET K 1 K 2", "DEL K K", "INCR K", "APPEND K 1", "PEXPIRE K 9",
		"PEXPIRE K 0", "PERSIST K", "GETDEL K", "TYPE K", "GETV K", "MGET K K",
		"RESERVE K t 2 PX 50 LIMIT 5", "RESERVE K u 3 PX 50", "CLAIM K t", "UNRESERVE K u", "REFUND K 1", "POOL K", "TXN THEN INCRBY K 1 CLAIM K t RESERVE K u 2 PX 9",
		"RENAME K K", "COPY K d REPLACE", "RENAMENX d K", "GETSET K 3", "GETEX K PX 70", "SETRANGE K 1 4", "INCREX K UBOUND 9", "PEXPIRE K 60 GT", "SET K 5 NX GET",
		"EXISTS K K", "TXN IF K VERSION V THEN SET K y",
	}).Draw(t, "command")
	for strings.Contains(form, " K ") || strings.HasSuffix(form, " K") {
		form = strings.TrimSpace(strings.Replace(form+" ", " K ", " "+key()+" ", 1))
	}
	return strings.Replace(form, " V ", fmt.Sprintf(" %d ", rapid.IntRange(-12, 12).Draw(t, "version")), 1)
}

// Alone, a command reads the state. In a transaction it reads the effects before it, which have not been applied.
func TestATransactionDoesWhatItsCommandsWouldOneByOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		whole, single := newGroup(), newGroup()
		for range 3 {
			lines := rapid.SliceOfN(rapid.Custom(drawLine), rapid.SampledFrom([]int{0, 40}).Draw(t, "least"), 60).Draw(t, "lines")
			var want []string
			for _, line := range lines {
				want = append(want, single.do(line))
			}
			if got := whole.exec(lines...); got != fmt.Sprint(want) {
				t.Fatalf("got %s, want %s", got, want)
			}
			for _, line := range []string{"GETV a", "GETV b", "GETV c", "POOL a", "POOL b", "POOL c"} {
				if got, want := whole.do(line), single.do(line); got != want {
					t.Fatalf("%s: got %s, want %s", line, got, want)
				}
			}
		}
	})
}

func TestAWriteInTheGeneralFormAllocatesNothing(t *testing.T) {
	g := newGroup()
	g.do("SET a ann")
	q, _ := parse("GETDEL a")
	var e eval.Evaluator
	if n := testing.AllocsPerRun(100, func() { e.Run(g.KV, q.Write) }); n != 0 {
		t.Errorf("it allocates %v times", n)
	}
}
