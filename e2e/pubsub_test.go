package e2e

import (
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhoe/verdict/internal/lab/family"
	"github.com/tallyhoe/verdict/internal/lab/local"
)

// A line of conversation is what the subscriber (>) or the publisher (!) sends, and how many replies the subscriber then gets.
// Each message has one subscription, or an exact one and one pattern, since the order of several patterns is free.
var conversation = []string{
	"> 1 UNSUBSCRIBE", "> 1 PUNSUBSCRIBE a", "! 0 PUBLISH news early", "> 3 SUBSCRIBE news {x}b news", "! 1 PUBLISH news 1", "! 0 PUBLISH other 1", "! 0 SPUBLISH news 1",
	"> 2 PSUBSCRIBE n*s {x}[c-d]", "! 2 PUBLISH news 2", "! 1 PUBLISH nous 3", "! 1 PUBLISH {x}c 4", "> 1 SSUBSCRIBE news", "! 1 SPUBLISH news 5",
	"! 0 PUBSUB CHANNELS n*", "! 0 PUBSUB NUMSUB news none", "! 0 PUBSUB NUMPAT", "! 0 PUBSUB SHARDCHANNELS", "! 0 PUBSUB SHARDNUMSUB news",
	"> 1 PING", "> 1 PING x", "> 1 GET a", "> 1 SUBSCRIBE", "! 0 PUBLISH a",
	"> 2 UNSUBSCRIBE news none", "! 1 PUBLISH news 6", "> 1 UNSUBSCRIBE", "> 1 PUNSUBSCRIBE n*s", "! 0 PUBLISH news 7", "> 1 SUNSUBSCRIBE", "> 1 PUNSUBSCRIBE", "> 1 GET a",
	"> 1 SUBSCRIBE news", "> 1 RESET", "! 0 PUBLISH news 8", "> 1 PING",
}

func converse(t *testing.T, addr string, version int) (said []string) {
	subscriber, publisher := dial(t, addr), dial(t, addr)
	subscriber.do("HELLO", version)
	for _, line := range conversation {
		words := strings.Fields(line)
		replies, _ := strconv.Atoi(words[1])
		listen := func(c *conn) {
			r, err := c.receiveTree()
			must(t, err)
			said = append(said, line+" -> "+r.String())
		}
		speaker := map[string]*conn{">": subscriber, "!": publisher}[words[0]]
		speaker.sendWords(words[2:])
		must(t, speaker.flush())
		if speaker == publisher {
			listen(publisher)
		}
		for range replies {
			listen(subscriber)
		}
	}
	return said
}

func TestPubSubRepliesAsValkeyDoes(t *testing.T) {
	t.Parallel()
	untimed(t)
	needProgram(t, "valkey-server", "valkey-server")
	valkey, cluster := startLikeRedis(t, "valkey-server"), startCluster(t, local.Config{Groups: 4})
	for _, addr := range []string{cluster.Addrs()[0], startSidecar(t, cluster).addr, startSidecar(t, cluster, "--tag", "t").addr} {
		for _, version := range []int{2, 3} {
			want := converse(t, valkey, version)
			for i, got := range converse(t, addr, version) {
				same(t, got, want[i])
			}
		}
	}
}

// subscribed returns a connection whose one subscription has been confirmed.
func subscribed(t *testing.T, addr, command, name string) *conn {
	c := dial(t, addr)
	c.expect(fmt.Sprintf("[%s %s 1]", strings.ToLower(command), name), command, name)
	return c
}

