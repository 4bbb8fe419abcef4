package e2e

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/network/auth"
	"github.com/tallyhoe/verdict/internal/network/certs"
	"github.com/tallyhoe/verdict/internal/network/transport"
)

// A vault is a secure cluster, and the means to get in.
type vault struct {
	*local.Cluster
	node    *local.Node
	trust   *tls.Config
	secrets map[auth.Role]string
}

func startVault(t testing.TB) vault {
	c := startCluster(t, local.Config{Secure: true})
	v := vault{Cluster: c, node: c.Nodes()[0], secrets: map[auth.Role]string{}}
	var err error
	v.trust, err = certs.Trust(c.Access(auth.Admin).TLSCA)
	must(t, err)
	for role := auth.Reader; role <= auth.Admin; role++ {
		v.secrets[role], err = auth.ReadSecret(c.Access(role).SecretFile)
		must(t, err)
	}
	return v
}

func (v vault) dial(t testing.TB, role auth.Role) *conn {
	sock, err := tls.Dial("tcp", v.node.Addr, v.trust)
	must(t, err)
	t.Cleanup(func() { sock.Close() })
	c := &conn{sock, t, bufio.NewReader(sock), bufio.NewWriter(sock)}
	if role != auth.Guest {
		c.expect("OK", "AUTH", role, v.secrets[role])
	}
	return c
}

func (c *conn) expectError(code string, args ...any) {
	c.t.Helper()
	if got := c.do(args...); !isError(got, code) {
		c.t.Errorf("%v: got %v, want %s", args, got, code)
	}
}

// expectHangUp reads until the node closes c.
func expectHangUp(t *testing.T, c net.Conn, within time.Duration) (said []byte) {
	t.Helper()
	c.SetReadDeadline(time.Now().Add(within))
	said, err := io.ReadAll(c)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the connection is still open after %v", within)
	}
	return said
}

func TestEachDoorIsShut(t *testing.T) {
	v := startVault(t)
	for name, test := range map[string]func(*testing.T){
		"to guests": v.testGuests, "by role": v.testRoles, "on HTTP": v.testHTTP, "to false peers": v.testPeers,
		"to idlers": v.testIdlers, "without a false verdict": v.testRefusalIsNoVerdict, "but opens for clients": v.testClients,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t)
		})
	}
}

func (v vault) testGuests(t *testing.T) {
	if reply, _ := dial(t, v.node.Addr).do("GET", "seat").(errorReply); !strings.Contains(string(reply), "only TLS") {
		t.Errorf("without TLS: got %q", reply)
	}
	commands := v.dial(t, auth.Admin).do("COMMAND").([]any)
	for _, info := range commands {
		name, arity := info.([]any)[0], info.([]any)[1].(int64)
		args := []any{name}
		for range max(arity, -arity) - 1 {
			args = append(args, cmp.Or(map[any]string{"client": "id", "cluster": "nodes"}[name], "3"))
		}
		if name != "auth" && name != "quit" {
			v.dial(t, auth.Guest).expectError("NOAUTH", args...)
		}
	}

	guest := v.dial(t, auth.Guest)
	guest.expectError("WRONGPASS", "AUTH", "admin", "")
	guest.expectError("WRONGPASS", "AUTH", "admin", v.secrets[auth.Reader])
	guest.expectError("WRONGPASS", "AUTH", v.secrets[auth.Admin])
	guest.expectError("WRONGPASS", "HELLO", 3, "AUTH", "admin", "guess")
	guest.expectError("NOAUTH", "GET", "seat")

	// Hung up on at once, and not merely when the node's timeout ends.
	for _, input := range []string{strings.Repeat("PING\r\n", 100), "*2\r\n$4\r\nAUTH\r\n$999999\r\n" + strings.Repeat("x", 5000)} {
		guest := v.dial(t, auth.Guest)
		io.WriteString(guest, input)
		if said := expectHangUp(t, guest, auth.GuestTimeout*9/10); bytes.Count(said, []byte("\n")) > 16 {
			t.Errorf("a guest got %d bytes of replies", len(said))
		}
	}
}

