package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/feed"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/model/syntax"
)

// The commands that Redis has too are held against it in package e2e. Of the
// keys here, b is in group 0, c in 1, d in 2 and a in 3.

func TestSale(t *testing.T) {
	start(t).dial().script(`
		SET {a}1 ann NX PX 5000              -> OK
		SET {a}1 bob NX PX 5000              -> nil
		GETV {a}1                            -> [ann 1 5000]
		TTL {a}1                             -> 5
		SET {a}1 sold IFEQ bob               -> nil
		SET {a}1 sold IFEQ ann               -> OK
		GETV {a}1                            -> [sold 2 -1]
		GETV {a}2                            -> [nil -… -2]
		MSETEX 2 {a}2 bob {a}1 bob NX PX 100 -> 0
		MSETEX 2 {a}2 bob {a}3 bob nx ex 9   -> 1
		MSETEX 1 {a}2 cat XX KEEPTTL         -> 1
		PTTL {a}2                            -> 9000
		DELIFEQ {a}2 bob                     -> 0
		DELIFEQ {a}2 cat                     -> 1
		MGET {a}1 {a}2 {a}3                  -> [sold nil bob]
		EXISTS {a}1 {a}2 {a}1                -> 2
		TXN IF {a}1 VERSION 1 THEN DEL {a}1  -> 0
		TXN IF {a}1 VERSION 2 IF {a}2 ABSENT IF {a}3 EQ bob IF {a}3 PRESENT THEN DEL {a}1 SET {a}2 px PX 70 SET {a}3 del -> 1
		MGET {a}1 {a}2 {a}3                  -> [nil px del]
		PTTL {a}2                            -> 70
		TXN THEN DEL {a}9                    -> 1
		INCRBY c 5                           -> 5
		DECR c                               -> 4
		APPEND c x                           -> 2
		INCR c                               -> -ERR value is not an integer or out of range
		STRLEN c                             -> 2`)
}

func TestAQuestionOrATermMayNameItsGroup(t *testing.T) {
	r := start(t)
	g := cluster.GroupOf(cluster.Slot([]byte("a")), r.Groups)
	r.dial().script(strings.NewReplacer("$1", testID(1), "$2", testID(2), "$own", fmt.Sprint(g), "$other", fmt.Sprint(g+1)).Replace(`
		REQ $1 FAILFAST TERM 7 GROUP $other INCR a -> -ERR the key is not in the group …
		CANCEL a $1 GROUP $other                   -> -ERR the key is not in the group …
		FATE a TERM 6 GROUP $other $1              -> -ERR the key is not in the group …
		MULTI                                      -> OK
		INCR a                                     -> QUEUED
		REQ $1 FAILFAST TERM 7 GROUP $other EXEC   -> -ERR the key is not in the group …
		REQ $1 FAILFAST TERM 7 GROUP $own INCR a   -> [committed 3 7 1 0 1]
		CANCEL a $2 group $own                     -> [not-applied cancelled 0]
		FATE a TERM 7 GROUP $own $1 $2             -> [[committed 3 7 1 0 1] [not-applied cancelled 0]]
		REQ $1 FAILFAST TERM 7 GROUP $own          -> -ERR syntax error…
		REQ $1 FAILFAST TERM 7 GROUP -1 INCR a     -> -ERR GROUP takes …
		CANCEL a $1 GROUP                          -> -ERR wrong number …
		FATE a TERM 7 GROUP $own                   -> -ERR wrong number …`))
}

func TestAStartingNodeDoesNotJudgeATransactionsGroup(t *testing.T) {
	t.Parallel()
	c := startDetached(t).dial()
	c.send("MULTI", "INCR a", "REQ "+testID(1)+" FAILFAST TERM 7 GROUP 3 EXEC")
	c.want("OK", "QUEUED", "-NOTREADY …")
}

