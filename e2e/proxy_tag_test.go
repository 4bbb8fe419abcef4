package e2e

import (
	"fmt"
	"math/rand/v2"
	"net"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/redis/rueidis"

	"github.com/tallyhoe/verdict/internal/lab/family"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/syntax"
)

// storedName finds the tag in the one error that shows it.
var storedName = regexp.MustCompile(`(NOGROUP [^"]*?')\{shop\}`)

// Each of the keys has a tag of its own, so only the proxy's puts them in one slot.
func TestAProxyWithATagRepliesAsOneValkeyDoes(t *testing.T) {
	t.Parallel()
	untimed(t)
	tw, cluster := newValkeyTwin(t), startCluster(t, local.Config{Nodes: 1, Groups: 4})
	c, dice := dial(t, startSidecar(t, cluster, "--tag", "shop").addr), rand.New(rand.NewPCG(tw.seed, 1))
	g := family.Generator{Rand: dice, Keys: family.KeysWith("#"), Odd: true, Lifetimes: []int64{3600_000}}
	for i := range g.Keys {
		g.Keys[i] = strings.Replace(g.Keys[i], "#", fmt.Sprint(i), 1)
	}
	for i := range *valkeyPipelines {
		tw.valkey.do("HELLO", 2+i%2)
		c.do("HELLO", 2+i%2)
		var bundles []bundle
		for range 60 {
			b := bundle{form: pick(dice, []string{"", "", "MULTI", "EVAL"}), commands: [][]string{g.Command()}}
			for b.form != "" && dice.IntN(4) > 0 {
				b.commands = append(b.commands, g.Command())
			}
			bundles = append(bundles, b)
		}
		bundles = append(bundles, bundle{commands: [][]string{{"DBSIZE"}}})
		want := tw.valkeyReplies(bundles)
		for i, reply := range looseReplies(c, bundles) {
			if got := storedName.ReplaceAllString(reply.String(), "$1"); got != want[i].String() {
				t.Fatalf("seed %d, %.300s:\n got %.600s\nwant %.600s", tw.seed, fmt.Sprintf("%.30q", bundles[i]), got, want[i])
			}
		}
	}
	same(t, sortedNames(c.do("KEYS", "*")), sortedNames(tw.valkey.do("KEYS", "*")))
	same(t, dial(t, cluster.Addrs()[0]).do("DBSIZE"), c.do("DBSIZE")) // so no key has gone without the tag
}

func sortedNames(reply any) (names []string) {
	for _, name := range reply.([]any) {
		names = append(names, name.(string))
	}
	slices.Sort(names)
	return names
}

func TestATagSeesOnlyItsOwnKeys(t *testing.T) {
	t.Parallel()
	untimed(t)
	cluster := startCluster(t, local.Config{Nodes: 1, Groups: 1})
	node := dial(t, cluster.Addrs()[0])
	shop, other := dial(t, startSidecar(t, cluster, "--tag", "shop").addr), dial(t, startSidecar(t, cluster, "--tag", "shop2").addr)
	node.expect("OK", "MSET", "shop", "outside", "x{shop}", "outside")
	other.expect("OK", "MSET", "a", "other's", "b", "other's")

	shop.expect("[a 2]", "EVAL", "redis.call('MSET', KEYS[1], 1, 'made:' .. KEYS[1], 2) return {KEYS[1], redis.call('GET', 'made:a')}", 1, "a")
	sha := shop.do("SCRIPT", "LOAD", "return {#KEYS, redis.call('EXISTS', 'made:a', 'b', '{shop2}b', 'shop')}")
	shop.expect("[0 1]", "EVALSHA", sha, 0)
	shop.expect("[0 1]", "EVALSHA_RO", sha, 0)
	node.expect("2", "GET", "{shop}made:a")
	id := newID()
	same(t, resultOf(shop.do("REQ", id.String(), "HOLDBEST", "row:", "ann", 1, "PX", 3600_000, "1-9")), "[row:1]")
	same(t, resultOf(shop.do("CANCEL", "any", id.String())), "[row:1]")
	same(t, sortedNames(shop.do("KEYS", "*")), "[a made:a row:1]")
	shop.expect("[0 [made:a]]", "SCAN", 0, "MATCH", "m*", "COUNT", 1000)

	shop.expect("OK", "WATCH", "a", "b")
	node.expect("OK", "SET", "{shop}b", 1)
	shop.expect("OK", "MULTI")
	shop.expect("QUEUED", "INCR", "a")
	shop.expect(nil, "EXEC")

	waiter := dial(t, shop.RemoteAddr().String())
	waiter.send("XREAD", "BLOCK", 0, "STREAMS", "orders", 0)
	must(t, waiter.flush())
	other.do("XADD", "orders", 1, "seat", "other's")
	shop.do("XADD", "orders", 2, "seat", 7)
	got, err := waiter.receive()
	must(t, err)
	same(t, got, "[[orders [[2-0 [seat 7]]]]]")

	for _, line := range []string{"TXN THEN DEL shop", "SCANV 0 GROUP a", "CHANGES a $ GROUP", "CART DATA a", "CART WAIT a 0", "CART REFUND a", "REQ " + newID().String() + " TXN THEN DEL shop"} {
		shop.sendWords(strings.Fields(line))
		must(t, shop.flush())
		reply, err := shop.receiveTree()
		must(t, err)
		same(t, reply.Text, string(syntax.ErrNotWithPrefix))
	}
	shop.expectError("ERR", "EVAL", "return redis.call('TXN', 'THEN', 'DEL', 'shop')", 0)

	for range 5 {
		shop.do("EVAL", "for i = 1, 1000 do redis.call('SET', string.rep('k', 900) .. ARGV[1] .. i, 1) end", 0, newID().String())
	}
	shop.expect(int64(5005), "DBSIZE")
	shop.expectError("ERR", "KEYS", "*")
	same(t, len(shop.do("KEYS", "k*[1-7]").([]any)), 3500)
	shop.expectError("ERR", "SELECT", 1)
	shop.expectError("ERR", "FLUSHDB")
	shop.expect("OK", "SELECT", 0)
	for _, line := range [][]string{{"SET", "before", "1"}, {"FLUSHDB"}, {"SET", "after", "1"}, {"KEYS", "*"}} {
		shop.sendWords(line)
	}
	must(t, shop.flush())
	for _, want := range []string{"OK", "OK", "OK", "[after]"} {
		got, err := shop.receive()
		must(t, err)
		same(t, got, want)
	}
	same(t, sortedNames(other.do("KEYS", "*")), "[a b orders]")
	node.expect("[outside outside]", "MGET", "shop", "x{shop}")
	exitsWith(t, "--tag: a tag has", "proxy", "--tag", "a}b")
}