func (v vault) testRoles(t *testing.T) {
	reader, writer := v.dial(t, auth.Reader), v.dial(t, auth.Writer)
	writer.expect("OK", "SET", "role", "writer")
	id := client.NewID()
	for _, write := range [][]any{
		{"SET", "role", "x"}, {"DEL", "role"}, {"TXN", "THEN", "DEL", "role"}, {"REQ", id, "DEL", "role"}, {"CANCEL", "role", id},
		{"HOLDBEST", "{role}", "x", 1, "PX", 1000, "1-2"},
		{"CART", "CONFIRM", "x", "{role}1", "seat"}, {"CART", "REFUND", "x"}, {"REQ", id, "CART", "REFUND", "x"}, {"ONCE", id, "CART", "REFUND", "x"},
	} {
		reader.expectError("NOPERM", write...)
	}
	reader.expectError("WRONGPASS", "AUTH", "writer", "guess")
	reader.expectError("NOPERM", "DEL", "role")
	reader.expect("writer", "GET", "role")
	reader.expect(2, "SEATSLEFT", "{role}", "1-2")
	reader.expect("pending", "CART", "WAIT", "x", 0)

	// The refusal of an unknown verb lists them all, so a new one is tested too.
	_, verbs, _ := strings.Cut(string(v.dial(t, auth.Admin).do("VERDICT", "?").(errorReply)), "try one of ")
	if !strings.Contains(verbs, "recover") {
		t.Fatalf("the verbs are %q", verbs)
	}
	for verb := range strings.SplitSeq(verbs, ", ") {
		if verb == "can-stop" {
			reader.expectError("ERR", "VERDICT", verb) // allowed, but it names no node
		} else if verb != "status" && verb != "pending" && verb != "top" && verb != "upgrade-status" {
			writer.expectError("NOPERM", "VERDICT", verb)
		} else if reply, ok := reader.do("VERDICT", verb).(errorReply); ok {
			t.Errorf("%s: %s", verb, reply)
		}
	}
	writer.expectError("ERR", "REQ", id, "VERDICT", "recover")

	// What follows AUTH in one packet is no longer held to a guest's limits.
	eager := v.dial(t, auth.Guest)
	eager.send("HELLO", 3, "AUTH", "writer", v.secrets[auth.Writer])
	eager.send("SET", "large", strings.Repeat("x", 100_000))
	must(t, eager.flush())
	eager.receive()
	if reply, err := eager.receive(); reply != "OK" {
		t.Errorf("got %v, %v", reply, err)
	}
}

func (v vault) testRefusalIsNoVerdict(t *testing.T) {
	id := client.NewID().String()
	_, err := v.Run(bounded(t), "set", "done", "ann", "--id", id)
	must(t, err)
	for _, args := range [][]string{{"cancel", "done", id}, {"set", "done", "ann", "--id", id}, {"set", "done", "ann", "--id", id, "--once"}} {
		out, _ := v.Run(bounded(t), args[0], append(args[1:], v.Access(auth.Reader).Flags()...)...)
		if len(out) == 0 || bytes.Contains(out, []byte("not-applied")) {
			t.Errorf("%v, by a reader, said of a committed write: %q", args, out)
		}
	}
}

func (v vault) testHTTP(t *testing.T) {
	web := http.Client{Transport: &http.Transport{TLSClientConfig: v.trust}}
	defer web.CloseIdleConnections()
	status := func(url string, role auth.Role) int {
		req, err := http.NewRequest(http.MethodGet, url, nil)
		must(t, err)
		req.SetBasicAuth(cmp.Or(role, auth.Admin).String(), v.secrets[role])
		res, err := web.Do(req)
		must(t, err)
		res.Body.Close()
		return res.StatusCode
	}
	for path, least := range map[string]auth.Role{
		"/healthz": auth.Guest, "/": auth.Reader, "/metrics": auth.Reader,
		"/debug/pprof/heap": auth.Admin, "/%64ebug/pprof/heap": auth.Admin, "/x/../debug/pprof/heap": auth.Admin,
	} {
		for role := auth.Guest; role <= auth.Admin; role++ {
			got := status(v.node.URL(path), role)
			if refused := got == http.StatusUnauthorized || got == http.StatusForbidden; refused != (role < least) {
				t.Errorf("%s as %s: status %d", path, role, got)
			}
		}
	}
	if got := status("http://"+v.node.Admin+"/healthz", auth.Admin); got != http.StatusBadRequest {
		t.Errorf("without TLS: status %d", got)
	}
}

