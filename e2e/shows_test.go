package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/server/bulk"
)

func saved(t *testing.T, lines ...string) string {
	path := filepath.Join(t.TempDir(), "show")
	must(t, os.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o600))
	return path
}

func (o operator) load(args ...string) (n bulk.Counts) {
	o.t.Helper()
	must(o.t, json.Unmarshal(o.run("load", append(args, "--json")...), &n))
	return n
}

func TestALoadWritesEveryTypeAndKeepsWhatIsSold(t *testing.T) {
	t.Parallel()
	untimed(t)
	o := operate(t, local.Config{Nodes: 1, Groups: 4})
	c := dial(t, o.Addrs()[0])
	var free []string
	for i := range 3000 {
		free = append(free, fmt.Sprint(i))
	}
	lines := []string{
		`{"key": "{gig}:A1", "value": "blocked", "ttl": "1h"}`,
		`{"key": "{gig}:A2", "value": "blocked"}`,
		`{"key": "{gig}:prices", "type": "hash", "value": {"front": 12.50}}`,
		`{"key": "{gig}:queue", "type": "zset", "value": {"ann": 2, "bob": "-inf"}}`,
		`{"key": "{gig}:floor", "type": "pool", "value": {"limit": 5, "sold": 7}}`,
		`{"key": "{gig}:orders", "type": "stream", "value": [["XADD", "5-1", "seat", "A1"], ["XGROUP CREATE", "pay", "0"]]}`,
		`{"key": "{gig}:jobs", "type": "list", "value": ["b", "a", "b"]}`,
		`{"key": "{gig}:last", "type": "set", "value": ["A3"]}`,
		`{"key": "free}", "type": "set", "value": [` + strings.Join(free, ",") + `]}`,
	}
	o.refuses("line 10: the key is missing", "load", saved(t, append(lines, `{"value": 1}`)...))
	c.expect(int64(0), "DBSIZE")

	file := saved(t, lines...)
	c.expect("OK", "SET", "{gig}:A2", "sold")
	same(t, o.load(file), bulk.Counts{Written: 8, Kept: 1})
	for command, want := range map[string]string{
		"MGET {gig}:A1 {gig}:A2": "[blocked sold]", "HGETALL {gig}:prices": "[front 12.50]", "ZRANGE {gig}:queue 0 -1": "[bob ann]",
		"POOL {gig}:floor": "[5 7 0]", "XRANGE {gig}:orders - +": "[[5-1 [seat A1]]]", "SCARD free}": "3000", "PTTL free}": "-1",
		"LRANGE {gig}:jobs 0 -1": "[b a b]",
	} {
		var words []any
		for word := range strings.FieldsSeq(command) {
			words = append(words, word)
		}
		same(t, fmt.Sprint(c.do(words...)), want)
	}
	same(t, c.do("TTL", "{gig}:A1").(int64) > 3000, true)

	c.do("SPOP", "{gig}:last")
	c.do("SPOP", "free}")
	o.refuses("--again", "load", file, "--replace")
	c.expect(int64(0), "EXISTS", "{gig}:last")
	same(t, o.load(file, "--again"), bulk.Counts{Written: 1, Kept: 8})
	c.expect(int64(2999), "SCARD", "free}")
	same(t, o.load(file, "--again", "--replace"), bulk.Counts{Written: 9})
	c.expect("blocked", "GET", "{gig}:A2")
	c.expect(int64(3000), "SCARD", "free}")
	c.expect(int64(len(lines)+1), "DBSIZE") // with the bookmark, and no draft
}

// A reloading replaces every seat's "old" by "new", and sells or frees each seat that it finds loaded.
type reloading struct {
	operator
	file  string
	taken map[string]string // what each must still have, where "" is absent
}

const reloadedSeats, reloadedTags = 4000, 8

func reloadedSeat(i int) string { return fmt.Sprintf("{gig:%d}:%d", i%reloadedTags, i) }

func newReloading(t *testing.T, o operator) *reloading {
	fileOf := func(value string) string {
		lines := []string{"key,value"}
		for i := range reloadedSeats {
			lines = append(lines, reloadedSeat(i)+","+value)
		}
		return saved(t, lines...)
	}
	o.load(fileOf("old"), "--rate", "0")
	return &reloading{o, fileOf("new"), map[string]string{}}
}

