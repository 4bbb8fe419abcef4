package e2e

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/check"
	"github.com/tallyhoe/verdict/internal/lab/family"
	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/lab/local"
)

var valkeyPipelines = flag.Int("valkey-pipelines", 10*family.Types, "how many pipelines on collections a node gets, and then a proxy")

// receiveTree is receive, but it keeps every type of RESP apart. A null is "_", with the type that RESP2 gave it as its text.
func (c *conn) receiveTree() (family.Reply, error) {
	c.SetReadDeadline(time.Now().Add(testTimeout))
	line, err := c.in.ReadString('\n')
	if err != nil {
		return family.Reply{}, err
	}
	r := family.Reply{Kind: line[:1], Text: strings.TrimSuffix(line[1:], "\r\n")}
	n, _ := strconv.Atoi(r.Text)
	switch {
	case !strings.Contains("$*%~>", r.Kind):
	case n < 0:
		r = family.Reply{Kind: "_", Text: r.Kind}
	case r.Kind == "$":
		body := make([]byte, n+2)
		_, err = io.ReadFull(c.in, body)
		r.Text = string(body[:n])
	case r.Kind == "%":
		n *= 2
		fallthrough
	default:
		for r.Text = ""; n > 0 && err == nil; n-- {
			var element family.Reply
			element, err = c.receiveTree()
			r.Elements = append(r.Elements, element)
		}
	}
	if err != nil {
		return family.Reply{}, err
	}
	return r, nil
}

func (c *conn) sendWords(words []string) {
	args := make([]any, len(words))
	for i, word := range words {
		args[i] = word
	}
	c.send(args...)
}

// A bundle is one command alone, or several in a transaction or a script.
type bundle struct {
	form     string // "", "MULTI" or "EVAL"
	commands [][]string
}

func (b bundle) lines() [][]string {
	switch b.form {
	case "MULTI":
		return append(append([][]string{{"MULTI"}}, b.commands...), []string{"EXEC"})
	case "EVAL":
		return [][]string{family.ScriptArgs(family.KeyOf(b.commands[0]), b.commands)}
	}
	return b.commands
}

// looseReplies sends the bundles as one pipeline, and returns the last reply of each.
func looseReplies(c *conn, bundles []bundle) (replies []family.Reply) {
	sent := make(chan error, 1)
	go func() {
		for _, b := range bundles {
			for _, line := range b.lines() {
				c.sendWords(line)
			}
		}
		sent <- c.flush()
	}()
	for _, b := range bundles {
		var r family.Reply
		for range b.lines() {
			var err error
			r, err = c.receiveTree()
			must(c.t, err)
		}
		if b.form == "" {
			r.Loosen(b.commands[0])
		}
		for i := 0; b.form != "" && i < len(r.Elements); i++ {
			if e := &r.Elements[i]; b.form == "EVAL" && e.Kind == "-" && strings.Contains(strings.ToLower(e.Text), "wrong number of arg") {
				e.Text = "arity" // Valkey has other words for it in a script
			}
			r.Elements[i].Loosen(b.commands[i])
		}
		replies = append(replies, r)
	}
	must(c.t, <-sent)
	return replies
}

// A valkeyTwin sends Valkey what it sends Verdict, and demands the same replies.
type valkeyTwin struct {
	t      *testing.T
	seed   uint64
	shows  []family.Generator // each in a slot of its own
	valkey *conn
}

func newValkeyTwin(t *testing.T) *valkeyTwin {
	needProgram(t, "valkey-server", "valkey-server")
	tw := &valkeyTwin{t: t, seed: rand.Uint64(), valkey: dial(t, startLikeRedis(t, "valkey-server"))}
	tw.valkey.expect("OK", "CONFIG", "SET", "hz", 500) // so that its short waits end soon
	dice := rand.New(rand.NewPCG(tw.seed, 0))
	for show := range 4 {
		tw.shows = append(tw.shows, family.Generator{Rand: dice, Keys: family.KeysWith(fmt.Sprint(show)), Odd: true, Lifetimes: []int64{3600_000}})
	}
	return tw
}

// valkeyReplies ends a pipeline at each command that may block. Valkey 9.1 sometimes never answers the rest of one.
func (tw *valkeyTwin) valkeyReplies(bundles []bundle) (replies []family.Reply) {
	for i, b := range bundles {
		if i == len(bundles)-1 || b.form == "" && family.MayBlock(b.commands[0]) {
			replies = append(replies, looseReplies(tw.valkey, bundles[len(replies):i+1])...)
		}
	}
	return replies
}

