package e2e

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func runPython(t *testing.T, program string, args ...string) string {
	argv := inPython(t, tempFile(t, "program.py", "import sys, verdict\nargs = sys.argv[1:]"+program))
	return output(t, "", argv[0], append(argv[1:], args...)...)
}

// A signal's handler may raise anywhere. A tracer does so at each call in turn.
func TestAnInterruptedPythonCallLeavesNoReplyForTheNext(t *testing.T) {
	t.Parallel()
	proxy := startSidecar(t, startCluster(t, local.Config{Nodes: 1, Groups: 1}))
	same(t, runPython(t, `
import itertools
v = verdict.Verdict(args[0], timeout=60)
sys.unraisablehook = lambda _: None  # it may raise in a finalizer
v.write("MSET", "{s}a", "ann", "{s}b", "bob")
def trace(frame, event, arg):
    global left
    if event == "call" and (left := left - 1) == 0:
        raise KeyboardInterrupt
for at in itertools.count(1):
    left = at
    try:
        sys.settrace(trace)
        v.get("{s}a")
    except KeyboardInterrupt:
        pass
    sys.settrace(None)
    assert v.get("{s}b") == ["bob"], at
    if left > 0:
        break
print(at > 10)
`, proxy.url()), "True\n")
}

func TestWritesInFlightAtCloseHaveOutcomes(t *testing.T) {
	t.Parallel()
	proxy := startSidecar(t, startCluster(t, local.Config{Nodes: 1, Groups: 1}))
	expectOfPackages(t, `
import itertools
v = verdict.Verdict(args[0], timeout=60)
def trace(frame, event, arg):  # as another thread would, at each point from the sending on
    global left, sending
    sending = sending or frame.f_code.co_name == "send_command"
    if sending and frame.f_code.co_name != "owns_connection" and (left := left - 1) == 0:
        v.close()
for at in itertools.count(1):
    left, sending = at, False
    sys.settrace(trace)
    outcome = v.write("INCR", "python")
    sys.settrace(None)
    assert outcome.result == at, outcome
    if left > 0:
        break
print(at > 10)
`, `
const all = [];
for (let turns = 0; turns < 20; turns++) {
  const v = new verdict.Verdict(args[0], { timeoutMs: 60_000 });
  if (turns % 2) await v.get("node");
  all.push(v.write(["INCR", "node"]).then((o) => o.status), v.confirmCart("cart" + turns, ["{a}", "{b}"]));
  for (let i = 0; i < turns >> 1; i++) await new Promise((wake) => setTimeout(wake, 1));
  v.close();
}
console.log((await Promise.all(all)).every((end) => ["committed", "unknown", "void", "pending"].includes(end)));
`, "true\n", proxy.url())
}

func TestOptionsOfIoredisDoNotChangeAVerdict(t *testing.T) {
	t.Parallel()
	argv := inNode(t, tempFile(t, "options.mjs", `
import { Verdict } from "verdict-client";
const redis = { stringNumbers: true, keyPrefix: "app:" }, [url, timeoutMs] = [process.argv[2], 60_000];
const clients = { s: new Verdict(url, { timeoutMs, redis }), u: new Verdict(url + "?" + new URLSearchParams(redis), { timeoutMs }) };
for (const [tag, v] of Object.entries(clients)) {
  const seats = ["{" + tag + "}1", "{" + tag + "}2"];
  for (const token of ["ann", "bob"]) console.log((await v.hold(seats, token, 600_000)).won);
  console.log(...(await v.get(seats[0], "other", seats[1])));
  v.close();
}
`))
	proxy := startSidecar(t, startCluster(t, local.Config{Nodes: 1, Groups: 1}))
	same(t, output(t, "", argv[0], argv[1], proxy.url()), strings.Repeat("true\nfalse\nann null ann\n", 2))
}