func (r *reloading) seats() map[string]string {
	c, seats := dial(r.t, r.Running()[0].Addr), map[string]string{}
	for tag := range reloadedTags {
		words := []any{"MGET"}
		for i := tag; i < reloadedSeats; i += reloadedTags {
			words = append(words, reloadedSeat(i))
		}
		for i, value := range c.served(words...).([]any) {
			seats[words[i+1].(string)], _ = value.(string)
		}
	}
	return seats
}

func (r *reloading) loaded() (keys []string) {
	for key, value := range r.seats() {
		if value == "new" {
			keys = append(keys, key)
		}
	}
	return keys
}

func (r *reloading) awaitLoaded(seats int) {
	eventually(r.t, "more seats are loaded", func() bool { return len(r.loaded()) >= seats })
}

// interrupt starts the load so slowly that it writes one window, and ends it with a signal once so many seats show.
func (r *reloading) interrupt(signal syscall.Signal, seats int) {
	cmd, err := r.Command(bounded(r.t), "load", r.file, "--replace", "--again", "--rate", "50")
	must(r.t, err)
	must(r.t, cmd.Start())
	r.awaitLoaded(seats)
	must(r.t, cmd.Process.Signal(signal))
	same(r.t, cmd.Wait() != nil, true)
}

func (r *reloading) sell(refundSome bool) {
	c := dial(r.t, r.Running()[0].Addr)
	keys := r.loaded()
	for i, key := range keys {
		if _, taken := r.taken[key]; taken {
			r.t.Fatalf("%s has been loaded twice", key)
		}
		if refundSome && i%2 == 0 {
			r.taken[key] = ""
			c.send("REQ", newID(), "DEL", key)
		} else {
			r.taken[key] = "sold"
			c.send("REQ", newID(), "SET", key, "sold")
		}
	}
	must(r.t, c.flush())
	for _, key := range keys {
		reply, err := c.receive()
		must(r.t, err)
		if verdict, _ := reply.([]any); len(verdict) == 0 || verdict[0] != "committed" {
			delete(r.taken, key) // an election has cancelled it
		}
	}
}

func (r *reloading) check() {
	r.t.Helper()
	same(r.t, len(r.taken) > 0, true)
	for key, got := range r.seats() {
		want, taken := r.taken[key]
		if !taken {
			want = "new"
		}
		if got != want {
			r.t.Fatalf("%s has %q, and should have %q", key, got, want)
		}
	}
}

func TestAResumedLoadWritesNoKeyTwice(t *testing.T) {
	t.Parallel()
	r := newReloading(t, operate(t, local.Config{Nodes: 3, Groups: 4}))
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGINT, syscall.SIGKILL} {
		r.interrupt(signal, 1)
		r.sell(true)
	}
	wait := r.inBackground("load", r.file, "--replace", "--rate", "2000", "--addr", strings.Join(r.Addrs(), ","))
	r.awaitLoaded(1)
	leader, _ := roles(t, r.Cluster, reloadedSeat(0))
	leader.Kill()
	r.sell(true)
	_, err := wait()
	must(t, err)
	r.check()
}

func TestALoadThatIsResumedAfterItsIDsHaveExpiredReplacesNoSale(t *testing.T) {
	t.Parallel()
	untimed(t)
	r := newReloading(t, operate(t, local.Config{Nodes: 1, Groups: 1}))
	const window = 500
	r.interrupt(syscall.SIGKILL, window)
	r.sell(false)
	c := dial(t, r.Addrs()[0])
	for cursor := any(0); cursor != "0"; {
		page := c.do("SCAN", cursor, "MATCH", "verdict/load:*").([]any)
		for _, key := range page[1].([]any) {
			c.do("SET", key, regexp.MustCompile(`"date":\d+`).ReplaceAllString(c.do("GET", key).(string), `"date":1000000000000`))
		}
		cursor = page[0]
	}
	r.refuses("500 keys were kept", "load", r.file, "--replace", "--rate", "0")
	r.check()
}

