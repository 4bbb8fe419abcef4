package e2e

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/network/auth"
)

// The proxy repeats a winner's reply, or drops a loser's. Either way, a loser is next in line for a reply that says "won".
func TestThePackagesNoticeAReplyThatBelongsToAnotherCall(t *testing.T) {
	t.Parallel()
	const won, lost = "*7 +committed :0 :1 :2 :0 +OK :1 ", "*7 +committed :0 :1 :2 :0 $-1 :0 "
	var seen sync.Map
	url := fakeProxy(t, func(words []any) string {
		seat, reply := words[len(words)-5].(string), lost
		if strings.Contains(seat, "free") {
			reply = won
		}
		if _, again := seen.LoadOrStore(words[1], true); !again && strings.HasSuffix(seat, "twice") {
			reply += reply
		} else if !again && strings.HasSuffix(seat, "never") {
			reply = ""
		}
		return strings.ReplaceAll(reply, " ", "\r\n")
	})
	for name, program := range driverPrograms {
		t.Run(name, func(t *testing.T) {
			expectStory(t, name, startDriver(t, append(program(t), url, "60000")), `
				hold - ann 1000 {s}free-twice                           -> won 1
				hold - ann 1000 {s}sold                                 -> lost
				hold - ann 1000 {s}sold-never                           -> lost
				holds ann {s}free-twice {s}sold {s}free {s}sold         -> wlwl
				holds ann {s}free {s}sold-never {s}free {s}sold {s}free -> wlwlw`)
		})
	}
}

// Each client holds 200 seats at once, again and again, and all contend for the same ones.
func TestPipelinedHoldsOfEveryLanguageAddUpThroughKills(t *testing.T) {
	heavy(t)
	t.Parallel()
	c := startCluster(t, local.Config{Nodes: 3, Groups: 6})
	site := &proxySite{Cluster: c, proxy: startSidecar(t, c)}
	var (
		mu      sync.Mutex
		winners = map[string]string{} // of every seat that was tried
		first   atomic.Int64          // of the seats on sale
		ended   atomic.Bool
		buyers  sync.WaitGroup
		rounds  = map[string]*atomic.Int64{}
	)
	buy := func(d driver, token string) {
		seats, from := make([]string, 200), first.Add(100)
		for i, n := range rand.Perm(400)[:len(seats)] {
			seats[i] = fmt.Sprintf("{crowd:%d}:%d", (int(from)+n)%20, int(from)+n)
		}
		told := d.call("holds %s %s", token, strings.Join(seats, " "))
		if len(told) != len(seats) || strings.Trim(told, "wl") != "" {
			t.Errorf("%s was told %s", token, told)
			return
		}
		mu.Lock()
		defer mu.Unlock()
		for i, seat := range seats {
			winners[seat] += map[byte]string{'w': token}[told[i]]
		}
	}
	stop := func() { ended.Store(true); buyers.Wait() }
	defer stop()
	for name, d := range startDrivers(t, site, testTimeout) {
		count := new(atomic.Int64)
		rounds[name] = count
		buyers.Go(func() {
			for ; !ended.Load() && !t.Failed(); count.Add(1) {
				buy(d, fmt.Sprint(name, count.Load()))
			}
		})
	}
	progress := func() {
		for name, count := range rounds {
			before := count.Load()
			eventually(t, name+" moves on", func() bool { return count.Load() > before || t.Failed() })
		}
	}
	progress()
	for turn := range 3 {
		leader, _ := roles(t, c, fmt.Sprintf("{crowd:%d}", turn))
		leader.Kill()
		progress()
		must(t, leader.Start())
		must(t, site.proxy.Process.Kill())
		site.proxy.Wait()
		site.proxy.start(c.Addrs())
		progress()
		must(t, c.WaitReady(bounded(t)))
	}
	stop()
	t.Log(len(winners), "seats were held")
	witness, held := dialClient(t, c, client.Options{Patient: true}), 0
	for section := range 20 {
		for page, err := range witness.List(bounded(t), client.Tag(fmt.Sprint("crowd:", section))) {
			must(t, err)
			for _, seat := range page.Changes {
				held++
				if string(seat.Value) != winners[seat.Key] {
					t.Fatalf("%s has %s, and %q was told that it had won", seat.Key, seat.Value, winners[seat.Key])
				}
			}
		}
	}
	same(t, held, len(winners))
}