func TestPythonSendsAKeyAsTheBytesThatItRead(t *testing.T) {
	t.Parallel()
	untimed(t)
	argv := inPython(t, tempFile(t, "bytes.py", `
import sys, redis, verdict
class Hiredis(redis.Connection):
    """Newer releases of redis-py leave the packing to hiredis if they can, which knows only strict UTF-8."""
    def pack_command(self, *words):
        return super().pack_command(*(w.encode() if isinstance(w, str) else w for w in words))
url = sys.argv[1]
verdict.Verdict(url, timeout=60).write("MSET", b"{s}\xff", "ann", "{s}\u00f3", "bob")
for query, options in ("", dict(connection_class=Hiredis)), ("", dict(connection_class=Hiredis, encoding="latin-1")), ("?encoding_errors=replace", {}):
    v = verdict.Verdict(url + query, timeout=60, **options)
    print(*sorted(map(str, v.get(*(change.key for change in v.listing("{s}").changes)))))
`))
	proxy := startSidecar(t, startCluster(t, local.Config{Nodes: 1, Groups: 1}))
	same(t, output(t, "", argv[0], append(argv[1:], proxy.url())...), strings.Repeat("ann bob\n", 3))
}

// fakeProxy has three groups. It answers each connection's commands in order, with what reply returns.
func fakeProxy(t *testing.T, reply func(words []any) string) (url string) {
	return fakeProxyThatLocates(t, "*5\r\n:0\r\n:7\r\n$0\r\n\r\n*0\r\n$0\r\n\r\n", reply)
}

func fakeProxyThatLocates(t *testing.T, location string, reply func(words []any) string) (url string) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { l.Close() })
	serve := func(nc net.Conn) {
		defer nc.Close()
		for c := (&conn{Conn: nc, in: bufio.NewReader(nc)}); ; {
			command, err := c.receive()
			if err != nil {
				return
			}
			switch words := command.([]any); words[0] {
			case "TOPOLOGY":
				fmt.Fprint(nc, "$21\r\n{\"groups\":[{},{},{}]}\r\n")
			case "LOCATE":
				fmt.Fprint(nc, location)
			case "ECHO", "echo":
				fmt.Fprintf(nc, "+%s\r\n", words[1])
			case "hello", "HELLO":
				fmt.Fprint(nc, "*0\r\n")
			case "client", "CLIENT":
				fmt.Fprint(nc, "+OK\r\n")
			default:
				fmt.Fprint(nc, reply(words))
			}
		}
	}
	go func() {
		for nc, err := l.Accept(); err == nil; nc, err = l.Accept() {
			go serve(nc)
		}
	}()
	return "redis://" + l.Addr().String()
}

func TestInNodeAGroupThatIsDownDelaysNoOther(t *testing.T) {
	t.Parallel()
	keyIn := func(slot int) (key string) {
		for i := 0; key == "" || cluster.Slot([]byte(key)) != slot; i++ {
			key = fmt.Sprint("seat", i)
		}
		return key
	}
	_, last := cluster.SlotRange(0, 3)
	healthy, down := keyIn(last), keyIn(last+1)
	url := fakeProxy(t, func(words []any) string {
		if words[len(words)-1] == down {
			<-t.Context().Done()
		}
		return "*1\r\n$3\r\nann\r\n"
	})
	argv := inNode(t, tempFile(t, "down.mjs", `
import { Verdict } from "verdict-client";
const [url, healthy, down] = process.argv.slice(2), v = new Verdict(url, { timeoutMs: 30_000 });
console.log(...(await Promise.race([v.get(healthy, down), v.get(healthy)])));
process.exit();
`))
	same(t, output(t, "", argv[0], argv[1], url, healthy, down), "ann\n")
}

func TestThePackagesReadAgainWhenANodeLacksRoomForTheReply(t *testing.T) {
	t.Parallel()
	replies := make(chan string, 4)
	for range 2 {
		replies <- "-OOM this node has no room now for so large a reply\r\n"
		replies <- "*1\r\n$3\r\nann\r\n"
	}
	expectOfPackages(t, `
print(*verdict.Verdict(args[0], timeout=60).get("seat"))
`, `
const v = new verdict.Verdict(args[0], { timeoutMs: 60_000 });
console.log(...(await v.get("seat").finally(() => v.close())));
`, "ann\n", fakeProxy(t, func([]any) string { return <-replies }))
}

