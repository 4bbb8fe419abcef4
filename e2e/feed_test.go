package e2e

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/local"
)

// changesAfter returns the next cursor, and a line for each change without its version.
func (c *conn) changesAfter(key string, cursor any, options ...any) (next any, lines []string) {
	reply := c.served(append([]any{"CHANGES", key, cursor}, options...)...)
	page, ok := reply.([]any)
	if !ok {
		c.t.Fatalf("CHANGES after %v gave %v", cursor, reply)
	}
	for _, change := range page[1].([]any) {
		lines = append(lines, strings.TrimSpace(fmt.Sprintln(change.([]any)[:3]...)))
	}
	return page[0], lines
}

func TestListingAndChangesAtANodeAndAProxy(t *testing.T) {
	t.Parallel()
	untimed(t)
	cluster := startCluster(t, local.Config{Nodes: 4, Replicas: 3, Groups: 1})
	for i, addr := range append(cluster.Addrs(), startSidecar(t, cluster).addr) {
		c, other, tag := dial(t, addr), dial(t, cluster.Addrs()[0]), fmt.Sprintf("{s%d}", i)
		expect := func(got []string, want ...string) {
			t.Helper()
			if text := strings.ReplaceAll(strings.Join(got, ", "), tag, ""); text != strings.Join(want, ", ") {
				t.Errorf("%s: got %.200q, want %.200q", addr, text, want)
			}
		}
		c.served("MSET", tag+"a", "ann", tag+"b", "")
		c.served("SET", "{other}"+tag, "x")
		same(t, c.served("SCAN", 0, "MATCH", tag+"a*"), fmt.Sprintf("[0 [%sa]]", tag))
		page := c.served("SCANV", 0, "MATCH", tag+"*").([]any)
		if rows := page[2].([]any); page[0] != "0" || len(rows) != 2 || fmt.Sprint(rows[0].([]any)[3]) != "-1" {
			t.Errorf("the listing is %v", page)
		}
		c.served("APPEND", tag+"a", "e")
		c.served("SET", "{other}"+tag, "y")
		c.served("DEL", tag+"b")
		c.served("RESERVE", tag+"p", "bob", 1, "PX", 3600_000, "LIMIT", 1)
		cursor, got := c.changesAfter(tag, page[1], "COUNT", 1)
		expect(got, "set a anne")
		cursor, got = other.changesAfter(tag, cursor)
		expect(slices.Compact(got), "del b <nil>", "set p <nil>")
		cursor, got = c.changesAfter(tag, cursor, "BLOCK", 30)
		expect(got)

		large := strings.Repeat("x", 1<<20)
		other.expectInTime("OK", "SET", tag+"c", large, "PX", 700)
		cursor, got = c.changesAfter(tag, cursor, "BLOCK", 0, "COUNT", 1)
		expect(got, "set c "+large)
		_, got = c.changesAfter(tag, cursor, "BLOCK", 0)
		expect(got, "expired c <nil>")
		c.expectInTime("OK", "SET", tag+"c", large)
		same(t, len(c.served("SCANV", 0, "MATCH", tag+"c", "COUNT", 1).([]any)), "3")

		for code, args := range map[string][]any{
			"TRIMMED": {"CHANGES", tag, "0-99999999999-0-" + cluster.Name(), "BLOCK", 0}, "ERR invalid": {"CHANGES", tag, "1-5-0"},
			"ERR SCANV": {"SCANV", 0, "MATCH", "*" + tag}, "ERR syntax": {"CHANGES", tag, "$", "COUNT", 0},
		} {
			if reply := c.do(args...); !strings.HasPrefix(fmt.Sprint(reply), code) {
				t.Errorf("%v gave %v, want %s", args, reply, code)
			}
		}
	}
}

