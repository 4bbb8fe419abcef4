package e2e

import (
	"crypto/tls"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/network/auth"
	"github.com/tallyhoe/verdict/internal/network/certs"
)

const byteOrderMark = "\ufeff"

func textOf(t testing.TB, path ...string) string {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(path...))
	must(t, err)
	return string(text)
}

// awaitLogged does something, and waits until each node has logged phrase once more.
func awaitLogged(t testing.TB, c *local.Cluster, phrase string, do func()) {
	t.Helper()
	count := func(n *local.Node) int { return strings.Count(textOf(t, n.Data+".log"), phrase) }
	before := map[*local.Node]int{}
	for _, n := range c.Nodes() {
		before[n] = count(n)
	}
	do()
	for n, was := range before {
		eventually(t, n.Name+" logs "+phrase, func() bool { return count(n) > was })
	}
}

func (v vault) keysDir() string { return filepath.Dir(v.Access(auth.Admin).TLSCA) }

// save writes one of the cluster's files as an editor on Windows would.
func (v vault) save(t testing.TB, name, text string) {
	must(t, os.WriteFile(filepath.Join(v.keysDir(), name), []byte(byteOrderMark+strings.ReplaceAll(text, "\n", "\r\n")), 0o600))
}

// probe fetches a page whatever the node's certificate is, as Kubernetes does.
func (v vault) probe(t testing.TB, path string) string {
	web := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}}
	req, err := http.NewRequest(http.MethodGet, v.node.URL(path), nil)
	must(t, err)
	req.SetBasicAuth("admin", v.secrets[auth.Admin])
	res, err := web.Do(req)
	must(t, err)
	defer res.Body.Close()
	text, err := io.ReadAll(res.Body)
	must(t, err)
	return string(text)
}

func TestEveryKeyIsRotatedUnderLoad(t *testing.T) {
	t.Parallel()
	v, next := startVault(t), t.TempDir()
	must(t, certs.Issue(next, "node", nil, certs.Year))
	oldCA, users := textOf(t, v.keysDir(), "ca.crt"), textOf(t, v.keysDir(), "users")
	revoked, idle := v.dial(t, auth.Writer), v.dial(t, auth.Reader)
	cl, err := client.Dial(bounded(t), []string{v.node.Addr}, client.Options{
		TLS: trusting(t, oldCA+textOf(t, next, "ca.crt")), Username: "admin", Password: v.secrets[auth.Admin], Patient: true,
	})
	must(t, err)
	defer cl.Close()

	count(t, cl, func(progress func()) {
		change := func(phrase string, files ...string) {
			awaitLogged(t, v.Cluster, phrase, func() {
				for i := 0; i < len(files); i += 2 {
					v.save(t, files[i], files[i+1])
				}
			})
			progress()
		}
		change("signed by unknown authority", "node.crt", textOf(t, next, "node.crt"), "node.key", textOf(t, next, "node.key"))
		change("line 1: want NAME ROLE", "users", "nonsense\n"+users)
		same(t, strings.Contains(v.probe(t, "/metrics"), "verdict_reload_refused 1"), true)
		v.dial(t, auth.Writer).expect("PONG", "PING")

		// Each node must trust the new authority before any shows a certificate of it.
		must(t, certs.Issue(v.keysDir(), "renewed", nil, certs.Year))
		change("reloaded", "node.crt", textOf(t, v.keysDir(), "renewed.crt"), "node.key", textOf(t, v.keysDir(), "renewed.key"))
		change("reloaded", "ca.crt", oldCA+textOf(t, next, "ca.crt"))
		change("reloaded", "node.crt", textOf(t, next, "node.crt"), "node.key", textOf(t, next, "node.key"))
		change("reloaded", "ca.crt", textOf(t, next, "ca.crt"))
		change("reloaded", "users", regexp.MustCompile(`(?m)^writer .*\n`).ReplaceAllString(users, ""))
	})

	expectHangUp(t, revoked, testTimeout)
	idle.expect("PONG", "PING")
	v.trust = trusting(t, textOf(t, next, "ca.crt"))
	v.dial(t, auth.Guest).expectError("WRONGPASS", "AUTH", "writer", v.secrets[auth.Writer])

	must(t, v.node.Restart())
	eventually(t, "a node that knows only the new keys listens", func() bool {
		sock, err := tls.Dial("tcp", v.node.Admin, v.trust)
		return err == nil && sock.Close() == nil
	})
	eventually(t, "it rejoins", func() bool { return v.probe(t, "/readyz") == "ok\n" })
}

func trusting(t testing.TB, authorities string) *tls.Config {
	path := filepath.Join(t.TempDir(), "ca.crt")
	must(t, os.WriteFile(path, []byte(authorities), 0o600))
	trust, err := certs.Trust(path)
	must(t, err)
	return trust
}

func TestANodeWhoseCertificateHasExpiredIsNotReadyUntilItIsRenewed(t *testing.T) {
	t.Parallel()
	v := startVault(t)
	renew := func(life time.Duration) {
		cert, key := certs.Paths(v.keysDir(), "node")
		must(t, os.Remove(cert))
		must(t, os.Remove(key))
		must(t, certs.Issue(v.keysDir(), "node", nil, life))
	}
	awaitLogged(t, v.Cluster, "expires soon", func() { renew(8 * time.Second) })
	eventually(t, "the node is not ready", func() bool { return strings.Contains(v.probe(t, "/readyz"), "certificate expired") })
	same(t, strings.Contains(v.probe(t, "/metrics"), "verdict_certificate_expiry_seconds -"), true)
	renew(certs.Year)
	must(t, v.WaitReady(bounded(t)))
}

func TestSIGHUPEndsNoNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, local.Config{})
	awaitLogged(t, c, "asked to reload", func() {
		for _, n := range c.Nodes() {
			must(t, syscall.Kill(n.PID(), syscall.SIGHUP))
		}
	})
	must(t, c.WaitReady(bounded(t)))
	same(t, len(c.Running()), len(c.Nodes()))
}
