package e2e

import (
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/network/auth"
)

// expectOfPackages runs a program in each of the two languages.
func expectOfPackages(t *testing.T, python, node, want string, args ...string) {
	run := func(t *testing.T, argv []string) {
		same(t, strings.ToLower(output(t, "", argv[0], append(argv[1:], args...)...)), want)
	}
	t.Run("python", func(t *testing.T) {
		run(t, inPython(t, tempFile(t, "program.py", "import sys, verdict\nargs = sys.argv[1:]"+python)))
	})
	t.Run("node", func(t *testing.T) {
		run(t, inNode(t, tempFile(t, "program.mjs", `import * as verdict from "verdict-client"; const args = process.argv.slice(2);`+node)))
	})
}

func TestThePackagesUseTLSAndReportAWrongPassword(t *testing.T) {
	t.Parallel()
	untimed(t)
	v, proxy := startVault(t), newSidecar(t)
	writer := v.Access(auth.Writer)
	proxy.start(v.Addrs(), append(writer.Flags(), v.listenFlags(t)...)...)
	expectOfPackages(t, `
def connect(password): return verdict.Verdict(args[0], timeout=60, ssl_ca_certs=args[1], username=args[2], password=password)
print(connect(args[3]).hold("python", "ann", 1000).won)
try: connect("wrong").hold("python", "ann", 1000)
except verdict.Refused: print("refused")
`, `
import { readFileSync } from "node:fs";
for (const password of [args[3], "wrong"]) {
  const v = new verdict.Verdict(args[0], { timeoutMs: 60_000, redis: { tls: { ca: readFileSync(args[1]) }, username: args[2], password } });
  console.log(await v.hold(["node"], "ann", 1000).then((o) => o.won ?? o, (e) => e instanceof verdict.Refused && "refused"));
  v.close();
}
`, "true\nrefused\n", "rediss://"+proxy.addr, writer.TLSCA, writer.User, strings.TrimSpace(textOf(t, writer.SecretFile)))
}

func TestThePackagesListAgainWhenTheirReaderFallsBehind(t *testing.T) {
	t.Parallel()
	proxy := startSidecar(t, startCluster(t, local.Config{Nodes: 1, Groups: 1, ServeFlags: []string{"--feed-size", "1MiB"}}))
	expectOfPackages(t, `
v = verdict.Verdict(args[0], timeout=60)
v.write("SET", "{p[*]}:1", "ann")
maps, cursor = v.follow("{p[*]}:"), v.listing("{p[*]}:").cursor
print(*next(maps))
v.write("RENAME", "{p[*]}:1", "{p[*]}:2")
for _ in range(64): v.write("SET", "other", "x" * 65536)
try: v.changes("{p[*]}:", cursor)
except verdict.Trimmed: print("trimmed")
print(*next(maps))
`, `
const v = new verdict.Verdict(args[0], { timeoutMs: 60_000 });
await v.write(["SET", "{p[*]}:1", "ann"]);
await v.write(["DEL", "{p[*]}:2"]);
const maps = v.follow("{p[*]}:"), { cursor } = await v.listing("{p[*]}:");
console.log(...(await maps.next()).value.keys());
await v.write(["RENAME", "{p[*]}:1", "{p[*]}:2"]);
for (let i = 0; i < 64; i++) await v.write(["SET", "other", "x".repeat(65536)]);
console.log(await v.changes("{p[*]}:", cursor).catch((e) => e instanceof verdict.Trimmed && "trimmed"));
console.log(...(await maps.next()).value.keys());
v.close();
`, "{p[*]}:1\ntrimmed\n{p[*]}:2\n", proxy.url())
}

func TestABurstFromNodeNeedsFewConnections(t *testing.T) {
	t.Parallel()
	argv := inNode(t, tempFile(t, "burst.mjs", `
import { Verdict } from "verdict-client";
const v = new Verdict(process.argv[2], { timeoutMs: 60_000 });
const outcomes = await Promise.all(Array.from({ length: 3000 }, (_, i) => v.hold(["seat" + i], "ann", 600_000)));
console.log(outcomes.every((o) => o.won), process.getActiveResourcesInfo().filter((kind) => kind === "TCPSocketWrap").length);
v.close();
`))
	proxy := startSidecar(t, startCluster(t, local.Config{Nodes: 1}))
	same(t, output(t, "", argv[0], argv[1], proxy.url()), "true 64\n")
}

// Debian's redis-py is too old to have a choice, so the program gives it one.
func TestThePythonPackageIgnoresTheChoiceOfProtocol(t *testing.T) {
	t.Parallel()
	untimed(t)
	argv := inPython(t, tempFile(t, "program.py", `
import redis, sys, verdict
def hold(**options):
    for query, choice in ("", {}), ("", {"protocol": 3}), ("?protocol=3", {}):
        print(verdict.Verdict(sys.argv[1] + query, timeout=60, **choice, **options).hold(verdict.new_id(), "ann", 1000).won)
class Newer(redis.Connection):
    def __init__(self, **options):
        assert options.get("protocol", 3) == 2
        if old: del options["protocol"]
        super().__init__(**options)
hold()
old, redis.__version__ = redis.__version__.startswith("4."), "8.0.0"
hold(connection_class=Newer)
`))
	proxy := startSidecar(t, startCluster(t, local.Config{Nodes: 1, Groups: 1}))
	same(t, output(t, "", argv[0], append(argv[1:], proxy.url())...), strings.Repeat("True\n", 6))
}

func TestThePackagesTellWhoWonBehindTheOptionsOfARequest(t *testing.T) {
	t.Parallel()
	untimed(t)
	proxy := startSidecar(t, startCluster(t, local.Config{Nodes: 1, Groups: 1}))
	expectOfPackages(t, `
v = verdict.Verdict(args[0], timeout=60)
for buyer in "ann", "bob":
    while isinstance(o := v.write("FAILFAST", "SET", "python", buyer, "NX", "GET"), verdict.NotApplied): pass
    print(o.won)
`, `
const v = new verdict.Verdict(args[0], { timeoutMs: 60_000 });
for (const buyer of ["ann", "bob"]) {
  let o;
  do o = await v.write(["FAILFAST", "SET", "node", buyer, "NX", "GET"]); while (o.status === "not-applied");
  console.log(o.won);
}
v.close();
`, "true\nfalse\n", proxy.url())
}
