package e2e

import (
	"bytes"
	encoding "encoding/binary"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/network/transport"
)

func mustRun(t *testing.T, args ...string) string {
	t.Helper()
	out, err := exec.CommandContext(bounded(t), binary(t), args...).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %v: %s", args, err, out)
	}
	return string(out)
}

func TestServeRefusesOpenDoors(t *testing.T) {
	n := newLoneNode(t)
	binary(t) // while the sources can be found
	t.Chdir(t.TempDir())
	mustRun(t, "certs", "n1=n1.example")
	mustRun(t, "certs", "--dir", "other", "n1=n1.example")
	mustRun(t, "certs", "--valid-for", "1ns", "old=n1.example")
	mustRun(t, "user", "ops", "admin")
	exitsWith(t, "first remove it", "certs", "n1=n1.example")
	exitsWith(t, "without ports", "certs", "n2=10.0.0.2:7500")
	exitsWith(t, "exists", "user", "ops", "admin")

	secret, err := os.ReadFile("ops.secret")
	must(t, err)
	if users, _ := os.ReadFile("users"); bytes.Contains(users, bytes.TrimSpace(secret)) {
		t.Error("the users file holds the secret")
	}
	for _, file := range []string{"ops.secret", "certs-ca.key", "certs/n1.key"} {
		if info, err := os.Stat(file); err != nil || info.Mode().Perm() != 0o600 {
			t.Errorf("%s: %v, %v", file, info, err)
		}
	}

	const withTLS = "--tls-ca certs/ca.crt --tls-cert certs/n1.crt --tls-key certs/n1.key "
	for flags, why := range map[string]string{
		"--addr :1 --advertise-addr h:1":                             "--addr :1 is open to the network",
		"--peer 192.0.2.1:1":                                         "--peer 192.0.2.1:1 is open to the network",
		withTLS + "--admin 0.0.0.0:1":                                "--admin 0.0.0.0:1 is open to the network",
		"--admin 192.0.2.1:1 --insecure":                             "cannot assign", // it got as far as listening
		"--users users":                                              "leaves the peer port open",
		"--tls-cert certs/n1.crt":                                    "go together",
		withTLS + "--users ops.secret":                               "line 1: want NAME ROLE",
		withTLS + "--users /dev/null":                                "lists nobody",
		withTLS + "--tls-ca other/ca.crt":                            "unknown authority",
		withTLS + "--advertise-peer n2:1":                            "not n2",
		withTLS + "--tls-key other/n1.key":                           "does not match",
		withTLS + "--tls-cert certs/old.crt --tls-key certs/old.key": "expired",
	} {
		exitsWith(t, why, n.args(strings.Fields(flags)...)...)
	}
}

func TestFlagBeatsVariableBeatsFile(t *testing.T) {
	n, file := newLoneNode(t), filepath.Join(t.TempDir(), "verdict.toml")
	for settings, why := range map[string]string{
		`nodes = 3`:                 `there is no setting "nodes"`,
		`name = n1`:                 "line 1",
		`grace = 5`:                 "missing unit",
		`name = ["a", "b"]`:         "not a list",
		`join = ["h:1", "no-port"]`: `--join "no-port"`,
	} {
		must(t, os.WriteFile(file, []byte(settings), 0o644))
		exitsWith(t, why, n.args("--config", file)...)
	}

	must(t, os.WriteFile(file, []byte(`name = "from file"`), 0o644))
	t.Setenv("VERDICT_CONFIG", file)
	exitsWith(t, "from file", n.args()...)
	t.Setenv("VERDICT_NAME", "from variable")
	exitsWith(t, "from variable", n.args()...)
	exitsWith(t, "from flag", n.args("--name", "from flag")...)
	t.Setenv("VERDICT_GRACE", "soon")
	exitsWith(t, "VERDICT_GRACE", n.args()...)
}

func TestNewerFormatsAreRefused(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 1})
	n := c.Nodes()[0]
	peer, err := net.Dial("tcp", n.Peer)
	must(t, err)
	defer peer.Close()
	preamble := transport.Preamble{Lane: transport.Calls}.Bytes()
	preamble[4]++
	peer.Write(preamble)
	if said := expectHangUp(t, peer, testTimeout); !bytes.Contains(said, []byte("upgrade the older")) {
		t.Errorf("a newer peer was told %q", said)
	}

	must(t, n.Stop(bounded(t)))
	for folder, summed := range map[string]int{"log": 64, "snapshots": 8} {
		files, _ := filepath.Glob(filepath.Join(n.Data, folder, "[0-9]*"))
		intact, err := os.ReadFile(files[0])
		must(t, err)
		newer := bytes.Clone(intact)
		newer[4]++
		encoding.LittleEndian.PutUint64(newer[summed:], xxh3.Hash(newer[:summed]))
		must(t, os.WriteFile(files[0], newer, 0o600))
		exitsWith(t, "written by a newer release", n.Argv()[1:]...)
		must(t, os.WriteFile(files[0], intact, 0o600))
	}
	must(t, n.Start())
	must(t, n.WaitReady(bounded(t)))
}

func TestVersionAndCompletion(t *testing.T) {
	t.Parallel()
	for args, want := range map[string]string{
		"version":               fmt.Sprint("peer protocol ", transport.Version),
		"completion bash":       "complete ",
		"__complete serve --tl": "--tls-cert",
	} {
		if out := mustRun(t, strings.Fields(args)...); !strings.Contains(out, want) {
			t.Errorf("%s printed %.300q, want %q", args, out, want)
		}
	}
}
