package e2e

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

var previousRelease = flag.String("previous-release", "", "the absolute path of a verdict command that was built from d6876b1")

// withoutClusterFlag runs the program in $PREVIOUS, which does not know --cluster.
const withoutClusterFlag = `#!/bin/sh
for arg; do
	shift
	if [ "$arg" != --cluster ] && [ "$last" != --cluster ]; then set -- "$@" "$arg"; fi
	last=$arg
done
exec "$PREVIOUS" "$@"
`

// An upgrade is a cluster of the previous release, which has snapshots, logs, and IDs to remember.
type upgrade struct {
	operator
	writers *writers
	values  map[string]string
}

func startPreviousRelease(t *testing.T, cfg local.Config) *upgrade {
	cfg.Dir, cfg.Binary = t.TempDir(), filepath.Join(binDir, "previous")
	cfg.Groups, cfg.Grace, cfg.SlowDisks, cfg.ElectionTimeout = 4, time.Second, true, 500*time.Millisecond
	c, err := local.Start(bounded(t), cfg)
	must(t, err)
	t.Cleanup(c.Close)
	u := &upgrade{operator: operator{c, t}, values: map[string]string{}}
	conn := dial(t, c.Addrs()[0])
	for i := range 1500 {
		key := fmt.Sprint("map", i%100)
		u.values[key] = fmt.Sprint(i, strings.Repeat("x", 64<<10))
		conn.commit(newID(), "SET", key, u.values[key], "EX", 3600)
	}
	u.writers = u.startWriters()
	return u
}

func (u *upgrade) expectValues(addr string) {
	c := dial(u.t, addr)
	for key, value := range u.values {
		same(u.t, c.served("GET", key) == value, true)
		if left, _ := c.served("TTL", key).(int64); left < 3000 || left > 3600 {
			u.t.Errorf("%s has %d s left", key, left)
		}
	}
}

// backUp returns a check that this release can restore the file.
func (u *upgrade) backUp() (check func()) {
	path := filepath.Join(u.t.TempDir(), "backup")
	u.run("backup", path)
	return func() { u.expectValues(startCluster(u.t, local.Config{Nodes: 1, Backup: path}).Addrs()[0]) }
}

// finish kills every node, starts this release on the folders, and checks them. It then does so again, since the first start rewrites files.
func (u *upgrade) finish() {
	cfg := local.Config{Dir: u.Config().Dir, Grace: time.Second}
	for _, cfg.Finalize = range []bool{true, false} {
		u.Close()
		u.operator = operate(u.t, cfg)
		u.awaitSettled()
		for _, n := range u.Running() {
			u.expectValues(n.Addr)
		}
		u.writers.check(u.Addrs()[0])
	}
}

func (u *upgrade) moveUntil(reached func(cluster.Members) bool) {
	to := u.add()
	for _, n := range u.Nodes() {
		n.SlowDisk(100 * time.Millisecond)
	}
	u.run("move", "--all", "--from", "n1", "--to", to.Name, "--no-wait")
	u.awaitMembers(reached)
}

// replaceUntilAdmitted gives n an empty folder, and returns a check that its earlier one is refused.
func (u *upgrade) replaceUntilAdmitted(n *local.Node) (check func()) {
	n.Kill()
	earlier := n.Data + ".earlier"
	must(u.t, os.Rename(n.Data, earlier))
	must(u.t, n.Start())
	u.awaitListening(n)
	return func() {
		n := u.Node(n.Name)
		n.Kill()
		n.Data = earlier
		must(u.t, n.Start())
		awaitReplacedExit(u.t, n)
	}
}

func TestFoldersAndBackupsOfThePreviousReleaseOpenWhole(t *testing.T) {
	if *previousRelease == "" || !local.CanSlowDisks() {
		t.Skip("it needs -previous-release, and disks that can be slowed")
	}
	t.Setenv("PREVIOUS", *previousRelease)
	must(t, os.WriteFile(filepath.Join(binDir, "previous"), []byte(withoutClusterFlag), 0o755))
	story := func(name string, cfg local.Config, tell func(*upgrade)) {
		t.Run(name, func(t *testing.T) { tell(startPreviousRelease(t, cfg)) })
	}
	hasLearner := func(m cluster.Members) bool { return len(m.List) > m.Size() }

	story("killed", local.Config{Nodes: 5}, func(u *upgrade) {
		defer u.backUp()()
		u.finish()
	})
	story("stopped", local.Config{Nodes: 3}, func(u *upgrade) {
		for _, n := range u.Nodes() {
			must(u.t, n.Stop(bounded(u.t)))
		}
		u.finish()
	})
	story("with a learner", local.Config{Nodes: 3}, func(u *upgrade) {
		u.moveUntil(hasLearner)
		u.finish()
	})
	story("backed up with a learner", local.Config{Nodes: 3}, func(u *upgrade) {
		u.moveUntil(hasLearner)
		u.backUp()()
	})
	for _, replicas := range []int{3, 5} {
		story(fmt.Sprint("with ", replicas+1, " voters"), local.Config{Nodes: replicas}, func(u *upgrade) {
			u.moveUntil(func(m cluster.Members) bool { return m.Size() > replicas })
			u.finish()
		})
	}
	story("in a replacement", local.Config{Nodes: 3}, func(u *upgrade) {
		check := u.replaceUntilAdmitted(u.Node("n3"))
		u.finish()
		check()
	})
	story("in a replacement that ends a wait", local.Config{Nodes: 5}, func(u *upgrade) { // the placement group cannot record it
		local.Kill(u.Nodes()...)
		for _, n := range u.Nodes()[:3] {
			must(u.t, n.Start())
		}
		check := u.replaceUntilAdmitted(u.Node("n4"))
		u.finish()
		check()
	})
}
