package e2e

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/redis/rueidis"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/refusal"
	"github.com/tallyhoe/verdict/internal/network/auth"
	"github.com/tallyhoe/verdict/internal/network/certs"
)

// A sidecar is a process of verdict proxy.
type sidecar struct {
	*exec.Cmd
	t           *testing.T
	addr, admin string
}

// newSidecar returns a proxy that has its ports, and is not started yet.
func newSidecar(t *testing.T) *sidecar {
	ports, claim, err := local.ClaimPorts()
	must(t, err)
	t.Cleanup(func() { claim.Close() })
	return &sidecar{t: t, addr: ports[0], admin: ports[1]}
}

// start gives the proxy a timeout that no starved machine reaches, unless flags name another.
func (p *sidecar) start(nodes []string, flags ...string) {
	dir := p.t.TempDir()
	log, err := os.Create(filepath.Join(dir, "proxy.log"))
	must(p.t, err)
	defer log.Close()
	args := []string{"proxy", "--addr", strings.Join(nodes, ","), "--listen", p.addr, "--admin", p.admin, "--timeout", "1m"}
	cmd := exec.CommandContext(p.t.Context(), binary(p.t), append(args, flags...)...)
	cmd.Stderr, cmd.Env = log, append(os.Environ(), "GORACE=atexit_sleep_ms=0")
	must(p.t, cmd.Start())
	p.Cmd = cmd
	p.t.Cleanup(func() {
		cmd.Wait()
		reviewLogs(p.t, dir)
	})
}

func startSidecar(t *testing.T, c *local.Cluster, flags ...string) *sidecar {
	p := newSidecar(t)
	p.start(c.Addrs(), flags...)
	p.awaitPage("/readyz", "ok\n")
	return p
}

func (p *sidecar) page(path string) string {
	reply, err := http.Get("http://" + p.admin + path)
	if err != nil {
		return err.Error()
	}
	defer reply.Body.Close()
	text, _ := io.ReadAll(reply.Body)
	return string(text)
}

func (p *sidecar) awaitPage(path, text string) {
	p.t.Helper()
	eventually(p.t, fmt.Sprintf("the proxy's %s says %q", path, text), func() bool { return strings.Contains(p.page(path), text) })
}

func TestProxyServesStockClients(t *testing.T) {
	t.Parallel()
	untimed(t)
	addr := startSidecar(t, startCluster(t, withoutElections)).addr
	for name, client := range map[string]stockClient{
		"redis-cli": redisCLI, "redis-benchmark": redisBenchmark, "go-redis": goRedis, "rueidis": rueidisClient,
		"ioredis": nodeScript("ioredis"), "node-redis": nodeScript("node-redis"), "redis-py": redisPy,
	} {
		t.Run(name, func(t *testing.T) { client(t, addr, false) })
	}
	detecting, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: []string{addr}, DisableCache: true})
	must(t, err)
	defer detecting.Close()
	same(t, detecting.Mode(), rueidis.ClientModeStandalone)
}

func TestProxyRepliesAsANodeDoes(t *testing.T) {
	t.Parallel()
	untimed(t)
	compareProxyWithNode(t, rand.Uint64())
}

// A stall that the commands themselves cause would be in every run.
func TestProxyRepliesAsANodeDoesWithoutAReset(t *testing.T) {
	mark.Large(t)
	seed := rand.Uint64()
	for range 3 {
		if compareProxyWithNode(t, seed) == 0 {
			return
		}
	}
	t.Errorf("with seed %d, a server stood still in each run", seed)
}

