package e2e

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/storage/snapshot"
)

func TestARestoreChangesTheNumberOfGroups(t *testing.T) {
	t.Parallel()
	const shows, hold = 40, 5 * time.Second
	old, path := operate(t, local.Config{Nodes: 1, Replicas: 1}), filepath.Join(t.TempDir(), "sale.backup")
	big, value := old.stock()
	c, before, after := dial(t, old.Node("n1").Addr), newID(), newID()
	c.commit(before, "INCR", "sold")
	var seats []any
	for i := range shows {
		c.commit(newID(), "RESERVE", fmt.Sprint("pool", i), "ann", i+1, "PX", 3_600_000, "LIMIT", 100)
		c.commit(newID(), "SET", fmt.Sprint("seat", i), i, "PX", 3_600_000)
		seats = append(seats, c.served("GETV", fmt.Sprint("seat", i)).([]any)[:2])
	}
	c.commit(newID(), "RESERVE", "brief", "bob", 2, "PX", hold.Milliseconds(), "LIMIT", 2)
	old.run("backup", path)
	lost := c.commit(after, "INCR", "sold").([]any)
	lostVersion := c.served("GETV", "sold").([]any)[1].(int64)
	old.Close()

	for _, groups := range []int{1, 3, 11} {
		t.Run(fmt.Sprint("from 4 to ", groups), func(t *testing.T) {
			t.Parallel()
			o := operate(t, local.Config{Nodes: 3, Replicas: 3, Groups: groups, Backup: path, Regroup: true})
			local.Kill(o.Nodes()...) // what was restored is on disk
			for _, n := range o.Nodes() {
				must(t, n.Start())
			}
			must(t, o.WaitReady(bounded(t)))
			c := dial(t, o.Node("n2").Addr)
			same(t, c.served("DBSIZE", "ALL"), 2*shows+len(big)+2)
			for _, key := range big {
				same(t, c.served("GET", key) == value, true)
			}
			for i := range shows {
				same(t, c.served("GETV", fmt.Sprint("seat", i)).([]any)[:2], seats[i])
				if left := c.served("TTL", fmt.Sprint("seat", i)).(int64); left < 3000 || left > 3600 {
					t.Errorf("seat %d is held for %d s", i, left)
				}
				same(t, c.served("POOL", fmt.Sprint("pool", i)), []any{100, 0, i + 1})
				same(t, resultOf(commitPastFence(t, c.do, "CLAIM", fmt.Sprint("pool", i), "ann")), i+1)
			}
			for _, id := range []any{before, after} {
				for _, reply := range []any{c.do("REQ", id, "INCR", "sold"), c.do("CANCEL", "sold", id), c.do("FATE", "sold", "TERM", lost[2], id).([]any)[0]} {
					if !isError(reply, "EXPIRED") {
						t.Errorf("a write to the old cluster is %v", reply)
					}
				}
			}
			same(t, c.served("GET", "sold"), 1)
			for g := range groups {
				key := "{" + keyIn(o.Cluster, cluster.GroupID(g)) + "}new"
				next := commitPastFence(t, c.do, "INCR", key)
				version := c.served("GETV", key).([]any)[1].(int64)
				if next[1] != int64(g) || next[2].(int64) <= lost[2].(int64) || next[3].(int64) <= lost[3].(int64) || version <= lostVersion {
					t.Errorf("in group %d, after %v at version %d comes %v at version %d", g, lost, lostVersion, next, version)
				}
			}
			eventually(t, "the brief hold ends", func() bool { return c.served("POOL", "brief").([]any)[2] == int64(0) })
		})
	}
}

func TestEveryNewGroupStartsAboveAnOldOneThatWasAhead(t *testing.T) {
	t.Parallel()
	const oldGroups, groups, far = 4, 3, 1 << 52 // beyond what the clock gives
	ahead := kv.Issued{Floor: kv.Fence(time.Now().Add(6 * time.Second).UnixMilli()), Version: far}
	var file bytes.Buffer
	header := snapshot.NewWriter(&file, disk.SnapshotMeta{Group: cluster.PlacementGroup})
	header.Write(fmt.Appendf(nil, `{"groups": %d}`, oldGroups))
	must(t, header.Close())
	for g := range cluster.GroupID(oldGroups) {
		state, meta := kv.New(g, kv.Heap, 1), disk.SnapshotMeta{Group: g, Term: 1, Index: 1}
		if g == oldGroups-1 { // the first new groups are sent before this one is read
			state.Inherit(ahead)
			meta.Term, meta.Index = far, far
		}
		w, source := snapshot.NewWriter(&file, meta), state.Snapshot()
		for chunk, last := []byte(nil), false; !last; {
			chunk, last = source.Next(chunk[:0])
			w.Write(chunk)
		}
		must(t, w.Close())
	}
	path := filepath.Join(t.TempDir(), "ahead.backup")
	must(t, os.WriteFile(path, file.Bytes(), 0o600))

	o := operate(t, local.Config{Nodes: 1, Groups: groups, Backup: path, Regroup: true})
	c := dial(t, o.Node("n1").Addr)
	for g := range cluster.GroupID(groups) {
		key := keyIn(o.Cluster, g)
		first := commitPastFence(t, c.do, "INCR", key)
		latestID := time.Now().Add(outcome.MaxLead).UnixMilli()
		version := c.served("GETV", key).([]any)[1].(int64)
		if first[2].(int64) <= far || first[3].(int64) <= far || version <= far || latestID < ahead.Floor {
			t.Errorf("group %d begins with %v at version %d, and takes an ID %d ms above the old floor", g, first, version, latestID-ahead.Floor)
		}
	}
}

// commitPastFence commits a write with the latest ID that is allowed, which is the first to clear a restore's fence.
func commitPastFence(t *testing.T, do func(...any) any, write ...any) []any {
	var reply any
	eventually(t, "a new ID is taken", func() bool {
		id := outcome.NewID(time.Now().Add(outcome.MaxLead-time.Second/2).UnixMilli(), rand.Uint64(), 0)
		reply = do(append([]any{"REQ", id}, write...)...)
		return verdictOf(reply) == "committed"
	})
	return reply.([]any)
}

func TestAStreamIsRestoredToMoreGroups(t *testing.T) {
	t.Parallel()
	old := operate(t, local.Config{Nodes: 1, Replicas: 1})
	keys, value := old.stock()
	stream, _, err := pipeThrough(t, nil, "backup", "-", "--addr", old.Node("n1").Addr)
	must(t, err)
	old.Close()

	n := newLoneNode(t)
	n.start(t)
	for _, try := range []struct {
		input        []byte
		groups, want string
	}{{stream, "1025", "1 to 1024 groups"}, {stream, "-1", "1 to 1024 groups"}, {stream[:len(stream)-1], "9", "not a usable backup"}} {
		_, said, err := pipeThrough(t, try.input, "restore", "-", "--beside-old", "--groups", try.groups, "--addr", n.addr)
		if err == nil || !strings.Contains(said, try.want) {
			t.Errorf("--groups %s: %v: %s", try.groups, err, said)
		}
	}
	out, said, err := pipeThrough(t, stream, "restore", "-", "--beside-old", "--groups", "9", "--addr", n.addr)
	if err != nil || !strings.Contains(string(out), "groups: 9") {
		t.Fatalf("%v: %s%s", err, out, said)
	}
	c := dial(t, n.addr)
	for _, key := range keys {
		same(t, c.served("GET", key) == value, true)
	}
}
