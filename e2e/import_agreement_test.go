package e2e

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/network/certs"
	"github.com/tallyhoe/verdict/internal/server/redisimport"
)

// An importRig is an empty Verdict, and an empty server to import from.
type importRig struct {
	t              *testing.T
	program        string
	url, node      string
	source, target *conn
}

// An import needs one of these flags.
const hasRoom, longAgo = "--redis-has-room", "--last-write=2020-01-01T00:00:00Z"

// withEachRedis runs a test against Redis and against Valkey.
func withEachRedis(t *testing.T, test func(*testing.T, importRig)) {
	untimed(t)
	for _, program := range []string{"redis-server", "valkey-server"} {
		t.Run(program, func(t *testing.T) {
			t.Parallel()
			needProgram(t, program, program)
			addr := startLikeRedis(t, program)
			node := startCluster(t, local.Config{Nodes: 1}).Addrs()[0]
			test(t, importRig{t, program, "redis://" + addr, node, dial(t, addr), dial(t, node)})
		})
	}
}

func (r importRig) imports(phrase string, args ...string) {
	r.t.Helper()
	if out, said, err := pipeThrough(r.t, nil, append([]string{"import", "--addr", r.node, hasRoom, longAgo}, args...)...); err != nil || !strings.Contains(string(out)+said, phrase) {
		r.t.Fatalf("import %v ended with %v, and should say %q: %s%s", args, err, phrase, out, said)
	}
}

func (r importRig) fails(phrase string, args ...string) {
	r.t.Helper()
	exitsWith(r.t, phrase, append([]string{"import", "--addr", r.node, hasRoom, longAgo}, args...)...)
}

// importDuring runs an import in this process, and calls step at each page with its progress.
func (r importRig) importDuring(step func(progress string)) (redisimport.Counts, error) {
	from, err := redisimport.Open(bounded(r.t), redisimport.Address{URL: r.url, DB: redisimport.AnyDB})
	must(r.t, err)
	defer from.Close()
	to, err := client.Dial(bounded(r.t), []string{r.node}, client.Options{Patient: true})
	must(r.t, err)
	defer to.Close()
	m := redisimport.Import{From: from, To: to, Replace: true, Surplus: redisimport.ReportSurplus, Progress: step, Found: func(f redisimport.Finding) { r.t.Log(f) }}
	err = m.Run(bounded(r.t))
	return m.Counts, err
}

func TestAnImportLeavesOutNoDatabaseUnasked(t *testing.T) {
	t.Parallel()
	withEachRedis(t, func(t *testing.T, r importRig) {
		r.source.expect("OK", "SET", "config", "x")
		r.source.expect("OK", "SELECT", 1)
		r.source.expect("OK", "MSET", "seat1", "sold", "seat2", "sold")
		r.fails("db0 has 1, db1 has 2", r.url)
		r.fails("name the one to import with --db", r.url+"/")
		r.fails("give only one", r.url+"/0", "--db", "1")
		same(t, r.target.served("DBSIZE"), int64(0))
		r.imports("db0 has 1 keys, which are left out", r.url+"/1")
		r.imports("0 keys copied, 2 there already", r.url, "--db", "1")
		same(t, r.target.served("GET", "seat2"), "sold")
	})
}

func TestAnImportAfterARehearsalSucceedsOnlyOnceTheStoresAgree(t *testing.T) {
	t.Parallel()
	withEachRedis(t, func(t *testing.T, r importRig) {
		for _, key := range []string{"sold", "confirmed", "extended", "same hold", "released"} {
			r.source.expect("OK", "SET", key, "ann", "EX", 3600)
		}
		r.source.expect("OK", "MSET", "refunded", "bob", "same", "bob")
		r.imports("7 keys copied", r.url)

		r.source.expect("OK", "SET", "sold", "cat", "KEEPTTL")
		r.source.expect(1, "PERSIST", "confirmed")
		r.source.expect(1, "EXPIRE", "extended", 7200)
		r.source.expect(2, "DEL", "released", "refunded")
		for _, line := range []string{
			`differs: "sold": Verdict has another value`,
			`differs: "confirmed": Verdict has another time to live`,
			`surplus: "released"`,
			"0 keys copied, 5 there already, 0 not copied; 3 differ, 2 surplus, 0 deleted",
		} {
			r.fails(line, r.url)
		}
		r.fails(`{"key":"refunded","problem":"surplus",`, r.url, "--json")
		r.fails("3 keys differ", r.url, "--surplus", "keep")
		r.fails("0 differ, 2 surplus", r.url, "--replace")
		r.imports("0 differ, 0 surplus, 0 deleted", r.url, "--surplus", "keep")
		same(t, r.target.served("GET", "refunded"), "bob")
		r.imports("0 differ, 0 surplus, 2 deleted", r.url, "--surplus", "delete")
		same(t, r.target.served("DBSIZE"), int64(5))
		same(t, r.target.served("GET", "sold"), "cat")
		same(t, r.target.served("TTL", "confirmed"), int64(-1))
	})
}