// compareProxyWithNode returns how often the servers had to be reset.
func compareProxyWithNode(t *testing.T, seed uint64) (resets int) {
	rnd := rand.New(rand.NewPCG(seed, 0))
	node := dial(t, startCluster(t, local.Config{Nodes: 1}).Addrs()[0])
	proxy := dial(t, startSidecar(t, startCluster(t, local.Config{Nodes: 1})).addr)
	// If the machine stands still, one server may refuse what the other executes. The replies
	// before that are still compared. Both are then reset, and sent the same again.
	reset := func(c *conn) {
		c.do("UNWATCH")
		for _, key := range scanKeys(c, "*") {
			c.commit(newID(), "DEL", key)
		}
	}
	compare := func(commands ...[]any) {
		eventually(t, "neither server stands still", func() bool {
			want, nodeStood := repliesOrStall(node, commands)
			got, proxyStood := repliesOrStall(proxy, commands)
			stood := nodeStood || proxyStood
			for i := range commands {
				if stood && (isUnserved(got[i].Value) || isUnserved(want[i].Value)) {
					resets++
					reset(node)
					reset(proxy)
					return false
				}
				if !reflect.DeepEqual(got[i], want[i]) {
					t.Fatalf("seed %d, command %d, %.50q: got %.99v, want %.99v", seed, i, commands[i], got[i], want[i])
				}
			}
			return true
		})
	}
	for _, protocol := range []int{2, 3} {
		node.do("HELLO", protocol)
		proxy.do("HELLO", protocol)
		for range 30 {
			commands := randomTransaction(rnd)
			for range 60 {
				commands = append(commands, randomCommand(rnd))
			}
			compare(commands...)
		}
	}
	same(t, scanKeys(proxy, "*"), scanKeys(node, "*"))

	// These answers are larger than the room that either server first gives them.
	large := strings.Repeat("x", 1<<20-1)
	get, grow := []any{"GET", "{l}0"}, []any{"APPEND", "{l}0", "y"}
	for _, c := range []*conn{node, proxy} {
		eventually(t, "the largest plain write is in time", func() bool {
			same(t, c.served("EXISTS", "{l}0"), 0)
			sent := time.Now()
			reply := c.do("MSET", "{l}0", large, "{l}1", large, "{l}2", large, "{l}3", large[100:])
			if reply != "OK" && !refusedAsLate(reply, sent) {
				t.Fatalf("after %v, it got %v", time.Since(sent), reply)
			}
			return reply == "OK"
		})
	}
	reset = func(c *conn) { c.store("{l}0", large) }
	compare(get, []any{"STRLEN", "{l}1"}, get, grow, get, grow, []any{"MGET", "{l}0", "{l}1", "{l}2", "{l}3", "{l}0"})
	compare([]any{"MULTI"}, get, []any{"DEL", "{l}0"}, get, []any{"EXEC"})
	return resets
}

func isUnserved(reply any) bool {
	return refusalOf(reply).Passing() || refusalOf(reply).Effect == refusal.Done
}

// refusedAsLate reports whether reply refuses a plain write whose lease can have ended, as that of a large one does on a busy machine.
func refusedAsLate(reply any, sent time.Time) bool {
	return isLate(reply) && time.Since(sent) >= lease.Bound
}

// repliesOrStall is typedReplies, and also reports whether a write or a read was refused after it had waited for all its time.
func repliesOrStall(c *conn, commands [][]any) (replies []typedReply, stalled bool) {
	const readTime = 350 * time.Millisecond
	sent := time.Now()
	replies = typedReplies(c, commands)
	return replies, slices.ContainsFunc(replies, func(r typedReply) bool {
		return refusedAsLate(r.Value, sent) || isError(r.Value, "REFUSED") && time.Since(sent) >= readTime
	})
}

// repliesInTime is typedReplies, but sends all the commands again if one is refused as late.
func repliesInTime(c *conn, commands [][]any) (replies []typedReply) {
	c.t.Helper()
	eventually(c.t, "no plain write is late", func() bool {
		sent := time.Now()
		replies = typedReplies(c, commands)
		return !slices.ContainsFunc(replies, func(r typedReply) bool { return refusedAsLate(r.Value, sent) })
	})
	return replies
}

// expectInTime is expect for a plain write, which is sent again if it is refused as late.
func (c *conn) expectInTime(want any, args ...any) {
	c.t.Helper()
	if got := repliesInTime(c, [][]any{args})[0].Value; fmt.Sprint(got) != fmt.Sprint(want) {
		c.t.Fatalf("%.20v: got %.99v, want %.99v", args, got, want)
	}
}

func isLate(reply any) bool {
	return reply == errorReply("NOTAPPLIED late") || isError(reply, "NOTREADY")
}