func TestVerdicts(t *testing.T) {
	old, ahead := outcome.NewID(testTime-2000, 0, 0), outcome.NewID(testTime+61_000, 0, 0)
	names := strings.NewReplacer("$1", testID(1), "$2", testID(2), "$3", testID(3), "$old", old.String(), "$ahead", ahead.String())
	start(t).dial().script(names.Replace(`
		REQ $1 INCR a                 -> [committed 3 7 1 0 1]
		REQ $1 FAILFAST TERM 7 INCR a -> [committed 3 7 1 0 1]
		REQ $1 DECR a                 -> -IDREUSED …
		CANCEL a $1                   -> [committed 3 7 1 0 1]
		CANCEL a $2                   -> [not-applied cancelled 0]
		REQ $2 INCR a                 -> [not-applied cancelled 0]
		FATE a TERM 7 $1 $2 $3 $old   -> [[committed 3 7 1 0 1] [not-applied cancelled 0] [open] -EXPIRED …]
		FATE a TERM 6 $3              -> [[not-applied term-closed 0]]
		REQ $old INCR a               -> -EXPIRED …
		CANCEL a $old                 -> -EXPIRED …
		REQ $ahead INCR a             -> -IDAHEAD …
		REQ $3 INCRBY a 9223372036854775807 -> [committed 3 7 … 0 -ERR increment or decrement would overflow]
		GET a                         -> 1`))
}

func TestAnswersOfANodeInTrouble(t *testing.T) {
	r := start(t)
	r.with(func() {
		r.override = func(r *request.Request) {
			r.Refused, r.Outcome = true, outcome.Outcome{Status: outcome.Unknown, Reason: outcome.CutOff}
			if r.FailFast { // the hint shows which fence arrived
				r.Outcome, r.RetryAfter = outcome.Refusal(outcome.Overloaded), time.Duration(r.Term)*time.Millisecond
			}
		}
	})
	r.dial().script(strings.ReplaceAll(`
		SET a 1                         -> -UNKNOWN …
		REQ $ SET a 1                   -> [unknown cut-off]
		REQ $ FAILFAST SET a 1          -> [not-applied overloaded 0]
		REQ $ FAILFAST TERM 12 SET a 1  -> [not-applied overloaded 12]
		FATE a TERM 1 $                 -> [[unknown cut-off]]
		GET a                           -> -REFUSED …
		DBSIZE ALL                      -> -REFUSED …
		SCAN 0                          -> -REFUSED …`, "$", testID(1)))
}

func TestBadCommandsReachNoGroup(t *testing.T) {
	r := start(t)
	c := r.dial()
	c.script(strings.NewReplacer(
		"$id", testID(1),
		"$key", strings.Repeat("k", command.MaxKey+1),
		"$value", strings.Repeat("v", command.MaxValue+1),
		"$many", strings.Repeat(" a", command.MaxKeys+1),
	).Replace(`
		FLUSHALL                        -> -ERR unknown command 'FLUSHALL'…
		CLIENT KILL                     -> -ERR unknown subcommand 'KILL'…
		GET                             -> -ERR wrong number of arguments for 'get' command
		MSET a 1 a                      -> -ERR wrong number of arguments for 'mset' command
		SET a 1 NX XX                   -> -ERR syntax error
		SET a 1 IFEQ 0 NX               -> -ERR syntax error
		SET a 1 PX 0                    -> -ERR invalid expire time in 'set' command
		SET a 1 IFDEQ 0                 -> -ERR … does not support the option 'IFDEQ'
		MSETEX 2 a 1 NX                 -> -ERR MSETEX takes …
		MSETEX 1 a 1 IFEQ 0             -> -ERR syntax error
		TXN IF a ABSENT THEN            -> -ERR syntax error; …
		TXN IF a EQ THEN DEL a          -> -ERR syntax error; …
		TXN THEN SET a 1 PX             -> -ERR syntax error; …
		MGET a b                        -> -CROSSSLOT …
		TXN IF a ABSENT THEN DEL b      -> -CROSSSLOT …
		REQ 123 SET a 1                 -> -ERR a request ID must be a UUIDv7…
		REQ $id GET a                   -> -ERR REQ takes a write…
		REQ $id REQ $id DEL a           -> -ERR REQ takes a write…
		REQ $id TERM 1 DEL a            -> -ERR syntax error; …
		REQ $id FAILFAST TERM 0 DEL a   -> -ERR a term must be …
		FATE a TERM 1 $id 123           -> -ERR a request ID must be a UUIDv7…
		GET $key                        -> -ERR key too large…
		DEL $key                        -> -ERR key too large…
		SET a $value                    -> -ERR value too large…
		MGET$many                       -> -ERR command too large…
		DEL$many                        -> -ERR command too large…
		MSET a $value a $value a $value a $value -> -ERR command too large…
		SCAN -1                         -> -ERR invalid cursor
		SELECT 1                        -> -ERR …
		HELLO 259                       -> -NOPROTO …
		CLIENT TAGGED                   -> -ERR … HELLO 3 …
		CLIENT TRACKING ON              -> -ERR …
		CLIENT TRACKING ON OPTOUT       -> -ERR …
		CLIENT TRACKING ON OPTIN        -> OK
		CLIENT CACHING YES              -> -ERR …
		PING                            -> PONG`))
	if n := r.get(&r.submitted); n != 0 {
		t.Errorf("%d requests were submitted", n)
	}
}

