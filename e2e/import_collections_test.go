package e2e

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/family"
)

// sameReplies demands that both stores answer each read alike.
func (r importRig) sameReplies(reads ...[]string) {
	r.t.Helper()
	for _, read := range reads {
		asked := []bundle{{commands: [][]string{read}}}
		if got, want := looseReplies(r.target, asked), looseReplies(r.source, asked); !reflect.DeepEqual(got, want) {
			r.t.Fatalf("%q:\n got %.600v\nwant %.600v", read, got, want)
		}
	}
}

// readsOfAll returns the reads that show all that an import keeps of key. That is not when a consumer was last active.
func (r importRig) readsOfAll(g family.Generator, key string) (reads [][]string) {
	kind := r.source.do("TYPE", key)
	if kind != "stream" {
		for _, f := range family.All {
			if f.Type == kind {
				reads = append(reads, g.Expand(f, f.Dump, key))
			}
		}
		return reads
	}
	reads = [][]string{{"XRANGE", key, "-", "+"}}
	if r.program == "valkey-server" { // Redis 7.0 works out a lag in another way
		reads = append(reads, []string{"XINFO", "STREAM", key}, []string{"XINFO", "GROUPS", key})
	}
	for _, group := range r.source.do("XINFO", "GROUPS", key).([]any) {
		reads = append(reads, []string{"XPENDING", key, group.([]any)[1].(string), "-", "+", "9999"})
	}
	return reads
}

func TestAnImportCopiesRandomCollections(t *testing.T) {
	t.Parallel()
	withEachRedis(t, func(t *testing.T, r importRig) {
		seed := rand.Uint64()
		t.Log("seed", seed)
		var dumps [][]string
		for show := range 12 {
			g := family.Generator{Rand: rand.New(rand.NewPCG(seed, uint64(show))), Keys: family.KeysWith(fmt.Sprint(show)), Lifetimes: []int64{3600_000}}
			bundles := make([]bundle, 400)
			for i := range bundles {
				bundles[i].commands = [][]string{g.Command()}
				if family.MayBlock(bundles[i].commands[0]) {
					bundles[i].form = "MULTI"
				}
			}
			looseReplies(r.source, bundles)
			for _, key := range g.Keys {
				dumps = append(dumps, r.readsOfAll(g, key)...)
			}
		}
		r.imports(fmt.Sprint(r.source.do("DBSIZE"), " keys copied"), r.url)
		r.sameReplies(dumps...)
	})
}

const largeCollections = `for i = 1, 21000 do
	redis.call('HSET', 'hash', i, 'v' .. i)
	redis.call('SADD', 'set}', 'm' .. i)
	redis.call('ZADD', 'zset', i / 7, i)
end
for i = 1, 1500 do redis.call('XADD', 'orders', i, 'seat', i) end
for i = 1, 1000 do redis.call('XADD', 'wide', i, 'a', i > 990 and string.rep('x', 900000) or 'b') end`

func TestAnImportCopiesLargeCollectionsAndFindsEachDifference(t *testing.T) {
	t.Parallel()
	withEachRedis(t, func(t *testing.T, r importRig) {
		r.source.expect(nil, "EVAL", largeCollections, 0)
		do := func(c *conn, lines ...string) {
			for _, line := range lines {
				if reply := looseReplies(c, []bundle{{commands: [][]string{strings.Fields(line)}}})[0]; reply.Kind == "-" {
					t.Fatalf("%s: %s", line, reply.Text)
				}
			}
		}
		do(r.source, "PEXPIRE hash 3600000", "ZADD zset -inf low -0 zero", "XGROUP CREATE empty g $ MKSTREAM",
			"XGROUP CREATE orders pay 0", "XGROUP CREATE orders mail 5", "XGROUP CREATECONSUMER orders mail idle", "XREADGROUP GROUP pay ann COUNT 1500 STREAMS orders >",
			"XCLAIM orders pay bob 0 30 IDLE 7200000 RETRYCOUNT 9", "XACK orders pay 31", "XTRIM orders MINID 10", "XDEL orders 20 1500")
		r.source.do("HSET", "hash", "large", strings.Repeat("v", 1<<20))
		r.imports("6 keys copied", r.url)
		for _, line := range []string{
			"HGETALL hash", "SMEMBERS set}", "ZRANGE zset 0 -1", "XRANGE orders - +", "XPENDING orders pay", "XINFO GROUPS orders", "XREADGROUP GROUP pay bob STREAMS orders 0",
			"XREADGROUP GROUP pay ann COUNT 25 STREAMS orders 0", "XLEN wide", "TYPE empty",
		} {
			r.sameReplies(strings.Fields(line))
		}
		r.imports("6 keys copied", r.url, "--replace")
		do(r.source, "DEL wide", "HDEL hash large")
		do(r.target, "DEL wide", "HDEL hash large", "HSET hash 77 other", "SADD set} more", "ZINCRBY zset 1e-9 7", "XACK orders pay 1", "PEXPIRE empty 3600000")
		r.fails("5 keys differ", r.url)

		do(r.source, "XCLAIM orders pay bob 0 30 IDLE 7200000 RETRYCOUNT 4")
		r.source.do("HSET", "hash", "large", strings.Repeat("v", 1<<20+1))
		r.fails("Verdict cannot hold 1 keys", r.url, "--replace")
		r.target.expect("other", "HGET", "hash", 77)
		r.target.expect(int64(5), "DBSIZE")
		old := r.target.do("XPENDING", "orders", "pay", "IDLE", 7_000_000, "-", "+", 9).([]any)
		same(t, []any{len(old), old[0].([]any)[0], old[0].([]any)[1], old[0].([]any)[3]}, "[1 30-0 bob 4]")
	})
}

func TestAnImportKeepsTheOrderOfAList(t *testing.T) {
	t.Parallel()
	withEachRedis(t, func(t *testing.T, r importRig) {
		r.source.expect(nil, "EVAL", "for i = 1, 21000 do redis.call('RPUSH', 'jobs', i == 9000 and string.rep('x', 900000) or i % 5000) end", 0)
		r.imports("1 keys copied", r.url)
		r.sameReplies([]string{"LRANGE", "jobs", "0", "-1"})
		r.target.expect("1000", "RPOPLPUSH", "jobs", "jobs")
		r.fails("1 keys differ", r.url)
	})
}

func TestAnImportNamesTheCollectionsThatItCannotCopyWhole(t *testing.T) {
	t.Parallel()
	withEachRedis(t, func(t *testing.T, r importRig) {
		r.source.expect(nil, "EVAL", "for i = 1, 3000 do redis.call('HSET', 'holds', i, 'ann') end", 0)
		r.source.expect(int64(1), "HSET", "plain", "a", "b")
		if r.program == "valkey-server" {
			r.imports("2 keys copied", r.url)
			r.source.expect("[1]", "HEXPIRE", "holds", 3600, "FIELDS", 1, 2345)
			r.fails(`"holds": one of its fields has a time to live`, r.url) // the copy or the comparison finds it, by the order of the scan
			r.target.expect(int64(1), "DEL", "holds")
			r.fails("Verdict cannot hold 1 keys", r.url)
			r.target.expect(int64(1), "DBSIZE")
		}
		r.source.do("DEL", "holds")
		r.source.do("XADD", "orders", 1, "a", strings.Repeat("v", 1<<20))
		r.source.do("HSET", "named", strings.Repeat("n", 300), strings.Repeat("v", 1<<20-100))
		r.fails("Verdict cannot hold 2 keys", r.url)
		r.target.expect(int64(1), "DBSIZE")
	})
}