// A listing's later pages are newer than its cursor. Here a seat was released after the first page, and sold before its own.
func TestFollowDoesNotUndoItsListingWithOlderChanges(t *testing.T) {
	t.Parallel()
	url := fakeProxy(t, func(words []any) string {
		reply := "*3 +0 +first *1 *4 +{s}1 +sold :10 :-1 "
		if words[2] == "first" {
			reply = "*2 +second *2 *4 +del +{s}1 $-1 :5 *4 +set +{s}2 +ann :6 "
		} else if words[2] == "second" {
			<-t.Context().Done()
			return ""
		}
		return strings.ReplaceAll(reply, " ", "\r\n")
	})
	for name, program := range driverPrograms {
		t.Run(name, func(t *testing.T) {
			d := startDriver(t, append(program(t), url, "60000"))
			same(t, d("follow {s}"), "ok")
			eventually(t, "the changes are shown", func() bool { return strings.Contains(d("map"), "ann") })
			same(t, d("map"), "{s}1=sold {s}2=ann")
		})
	}
}

func TestClientsResumeTheIDsOfTheirEarlierRelease(t *testing.T) {
	t.Parallel()
	site := startCluster(t, local.Config{Nodes: 1, Groups: 1})
	c, args := dial(t, site.Node("n1").Addr), []string{startSidecar(t, site).url()}
	ids := []client.ID{newID(), newID(), newID(), newID()}
	for i, earlier := range [][]any{
		{"MSETEX", 1, "seat", "ann", "NX", "PX", 600000},
		{"TXN", "IF", "seat", "EQ", "ann", "THEN", "SET", "seat", "ann", "PX", 700000},
		{"TXN", "IF", "seat", "EQ", "ann", "THEN", "SET", "seat", "sold"},
		{"TXN", "IF", "seat", "EQ", "sold", "THEN", "DEL", "seat"},
	} {
		c.commit(ids[i], earlier...)
		args = append(args, ids[i].String())
	}
	same(t, dialClient(t, site, client.Options{}).HoldAll(bounded(t), []string{"seat"}, "ann", 10*time.Minute, client.WithID(ids[0])).Won(), true)
	expectOfPackages(t, `
v = verdict.Verdict(args[0], timeout=60)
print(v.hold("seat", "ann", 600000, id=args[1]).won, v.extend("seat", "ann", 700000, id=args[2]).won,
      v.confirm("seat", "ann", "sold", id=args[3]).won, v.release("seat", "sold", id=args[4]).won)
try: v.hold("seat", "bob", 600000, id=args[1])
except verdict.Refused: print("refused")
`, `
const v = new verdict.Verdict(args[0], { timeoutMs: 60_000 }), seat = ["seat"];
const calls = [v.hold(seat, "ann", 600000, { id: args[1] }), v.extend(seat, "ann", 700000, { id: args[2] }),
  v.confirm(seat, "ann", "sold", { id: args[3] }), v.release(seat, "sold", { id: args[4] })];
console.log(...(await Promise.all(calls)).map((outcome) => outcome.won));
await v.hold(seat, "bob", 600000, { id: args[1] }).catch((e) => e instanceof verdict.Refused && console.log("refused"));
v.close();
`, "true true true true\nrefused\n", args...)
}

func TestAWriteOfThePackagesEndsThoughEachOfItsIDsIsCancelled(t *testing.T) {
	t.Parallel()
	var attempts atomic.Int32
	expectOfPackages(t, `
print(verdict.Verdict(args[0], timeout=2).write("DEL", "seat").reason)
`, `
const v = new verdict.Verdict(args[0], { timeoutMs: 2000 });
console.log((await v.write(["DEL", "seat"]).finally(() => v.close())).reason);
`, "cancelled\n", fakeProxy(t, func([]any) string {
		time.Sleep(100 * time.Millisecond)
		if attempts.Add(1) > 2*21 {
			return "-ERR tried for too long\r\n"
		}
		return "*3\r\n+not-applied\r\n+cancelled\r\n:0\r\n"
	}))
}