// Each node in turn restarts, and must then get the changes from another.
func TestACursorOutlivesRestartsAndIsTrimmedOnceTooOld(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, local.Config{Groups: 1, Env: []string{"VERDICT_FEED_SIZE=1MiB"}})
	c := dial(t, cluster.Addrs()[0])
	cursor, _ := c.changesAfter("{s}", "$")
	for i := range 50 {
		c.served("SET", fmt.Sprint("{s}", i), strings.Repeat("x", 10_000))
	}
	for _, n := range cluster.Nodes() {
		n.Kill()
		must(t, n.Start())
		must(t, cluster.WaitReady(bounded(t)))
		c = dial(t, n.Addr)
		for next, found := cursor, 0; found < 50; {
			var got []string
			if next, got = c.changesAfter("{s}", next); len(got) == 0 || !strings.HasPrefix(got[0], fmt.Sprint("set {s}", found, " ")) {
				t.Fatalf("after %d changes, %s gave %.30q", found, n.Name, got)
			}
			found += len(got)
		}
	}
	for range 30 {
		c.served("SET", "{s}x", strings.Repeat("x", 100_000))
	}
	if reply := c.do("CHANGES", "{s}", cursor); !isError(reply, "TRIMMED") {
		t.Errorf("a cursor that is 3 MB old gave %.80v", fmt.Sprint(reply))
	}
}

func TestReadersGetPastADeadReplicaThatAloneHasTheirChanges(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, local.Config{Nodes: 3, Groups: 1})
	c, keeper := dialLibrary(t, cluster, client.Options{Patient: true, Timeout: time.Minute}), cluster.Nodes()[2]
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	nextMap, stop := iter.Pull(c.Follow(ctx, "{s}"))
	defer stop()
	nextMap()
	cursor, _ := dial(t, keeper.Addr).changesAfter("{s}", "$")
	nextPage, stop := iter.Pull2(c.Changes(ctx, client.Tag("s"), fmt.Sprint(cursor)))
	defer stop()
	dial(t, keeper.Addr).served("SET", "{s}1", "sold")
	// A replica that applies the write after its restart has the change too. It does so unless its
	// disk says that the write is committed, and the record of a later write says that.
	dial(t, keeper.Addr).served("SET", "{other}", "later")
	for _, n := range cluster.Nodes()[:2] {
		eventually(t, "the replica has applied both writes", func() bool { return metric(t, n, `replica_keys{group="0"}`) == 2 })
		must(t, n.Stop(ctx))
		must(t, n.Start())
		must(t, cluster.WaitReady(ctx))
	}
	keeper.Pause()

	var follower sync.WaitGroup
	follower.Go(func() {
		if seats, _ := nextMap(); string(seats["{s}1"]) != "sold" {
			t.Errorf("Follow gave %q", seats)
		}
	})
	if _, err, _ := nextPage(); !strings.HasPrefix(fmt.Sprint(err), "REFUSED the changes after this cursor") {
		t.Errorf("Changes gave %v", err)
	}
	follower.Wait()
	keeper.Resume()
	eventually(t, "the cursor gives its change", func() bool {
		page, _, _ := nextPage()
		return len(page.Changes) == 1
	})
}

func TestACursorFromBeforeARestoreIsTrimmed(t *testing.T) {
	t.Parallel()
	o, path := operate(t, local.Config{Nodes: 1, Groups: 1}), filepath.Join(t.TempDir(), "backup")
	c := dial(t, o.Node("n1").Addr)
	c.served("SET", "{s}a", "kept")
	earlier, _ := c.changesAfter("{s}", "$")
	o.run("backup", path)
	c.served("SET", "{s}b", "lost")
	later, _ := c.changesAfter("{s}", "$")
	o.Close()

	c = dial(t, operate(t, local.Config{Groups: 1, Backup: path}).Node("n1").Addr)
	for _, cursor := range []any{earlier, later} {
		if reply := c.served("CHANGES", "{s}", cursor, "BLOCK", 0); !isError(reply, "TRIMMED") {
			t.Errorf("the cursor %v gave %v", cursor, reply)
		}
	}
}

// A liveMap is built from a listing and the changes after it. The key {s}n counts, so it shows a change that is missed or repeated.
type liveMap struct {
	t     *testing.T
	mu    sync.Mutex
	seats map[string]string
}

func (m *liveMap) apply(kind, key, value string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if before, _ := strconv.Atoi(m.seats[key]); key == "{s}n" && before > 0 && value != fmt.Sprint(before+1) {
		m.t.Errorf("the count went from %d to %s", before, value)
	}
	if delete(m.seats, key); kind == "set" {
		m.seats[key] = value
	}
}

func (m *liveMap) equals(want map[string]string) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return maps.Equal(m.seats, want)
}

