package e2e

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/network/auth"
)

var lateRounds = flag.Int("late-rounds", 1, "how often each fault strikes plain writes")

// plainWrites has a pipeline for each kind of plain write. It would change the seat
// K while that is sold to buyer 7 with a time to live, or else the absent seat K2.
var plainWrites = []string{
	"set K 8", "setnx K2 8", "setex K 9000 8", "psetex K 9000000 8", "mset K 8", "msetex 1 K 8", "del K", "delifeq K 7",
	"incr K", "decr K", "incrby K 2", "decrby K 2", "append K 8", "expire K 0", "pexpire K 0", "persist K", "getdel K", "txn if K present then del K",
	"msetnx K2 8", "unlink K", "delex K ifeq 7", "getset K 8", "getex K persist", "setrange K 0 8", "incrbyfloat K 2", "increx K",
	"expireat K 1", "pexpireat K 1", "rename K K2", "renamenx K K2", "copy K K2",
	"reserve K2 ann 1 px 9000000 limit 5", "poollimit K2 5", "claim K2 ann", "unreserve K2 ann", "refund K2 1", "poolorigin K2 1; del K",
	"hset K2 a 1", "hmset K2 a 1", "hsetnx K2 a 1", "hincrby K2 a 1", "hincrbyfloat K2 a 1", "hdel K2 a; del K",
	"zadd K2 1 a", "zincrby K2 1 a", "zrem K2 a; del K", "zpopmin K2; del K", "zpopmax K2; del K", "zmpop 1 K2 min; del K",
	"zremrangebyrank K2 0 1; del K", "zremrangebyscore K2 0 1; del K", "zremrangebylex K2 - +; del K",
	"zrangestore K K2 0 1", "zunionstore K 1 K2", "zinterstore K 1 K2", "zdiffstore K 1 K2",
	"sadd K2 a", "srem K2 a; del K", "spop K2; del K", "smove K2 K a; del K", "sunionstore K K2", "sinterstore K K2", "sdiffstore K K2",
	"lpush K2 a", "rpush K2 a", "lpushx K2 a; del K", "rpushx K2 a; del K", "lpop K2; del K", "rpop K2; del K", "lmpop 1 K2 left; del K", "lmove K2 K left left; del K",
	"rpoplpush K2 K; del K", "linsert K2 after a b; del K", "lset K2 0 a; del K", "lrem K2 0 a; del K", "ltrim K2 0 1; del K",
	"blpop K2 0.001; del K", "brpop K2 0.001; del K", "blmpop 0.001 1 K2 left; del K", "blmove K2 K left left 0.001; del K", "brpoplpush K2 K 0.001; del K",
	"bzpopmin K2 0.001; del K", "bzpopmax K2 0.001; del K", "bzmpop 0.001 1 K2 min; del K",
	"publish K a; del K", "spublish K a; del K",
	"setbit K 9 1", "bitop not K K", "bitfield K incrby u8 0 1",
	"holdbest K ann 1 px 9000000 2-2",
	"xadd K2 * a 1", "xgroup create K2 g 0 mkstream", "xdel K2 1; del K", "xtrim K2 maxlen 0; del K", "xsetid K2 1; del K", "xack K2 g 1; del K",
	"xreadgroup group g c streams K2 >; del K", "xclaim K2 g c 0 1; del K", "xautoclaim K2 g c 0 0; del K",
	"eval return(redis.call('del',KEYS[1])) 1 K", "eval_ro return(redis.call('get',KEYS[1])) 1 K; del K",
	"multi; get K; del K; exec",
	"watch K3; multi; del K; exec",
	"get K; incr K; get K; incr K; get K; del K",
	strings.Repeat("incr K; ", 200) + "del K", // several segments
}

// A lateTrial sends every kind of plain write into a fault, with go-redis.
type lateTrial struct {
	victim, witness *local.Node // the first gets the writes, and the second shows the seats
	strike          func() (mend func())
	dial            func(ctx context.Context, network, addr string) (net.Conn, error)

	unnoticed bool // no node can know of the fault, so only clients that hang up take part
	halts     bool // the group serves nobody meanwhile
}

// giveUpAfter is the timeout of a client that hangs up.
const giveUpAfter = 800 * time.Millisecond

