package e2e

import (
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/chaos"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/network/auth"
	"github.com/tallyhoe/verdict/internal/network/certs"
)

func TestAProxyLendsNeitherItsSecretNorANodesCertificate(t *testing.T) {
	t.Parallel()
	v := startVault(t)
	login := v.Access(auth.Writer)
	proxy := slices.Concat([]string{"proxy", "--addr", v.node.Addr, "--listen", newLoneNode(t).addr}, login.Flags())
	exitsWith(t, "every account on this machine", proxy...)
	cert, key := certs.Paths(v.keysDir(), "node")
	exitsWith(t, "could pass for a node", slices.Concat(proxy, v.listenFlags(t), []string{"--listen-cert", cert, "--listen-key", key})...)
}

func TestACommandActsOnlyOnTheClusterThatIsNamed(t *testing.T) {
	t.Parallel()
	ours, other := operate(t, local.Config{Nodes: 1}), operate(t, local.Config{Nodes: 1})
	for _, args := range [][]string{{"set", "seat", "ann"}, {"pause"}} {
		run := func(addrs ...string) ([]byte, error) {
			cmd := exec.CommandContext(bounded(t), binary(t), append(args, "--timeout", "1m", "--addr", strings.Join(addrs, ","))...)
			cmd.Env = append(os.Environ(), "VERDICT_CLUSTER="+ours.Name())
			return cmd.CombinedOutput()
		}
		if out, err := run(other.Addrs()...); err == nil || !strings.Contains(string(out), "another cluster") {
			t.Errorf("%v at another cluster: %v: %s", args, err, out)
		}
		if out, err := run(other.Addrs()[0], ours.Addrs()[0]); err != nil {
			t.Errorf("%v: %v: %s", args, err, out)
		}
	}
	same(t, []any{ours.status().Paused, dial(t, ours.Addrs()[0]).served("GET", "seat")}, "[true ann]")
	same(t, []any{other.status().Paused, dial(t, other.Addrs()[0]).served("GET", "seat")}, "[false <nil>]")
}

func TestNoClusterIsFoundedWithATimeoutThatItsLinksCannotKeep(t *testing.T) {
	t.Parallel()
	backup := filepath.Join(t.TempDir(), "backup")
	operate(t, local.Config{Nodes: 1, Groups: 1}).run("backup", backup)
	network := chaos.NewNetwork()
	t.Cleanup(network.Close)
	var peers []string
	var addr string
	for _, name := range []string{"a", "b"} {
		n := newLoneNode(t)
		relay, err := network.Relay(name, n.peer, func(net.Conn) (string, []byte, error) { return "any", nil, nil })
		must(t, err)
		network.Delay(chaos.Link{From: "any", To: name}, 60*time.Millisecond)
		n.start(t, "--name", name, "--advertise-peer", relay)
		peers, addr = append(peers, relay), n.addr
	}
	flags := []string{"--addr", addr, "--nodes", strings.Join(peers, ","), "--groups", "1"}
	exitsWith(t, "election-timeout must be at least", append([]string{"init"}, flags...)...)
	exitsWith(t, "election-timeout must be at least", append([]string{"restore", backup, "--beside-old"}, flags...)...)
	mustRun(t, append([]string{"init", "--election-timeout", "10s"}, flags...)...)
}

// Browsers send Sec-Fetch-Site only to addresses that they take for secure.
func TestABrowserThatNamesNoSiteGetsNoProfile(t *testing.T) {
	t.Parallel()
	node := startCluster(t, local.Config{Nodes: 1, Groups: 1}).Nodes()[0]
	for _, c := range []struct {
		path, referer, accept string
		want                  int
	}{
		{"/debug/pprof/heap", "", "text/html", http.StatusForbidden},
		{"/overview", "http://site.example/", "image/png", http.StatusForbidden},
		{"/", "http://site.example/", "text/html", http.StatusOK},
		{"/overview", node.URL("/"), "*/*", http.StatusOK},
	} {
		req, err := http.NewRequest(http.MethodGet, node.URL(c.path), nil)
		must(t, err)
		req.Header, req.Close = http.Header{"User-Agent": {"Mozilla/5.0"}, "Referer": {c.referer}, "Accept": {c.accept}}, true
		res, err := http.DefaultClient.Do(req)
		must(t, err)
		res.Body.Close()
		if res.StatusCode != c.want {
			t.Errorf("%+v: status %d", c, res.StatusCode)
		}
	}
}