// The last write comes when both comparisons have passed its key, and a save hides it from the count of unsaved changes.
func TestAnImportFailsIfRedisTakesAWriteAtAnyStep(t *testing.T) {
	t.Parallel()
	withEachRedis(t, func(t *testing.T, r importRig) {
		r.source.expect("OK", "SET", "seat", "free")
		for _, step := range []string{"keys copied", "of Redis compared", "of Verdict compared"} {
			_, err := r.importDuring(func(progress string) {
				if strings.Contains(progress, step) {
					r.source.expect(nil, "EVAL", "redis.call('APPEND', 'seat', 'x')", 0)
					r.source.expect("OK", "SAVE")
				}
			})
			if !strings.Contains(fmt.Sprint(err), "has taken writes meanwhile (APPEND)") {
				t.Errorf("with a write at %q, it ended with %v", step, err)
			}
		}
	})
}

func TestAnImportFailsIfVerdictLosesAKeyMeanwhile(t *testing.T) {
	t.Parallel()
	withEachRedis(t, func(t *testing.T, r importRig) {
		r.source.expect("OK", "SET", "seat", "sold")
		n, err := r.importDuring(func(string) { r.target.served("DEL", "seat") })
		if err == nil || n.Differ != 1 {
			t.Errorf("it ended with %+v, %v", n, err)
		}
	})
}

// Keys expire at every step: each waits until some more have gone.
func TestExpiryReadersAndSavesDoNotFailAnImport(t *testing.T) {
	t.Parallel()
	withEachRedis(t, func(t *testing.T, r importRig) {
		r.source.expect(nil, "EVAL", "for i = 1, 3000 do redis.call('SET', 'hold' .. i, 'ann', 'PX', i) redis.call('SET', 'seat' .. i, 'sold') end", 0)
		n, err := r.importDuring(func(string) {
			before := r.source.do("DBSIZE")
			r.source.expect("sold", "EVAL", "return redis.call('GET', 'seat1')", 0)
			r.source.expect("OK", "SAVE")
			eventually(t, "holds expire", func() bool {
				r.source.do("KEYS", "hold*")
				return before == int64(3000) || r.source.do("DBSIZE") != before
			})
		})
		if err != nil || n.Copied < 3000 {
			t.Errorf("it ended with %+v, %v", n, err)
		}
	})
}

func TestAnImportNamesWhatKeepsItOutOfRedis(t *testing.T) {
	t.Parallel()
	withEachRedis(t, func(t *testing.T, r importRig) {
		dir, other := t.TempDir(), t.TempDir()
		must(t, certs.Issue(dir, "r", nil, certs.Year))
		must(t, certs.Issue(other, "r", nil, certs.Year))
		ca, _ := certs.Paths(dir, certs.Authority)
		cert, key := certs.Paths(dir, "r")
		otherCert, otherKey := certs.Paths(other, "r")
		addrs, claim, err := local.ClaimPorts()
		must(t, err)
		defer claim.Close()
		_, port, _ := net.SplitHostPort(addrs[0])
		r.source.expect("OK", "SET", "seat", "sold")
		r.source.expect("OK", "CONFIG", "SET", "tls-cert-file", cert, "tls-key-file", key, "tls-ca-cert-file", ca, "tls-port", port, "requirepass", "open sesame")
		plain := strings.TrimPrefix(r.url, "redis://")
		host, _, _ := net.SplitHostPort(plain)
		secured := net.JoinHostPort(host, port)
		saved := func(text string) string {
			file := filepath.Join(t.TempDir(), "password")
			must(t, os.WriteFile(file, []byte(text), 0o600))
			return "--redis-password-file=" + file
		}

		r.fails("give its password", r.url)
		r.fails("check the user and the password", r.url, saved("open barley"))
		r.fails("on one line", r.url, saved(" \n"))
		r.fails("on one line", r.url, saved("default\nopen sesame\n"))
		r.fails("begin the URL with rediss://", "redis://"+secured)
		r.fails("begin the URL with redis://", "rediss://"+plain+"?dial_timeout=2s")
		r.fails("need a URL that begins with rediss://", r.url, "--redis-tls-ca", ca)
		url := "rediss://" + secured
		r.fails("give its authority with --redis-tls-ca", url)
		r.fails("give --redis-tls-cert", url, "--redis-tls-ca", ca)
		r.fails("has the authority of --redis-tls-cert", url, "--redis-tls-ca", ca, "--redis-tls-cert", otherCert, "--redis-tls-key", otherKey)
		for _, text := range []string{"open sesame", "\ufeff open sesame \t\r\n\r\n"} {
			r.imports("1 keys copied", url, "--replace", "--redis-tls-ca", ca, "--redis-tls-cert", cert, "--redis-tls-key", key, saved(text))
		}
		r.source.expect("OK", "ACL", "SETUSER", "default", "-scan")
		r.fails("refuses a command that the import needs", r.url, saved("open sesame"))
	})
}
