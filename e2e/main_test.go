// Package e2e tests Verdict from outside, on real processes, sockets and disks.
package e2e

import (
	"cmp"
	"context"
	"flag"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

// testTimeout bounds every wait. It is there to end a test that hangs, so it is far
// longer than anything should take.
const testTimeout = 2 * time.Minute

var binDir string

func TestMain(m *testing.M) {
	flag.Parse()
	if *buildInto != "" {
		if err := buildAll(*buildInto); err != nil {
			log.Fatal(err)
		}
		return
	}
	var err error
	if binDir, err = os.MkdirTemp("", "verdict-e2e-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(binDir)
	if signal.Ignored(syscall.SIGHUP) { // as under nohup. A child would inherit that, but inherits no handler.
		signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
	}
	m.Run()
}

func raceDetector() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// startCluster starts a cluster that lasts as long as the test: unless cfg says
// otherwise, three nodes and four groups. The test fails if a node panics or
// reports a race, and a failed test shows the end of each node's log.
func startCluster(t testing.TB, cfg local.Config) *local.Cluster {
	t.Helper()
	cfg.Binary = binary(t)
	cfg.Dir = cmp.Or(cfg.Dir, t.TempDir())
	cfg.Nodes = cmp.Or(cfg.Nodes, 3)
	cfg.Groups = cmp.Or(cfg.Groups, 4)
	if isUntimed(t) {
		cfg.ElectionTimeout = cmp.Or(cfg.ElectionTimeout, withoutElections.ElectionTimeout)
		cfg.ServeFlags = slices.Concat(withoutSuspicion, cfg.ServeFlags)
	}
	cfg.Env = append(cfg.Env, "GORACE=atexit_sleep_ms=0")
	t.Cleanup(func() { reviewLogs(t, cfg.Dir) })
	c, err := local.Start(bounded(t), cfg)
	must(t, err)
	t.Cleanup(c.Close)
	return c
}

var crashReport = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE)`)

// reviewLogs judges the logs of the local cluster in dir.
func reviewLogs(t testing.TB, dir string) {
	const shown = 8 << 10
	paths, _ := filepath.Glob(filepath.Join(dir, "*.log"))
	tails := make([][]byte, len(paths))
	for i, path := range paths {
		text, err := os.ReadFile(path)
		must(t, err)
		if at := crashReport.FindIndex(text); at != nil {
			t.Errorf("%s:\n%s", filepath.Base(path), text[at[0]:min(len(text), at[0]+shown)])
		}
		tails[i] = text[max(0, len(text)-shown):]
	}
	if t.Failed() {
		for i, path := range paths {
			t.Logf("%s ends:\n%s", filepath.Base(path), tails[i])
		}
	}
}

// bounded returns a context that ends with the test or with its timeout.
func bounded(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

// eventually waits until happened returns true.
func eventually(t testing.TB, what string, happened func() bool) {
	t.Helper()
	for began := time.Now(); !happened(); time.Sleep(5 * time.Millisecond) {
		if time.Since(began) > testTimeout {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// roles waits until a running node leads key's group, and returns it and the
// other running nodes.
func roles(t testing.TB, c *local.Cluster, key string) (leader *local.Node, others []*local.Node) {
	t.Helper()
	leader, _, err := c.Leader(bounded(t), c.GroupOf(key))
	must(t, err)
	return leader, slices.DeleteFunc(c.Running(), func(n *local.Node) bool { return n == leader })
}

// heavy marks a test that -short leaves out.
func heavy(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("too heavy for -short")
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