func (tw *valkeyTwin) compare(c *conn, bundles []bundle) {
	tw.t.Helper()
	want := tw.valkeyReplies(bundles)
	for i, got := range looseReplies(c, bundles) {
		b, want := bundles[i], want[i]
		for j := 0; b.form != "" && j < min(len(got.Elements), len(want.Elements)); j++ {
			if !reflect.DeepEqual(got.Elements[j], want.Elements[j]) {
				b.commands, got, want = b.commands[j:j+1], got.Elements[j], want.Elements[j]
				break
			}
		}
		if !reflect.DeepEqual(got, want) {
			tw.t.Fatalf("seed %d, %s %.300s:\n got %.600v\nwant %.600v", tw.seed, b.form, fmt.Sprintf("%.30q", b.commands), got, want)
		}
	}
}

// play compares random pipelines in both versions of RESP, and then all that the keys hold.
func (tw *valkeyTwin) play(addr string, pipelines int) {
	tw.t.Helper()
	c, dice := dial(tw.t, addr), tw.shows[0].Rand
	tw.valkey.do("HELLO", 2)
	for i := range pipelines {
		tw.valkey.do("HELLO", 2+i%2)
		c.do("HELLO", 2+i%2)
		bundles := make([]bundle, 60)
		for i := range bundles {
			g, b := pick(dice, tw.shows), &bundles[i]
			b.form, b.commands = pick(dice, []string{"", "", "", "", "MULTI", "EVAL"}), [][]string{g.Command()}
			for b.form != "" && dice.IntN(5) > 0 {
				b.commands = append(b.commands, g.Command())
			}
		}
		tw.compare(c, bundles)
	}
	var dumps []bundle
	for _, g := range tw.shows {
		for _, key := range g.Keys {
			for _, f := range family.All {
				dumps = append(dumps, bundle{commands: [][]string{g.Expand(f, f.Dump, key)}})
			}
		}
	}
	tw.compare(c, dumps)
	var reads []bundle // a pipeline without writes, which a proxy joins
	for len(reads) < 200 {
		if args := tw.shows[0].Command(); family.Lookup(args[0]).Reads || args[0] == "GET" {
			reads = append(reads, bundle{commands: [][]string{args}})
		}
	}
	tw.compare(c, reads)
	same(tw.t, c.served("DBSIZE", "ALL"), tw.valkey.do("DBSIZE"))
}

// awaitService waits until each show's group takes writes through addr.
func (tw *valkeyTwin) awaitService(addr string) {
	c := dial(tw.t, addr)
	for show := range tw.shows {
		eventually(tw.t, "a group takes writes", func() bool { return c.do("DEL", fmt.Sprintf("{%d}", show)) == int64(0) })
	}
}

func TestCollectionsReplyAsValkeyDoes(t *testing.T) {
	t.Parallel()
	untimed(t)
	tw, o := newValkeyTwin(t), operate(t, local.Config{Groups: 2})
	tw.play(o.Addrs()[0], *valkeyPipelines)
	tw.play(startSidecar(t, o.Cluster).addr, *valkeyPipelines)

	leader, others := roles(t, o.Cluster, "{0}")
	leader.Kill()
	tw.awaitService(others[0].Addr)
	tw.play(others[0].Addr, 6)

	local.Kill(others...)
	for _, n := range o.Nodes() {
		must(t, n.Start())
	}
	must(t, o.WaitReady(bounded(t)))
	tw.awaitService(leader.Addr)
	tw.play(leader.Addr, 6)

	path := filepath.Join(t.TempDir(), "collections.backup")
	o.run("backup", path)
	o.Close()
	restored := operate(t, local.Config{Nodes: 1, Replicas: 1, Groups: 3, Backup: path, Regroup: true}).Addrs()[0]
	tw.play(restored, 0)
	tw.awaitService(restored)
	tw.play(restored, 6)
}

// A collector sends commands on collections to one node after another, each until it has an answer, and records every attempt.
type collector struct {
	family.Generator
	addrs   []string
	conn    *conn
	ops     []history.Op
	answers *atomic.Int64
}