// A lateBuyer has one connection, and one seat.
type lateBuyer struct {
	*redis.Client
	seat, commands string
	stays          bool
}

func (b lateBuyer) send(t *testing.T) {
	p := b.Pipeline()
	for command := range strings.SplitSeq(strings.ReplaceAll(b.commands, "K", b.seat), ";") {
		var args []any
		for word := range strings.FieldsSeq(command) {
			args = append(args, word)
		}
		p.Do(t.Context(), args...)
	}
	replies, _ := p.Exec(t.Context())
	err := replies[len(replies)-1].Err()
	_, timedOut := errors.AsType[net.Error](err)
	refused := slices.ContainsFunc([]string{"NOTREADY", "UNKNOWN", "EXECABORT"}, func(code string) bool { return redis.HasErrorPrefix(err, code) })
	if !refused && (b.stays || !timedOut) {
		t.Errorf("%.40s: got %v", b.commands, replies[len(replies)-1])
	}
	b.Close()
}

func (l lateTrial) run(t *testing.T) {
	victim, witness := dial(t, l.victim.Addr), dial(t, l.witness.Addr)
	defer victim.Close()
	defer witness.Close()
	witness.expect("PONG", "PING")
	clients := func() (n int) {
		_, info, _ := strings.Cut(fmt.Sprint(victim.do("INFO", "clients")), "connected_clients:")
		_, err := fmt.Sscan(info, &n)
		must(t, err)
		return n
	}
	others := clients()

	var buyers []lateBuyer
	for _, commands := range plainWrites {
		for _, wait := range []time.Duration{giveUpAfter, testTimeout} {
			if wait == testTimeout && l.unnoticed {
				continue
			}
			client := redis.NewClient(&redis.Options{Addr: l.victim.Addr, Dialer: l.dial, ReadTimeout: wait, MaxRetries: -1, PoolSize: 1})
			p := client.Pipeline() // which has a pool of its own
			p.Ping(t.Context())
			_, err := p.Exec(t.Context())
			must(t, err)
			buyers = append(buyers, lateBuyer{client, fmt.Sprintf("{%v}", newID()), commands, wait == testTimeout})
		}
	}
	show := func(b lateBuyer) string {
		seat := witness.served("GETV", b.seat).([]any)
		return fmt.Sprint(seat[:2], seat[2].(int64) > 0, witness.served("GET", b.seat+"2"))
	}
	sell := func() (seats []string) {
		for _, b := range buyers {
			witness.commit(newID(), "SET", b.seat, 7, "EX", 9000)
			seats = append(seats, show(b))
		}
		return seats
	}
	sold := sell()
	victim.do("INCR", "warm") // so that it can forward the next at once

	mend := l.strike()
	struck := time.Now()
	var leaving, staying sync.WaitGroup
	for _, b := range buyers {
		if b.stays {
			staying.Go(func() { b.send(t) })
		} else {
			leaving.Go(func() { b.send(t) })
		}
	}
	leaving.Wait()
	time.Sleep(giveUpAfter - time.Since(struck)) // they may have been refused sooner
	if !l.halts {
		sold = sell()
	}
	mend()
	staying.Wait()
	eventually(t, "the node has dealt with every connection", func() bool { return clients() <= others })
	victim.commit(newID(), "INCR", "behind all that it has forwarded")
	for i, b := range buyers {
		if now := show(b); now != sold[i] {
			t.Errorf("%.40s came late (its client stayed: %v): the seat was %s, and is %s", b.commands, b.stays, sold[i], now)
		}
	}
}

