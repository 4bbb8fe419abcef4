package eval_test

import (
	"fmt"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/eval"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/command"
)

// The commands that Redis 7.0 has are compared with it in package e2e. These are the later ones.
func TestCommandsOfLaterRedisReleases(t *testing.T) {
	newGroup().expect(t,
		"INCREX n -> [:1 :1]", "INCREX n BYINT 5 UBOUND 5 PX 90 -> [:1 :0]", "PTTL n -> :-1",
		"INCREX n BYINT 5 UBOUND 5 SATURATE PX 90 -> [:5 :4]", "INCREX n PX 500 ENX -> [:6 :1]", "PTTL n -> :90",
		"INCREX n BYINT -7 LBOUND 0 -> [:6 :0]", "INCREX n BYFLOAT 0.5 PERSIST -> [$6.5 $0.5]", "PTTL n -> :-1",
		"INCREX n -> -ERR value is not an integer…", "INCREX m BYINT 2 UBOUND 1 -> [:0 :0]", "EXISTS m -> :0",
		"SET n 9223372036854775806 -> +OK", "INCREX n BYINT 9223372036854775807 -> [:9223372036854775806 :0]",
		"INCREX n BYINT 9 SATURATE -> [:9223372036854775807 :1]", "INCREX n UBOUND -9 SATURATE -> -ERR increment or decrement would overflow",
		"INCREX n ENX -> -ERR ENX…", "INCREX n LBOUND 2 UBOUND 1 -> -ERR LBOUND…", "INCREX n BYINT 1 BYFLOAT 1 -> -ERR syntax error",
		"INCREX n BYFLOAT inf -> -ERR value is not a valid float", "INCRBYFLOAT n 1e999999999 -> -ERR value is not a valid float",

		"SET a 1 IFNE 1 -> +OK", "SET a 2 IFNE 1 -> nil", "SET a 2 IFEQ 0 GET -> $1", "SET a 2 IFEQ 1 GET -> $1",
		"DELEX a IFNE 2 -> :0", "DELEX a IFEQ 1 -> :0", "DELEX a IFNE 1 -> :1", "DELEX a IFNE 1 -> :0", "DELEX a -> :0",
		fmt.Sprint("MSETEX 2 a 1 b 2 NX PXAT ", epoch+70, " -> :1"), "PTTL b -> :70", "MSETEX 2 c 1 b 2 NX PXAT 1 -> :0",
		"SET b 3 EXAT 1 GET -> $2", "EXISTS b -> :0", "GETEX a PXAT 1 -> $1", "EXISTS a -> :0",
		fmt.Sprint("SETRANGE a ", command.MaxValue, " x -> -ERR value too large…"), "SET a 1 PX 9007199254740991 -> +OK",
	)
}

func TestAUnixDeadlineIsNotMovedByALaterStepOfTheClock(t *testing.T) {
	g := newGroup()
	const reading = epoch + 5 // the two clocks need not agree
	g.begin(kv.Stamp{Time: epoch + 1000, Stopwatch: reading})
	g.expect(t, fmt.Sprint("SET a 1 PXAT ", epoch+1500, " -> +OK"), "PTTL a -> :500", fmt.Sprint("PEXPIRETIME a -> :", epoch+1500))
	g.begin(kv.Stamp{Time: epoch + 3600_000, Stopwatch: reading + 499})
	g.expect(t, "PTTL a -> :1", fmt.Sprint("PEXPIRETIME a -> :", epoch+3600_001))
	g.begin(kv.Stamp{Stopwatch: reading + 500})
	g.expect(t, "GET a -> nil")
}

// expectPriority checks the priority of each line, as of the present version.
func (g *group) expectPriority(t *testing.T, want kv.Priority, lines ...string) {
	t.Helper()
	for _, line := range lines {
		q, _ := parse(line)
		for _, w := range []command.Write{q.Write, command.NewMulti(nil, nil, command.Queue(nil).With(q))} {
			if got := new(eval.Evaluator).Priority(g.KV, w, g.KV.Version()); got != want {
				t.Errorf("%s, as a write of kind %d: got the worth %d, want %d", line, w.Kind(), got, want)
			}
		}
	}
}

func TestReleasesAndConfirmsInOtherWordsHaveTheirPriority(t *testing.T) {
	g := newGroup()
	g.do("SET a ann")
	g.expectPriority(t, kv.Releases, "GETDEL a", "UNLINK a", "DELEX a IFEQ ann", "DELEX a IFNE bob")
	g.expectPriority(t, kv.Confirms, "SET a ok IFEQ ann GET")
	g.expectPriority(t, kv.Ordinary, "GETDEL b", "DELEX a IFNE ann", "SET a ok GET", "GETSET a ok", "RENAME a b")
}
