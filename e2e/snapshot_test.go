package e2e

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

func TestDiskStaysBoundedAndAbsenteeCatchesUp(t *testing.T) {
	heavy(t)
	t.Parallel()
	const written, bound = 768 << 20, 256 << 20
	c := startCluster(t, local.Config{ElectionTimeout: time.Second})
	absentee, others := c.Nodes()[0], c.Nodes()[1:]
	absentee.Kill()

	conn := dial(t, others[0].Addr)
	id := newID()
	early := conn.commit(id, "INCR", "early")
	latest, peak := map[string]string{}, int64(0)
	for i := range written / floodValueSize {
		key := fmt.Sprint("flood", i%32)
		latest[key] = floodValue()
		conn.commit(newID(), "SET", key, latest[key])
		for _, n := range others {
			peak = max(peak, diskUse(n.Data))
		}
	}
	t.Logf("after %d MiB of writes, no node had used more than %d MiB", written>>20, peak>>20)
	if peak > bound {
		t.Fatalf("that is more than %d MiB", bound>>20)
	}

	// What the absentee missed is in no log by now. A follower reads its own state.
	must(t, absentee.Start())
	must(t, absentee.WaitReady(bounded(t)))
	others[0].Kill()
	conn = dial(t, absentee.Addr)
	for key, want := range latest {
		if conn.served("GET", key) != want {
			t.Errorf("%s is not as it was last written", key)
		}
	}
	if again := conn.commit(id, "INCR", "early"); !reflect.DeepEqual(again, early) {
		t.Errorf("a request that it missed got %v at first, and now %v", early, again)
	}
	conn.commit(newID(), "SET", "needs", "the absentee's vote")
}

const floodValueSize = 512 << 10

// floodValue returns bytes that no compression would help with.
func floodValue() string {
	value := make([]byte, floodValueSize)
	rand.NewChaCha8([32]byte{byte(rand.Int()), byte(rand.Int()), byte(rand.Int())}).Read(value)
	return string(value)
}

// floodUntilSnapshots writes until every node has saved a new snapshot of group 0,
// which must be the only one.
func floodUntilSnapshots(t *testing.T, c *local.Cluster) {
	t.Helper()
	before := map[*local.Node]time.Time{}
	for _, n := range c.Nodes() {
		before[n] = snapshotTime(n)
	}
	conn, value := dial(t, c.Addrs()[0]), floodValue()
	eventually(t, "every node has saved a snapshot", func() bool {
		conn.commit(newID(), "SET", "flood", value)
		return !slices.ContainsFunc(c.Nodes(), func(n *local.Node) bool { return !snapshotTime(n).After(before[n]) })
	})
}

func snapshotTime(n *local.Node) (latest time.Time) {
	walkFiles(n.Data, func(info os.FileInfo) {
		if ours, _ := filepath.Match("0-*.snap", info.Name()); ours && info.ModTime().After(latest) {
			latest = info.ModTime()
		}
	})
	return latest
}

func diskUse(dir string) (size int64) {
	walkFiles(dir, func(info os.FileInfo) { size += info.Size() })
	return size
}

// walkFiles passes over the files that vanish meanwhile.
func walkFiles(dir string, visit func(os.FileInfo)) {
	filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			visit(info)
		}
		return nil
	})
}