func TestProxySplitsReadsOverSlots(t *testing.T) {
	t.Parallel()
	untimed(t)
	c := dial(t, startSidecar(t, startCluster(t, local.Config{Nodes: 1})).addr)
	large := strings.Repeat("x", 1<<20)
	replies := repliesInTime(c, [][]any{
		{"SET", "a", 1}, {"SET", "b", 2}, {"MGET", "a", "none", "b", "a", "{a}x"}, {"EXISTS", "a", "b", "none", "a"},
		{"SET", "a", large}, {"DEL", "b"}, {"MGET", "a", "b", "a", "a", "a", "a"},
	})
	same(t, []any{replies[2].Value, replies[3].Value}, "[[1 <nil> 2 1 <nil>] 3]")
	if !reflect.DeepEqual(replies[6].Value, []any{large, nil, large, large, large, large}) {
		t.Errorf("a large MGET gave %.20v", replies[6].Value)
	}
	c.expectError("CROSSSLOT", "MSET", "a", 3, "b", 4)
	c.expectError("CROSSSLOT", "DEL", "a", "b")
	c.expectError("ERR", "MGET", "a", "b", large[:2000])
	c.expect(1, "EXISTS", "a", "b")
}

func TestProxyKeepsAPipelinesOrderThroughFailovers(t *testing.T) {
	t.Parallel()
	same(t, slices.Min(pipelineAtProxy(t)), 0)
}

// pipelineAtProxy returns how many writes each of its failovers has made late.
func pipelineAtProxy(t *testing.T) []int {
	c := startCluster(t, local.Config{Groups: 1, ElectionTimeout: time.Second})
	proxy := startSidecar(t, c)
	var late []int
	for round, readEvery := range []int{2, 500, 500, 2} {
		leader, _ := roles(t, c, orderedKey)
		p := startPipeline(t, dial(t, proxy.addr), readEvery)
		p.progress()
		leader.Pause()
		if round%2 == 0 {
			leader.Kill()
		}
		p.progress()
		leader.Resume()
		if round%2 == 0 {
			must(t, leader.Start())
		}
		p.progress()
		p.stop()
		same(t, p.refused, 0)
		must(t, c.WaitReady(bounded(t)))
		late = append(late, p.late)
	}
	return late
}

func TestTwoProxiesShareAnID(t *testing.T) {
	t.Parallel()
	c := startCluster(t, local.Config{Groups: 1, ElectionTimeout: 2 * time.Second, ServeFlags: withoutSuspicion})
	first, second := dial(t, startSidecar(t, c).addr), dial(t, startSidecar(t, c).addr)
	hasty := dial(t, startSidecar(t, c, "--timeout", "1s").addr)
	var id outcome.ID
	var verdict any
	for sum := 1; sum <= 20; sum++ {
		id = newID()
		first.send("REQ", id, "INCR", "n")
		must(t, first.flush())
		verdict = second.do("REQ", id, "INCR", "n")
		same(t, resultOf(verdict), sum)
		other, err := first.receive()
		must(t, err)
		same(t, other, verdict)
	}
	term := verdict.([]any)[2].(int64)
	second.expect([]any{verdict, "[open]"}, "FATE", "n", "TERM", term, id, newID())
	second.expect(verdict, "CANCEL", "n", id)
	second.expectError("IDREUSED", "REQ", id, "DECR", "n")
	same(t, resultOf(first.do("REQ", newID(), "FAILFAST", "TERM", term, "INCR", "n")), 21)
	same(t, verdictOf(first.do("REQ", newID(), "FAILFAST", "TERM", term+9, "INCR", "n")), "not-applied")
	void := newID()
	first.expect("[not-applied cancelled 0]", "CANCEL", "n", void)
	second.expect("[not-applied cancelled 0]", "REQ", void, "INCR", "n")

	// This proxy can send nothing. That proves not-applied only for an ID that nobody else can have sent.
	local.Kill(c.Nodes()...)
	hasty.expectError("REFUSED", "GET", "n")
	again := []any{"REQ", id, "INCR", "n"}
	replies := typedReplies(hasty, [][]any{again, {"INCR", "n"}, again, {"REQ", newID(), "FAILFAST", "INCR", "n"}})
	same(t, replies, "[{* [unknown cut-off]} {- NOTAPPLIED late} {* [unknown cut-off]} {* [not-applied no-leader 0]}]")
}