func TestAResumedLoadDoesNotPassForOneThatWroteEveryKey(t *testing.T) {
	t.Parallel()
	untimed(t)
	r := newReloading(t, operate(t, local.Config{Nodes: 1, Groups: 2}))
	r.says("keys deleted", "delete", "--match", "{gig:*", "--yes", "--rate", "0")
	const windows = 1000 // so that keys lie before the bookmark's window, and in it
	first, err := r.Command(bounded(t), "load", r.file, "--rate", "150")
	must(t, err)
	must(t, first.Start())
	r.awaitLoaded(windows)
	must(t, first.Process.Signal(syscall.SIGINT))
	same(t, first.Wait() != nil, true)
	r.refuses("without --replace is unfinished", "load", r.file, "--replace")

	loaded := len(r.loaded())
	r.says("keys deleted", "delete", "--match", "{gig:*", "--yes", "--rate", "0")
	r.refuses(fmt.Sprintf("all %d keys of its earlier run are gone", loaded), "load", r.file, "--again", "--rate", "0")
	same(t, r.load(r.file, "--again", "--rate", "0"), bulk.Counts{Written: loaded, Kept: reloadedSeats - loaded})
}

func TestOfTwoLoadsAtOnceOneStops(t *testing.T) {
	t.Parallel()
	untimed(t)
	r := newReloading(t, operate(t, local.Config{Nodes: 1, Groups: 1}))
	first, err := r.Command(bounded(t), "load", r.file, "--replace", "--rate", "200")
	must(t, err)
	var said strings.Builder
	first.Stderr = &said
	must(t, first.Start())
	r.awaitLoaded(1)
	must(t, first.Process.Signal(syscall.SIGSTOP))
	eventually(t, "a second load finishes", func() bool { // one write of the first may still reach the bookmark
		_, err := r.Run(bounded(t), "load", r.file, "--replace", "--rate", "0")
		return err == nil
	})
	r.sell(true)
	must(t, first.Process.Signal(syscall.SIGCONT))
	if first.Wait() == nil || !strings.Contains(said.String(), "unfinished") {
		t.Errorf("the first load says %q", &said)
	}
	r.check()
}

func TestDeleteShowsWhatMatchesFirst(t *testing.T) {
	t.Parallel()
	untimed(t)
	o := operate(t, local.Config{Nodes: 3, Groups: 4})
	lines := []string{"key,value,type", "{gig:1}:floor,50,pool", "{gig:\x1b}:1,a", "{gig2}:1,a", "gig,a"}
	for i := range 2500 {
		lines = append(lines, fmt.Sprintf("{gig:%d}:%d,a", i%2, i))
	}
	o.load(saved(t, lines...))
	out, err := o.Run(bounded(t), "delete", "--match", "{gig:*")
	same(t, strings.Join(strings.Fields(string(out)), " "), `KEYS TAG SUCH AS 1 gig:\x1b {gig:\x1b}:1 1250 gig:0 {gig:0}:0 1251 gig:1 {gig:1}:1 2502 keys match`)
	same(t, strings.Contains(fmt.Sprint(err), "add --yes"), true)

	o.says("1250 keys deleted", "delete", "--match", "{gig:0}*", "--yes")
	o.says("1252 keys deleted", "delete", "--match", "{gig:*", "--yes")
	o.says("0 keys match", "delete", "--match", "{gig:*")
	dial(t, o.Addrs()[0]).expect(int64(3), "DBSIZE", "ALL") // with the load's bookmark
}

func TestDeleteSparesKeysThatItHasNotListed(t *testing.T) {
	t.Parallel()
	untimed(t)
	o := operate(t, local.Config{Nodes: 1, Groups: 2})
	// The listing of these is longer than a pipe holds, so the command stands still in it until the rest is read.
	lines := []string{"key,value"}
	for i := range 2000 {
		lines = append(lines, fmt.Sprintf("{gig:%d}:%s,a", i, strings.Repeat("x", 1000)))
	}
	o.load(saved(t, lines...), "--rate", "0")
	cmd, err := o.Command(bounded(t), "delete", "--match", "{gig*", "--yes", "--rate", "0")
	must(t, err)
	out, err := cmd.StdoutPipe()
	must(t, err)
	must(t, cmd.Start())
	_, err = io.ReadFull(out, make([]byte, 1))
	must(t, err)
	c := dial(t, o.Addrs()[0])
	c.expect("OK", "SET", "{gig2}:A1", "sold")
	rest, err := io.ReadAll(out)
	must(t, err)
	must(t, cmd.Wait())
	c.expect("sold", "GET", "{gig2}:A1")
	same(t, strings.HasSuffix(string(rest), "2000 keys match\n2000 keys deleted\n"), true)
}