func TestLargestCommands(t *testing.T) {
	c, value := start(t).dial(), strings.Repeat("v", command.MaxValue)
	c.expect("TXN"+strings.Repeat(" IF a VERSION 0", command.MaxKeys)+" THEN"+strings.Repeat(" SET a 1 PX 9", command.MaxKeys), "1")
	c.expect("SET a "+value, "OK")
	c.expect("APPEND a v", "-ERR value too large…")
	c.send("GET b", "MGET"+strings.Repeat(" a", 65), "GET a")
	c.want("nil", "-ERR reply too large…", value)
}

func TestEarlierCommandsAreAnsweredBeforeTheEnd(t *testing.T) {
	for input, last := range map[string]string{
		"QUIT\r\n":            "OK",
		"*1\r\n$x\r\n":        "-ERR protocol error: …",
		"POST / HTTP/1.1\r\n": "-ERR protocol error: …",
		"Host: a\r\n":         "-ERR unknown command…",
	} {
		r := start(t)
		c := r.dial()
		fmt.Fprint(c, "SET a 1\r\n", input, "SET a 2\r\n")
		c.want("OK", last, hungUp)
		r.dial().expect("GET a", "1")
	}
}

func TestHelloAppliesFromWhereItStands(t *testing.T) {
	c := start(t).dial()
	c.send("GET a", "HELLO 3 SETNAME gate", "CLIENT GETNAME", "GET a")
	c.Conn.(*net.TCPConn).CloseWrite()
	if raw, _ := io.ReadAll(c); !fits(string(raw), "$-1\r\n%7\r\n…$4\r\ngate\r\n_\r\n") {
		t.Errorf("got %q", raw)
	}
}

func TestClusterCommands(t *testing.T) {
	r := start(t)
	c := r.dial()
	c.script(`
		LOCATE a                -> [3 7 127.0.0.1:7002 [127.0.0.1:7001 127.0.0.1:7002]]
		CLUSTER KEYSLOT {a}b    -> 15495
		CLUSTER SLOTS           -> [[0 4095 [127.0.0.1 7001 …]] [4096 8191 [127.0.0.1 7002 …]] [8192 … [12288 16383 [127.0.0.1 7002 …]]]
		CLUSTER NODES           -> … 127.0.0.1:7001@8001 myself,master - 0 0 1 connected 0-4095 8192-12287… 127.0.0.1:7002@8002 master …
		CLUSTER INFO            -> cluster_state:ok…cluster_size:2…
		INFO                    -> # Server…redis_version:7.2.0…cluster_enabled:1…
		INFO cluster            -> # Cluster…
		COMMAND INFO mset nope  -> [[mset -3 [write] 1 -1 2 [] [] [] []] nil]
		COMMAND GETKEYS MSET a 1 b 2 -> [a b]
		COMMAND GETKEYS PING    -> -ERR The command has no key arguments
		COMMAND GETKEYS REQ ` + testID(1) + ` FAILFAST MSETEX 2 a 1 b 2 NX -> [a b]`)

	r.editMap(func(m *cluster.Map) { m.Groups[3].Leader = 0 })
	c.script(`
		LOCATE a      -> [3 7  [127.0.0.1:7001 127.0.0.1:7002]]
		CLUSTER SLOTS -> [… [12288 16383 [127.0.0.1 7001 …]]]`)

	var got struct {
		cluster.Map
		Self    int
		Timeout int `json:"election_timeout_ms"`
	}
	must(t, json.Unmarshal([]byte(c.do("TOPOLOGY")), &got))
	if len(got.Groups) != testGroups || got.Self != 1 || got.Timeout != 200 {
		t.Errorf("TOPOLOGY gave %+v", got)
	}
}

