package e2e

import (
	"archive/zip"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/storage/store"
)

// The first formats that testdata/formats/make.sh gives transactions, pools and scripts, the writes of level 10, and collections.
const (
	formatWithTransactions = 3
	formatWithPools        = 8
	formatWithCancels      = 10
	formatWithCollections  = 11
)

func unzip(t *testing.T, path string) (dir string) {
	dir = t.TempDir()
	files, err := zip.OpenReader(path)
	must(t, err)
	defer files.Close()
	must(t, os.CopyFS(dir, files))
	return dir
}

// newestSavedFormat is the last in testdata/formats.
const newestSavedFormat = 11

// When OldestLevel rises, this asks for the files of the release that has that level.
func TestAFolderAndABackupOfEveryReleasedFormatOpenWhole(t *testing.T) {
	t.Parallel()
	for format := 2; format <= max(newestSavedFormat, int(cluster.OldestLevel)); format++ {
		run := func(name string, test func(t *testing.T, dir string)) {
			t.Run(fmt.Sprint(name, " of ", format), func(t *testing.T) {
				t.Parallel()
				test(t, unzip(t, fmt.Sprintf("testdata/formats/%d.zip", format)))
			})
		}
		run("folder", func(t *testing.T, dir string) {
			o := operate(t, local.Config{Nodes: 1})
			n := o.Node("n1")
			n.Kill()
			n.Data = filepath.Join(dir, "folder")
			if format < int(cluster.OldestLevel) {
				before := fingerprints(t, n.Data)
				o.startOutdated(n)
				same(t, maps.Equal(fingerprints(t, n.Data), before), true)
				o.run("upgrade", "finalize")
				must(t, n.WaitReady(bounded(t)))
				expectOldSale(t, n.Addr, format, 0)
			}
			for start := range 2 { // the first rewrites files
				must(t, n.Restart())
				must(t, n.WaitReady(bounded(t)))
				expectOldSale(t, n.Addr, format, start)
			}
		})
		run("backup", func(t *testing.T, dir string) {
			heavy(t)
			c := startCluster(t, local.Config{Nodes: 1, Groups: 2, Backup: filepath.Join(dir, "backup")})
			expectOldSale(t, c.Addrs()[0], format, 0)
		})
		run("regrouped backup", func(t *testing.T, dir string) {
			heavy(t)
			c := startCluster(t, local.Config{Nodes: 1, Groups: 1 + format%2*4, Regroup: true, Backup: filepath.Join(dir, "backup")})
			expectOldSale(t, c.Addrs()[0], format, 0)
		})
		run("outcomes", func(t *testing.T, dir string) { expectOldOutcomes(t, dir, format) })
	}
}

// expectOldSale checks every key that make.sh wrote, and counts the checks in a new one.
func expectOldSale(t *testing.T, addr string, format, checks int) {
	c := dial(t, addr)
	want := map[string]any{"{a}count": "3"}
	for _, tag := range []string{"{a}", "{b}"} {
		want[tag+"large"], want[tag+"padding"] = strings.Repeat("0", 100_000), strings.Repeat("0", 1000)
		for round, seats := range map[string]int{"1:": 100, "2:": 10, "3:": 10} {
			for seat := 1; seat <= seats; seat++ {
				want[fmt.Sprint(tag, round, "seat", seat)] = fmt.Sprint("buyer", seat)
			}
			want[tag+round+"held"], want[tag+round+"binary"], want[tag+round+"released"] = "ann", "\xff\x00\r\n", nil
			if left, _ := c.served("TTL", tag+round+"held").(int64); left < 2e9 || left > 3e9 {
				t.Errorf("%s%sheld has %d s left", tag, round, left)
			}
		}
		want[tag+"3:released"] = "bob"
	}
	if format >= formatWithTransactions {
		want["{b}count"], want["{b}rounds"] = "3", "123"
	}
	if format >= formatWithPools {
		want["{a}scripted"] = "3"
		same(t, fmt.Sprint(c.served("POOL", "{a}pool")), "[100 6 9]")
	}
	if format >= formatWithCancels {
		want["{a}retyped"], want["{b}patched"], want["{b}sequenced"] = nil, "\x00xxx", "30"
		want["{a}copied"] = c.served("GET", "{a}drawn").(string)
	}
	if format >= formatWithCollections {
		for line, n := range map[string]int64{"SCARD {b}set": 300, "HLEN {b}hash": 300, "ZCARD {b}ranks": 297, "ZCARD {b}union": 298, "XLEN {b}stream": 300, "BITCOUNT {b}bits": 3} {
			name, key, _ := strings.Cut(line, " ")
			same(t, c.served(name, key), any(n))
		}
		for round := 1; round <= 3; round++ {
			want[fmt.Sprint("{b}cart", round)] = fmt.Sprint("sold:cart", round)
			same(t, c.served("XPENDING", "{b}stream", fmt.Sprint("g", round)).([]any)[0], any(int64(5)))
		}
	}
	for key, value := range want {
		if got := c.served("GET", key); got != value {
			t.Errorf("%s is %.40q, not %.40q", key, got, value)
		}
	}
	eventually(t, "a write commits", func() bool { return c.do("SET", fmt.Sprint("check", checks), "done") == "OK" })
	same(t, c.served("GET", "check0"), "done")
}

// expectOldOutcomes reads the folder without a node, which would forget such old outcomes at once.
func expectOldOutcomes(t *testing.T, dir string, format int) {
	s, replicas, err := store.Open(filepath.Join(dir, "folder"), store.Options{Apply: true})
	must(t, err)
	defer s.Close()
	state := replicas[slices.IndexFunc(replicas, func(r store.Replica) bool { return r.KV.Get([]byte("{a}count")).Present() })].KV
	var committed, scripts, misleading int
	for text := range strings.FieldsSeq(textOf(t, dir, "requests")) {
		var id outcome.ID
		must(t, id.UnmarshalText([]byte(text)))
		o, _ := state.Lookup(id, 0)
		if o.Status == outcome.Committed {
			committed++
		}
		if o.Result.Misleads {
			misleading++
		}
		if strings.Contains(string(state.Response(o)), "from a script") {
			scripts++
		}
	}
	if format >= formatWithCancels {
		same(t, [3]int{committed, scripts, misleading}, [3]int{24, 3, 3})
		for text := range strings.FieldsSeq(textOf(t, dir, "cancelled")) {
			var id outcome.ID
			must(t, id.UnmarshalText([]byte(text)))
			o, _ := state.Lookup(id, 0)
			same(t, o.Reason, outcome.Cancelled)
		}
	} else if format >= formatWithPools {
		same(t, [2]int{committed, scripts}, [2]int{15, 3})
	} else {
		same(t, committed, 3)
	}
}