func TestTopSaysThatHotTagsShareAGroup(t *testing.T) {
	t.Parallel()
	untimed(t)
	o := operate(t, local.Config{Nodes: 1, Groups: 1})
	c := dial(t, o.Addrs()[0])
	eventually(t, "top names both", func() bool {
		for range 200 {
			c.do("GET", "{ann}:1")
			c.do("GET", "{bob}:1")
		}
		return regexp.MustCompile(`hot tags share group 0: (\{ann\} \{bob\}|\{bob\} \{ann\});`).Match(o.run("top"))
	})
}

func TestAShowIsTakenFromAnArchiveOrABackupAndLoadedAgain(t *testing.T) {
	t.Parallel()
	untimed(t)
	o, dir, file := operate(t, local.Config{Nodes: 1, Groups: 4}), t.TempDir(), filepath.Join(t.TempDir(), "backup")
	c, a := dial(t, o.Addrs()[0]), o.archive(dir)
	a.catchUp()
	do := func(command string) any {
		var words []any
		for word := range strings.SplitSeq(command, " ") {
			words = append(words, word)
		}
		reply := c.served(words...)
		same(t, isError(reply, "ERR"), false)
		return reply
	}
	for i := range 700 {
		do(fmt.Sprintf("ZADD {gig:2}:queue %d.5 buyer%d", i%9, i))
		if i < 70 {
			do(fmt.Sprintf("XADD {gig:2}:orders %d-1 seat A%d", i+1, i))
		}
	}
	for _, command := range []string{
		"SET {gig:1}:A1 sold:<ann>", "SET {gig:1}:A2 bob PX 3600000", "SET {gig:1}:empty ", "SET a{gig:1}\xff \x00\xfe", "SET {other}:A1 cy",
		"HSET {gig:1}:prices front 12 \xff é", "PEXPIRE {gig:1}:prices 3600000", "SADD {gig:1}:free A3", "ZADD {gig:2}:queue -inf first",
		"RESERVE {gig:2}:floor ann 4 PX 3600000 LIMIT 9", "CLAIM {gig:2}:floor ann", "POOLLIMIT {gig:2}:floor 3",
		"XGROUP CREATE {gig:2}:orders pay 0", "XREADGROUP GROUP pay worker COUNT 3 STREAMS {gig:2}:orders >", "XDEL {gig:2}:orders 2-1",
	} {
		do(command)
	}
	show := func() (all []any) {
		for _, command := range []string{
			"MGET {gig:1}:A1 {gig:1}:A2 {gig:1}:empty a{gig:1}\xff", "PTTL {gig:1}:A1", "HMGET {gig:1}:prices front \xff", "SMEMBERS {gig:1}:free",
			"ZRANGE {gig:2}:queue 0 -1 WITHSCORES", "POOL {gig:2}:floor", "XRANGE {gig:2}:orders - +", "XPENDING {gig:2}:orders pay", "XINFO GROUPS {gig:2}:orders",
		} {
			all = append(all, do(command))
		}
		for _, key := range []string{"{gig:1}:A2", "{gig:1}:prices"} {
			left := do("TTL " + key).(int64)
			all = append(all, left > 3000 && left <= 3600)
		}
		return all
	}
	want := fmt.Sprintf("%q", show())
	o.run("backup", file)
	cut := a.catchUp()
	eventually(t, "the cut's date is past", func() bool { return time.Now().UnixMilli() > cut.Found })
	until := time.UnixMilli(cut.Found).Format(time.RFC3339Nano)

	for _, source := range [][]string{{dir, "--until", until}, {file}} {
		o.says("9 keys deleted", "delete", "--match", "*{gig:*", "--yes")
		a.catchUp()
		o.refuses("no key had such a tag", "restore", dir, "--tag", "gig:*")
		lines := o.run("restore", append(source, "--tag", "{gig:*}")...)
		same(t, o.load(saved(t, string(lines)), "--again"), bulk.Counts{Written: 9})
		same(t, fmt.Sprintf("%q", show()), want)
	}
}