func (m *liveMap) followInGo(ctx context.Context, c *client.Client) {
	var cursor string
	for page := range c.List(ctx, client.Tag("s")) {
		for _, change := range page.Changes {
			m.apply(change.Kind, change.Key, string(change.Value))
		}
		cursor = page.Cursor
	}
	for page, err := range c.Changes(ctx, client.Tag("s"), cursor) {
		if errors.Is(err, client.ErrTrimmed) {
			m.t.Error(err)
		}
		for _, change := range page.Changes {
			m.apply(change.Kind, change.Key, string(change.Value))
		}
	}
}

// followWithBlock sends each CHANGES to the next of addrs.
func (m *liveMap) followWithBlock(ctx context.Context, cursor any, addrs []string) {
	for i := 0; ctx.Err() == nil; i++ {
		reply, err := askOnce(addrs[i%len(addrs)], "CHANGES", "{s}", cursor, "BLOCK", 100)
		if isError(reply, "TRIMMED") {
			m.t.Errorf("%s: %v", addrs[i%len(addrs)], reply)
			return
		}
		if page, ok := reply.([]any); ok && err == nil {
			cursor = page[0]
			for _, row := range page[1].([]any) {
				change := row.([]any)
				m.apply(change[0].(string), change[1].(string), fmt.Sprint(change[2]))
			}
		}
	}
}

func TestAMapFromTheFeedEqualsMGETAfterKillsFreezesAndMoves(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, local.Config{Nodes: 4, Replicas: 3, Groups: 1})
	c, proxy := dialLibrary(t, cluster, client.Options{Patient: true}), startSidecar(t, cluster)
	keys := []string{"{s}n"}
	for i := range 200 {
		keys = append(keys, fmt.Sprint("{s}", i))
	}
	start, _ := dial(t, proxy.addr).changesAfter("{s}", "$")

	var buyers, readers sync.WaitGroup
	selling, endSale := context.WithCancel(t.Context())
	reading, endReading := context.WithCancel(t.Context())
	defer func() { endSale(); endReading(); buyers.Wait(); readers.Wait() }()
	var rounds atomic.Int64
	for buyer := range 4 {
		buyers.Go(func() {
			for ctx := t.Context(); selling.Err() == nil; rounds.Add(1) {
				seat, token := []byte(keys[1+rand.IntN(200)]), fmt.Append(nil, buyer, "/", rounds.Load())
				c.Do(ctx, new(client.Command).Hold(seat, token, time.Duration(1+rand.IntN(200))*time.Millisecond))
				c.Do(ctx, []*client.Command{new(client.Command).Confirm(seat, token, token), new(client.Command).Del(seat), new(client.Command).Incr([]byte("{s}n"), 1)}[rand.IntN(3)])
			}
		})
	}
	progress := func() {
		goal := rounds.Load() + 100
		eventually(t, "the sale goes on", func() bool { return rounds.Load() > goal })
	}
	progress()
	views := []*liveMap{{t: t, seats: map[string]string{}}, {t: t, seats: map[string]string{}}, {t: t, seats: map[string]string{}}}
	readers.Go(func() { views[0].followInGo(reading, c) })
	readers.Go(func() { views[1].followWithBlock(reading, start, cluster.Addrs()) })
	readers.Go(func() { views[2].followWithBlock(reading, start, []string{proxy.addr}) })

	for range 2 {
		leader, _ := roles(t, cluster, "{s}")
		leader.Kill()
		progress()
		must(t, leader.Start())
		must(t, cluster.WaitReady(bounded(t)))
		leader, _ = roles(t, cluster, "{s}")
		leader.Pause()
		progress()
		leader.Resume()
		progress()
	}
	leader, _ := roles(t, cluster, "{s}")
	_, err := cluster.Run(bounded(t), "drain", leader.Name)
	must(t, err)
	progress()
	endSale()
	buyers.Wait()

	for i, view := range views {
		eventually(t, fmt.Sprint("map ", i, " equals MGET"), func() bool {
			items, err := c.MGet(bounded(t), keys...)
			want := map[string]string{}
			for i, item := range items {
				if item.Found {
					want[keys[i]] = string(item.Value)
				}
			}
			return err == nil && len(want) > 1 && view.equals(want)
		})
	}
}