func TestALatePlainWriteDoesNotOutliveAFreeze(t *testing.T) {
	heavy(t)
	t.Parallel()
	for _, w := range syntax.Commands {
		if !w.Reads && !slices.ContainsFunc(plainWrites, func(s string) bool { return strings.HasPrefix(s, w.Name+" ") }) {
			t.Errorf("plainWrites lacks %s", w.Name)
		}
	}
	freeze := func(n *local.Node) func() func() {
		return func() func() { n.Pause(); return n.Resume }
	}
	for name, trial := range map[string]func(leader, follower *local.Node) lateTrial{
		"leader":   func(l, f *local.Node) lateTrial { return lateTrial{victim: l, witness: f, strike: freeze(l)} },
		"follower": func(l, f *local.Node) lateTrial { return lateTrial{victim: f, witness: l, strike: freeze(f)} },
		"forwarded": func(l, f *local.Node) lateTrial {
			return lateTrial{victim: f, witness: l, strike: freeze(l), halts: true}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := operate(t, local.Config{Groups: 1})
			if name == "forwarded" { // the leader stays in office
				o.run("config", "set", "election-timeout", "5s")
				o.run("config", "set", "suspect-after", "5s")
			}
			for range *lateRounds {
				must(t, o.WaitReady(bounded(t)))
				leader, others := roles(t, o.Cluster, "seat")
				trial(leader, others[0]).run(t)
			}
		})
	}
}

// The leader is frozen, and the other two cannot elect, since one has just restarted.
func TestAPlainWriteDoesNotWaitLongBesideAMajorityWithoutALeader(t *testing.T) {
	heavy(t)
	t.Parallel()
	c := startCluster(t, local.Config{Groups: 1})
	leader, others := roles(t, c, "seat")
	first, second := dial(t, others[0].Addr), dial(t, leader.Addr)
	first.expect("OK", "SET", "seat", "ann")
	leader.Pause()
	others[1].Kill()
	must(t, others[1].Start())
	eventually(t, "the group has no leader", func() bool { return first.do("LOCATE", "seat").([]any)[2] == "" })
	first.send("DEL", "seat")
	must(t, first.flush())
	time.Sleep(2 * lease.Bound)
	leader.Resume()
	second.commit(newID(), "SET", "seat", "bob")
	if reply, err := first.receive(); !isError(reply, "NOTREADY") {
		t.Errorf("got %v (%v), want NOTREADY", reply, err)
	}
	same(t, first.served("GET", "seat"), "bob")
}

func TestAPauseCostsNoPlainWriteThatIsSentAfterIt(t *testing.T) {
	heavy(t)
	t.Parallel()
	_, others := roles(t, startCluster(t, local.Config{Groups: 1}), "sold")
	n := others[0]
	pooled := dial(t, n.Addr)
	pooled.expect(1, "INCR", "sold")
	n.Pause()
	time.Sleep(2 * lease.Bound)
	n.Resume()
	pooled.expect(2, "INCR", "sold")
	dial(t, n.Addr).expect(3, "INCR", "sold")
}

// Nothing tells a node that the second copy is one. But neither takes effect after the seat's next write.
func TestAPlainWriteThatIsSentTwiceCountsTwiceAndInOrder(t *testing.T) {
	heavy(t)
	t.Parallel()
	c := startCluster(t, local.Config{Groups: 1})
	leader, others := roles(t, c, "sold")
	first, second := dial(t, others[0].Addr), dial(t, leader.Addr)
	first.send("INCR", "sold")
	must(t, first.flush())
	eventually(t, "the first copy has committed", func() bool { return second.served("GET", "sold") == "1" })
	others[0].Pause()
	first.Close()
	second.expect(2, "INCR", "sold")
	second.expect("OK", "SET", "sold", 0)
	others[0].Resume()
	dial(t, others[0].Addr).commit(newID(), "INCR", "other")
	same(t, second.served("GET", "sold"), "0")
}

// pipeAndHalfClose sends so many INCRs, closes its half, and expects each to be executed.
func pipeAndHalfClose(t *testing.T, n *local.Node, count int) {
	c := dial(t, n.Addr)
	go func() {
		io.WriteString(c, strings.Repeat(fmt.Sprintf("INCR %s:%d\r\n", n.Name, count), count))
		c.Conn.(*net.TCPConn).CloseWrite()
	}()
	for i := range count {
		if reply, err := c.receive(); reply != int64(i+1) {
			t.Fatalf("reply %d of %d is %v, %v", i+1, count, reply, err)
		}
	}
}

func TestPlainWritesBeforeAHalfCloseAreExecuted(t *testing.T) {
	untimed(t)
	t.Parallel()
	for _, n := range startCluster(t, local.Config{Groups: 1}).Nodes() {
		pipeAndHalfClose(t, n, 1)
		pipeAndHalfClose(t, n, 1000)
	}
}