// exchange returns the zero Reply if the connection fails.
func (c *collector) exchange(words []string) family.Reply {
	if c.conn == nil {
		socket, err := net.DialTimeout("tcp", pick(c.Rand, c.addrs), testTimeout)
		if err != nil {
			return family.Reply{}
		}
		c.conn = &conn{Conn: socket, in: bufio.NewReader(socket), out: bufio.NewWriter(socket)}
	}
	c.conn.sendWords(words)
	c.conn.flush() // a failure shows in the read
	r, err := c.conn.receiveTree()
	if err != nil || c.IntN(20) == 0 {
		c.conn.Close()
		c.conn = nil
	}
	return r
}

func (c *collector) act(ctx context.Context) {
	commands := [][]string{c.Command()}
	for c.IntN(4) == 0 {
		commands = append(commands, c.Command())
	}
	words, read := commands[0], len(commands) == 1 && family.Lookup(commands[0][0]).Reads
	if len(commands) > 1 {
		words = family.ScriptArgs(family.KeyOf(words), commands)
	}
	op := history.Op{Args: history.Collections(read, commands...)}
	if !read {
		id := newID()
		op.Form, op.ID, words = history.Resendable, history.ID(id), append([]string{"REQ", id.String()}, words...)
	}
	for op.Answer == history.NoAnswer && ctx.Err() == nil {
		op.Call = history.Now()
		r := c.exchange(words)
		op.Return = history.Now()
		switch e := r.Elements; {
		case read && r.Kind != "" && (r.Kind != "-" || strings.HasPrefix(r.Text, "WRONGTYPE") || strings.HasPrefix(r.Text, "NOGROUP")):
			op.Answer, op.Result = history.Served, resultOnCollections(r)
		case !read && len(e) == 6 && !strings.HasPrefix(e[5].Text, "COMMITTED"):
			number := func(i int) uint64 { n, _ := strconv.ParseUint(e[i].Text, 10, 64); return n }
			op.Answer, op.Result = history.Committed, resultOnCollections(e[5])
			op.Position = history.Position{Group: uint32(number(1)), Term: number(2), Index: number(3), Offset: uint32(number(4))}
		}
		c.ops = append(c.ops, op)
	}
	c.answers.Add(1)
}

// resultOnCollections spells RESP2's nulls as the model does.
func resultOnCollections(r family.Reply) []history.Item {
	return []history.Item{{Type: history.BulkType, Text: strings.NewReplacer(`"_","t":"$"`, `"_"`, `"_","t":"*"`, `"_"`).Replace(r.String())}}
}

func TestCollectionsFollowTheirModelWhileLeadersDie(t *testing.T) {
	heavy(t)
	t.Parallel()
	c, seed := startCluster(t, local.Config{Groups: 1}), rand.Uint64()
	t.Log("the seed is", seed)
	var answers atomic.Int64
	var stop atomic.Bool
	var working sync.WaitGroup
	collectors := make([]collector, 6)
	for i := range collectors {
		g := family.Generator{Rand: rand.New(rand.NewPCG(seed, uint64(i))), Keys: family.KeysWith("c"), Lifetimes: []int64{20, 500}}
		collectors[i] = collector{Generator: g, addrs: c.Addrs(), answers: &answers}
		working.Go(func() {
			for ctx := bounded(t); !stop.Load() && ctx.Err() == nil; {
				collectors[i].act(ctx)
			}
		})
	}
	progress := func() {
		enough := answers.Load() + 150*int64(family.Types)
		eventually(t, "commands are answered", func() bool { return answers.Load() > enough })
	}
	for range 3 {
		progress()
		leader, _ := roles(t, c, "{c}")
		leader.Kill()
		progress()
		must(t, leader.Start())
		must(t, c.WaitReady(bounded(t)))
	}
	stop.Store(true)
	working.Wait()

	h := new(history.History)
	for _, c := range collectors {
		h.Ops = append(h.Ops, c.ops...)
	}
	for _, r := range check.Run(h, check.Options{}).Results {
		if r.Violations+r.Undecided > 0 || r.Check == check.Collections && r.Cases < 900*family.Types {
			t.Errorf("seed %d, %v: %d cases, %d violations, %d undecided: %.3000q", seed, r.Check, r.Cases, r.Violations, r.Undecided, r.Evidence)
		}
	}
}