func TestAMessageGoesOutOnlyWithItsWrite(t *testing.T) {
	t.Parallel()
	untimed(t)
	cluster := startCluster(t, local.Config{Groups: 2})
	c, tagged := dial(t, cluster.Addrs()[0]), startSidecar(t, cluster, "--tag", "s").addr
	far, own := subscribed(t, cluster.Addrs()[1], "SUBSCRIBE", "{s}sold"), subscribed(t, tagged, "PSUBSCRIBE", "*")
	feed, _ := c.changesAfter("{s}", "$")
	heard := func(message string) {
		t.Helper()
		far.expectNext("[message {s}sold " + message + "]")
		own.expectNext("[pmessage * sold " + message + "]")
	}

	c.expectError("ERR", "EVAL", "redis.call('PUBLISH', '{s}sold', 'failed') error('no')", 1, "{s}")
	c.expectError("ERR", "EVAL_RO", "return redis.call('PUBLISH', '{s}sold', 'read-only')", 1, "{s}")
	c.expectError("ERR", "PUBLISH", "{s}sold", strings.Repeat("x", 1<<20+1))
	c.expect("OK", "WATCH", "{s}seat")
	dial(t, tagged).expect("OK", "SET", "seat", "ann")
	c.expect("OK", "MULTI")
	c.expect("QUEUED", "PUBLISH", "{s}sold", "watched")
	c.expect(nil, "EXEC")
	cancelled, once := newID(), newID()
	c.do("CANCEL", "{s}", cancelled)
	c.do("REQ", cancelled, "PUBLISH", "{s}sold", "cancelled")
	c.expect(0, "PUBLISH", "{other}sold", "another tag's")
	for range 2 {
		c.expect(0, "ONCE", once, "PUBLISH", "{s}sold", "once")
	}
	heard("once")
	dial(t, tagged).expect(0, "EVAL", "return redis.call('PUBLISH', 'sold', 'script')", 0)
	heard("script")
	large := strings.Repeat("x", 1<<20)
	c.expect(0, "PUBLISH", "{s}sold", large)
	heard(large)
	same(t, c.exampleAfter("## Messages", "s"), "[OK QUEUED QUEUED [OK 0]]")
	heard("A12")

	if _, changes := c.changesAfter("{s}", feed); len(changes) != 2 {
		t.Errorf("the feed has %.300v, and not just the two keys", changes)
	}
	c.expect(2, "DBSIZE", "ALL")
}

func TestASlowSubscriberIsCutOffWithoutAGap(t *testing.T) {
	heavy(t)
	t.Parallel()
	untimed(t)
	addr := startCluster(t, local.Config{Nodes: 1, Groups: 1}).Addrs()[0]
	c, slow, quick := dial(t, addr), subscribed(t, addr, "SUBSCRIBE", "news"), subscribed(t, addr, "SUBSCRIBE", "news")
	message := func(n int) string { return fmt.Sprint(n, strings.Repeat("x", 500_000)) }
	const count = 120
	for n := range count {
		c.do("PUBLISH", "news", message(n))
		quick.expectNext("[message news " + message(n) + "]")
	}
	eventually(t, "one subscriber is left", func() bool { return fmt.Sprint(c.do("PUBSUB", "NUMSUB", "news")) == "[news 1]" })
	for n := 0; ; n++ {
		r, err := slow.receiveTree()
		if netErr, ok := err.(net.Error); err == io.EOF || err == io.ErrUnexpectedEOF || ok && !netErr.Timeout() {
			break
		}
		must(t, err)
		same(t, r.Elements[2].Text == message(n), true)
	}
}

// A subscriber stays while its own server runs, and must get every number once and in order.
func TestMessagesOutliveTheirLeader(t *testing.T) {
	heavy(t)
	t.Parallel()
	c := startCluster(t, local.Config{Nodes: 3, Groups: 1})
	proxy := startSidecar(t, c).addr
	var published atomic.Int64
	var stop atomic.Bool
	var publishing sync.WaitGroup
	atProxy, ctx := subscribed(t, proxy, "PSUBSCRIBE", "*"), bounded(t)
	publisher := redis.NewClient(&redis.Options{Addr: proxy, Protocol: 2, MaxRetries: -1, ReadTimeout: testTimeout})
	defer publisher.Close()
	publishing.Go(func() {
		for ; !stop.Load() && ctx.Err() == nil; time.Sleep(time.Millisecond) {
			reply := untilAnswered(ctx, []*redis.Client{publisher}, "ONCE", newID().String(), "PUBLISH", "news", published.Load()+1)
			if reply != int64(0) {
				t.Errorf("PUBLISH gave %v", reply)
				return
			}
			published.Add(1)
		}
	})
	defer publishing.Wait()
	defer stop.Store(true)
	last := map[*conn]int64{atProxy: 0}
	// follow reads up to a number that has yet to be published.
	follow := func(sub *conn) {
		for end := published.Load() + 20; last[sub] < end; {
			r, err := sub.receiveTree()
			must(t, err)
			n := numberIn(r)
			if before, begun := last[sub]; begun && n != before+1 {
				t.Fatalf("%d came after %d", n, before)
			}
			last[sub] = n
		}
	}
	for range 2 {
		leader, others := roles(t, c, "news")
		atNode := subscribed(t, others[0].Addr, "SUBSCRIBE", "news")
		follow(atNode)
		leader.Kill()
		follow(atNode)
		follow(atProxy)
		must(t, leader.Start())
		must(t, c.WaitReady(bounded(t)))
	}
}

func numberIn(message family.Reply) int64 {
	n, _ := strconv.ParseInt(message.Elements[len(message.Elements)-1].Text, 10, 64)
	return n
}