func TestProxyStartsBeforeItsClusterAndStopsGracefully(t *testing.T) {
	t.Parallel()
	c := startCluster(t, local.Config{Nodes: 1})
	node, p := c.Nodes()[0], newSidecar(t)
	node.Kill()
	path := filepath.Join(binDir, newID().String()[24:]) // a socket's path must be short
	p.addr = "unix:" + path
	p.start(c.Addrs())
	p.awaitPage("/readyz", "cannot reach a node")
	must(t, p.Process.Kill()) // which leaves the socket's file behind
	p.Wait()
	p.start(c.Addrs())
	p.awaitPage("/healthz", "ok\n")
	sock, err := net.Dial("unix", path)
	must(t, err)
	defer sock.Close()
	client := &conn{sock, t, bufio.NewReader(sock), bufio.NewWriter(sock)}
	if reply := fmt.Sprint(client.do("INCR", "n")); !strings.Contains(reply, "NOTREADY this proxy has not reached the cluster") {
		t.Errorf("before the cluster is up, the proxy says %q", reply)
	}
	must(t, node.Start())
	p.awaitPage("/readyz", "ok\n")

	go func() {
		for ; client.flush() == nil; client.send("INCR", "n") {
		}
	}()
	answered, refused := 0, false
	for reply, err := client.receive(); err == nil; reply, err = client.receive() {
		if refused = refused || answered >= 1000 && isError(reply, "NOTREADY"); refused {
			same(t, isError(reply, "NOTREADY"), true)
			continue
		}
		answered++
		same(t, reply, answered)
		if answered == 1000 {
			must(t, p.Process.Signal(syscall.SIGTERM))
		}
	}
	sock.Close()
	must(t, p.Wait())
	dial(t, node.Addr).expect(answered, "GET", "n")
}

// listenFlags gives a proxy the users of a node, and an ordinary server's certificate from the cluster's authority.
func (v vault) listenFlags(t testing.TB) []string {
	caPath, keyPath := certs.Paths(v.keysDir(), certs.Authority)
	ca, err := tls.LoadX509KeyPair(caPath, keyPath)
	must(t, err)
	dir := t.TempDir()
	must(t, certs.Issue(dir, "proxy", nil, certs.Year))
	certPath, keyPath := certs.Paths(dir, "proxy")
	own, err := tls.LoadX509KeyPair(certPath, keyPath)
	must(t, err)
	c := own.Leaf
	c.RawSubject, c.Subject.OrganizationalUnit, c.ExtKeyUsage = nil, nil, []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
	der, err := x509.CreateCertificate(nil, c, ca.Leaf, c.PublicKey, ca.PrivateKey)
	must(t, err)
	must(t, os.WriteFile(certPath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), 0o600))
	return []string{"--listen-ca", caPath, "--listen-cert", certPath, "--listen-key", keyPath, "--users", filepath.Join(v.keysDir(), "users")}
}

func TestProxyHasTLSAndUsersOnBothSides(t *testing.T) {
	t.Parallel()
	untimed(t)
	v := startVault(t)
	through := func(proxysRole auth.Role) vault {
		p, front := newSidecar(t), v
		p.start(v.Addrs(), append(v.Access(proxysRole).Flags(), v.listenFlags(t)...)...)
		web := http.Client{Transport: &http.Transport{TLSClientConfig: v.trust, DisableKeepAlives: true}}
		eventually(t, "the proxy is ready", func() bool {
			reply, err := web.Head("https://" + p.admin + "/readyz")
			return err == nil && reply.StatusCode == http.StatusOK
		})
		reply, err := web.Head("https://" + p.admin + "/metrics")
		must(t, err)
		same(t, reply.StatusCode, http.StatusUnauthorized)
		front.node = &local.Node{Addr: p.addr}
		return front
	}
	front := through(auth.Writer)
	front.dial(t, auth.Guest).expectError("NOAUTH", "GET", "seat")
	front.dial(t, auth.Reader).expectError("NOPERM", "SET", "seat", "bob")
	front.dial(t, auth.Writer).expect("OK", "SET", "seat", "ann")
	front.dial(t, auth.Admin).expectError("ERR", "VERDICT", "status")

	limited := through(auth.Reader).dial(t, auth.Writer)
	for _, reply := range typedReplies(limited, [][]any{{"DEL", "seat"}, {"REQ", newID(), "DEL", "seat"}}) {
		same(t, isError(reply.Value, "NOPERM"), true)
	}
	limited.expect("ann", "GET", "seat")

	said, _ := exec.CommandContext(bounded(t), binary(t), "proxy", "--addr", v.node.Addr, "--listen", "0.0.0.0:0").CombinedOutput()
	expectText(t, said, "is open to the network")
}

