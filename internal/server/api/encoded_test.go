package api

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/network/arrival"
	"github.com/tallyhoe/verdict/internal/network/resp"
)

func (c *client) expectWords(want string, words ...string) {
	c.t.Helper()
	c.Write(resp.AppendBulks(nil, words))
	c.want(want)
}

func TestAnEncodedCommandCanDoNoMoreThanOneInWords(t *testing.T) {
	c := start(t).dial()
	groups := len(testMap().Groups)
	own := int(cluster.GroupOf(cluster.Slot([]byte("a")), groups))
	write := func(want string, group int, w command.Write) {
		t.Helper()
		c.expectWords(want, "REQ", testID(1), "ENCODED", "WRITE", fmt.Sprint(group), "0", string(w))
	}
	set := func(keys ...string) command.Write {
		w := command.NewTxn(nil, command.ReplyOK)
		for _, key := range keys {
			w = w.With(command.Step{Op: command.Set, Key: []byte(key), Value: []byte("v")})
		}
		return w
	}
	write("-ERR … after ENCODED CLOCK", own, set("a"))
	c.expect("ENCODED CLOCK -1", "-ERR …")
	before := arrival.Elapsed().Milliseconds()
	if clock, err := strconv.ParseInt(c.do("ENCODED CLOCK 5"), 10, 64); err != nil || clock < before || clock > arrival.Elapsed().Milliseconds() {
		t.Errorf("got %d (%v), want the node's clock, which was %d", clock, err, before)
	}
	write("-CROSSSLOT …", (own+1)%groups, set("a"))
	write("-ERR …", groups, set("a"))
	write("-CROSSSLOT …", own, set("a", "b"))
	write("-CROSSSLOT …", own, command.NewSequence(nil).WithPart(command.Part{Write: set("a")}).WithPart(command.Part{Write: set("b")}))
	write("-CROSSSLOT …", own, command.NewMulti(nil, command.Guards(nil).With([]byte("b"), 1), command.Queue(nil).With(command.Queued{Write: set("a")})))
	write("-ERR …", own, command.NewMulti(nil, nil, command.Queue(nil).With(command.Queued{Reply: []byte("+OK\r\n+OK\r\n")})))
	id, _ := outcome.ParseID([]byte(testID(1)))
	write("-ERR …", own, command.NewSequence(nil).WithPart(command.Part{ID: id, Write: set("a")}))
	write("-ERR …", own, command.NewChange(command.Remove, 1))
	write("-ERR …", own, command.NewVoid(outcome.ChangeUnsafe))
	write("-ERR …", own, set("a")[:4])
	write("-ERR …", own, nil)
	values := command.NewQuery(nil, command.Values)
	for _, q := range []command.Query{nil, values, command.NewScan(nil, 0, 1<<30), command.NewScan(nil, 1<<60, 1)} {
		c.expectWords("-ERR …", "ENCODED", "READ", fmt.Sprint(own), string(q))
	}
	c.expectWords("-CROSSSLOT …", "ENCODED", "READ", fmt.Sprint((own+1)%groups), string(values.With([]byte("a"))))
	c.expect("GET a", "nil")
	write("[committed …", own, set("a"))
	c.expect("GET a", "v")
}

func TestADelayedSampleOfAProxysClockLengthensNoLease(t *testing.T) {
	const ahead = time.Hour // the proxy's clock
	var clock proxyClock
	for i, delay := range []time.Duration{0, 0, 0, 0, 6 * time.Second, 4 * time.Second, 2 * time.Second} {
		sent := time.Duration(i) * 2 * time.Second
		clock.sample(ahead+sent, sent+delay)
	}
	if got := clock.leaseUntil(ahead).Sent + lease.Bound; got != 0 {
		t.Errorf("the lease ends %v late", got)
	}
}

func TestABundleOfReadsIsCheckedAsTheyWouldBe(t *testing.T) {
	c := start(t).dial()
	values := command.NewQuery(nil, command.Values)
	groupOf := func(key string) cluster.GroupID {
		return cluster.GroupOf(cluster.Slot([]byte(key)), len(testMap().Groups))
	}
	sameGroup, otherGroup := "b", "b"
	for groupOf(sameGroup) != groupOf("a") {
		sameGroup += "b"
	}
	for groupOf(otherGroup) == groupOf("a") {
		otherGroup += "b"
	}
	query := func(second string) string { return string(values.With([]byte("a")).With([]byte(second))) }
	c.expectWords("-ERR … tagged connection", "ENCODED", "VALUES", "2", query(sameGroup))
	c.do("HELLO 3")
	c.expect("CLIENT TAGGED", "OK")
	for i, bad := range []struct{ reads, query, code string }{
		{"2", query(otherGroup), "CROSSSLOT"},
		{"3", query(sameGroup), "ERR"},
		{"0", query(sameGroup), "ERR"},
		{"2", query(strings.Repeat("k", command.MaxKey+1)), "ERR"},
		{"1", string(values), "ERR"},
		{"1", "", "ERR"},
		{"1", string(command.NewScan(nil, 0, 1)), "ERR"},
	} {
		c.expectWords(fmt.Sprintf("[%d -%s …", i+1, bad.code), "ENCODED", "VALUES", bad.reads, bad.query)
	}
}