func scanAll(c *client, options string) (keys []string) {
	for cursor := "0"; ; {
		words := strings.Fields(strings.NewReplacer("[", "", "]", "").Replace(c.do("SCAN " + cursor + options)))
		if cursor, keys = words[0], append(keys, words[1:]...); cursor == "0" {
			return slices.Sorted(slices.Values(keys))
		}
	}
}

func TestScanAndSize(t *testing.T) {
	r := start(t)
	c := r.dial()
	var all, sets []string
	for i := range 100 {
		key := fmt.Sprintf("k%02d", i)
		all, sets = append(all, key), append(sets, "SET "+key+" v")
	}
	c.send(append(sets, "DBSIZE ALL", "SET a 1", "DBSIZE ALL", "DEL a")...)
	c.want(append(times(100, "OK"), "100", "OK", "101", "1")...)
	check := func(options string, want []string) {
		t.Helper()
		if got := scanAll(c, options); !slices.Equal(got, want) {
			t.Errorf("SCAN%s: got %v, want %v", options, got, want)
		}
	}
	check("", all)
	check(" MATCH k[1-2]? COUNT 3", all[10:30])

	c.expect("READONLY", "OK")
	c.expect("DBSIZE ALL", "100")
	check("", all)
	r.editMap(func(m *cluster.Map) { m.Groups[0].Leader, m.Groups[2].Leader = 2, 2 })
	c.expect("DBSIZE ALL", "100")
	check("", all) // a client that was told of this master may know of no other
}

// A stock cluster client keeps the list of masters that it was first given, and adds up their answers.
func TestAClientThatMayAddUpSizesGetsAnError(t *testing.T) {
	r := start(t)
	for i := range 20 {
		r.dial().expect(fmt.Sprintf("SET k%d v", i), "OK")
	}
	r.editMap(func(m *cluster.Map) {
		m.Nodes = append(slices.Clone(m.Nodes), cluster.Node{ID: 3, Addr: "127.0.0.1:7003", Peer: "127.0.0.1:8003"})
		m.Groups[0].Leader, m.Groups[2].Leader = 3, 3
	})
	for _, introduction := range []string{"READONLY", "READWRITE", "HELLO 2", "CLIENT SETINFO LIB-NAME x", "CLUSTER SLOTS", "CLUSTER SHARDS"} {
		c := r.dial()
		c.expect("DBSIZE", "-ERR a cluster client would add up …")
		c.send(introduction)
		c.receive()
		c.expect("DBSIZE", "-ERR a cluster client would add up …")
		c.expect("DBSIZE ALL", "20")
	}
}

func TestMatch(t *testing.T) {
	for pattern, want := range map[string]bool{
		"": false, "*": true, "a*": true, "*b": false, "*b*": true, "a?b/c": true, "a?b/": false, "**c": true,
		"[a-c]*": true, "[c-a]*": true, "[^a]*": false, `a\**`: true, `a[\*]b/[c`: true, "a[]*": false,
	} {
		if syntax.Match([]byte(pattern), []byte("a*b/c")) != want {
			t.Errorf("%q: want %v", pattern, want)
		}
	}
	// A matcher that backtracks at every star would never finish this.
	if syntax.Match([]byte(strings.Repeat("a*", 500)+"b"), []byte(strings.Repeat("a", 1000))) {
		t.Error("matched a b that is not there")
	}
}