// That needs an ID that nobody else has, and an answer to every attempt.
func TestThePackagesSayNotAppliedIfNoAttemptWasExecuted(t *testing.T) {
	t.Parallel()
	var seen sync.Map
	expectOfPackages(t, `
v = verdict.Verdict(args[0], timeout=2)
print(*(isinstance(v.write("DEL", key, id=id), verdict.NotApplied) + 0 for key, id in [("seat", None), ("seat", verdict.new_id()), ("lost", None)]))
`, `
const v = new verdict.Verdict(args[0], { timeoutMs: 2000 });
const outcomes = await Promise.all([["seat"], ["seat", verdict.newId()], ["lost"]].map(([key, id]) => v.write(["DEL", key], { id })));
console.log(outcomes.map((o) => Number(o.status === "not-applied")).join(" "));
v.close();
`, "1 0 0\n", fakeProxy(t, func(words []any) string {
		if _, again := seen.LoadOrStore(words[1], true); words[3] == "lost" && !again {
			return "*2\r\n+unknown\r\n+cut-off\r\n"
		}
		return "-NOTREADY no-leader: this command was not executed\r\n"
	}))
}

func TestALargeWriteFromJavaEndsThoughTheProxyReadsNothing(t *testing.T) {
	t.Parallel()
	frozen, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer frozen.Close()
	proxy := strings.TrimPrefix(fakeProxy(t, func([]any) string { return "*7\r\n+committed\r\n:0\r\n:1\r\n:2\r\n:0\r\n$-1\r\n:0\r\n" }), "redis://")
	go func() { // it answers what comes before the write, and then reads no more
		for near, err := frozen.Accept(); err == nil; near, err = frozen.Accept() {
			if far, err := net.Dial("tcp", proxy); err == nil {
				context.AfterFunc(t.Context(), func() { near.Close(); far.Close() })
				go io.CopyN(far, near, 64<<10)
				go io.Copy(near, far)
			}
		}
	}()
	call := startDriver(t, append(inJava(t, "Driver"), "redis://"+frozen.Addr().String(), "500"))
	eventually(t, "it knows the key's group", func() bool { return call("write - SET seat x") == "lost" })
	watchdog := time.AfterFunc(time.Minute, func() { frozen.Close() })
	answer := call("write - SET seat " + strings.Repeat("x", 16<<20))
	if !watchdog.Stop() || !strings.HasPrefix(answer, "unknown") {
		t.Errorf("want unknown within a minute, and got %q", answer)
	}
}

// With FAILFAST, not-applied speaks only for its own attempt. Here the first has committed.
func TestThePackagesDoNotVouchForAWriteThatTheyResend(t *testing.T) {
	t.Parallel()
	var seen sync.Map
	url := fakeProxy(t, func(words []any) string {
		reply := "*7 +committed :0 :1 :2 :0 :1 :1 "
		if _, again := seen.LoadOrStore(words[1], true); !again {
			reply = "*2 +unknown +cut-off "
		} else if strings.Contains(strings.ToUpper(fmt.Sprint(words[:len(words)-1])), "FAILFAST") {
			reply = "*3 +not-applied +no-leader :0 "
		} else if words[len(words)-1] != "failfast" {
			reply = "-ERR "
		}
		return strings.ReplaceAll(reply, " ", "\r\n")
	})
	for name, program := range driverPrograms {
		t.Run(name, func(t *testing.T) {
			d := startDriver(t, append(program(t), url, "60000"))
			for _, options := range []string{"FAILFAST", "since 1 failfast"} {
				if got, want := d("write - "+options+" DEL failfast"), d("write - DEL failfast"); got != want {
					t.Errorf("with %s: got %q, want %q", options, got, want)
				}
			}
		})
	}
}