// The client may write those keys again on another connection, long before the flush's lease has lapsed.
func TestAFlushStopsOnceItsClientHasLeft(t *testing.T) {
	t.Parallel()
	untimed(t)
	cluster := startCluster(t, local.Config{Nodes: 1, Groups: 1})
	addr := startSidecar(t, cluster, "--tag", "shop").addr
	leaver, other := dial(t, addr), dial(t, addr)
	const page = 1000
	for i := range 3 {
		other.expect(nil, "EVAL", "for i = 1, ARGV[1] do redis.call('SET', ARGV[2] .. ':' .. i, 1) end", 0, page, i)
	}
	leaver.expect(int64(3*page), "DBSIZE")
	firstPage := len(other.served("SCAN", 0, "COUNT", page).([]any)[1].([]any)) // it can be a few keys longer

	node := cluster.Nodes()[0]
	node.Pause() // so that the hang-up comes before the first page
	must(t, leaver.begin("FLUSHDB").Conn.(*net.TCPConn).CloseWrite())
	node.Resume()
	reply, err := leaver.receive()
	must(t, err)
	if left := other.served("DBSIZE").(int64); reply == "OK" || left < int64(3*page-firstPage) {
		t.Errorf("the flush gave %v, and left %d keys", reply, left)
	}
}

// The libraries have their default settings, but for the lifetimes of locks. The proxy's timeout is one that no failover reaches.
func TestLibrariesUnderATagOutliveTheirLeader(t *testing.T) {
	heavy(t)
	t.Parallel()
	needNodeModules(t, "e2e/testdata/node")
	cluster := startCluster(t, local.Config{Groups: 2})
	addr := startSidecar(t, cluster, "--tag", "shop").addr
	host, port, _ := net.SplitHostPort(addr)
	c, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: []string{addr}})
	must(t, err)
	t.Cleanup(c.Close)
	groups := []buyerGroup{
		scriptedBuyers(t, "node", "testdata/node/limits.mjs", host, port),
		goBuyers(t, "rueidis", func(args ...any) (any, error) {
			return c.Do(t.Context(), c.B().Arbitrary(strings.Fields(fmt.Sprintln(args...))...).Build()).ToAny()
		}),
	}
	outliveLeaders(t, cluster, 2, groups...)
}

// outliveLeaders kills the leader of the tag "shop" so many times. All callers must go on before and after each.
func outliveLeaders(t *testing.T, cluster *local.Cluster, kills int, groups ...buyerGroup) {
	progress := func() {
		for _, report := range groups {
			before, _ := report()
			eventually(t, "every caller makes more rounds", func() bool { rounds, _ := report(); return rounds >= before+3 })
		}
	}
	for range kills {
		progress()
		leader, _ := roles(t, cluster, "{shop}")
		leader.Kill()
		progress()
		must(t, leader.Start())
		must(t, cluster.WaitReady(bounded(t)))
	}
}