// Each order is deleted as soon as it is written, so that no listing can make up for a change that was missed.
func TestAnExporterThatIsKilledMissesNoSale(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, local.Config{})
	c, file := dialLibrary(t, cluster, client.Options{Patient: true}), filepath.Join(t.TempDir(), "cursors")
	c.Do(bounded(t), new(client.Command).Set([]byte("order:old"), []byte("sold"), 0))
	var mu sync.Mutex
	seen, kinds := map[string]bool{}, map[string]int{}
	export := func() (kill func()) {
		cmd := exec.Command(binary(t), "changes", "--addr", strings.Join(cluster.Addrs(), ","), "--match", "order:*", "--cursor-file", file)
		out := newGrowingFile(t)
		cmd.Stdout, cmd.Stderr = out.writer, t.Output()
		must(t, cmd.Start())
		var reader sync.WaitGroup
		reader.Go(func() {
			for lines := bufio.NewScanner(out); lines.Scan(); {
				var line struct{ Kind, Key, Value string }
				if err := json.Unmarshal(lines.Bytes(), &line); err != nil || line.Key == "other" {
					t.Errorf("the line %q: %v", lines.Text(), err)
				}
				mu.Lock()
				kinds[line.Kind]++
				seen[line.Key] = seen[line.Key] || line.Value == "sold"
				mu.Unlock()
			}
			io.Copy(io.Discard, out)
		})
		return sync.OnceFunc(func() { cmd.Process.Kill(); cmd.Wait(); out.ended.Store(true); reader.Wait() })
	}
	saw := func(key string) bool {
		mu.Lock()
		defer mu.Unlock()
		return seen[key]
	}
	kill := export()
	defer func() { kill() }()
	eventually(t, "every group has a cursor", func() bool { return savedCursors(file) == 4 })

	var sold atomic.Int64
	var buyer sync.WaitGroup
	selling, endSale := context.WithCancel(t.Context())
	defer func() { endSale(); buyer.Wait() }()
	buyer.Go(func() {
		for ctx := t.Context(); selling.Err() == nil; {
			key := fmt.Append(nil, "order:", sold.Load())
			if c.Do(ctx, new(client.Command).Set(key, []byte("sold"), 0)).Won() {
				sold.Add(1)
				c.Do(ctx, new(client.Command).Del(key))
				c.Do(ctx, new(client.Command).Set([]byte("other"), key, 0))
			}
		}
	})
	for i := range 20 {
		goal := fmt.Sprint("order:", sold.Load()+rand.Int64N(60))
		eventually(t, "the exporter prints "+goal, func() bool { return saw(goal) })
		kill()
		if i == 10 {
			cluster.Nodes()[0].Kill()
		}
		kill = export()
	}
	endSale()
	buyer.Wait()
	for i := range sold.Load() {
		eventually(t, fmt.Sprint("the exporter prints order ", i), func() bool { return saw(fmt.Sprint("order:", i)) })
	}
	kill()
	if !seen["order:old"] || kinds["listed"] != 4 || kinds["trimmed"] != 0 {
		t.Errorf("the old order was listed: %v; the lines were %v", seen["order:old"], kinds)
	}

	// A cursor that no replica can serve is reported, and its group is listed afresh.
	must(t, os.WriteFile(file, []byte(`{"match":"order:*","cursors":["0-99999999-0","1-99999999-0","2-99999999-0","3-99999999-0"]}`), 0o600))
	delete(seen, "order:old")
	kill = export()
	eventually(t, "the groups are listed afresh", func() bool {
		mu.Lock()
		defer mu.Unlock()
		return seen["order:old"] && kinds["trimmed"] == 4 && kinds["listed"] == 8
	})
}

func savedCursors(path string) int {
	text, _ := os.ReadFile(path)
	return strings.Count(string(text), "-") / 3
}

// askOnce sends one command on a connection of its own, and gives up soon on a node that is down or frozen.
func askOnce(addr string, args ...any) (any, error) {
	sock, err := net.DialTimeout("tcp", addr, time.Second)
	if err != nil {
		return nil, err
	}
	defer sock.Close()
	defer time.AfterFunc(time.Second, func() { sock.Close() }).Stop()
	c := &conn{Conn: sock, in: bufio.NewReader(sock), out: bufio.NewWriter(sock)}
	c.send(args...)
	if err := c.flush(); err != nil {
		return nil, err
	}
	return c.receive()
}