func (v vault) testPeers(t *testing.T) {
	as := func(dir string) *tls.Config {
		pair, err := tls.LoadX509KeyPair(certs.Paths(dir, "node"))
		must(t, err)
		// Unasked, Go withholds a certificate whose authority the other end does not list.
		insist := func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &pair, nil }
		return &tls.Config{RootCAs: v.trust.RootCAs, GetClientCertificate: insist}
	}
	foreign := t.TempDir()
	must(t, certs.Issue(foreign, "node", nil, time.Hour))
	for who, cfg := range map[string]*tls.Config{
		"a node": as(filepath.Join(v.Config().Dir, "keys")), "plain TCP": nil, "a client": v.trust, "another cluster's node": as(foreign),
	} {
		var keys func() *tls.Config
		if cfg != nil {
			keys = func() *tls.Config { return cfg }
		}
		caller, err := transport.Listen(transport.Config{Listen: "127.0.0.1:0", TLS: keys})
		must(t, err)
		_, err = caller.Call(bounded(t), v.node.Peer, "describe", nil)
		if caller.Close(); (err == nil) != (who == "a node") {
			t.Errorf("%s got %v", who, err)
		}
	}
}

func (v vault) testIdlers(t *testing.T) {
	heavy(t)
	member := v.dial(t, auth.Reader)
	for _, idler := range []*conn{dial(t, v.node.Addr), dial(t, v.node.Peer), dial(t, v.node.Admin), v.dial(t, auth.Guest)} {
		expectHangUp(t, idler, testTimeout)
	}
	member.expect("PONG", "PING")
}

func (v vault) testClients(t *testing.T) {
	_, err := v.Run(bounded(t), "set", "seat", "ann")
	must(t, err)
	stock := redis.NewClusterClient(&redis.ClusterOptions{Addrs: v.Addrs(), TLSConfig: v.trust, Username: "reader", Password: v.secrets[auth.Reader]})
	defer stock.Close()
	if got, err := stock.Get(bounded(t), "seat").Result(); got != "ann" {
		t.Errorf("go-redis got %q, %v", got, err)
	}

	a := v.Access(auth.Writer)
	get := exec.CommandContext(bounded(t), binary(t), "get", "seat")
	get.Env = []string{"VERDICT_ADDR=" + v.node.Addr, "VERDICT_TLS_CA=" + a.TLSCA, "VERDICT_USER=" + a.User, "VERDICT_SECRET_FILE=" + a.SecretFile}
	if out, err := get.CombinedOutput(); err != nil || !bytes.Contains(out, []byte("ann")) {
		t.Errorf("get: %v: %s", err, out)
	}
	exitsWith(t, "--tls-ca", "get", "seat", "--addr", v.node.Addr)
	exitsWith(t, "NOAUTH", "get", "seat", "--addr", v.node.Addr, "--tls-ca", a.TLSCA)
	exitsWith(t, "needs the admin role", append([]string{"drain", "n1", "--addr", v.node.Addr}, a.Flags()...)...)
}

func TestSecureClusterOutlivesANodeAndItsDisk(t *testing.T) {
	v := startVault(t)
	_, err := v.Run(bounded(t), "set", "seat", "ann")
	must(t, err)
	must(t, v.node.Wipe())
	must(t, v.node.Start())
	must(t, v.node.WaitReady(bounded(t)))
	_, others := roles(t, v.Cluster, "seat")
	v.dial(t, auth.Reader).expect("ann", "GET", "seat")

	dial(t, others[0].Addr) // a handshake that never comes must not hold up a stop
	must(t, others[0].Stop(bounded(t)))
}

// BenchmarkAuthStorm has b.N clients connect to one node at the same moment, and
// retry until they are in. Give it -benchtime 15000x.
func BenchmarkAuthStorm(b *testing.B) {
	v := startVault(b)
	terms := func() (sum uint64) {
		m, err := v.Status(bounded(b))
		must(b, err)
		for _, g := range m.Groups {
			sum += g.Term
		}
		return sum
	}
	o := client.Options{TLS: v.trust, Username: "reader", Password: v.secrets[auth.Reader]}
	before, ctx := terms(), bounded(b)
	var retries atomic.Int64
	var wg sync.WaitGroup
	b.ResetTimer()
	for range b.N {
		wg.Go(func() {
			for ; ctx.Err() == nil; retries.Add(1) {
				attempt, cancel := context.WithTimeout(ctx, 2*time.Second)
				c, err := client.Dial(attempt, []string{v.node.Addr}, o)
				if err == nil {
					c.Close()
					cancel()
					return
				}
				<-attempt.Done()
				cancel()
			}
		})
	}
	wg.Wait()
	must(b, ctx.Err())
	b.ReportMetric(float64(retries.Load()), "retries")
	b.ReportMetric(float64(terms()-before), "elections")
}