func TestBeforeAttach(t *testing.T) {
	t.Parallel()
	r := startDetached(t, func(s *Server) {
		s.cfg.Admin = func(_ context.Context, verb string, arg []byte) ([]byte, error) {
			if verb != "init" {
				return nil, errors.New("no such\nverb")
			}
			return arg, nil
		}
	})
	c := r.dial()
	c.script(`
		ECHO hello      -> hello
		HELLO 3         -> %[server verdict version 7.2.0 …]
		VERDICT INIT {} -> {}
		VERDICT other   -> -ERR no such verb`)
	c.send(append(times(100, "SET a 1"), "PING")...) // they wait together, not each in turn
	c.want(times(101, "-NOTREADY …")...)

	c.send("ECHO hello", "GET a", "PING")
	c.want("hello")
	r.Attach(1, r.adversary)
	c.want("nil", "PONG")
}

// FuzzCommands holds that any words get one reply, or one for each channel, and make only valid requests.
func FuzzCommands(f *testing.F) {
	for _, s := range commands {
		f.Add(s.name + " a 1")
	}
	f.Add("REQ " + testID(1) + " FAILFAST TERM 1 TXN IF a EQ 1 IF a VERSION 2 THEN SET a 1 PX 2 DEL a")
	f.Add("COMMAND GETKEYS MSETEX 1 a 1 XX EX 1")
	f.Add("FATE a TERM 1 " + testID(1))
	f.Add("SCAN 5 MATCH [^a-\\ COUNT 1")
	f.Fuzz(func(t *testing.T, line string) {
		if words := strings.Split(line, " "); strings.HasSuffix(strings.ToLower(words[0]), "subscribe") {
			wantAReplyForEachChannel(t, line, max(len(words)-1, 1))
			return
		}
		c, next := dialPipe(t, newAdversary(t)), "next"
		if strings.EqualFold(line, "multi") {
			next = "QUEUED"
		}
		c.flood(line, "ECHO next")
		if first, second := c.receive(), c.receive(); first == hungUp || second != next && second != hungUp {
			t.Errorf("%q did not get exactly one reply: %q, %q", line, first, second)
		}
	})
}

// wantAReplyForEachChannel sends SUBSCRIBE or its like, which may get one error instead.
func wantAReplyForEachChannel(t *testing.T, line string, channels int) {
	quiet := newAdversary(t)
	quiet.override = func(r *request.Request) {
		r.Items = r.Items.With(command.Item{Version: 1, Value: feed.EmptyPage(nil, feed.Complete, feed.After(1))})
	}
	c := dialPipe(t, quiet)
	c.flood(line, "RESET")
	if first := c.receive(); fits(first, "[…subscribe …]") {
		c.want(append(times(channels-1, "[…subscribe …]"), "RESET")...)
	} else if second := c.receive(); !fits(first, "-…") || second != "RESET" && second != hungUp {
		t.Errorf("%q did not get exactly one error: %q, %q", line, first, second)
	}
}

// dialPipe connects to a new server without a socket, of which a fuzzer would run out.
func dialPipe(t *testing.T, backend *adversary) *client {
	s := New(Config{})
	s.Attach(1, backend)
	near, far := net.Pipe()
	t.Cleanup(func() {
		near.Close()
		s.Shutdown(t.Context())
	})
	s.open(far, 0)
	return &client{Conn: near, t: t}
}

func TestAShareOfTheKeysMustBeCurrentAndAddUp(t *testing.T) {
	m := &cluster.Map{Nodes: []cluster.Node{{ID: 1}, {ID: 2}}, Groups: []cluster.Group{{Leader: 1}, {}}}
	for leader, want := range []bool{0: false, 1: false, 2: true} {
		m.Groups[1].Leader = cluster.NodeID(leader)
		if got := isShare(m, 1, []cluster.GroupID{0}); got != want {
			t.Errorf("with node %d leading the other group: %v", leader, got)
		}
	}
	m.Groups[1].Leader = 0
	if isShare(m, 1, []cluster.GroupID{0, 1}) {
		t.Error("a group without a leader is in the share of every node")
	}
}
