package eval_test

import (
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/machine"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/syntax"
)

// script encodes a command whose other words are in a line.
func script(name, source, line string) command.Write {
	args := [][]byte{[]byte(name), []byte(source)}
	for word := range strings.FieldsSeq(line) {
		args = append(args, []byte(word))
	}
	w, err := syntax.Named(args[0]).Write(nil, args)
	if err != nil {
		panic(err)
	}
	return w
}

func (g *group) expectScript(t *testing.T, source, line, want string) {
	t.Helper()
	if got := show(g.write(script("eval", source, line))); !strings.Contains(got, want) {
		t.Errorf("%s\n got %.200s\nwant %s", source, got, want)
	}
}

func TestAScriptsCommandsDoWhatTheyDoAlone(t *testing.T) {
	alone, scripted := newGroup(), newGroup()
	for _, line := range []string{
		"set {a}1 5 px 900", "incrby {a}1 2", "pttl {a}1", "mget {a}1 {a}2", "rename {a}1 {a}2", "getv {a}2", "incrbyfloat {a}2 0.5", "incr {a}2", "type {a}2",
		"reserve {a}p ann 2 px 100 limit 3", "reserve {a}p bob 2 px 100", "claim {a}p ann", "pool {a}p", "get {a}p", "del {a}p {a}2", "set {a}1 x nx xx",
	} {
		want := alone.do(line)
		if got := show(scripted.write(script("eval", "return redis.call(unpack(ARGV))", "1 {a} "+line))); got != want {
			t.Errorf("%s gave %s, and alone %s", line, got, want)
		}
	}
}

// It changes the table of commands, so it must not run in parallel.
func TestAScriptDoesNotKnowACommandAboveItsEntrysLevel(t *testing.T) {
	g, getDel := newGroup(), syntax.Named([]byte("getdel"))
	defer func() { getDel.Level = 0 }()
	g.expect(t, "SET a ann -> +OK")
	getDel.Level = cluster.NewestLevel + 1
	g.expectScript(t, "return redis.call('getdel', KEYS[1])", "1 a", "Unknown Redis command")
	getDel.Level = cluster.NewestLevel
	g.expectScript(t, "return redis.call('getdel', KEYS[1])", "1 a", "$ann")
}

func TestAScriptThatFailsChangesNothing(t *testing.T) {
	g := newGroup()
	const write = "redis.call('set', KEYS[1], 'x') redis.call('reserve', '{a}p', 't', 1, 'px', 99, 'limit', 1) "
	for rest, want := range map[string]string{
		"error('no')": "ERR user_script:1: no",
		"return redis.error_reply('SOLDOUT sorry')":                        "SOLDOUT sorry",
		"redis.call('incr', KEYS[1])":                                      "not an integer",
		"redis.call('get', 'elsewhere')":                                   "outside the slot",
		"redis.call('pfadd', KEYS[1], 1, 2)":                               "Unknown Redis command",
		"redis.call('eval', 'return 1', 1, KEYS[1])":                       "Unknown Redis command",
		"redis.call('get')":                                                "wrong number",
		"while true do end":                                                "500,000 steps",
		"for i = 1, 9 do redis.call('setrange', '{a}' .. i, 1e6, 'x') end": "wrote over 4 MiB",
		"end": "Error compiling",
	} {
		g.expectScript(t, write+rest, "1 {a}", want)
		g.expect(t, "exists {a} {a}p {a}1 -> :0")
	}
	g.expectScript(t, "return redis.call('get', '')", "0", "outside the slot")
	if got := show(g.write(script("eval_ro", write, "1 {a}"))); !strings.Contains(got, "read-only") {
		t.Errorf("EVAL_RO gave %s", got)
	}
	g.expectScript(t, write+"return redis.pcall('incr', KEYS[1]).err and redis.call('time')[1]", "1 {a}", "1800000000")
	g.expect(t, "exists {a} {a}p -> :2")
}

func TestTheScriptsOfATransactionShareTheirLimits(t *testing.T) {
	var queue command.Queue
	for range 3 {
		queue = queue.With(command.Queued{Write: script("eval", "for i = 1, 1e5 do end return redis.call('incr', KEYS[1])", "1 n")})
	}
	old := &group{Machine: machine.Of(kv.New(0, kv.Heap, 1))}
	old.KV.Begin(1, 1, kv.Stamp{Time: epoch, Level: 9, MarksSums: true})
	for g, want := range map[*group]string{old: ":3", newGroup(): ":1"} {
		if got := show(g.write(command.NewMulti(nil, nil, queue))); strings.Count(got, "500,000 steps") != 1 {
			t.Errorf("got %s", got)
		}
		g.expect(t, "incr n -> "+want)
	}
}

func BenchmarkScript(b *testing.B) {
	const forever = " while true do "
	for name, source := range map[string]string{
		"lock":    "if redis.call('get', KEYS[1]) == ARGV[1] then return redis.call('del', KEYS[1]) end return redis.call('set', KEYS[1], ARGV[1], 'nx', 'px', 9000)",
		"gets":    forever + "redis.call('get', KEYS[1]) end",
		"sets":    "for i = 1, 1e9 do redis.call('set', '{k}' .. i, 1) end",
		"holds":   "for i = 1, 1e9 do redis.call('reserve', '{k}' .. i, 't', 1, 'px', 9, 'limit', 1) end",
		"floats":  forever + "redis.call('set', KEYS[1], '1e4900') redis.call('incrbyfloat', KEYS[1], '1e-4900') end",
		"appends": "redis.call('setrange', KEYS[1], 9e5, 'x')" + forever + "redis.call('append', KEYS[1], 'x') redis.call('pexpire', KEYS[1], 99) end",
		"errors":  forever + "redis.pcall('x') end",
	} {
		b.Run(name, func(b *testing.B) {
			g, w := newGroup(), script("eval", source, "1 k token")
			b.ReportAllocs()
			for b.Loop() {
				g.write(w)
			}
		})
	}
}