func TestAPipelineOfAMillionPlainWritesGetsNoError(t *testing.T) {
	mark.Large(t)
	for _, n := range startCluster(t, local.Config{Groups: 1}).Nodes() {
		pipeAndHalfClose(t, n, 1_000_000)
	}
}

// The writes wait at the leader, which appends only 2 MiB ahead of its disks.
func TestSlowDisksRefuseNoPlainWrite(t *testing.T) {
	mark.Large(t)
	if !local.CanSlowDisks() {
		t.Skip("this machine cannot slow a disk")
	}
	t.Parallel()
	o := operate(t, local.Config{Groups: 1, SlowDisks: true})
	o.run("config", "set", "election-timeout", "5s")
	_, others := roles(t, o.Cluster, "plan")
	for _, n := range o.Nodes() {
		defer n.SlowDisk(3 * lease.Bound / 2)()
	}
	const count = 6
	c := dial(t, others[0].Addr)
	for range count {
		c.send("SET", "plan", strings.Repeat("x", 1e6))
	}
	must(t, c.flush())
	for range count {
		reply, err := c.receive()
		must(t, err)
		same(t, reply, "OK")
	}
}

func TestPlainWritesAreServedOverTheLongestRoundTrip(t *testing.T) {
	mark.Large(t)
	t.Parallel()
	c, network := startRelayed(t, 0)
	o := operator{c, t}
	o.run("config", "set", "election-timeout", "6s")
	o.run("config", "set", "suspect-after", "6s")
	separate(network, lease.LongestTrip/2, c.Nodes()...)
	for _, n := range c.Nodes() {
		dial(t, n.Addr).commit(newID(), "INCR", "the links are timed meanwhile")
	}
	for i, n := range c.Nodes() {
		dial(t, n.Addr).expect(i+1, "INCR", "sold")
	}
}

func TestALatePlainWriteOverTLSDoesNotOutliveAFreeze(t *testing.T) {
	heavy(t)
	t.Parallel()
	v := startVault(t)
	for range *lateRounds {
		var clients []*conn
		for i := range 4 {
			clients = append(clients, v.dial(t, auth.Writer))
			clients[i].commit(newID(), "SET", i, "ann")
		}
		v.node.Pause()
		for i, c := range clients {
			for range 1 + i/2*2000 { // the long pipelines fill several records
				c.send("APPEND", i, "!")
			}
			must(t, c.flush())
		}
		time.Sleep(2 * lease.Bound)
		clients[0].Close()
		clients[2].Close()
		v.node.Resume()
		for i, count := range map[int]int{1: 1, 3: 2001} {
			for range count {
				if reply, err := clients[i].receive(); !isError(reply, "NOTREADY") {
					t.Fatalf("client %d got %v (%v), want NOTREADY", i, reply, err)
				}
			}
		}
		for i := range clients {
			same(t, clients[1].served("GET", i), "ann")
		}
	}
}

// A client that was idle sends the same bytes as one whose write was held up on its way, and a half-close the same as a hang-up.
// So the node goes by whether the input ends. Each reply is true, and a write with an ID is served either way.
func TestAfterASilenceAPlainWriteIsRefusedOnlyIfTheInputEnds(t *testing.T) {
	heavy(t)
	t.Parallel()
	n := startCluster(t, local.Config{Nodes: 1}).Nodes()[0]
	stays, closes := dial(t, n.Addr), dial(t, n.Addr)
	stays.commit(newID(), "INCR", "sold")
	closes.expect("PONG", "PING")
	time.Sleep(2 * lease.Bound)
	stays.expect(2, "INCR", "sold")

	n.Pause() // so that the end of the input is there with the write
	closes.send("INCR", "sold")
	closes.send("REQ", newID(), "INCR", "sold")
	must(t, closes.flush())
	must(t, closes.Conn.(*net.TCPConn).CloseWrite())
	n.Resume()
	refusal, err := closes.receive()
	if !isError(refusal, "NOTREADY") || !strings.Contains(fmt.Sprint(refusal), "half-close") {
		t.Errorf("got %v (%v), want NOTREADY and its cause", refusal, err)
	}
	verdict, err := closes.receive()
	must(t, err)
	same(t, resultOf(verdict), 3)
}