// The batch is larger than a round, and has calls that fail, that take several steps, and that have large words and replies.
func TestABatchOfPythonGivesEachCallItsOwnResult(t *testing.T) {
	t.Parallel()
	untimed(t)
	proxy := startSidecar(t, startCluster(t, local.Config{Nodes: 1, Groups: 4}))
	same(t, runPython(t, `
import asyncio
large = "é" * 300_000
verdict.Verdict(args[0], timeout=60).write("SET", "large", large)
def fill(batch, show):
    seats = [""]
    for i in range(3000):
        seats[0] = f"{{{show}:{i % 7}}}:{i}"  # the batch must not keep the list
        batch.try_hold(seats, "ann", 600_000)
    batch.hold(["{a}", "{b}"], "ann", 1000)
    batch.write("SET", "seat", None)
    for i in range(20):
        batch.get("large")
        batch.write("SET", "copy", large)
    batch.confirm_cart(show, "{none}:1")
    return batch
def check(results):
    print(sum(o.won for o in results[:3000]), *(type(e).__name__ for e in results[3000:3002]),
          results[3002:-1:2] == [[large]] * 20, all(o.won for o in results[3003:-1:2]), results[-1])
batch = fill(verdict.Verdict(args[0], timeout=60).batch(), "blocking")
check(batch.run())
assert batch.run() == []
async def main():
    async with verdict.AsyncVerdict(args[0], timeout=60) as v:
        check(await fill(v.batch(), "asyncio").run())
asyncio.run(main())
`, proxy.url()), strings.Repeat("3000 Refused Refused True True void\n", 2))
}

func TestTheAsyncioClientOutlivesCancelledTasksAndItsLoop(t *testing.T) {
	t.Parallel()
	untimed(t)
	proxy := startSidecar(t, startCluster(t, local.Config{Nodes: 1, Groups: 1}))
	argv := inPython(t, tempFile(t, "tasks.py", `
import asyncio, sys, verdict
v = verdict.AsyncVerdict(sys.argv[1], timeout=60)
async def cancel():
    for turns in range(12):
        tasks = [asyncio.create_task(v.read("ECHO", str(i))) for i in range(10)]
        for _ in range(turns): await asyncio.sleep(0)
        for task in tasks[::2]: task.cancel()
        assert await asyncio.gather(*tasks[1::2]) == list("13579")
async def close(key):
    writes = [asyncio.create_task(v.write("INCR", key)) for _ in range(1000)]
    await asyncio.sleep(0)
    await v.close()
    print(max(o.result for o in await asyncio.gather(*writes)))
asyncio.run(cancel())
asyncio.run(cancel())
asyncio.run(close(verdict.new_id()))
`))
	same(t, output(t, "", argv[0], append(argv[1:], proxy.url())...), "1000\n")
	argv[2] = needNewestRedisPy(t)
	same(t, output(t, "", argv[0], append(argv[1:], proxy.url())...), "1000\n")
}

func TestInEveryPackageAGroupThatIsDownDelaysNoOther(t *testing.T) {
	t.Parallel()
	url := fakeProxy(t, func(words []any) string {
		if words[len(words)-5] == "{a}:down" { // {a} is in the last of three groups, and {b} in the first
			<-t.Context().Done()
		}
		return "*7\r\n+committed\r\n:0\r\n:1\r\n:2\r\n:0\r\n+OK\r\n:1\r\n"
	})
	for name, program := range driverPrograms {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			same(t, startDriver(t, append(program(t), url, "5000"))("holds ann {b}:1 {a}:down {b}:2"), "wuw")
		})
	}
}

func TestJavaAndAsyncioUseTLSAndReportAWrongPassword(t *testing.T) {
	t.Parallel()
	untimed(t)
	v, proxy := startVault(t), newSidecar(t)
	writer := v.Access(auth.Writer)
	proxy.start(v.Addrs(), append(writer.Flags(), v.listenFlags(t)...)...)
	args := []string{writer.TLSCA}
	for _, password := range []string{strings.TrimSpace(textOf(t, writer.SecretFile)), "wrong"} {
		args = append(args, fmt.Sprintf("rediss://%s:%s@%s", writer.User, password, proxy.addr))
	}
	same(t, runPython(t, `
import asyncio
async def hold(url):
    async with verdict.AsyncVerdict(url, timeout=60, ssl_ca_certs=args[0]) as v:
        try: print((await v.hold("python", "ann", 1000)).result)
        except verdict.Refused: print("refused")
for url in args[1:]: asyncio.run(hold(url))
`, args...), "OK\nrefused\n")
	argv := append(inJava(t, "Login"), args...)
	same(t, output(t, "", argv[0], argv[1:]...), "OK\nRefusedException\n")
}

func TestAStageInJavaMayWaitForAnotherCall(t *testing.T) {
	t.Parallel()
	untimed(t)
	path, proxy := filepath.Join(t.TempDir(), "s"), newSidecar(t)
	proxy.addr = "unix:" + path
	proxy.start(startCluster(t, local.Config{Nodes: 1, Groups: 1}).Addrs())
	argv := append(inJava(t, "Stages"), "unix://"+path)
	same(t, output(t, "", argv[0], argv[1:]...), "50\n1100\nthe client is closed\n")
}