// A read whose answer is larger than its connection expects is made again, and no later write may come between.
func TestAtAProxyALargeReadDoesNotSeeTheWriteAfterIt(t *testing.T) {
	t.Parallel()
	untimed(t)
	addr := startSidecar(t, startCluster(t, local.Config{Nodes: 1})).addr
	large := strings.Repeat("x", 8000)
	dial(t, addr).expect("OK", "SET", "{k}large", large)
	small := []any{"GET", "{k}small"}
	replies := typedReplies(dial(t, addr), [][]any{small, {"INCR", "{k}small"}, {"GET", "{k}large"}, small, {"DEL", "{k}large", "{k}small"}, small})
	for i, want := range []any{nil, int64(1), large, "1", int64(2), nil} {
		if replies[i].Value != want {
			t.Errorf("reply %d is %.20s, want %.20s", i, fmt.Sprint(replies[i].Value), fmt.Sprint(want))
		}
	}
}

// A restored group takes only IDs that are dated a minute ahead.
func TestAProxyServesPlainWritesRightAfterARestore(t *testing.T) {
	t.Parallel()
	old, path := operate(t, local.Config{Nodes: 1}), filepath.Join(t.TempDir(), "sale.backup")
	dial(t, old.Addrs()[0]).expect(1, "INCR", "sold")
	old.run("backup", path)
	old.Close()
	c := dial(t, startSidecar(t, startCluster(t, local.Config{Backup: path})).addr)
	c.expect(2, "INCR", "sold")
	same(t, typedReplies(c, [][]any{{"INCR", "sold"}, {"GET", "sold"}, {"INCR", "sold"}, {"INCR", "other"}}), "[{: 3} {$ 3} {: 4} {: 1}]")
}

func TestAProxyReadsItsAuthorityAgain(t *testing.T) {
	t.Parallel()
	v, stranger := startVault(t), startCluster(t, local.Config{Nodes: 1, Secure: true})
	access, p := v.Access(auth.Writer), newSidecar(t)
	access.TLSCA = filepath.Join(t.TempDir(), "ca.pem")
	trust := func(c *local.Cluster) {
		pem, err := os.ReadFile(c.Access(auth.Writer).TLSCA)
		must(t, err)
		must(t, os.WriteFile(access.TLSCA, pem, 0o600))
	}
	trust(stranger)
	p.start(v.Addrs(), append(access.Flags(), "--insecure")...)
	p.awaitPage("/readyz", "certificate")
	trust(v.Cluster)
	p.awaitPage("/readyz", "ok\n")
	dial(t, p.addr).expect("OK", "SET", "seat", "ann")
}

// Values outgrow the room for answers, and batches their limit, at every place in a pipeline.
func TestAProxyKeepsTheOrderOfLargeWritesAndReadsInTurn(t *testing.T) {
	t.Parallel()
	untimed(t)
	seed := rand.Uint64()
	rnd := rand.New(rand.NewPCG(seed, 0))
	addr := startSidecar(t, startCluster(t, local.Config{Groups: 1})).addr
	values := map[any]any{}
	for round, whole := 0, 0; whole < 10**proxyFaults; round++ {
		var commands [][]any
		for i := range 60 {
			key := fmt.Sprint("{k}", rnd.IntN(3))
			if rnd.IntN(2) == 0 {
				commands = append(commands, []any{"GET", key})
				continue
			}
			value := fmt.Sprint(round, " ", i, strings.Repeat("x", rnd.IntN(1<<(5*rnd.IntN(5)))*9/10))
			commands = append(commands, []any{"SET", key, value})
		}
		sent, late := time.Now(), false
		c := dial(t, addr)
		for i, got := range typedReplies(c, commands) {
			switch command := commands[i]; {
			case command[0] == "GET" && got.Value == values[command[1]]:
			case command[0] == "SET" && got.Value == "OK":
				values[command[1]] = command[2]
			case command[0] == "SET" && refusedAsLate(got.Value, sent):
				late = true
			default:
				t.Fatalf("seed %d, round %d, command %d: a %s of a key with %.20v got %.60v", seed, round, i, command[0], values[command[1]], got.Value)
			}
		}
		if !late {
			whole++
		} else if round > 10*(whole+1) {
			t.Fatalf("seed %d: only %d rounds of %d had no late write", seed, whole, round+1)
		}
		c.Close()
	}
}
