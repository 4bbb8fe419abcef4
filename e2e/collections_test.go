package e2e

import (
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/family"
	"github.com/tallyhoe/verdict/internal/lab/local"
)

// receiveTree is receive, but it keeps every type of RESP apart.
func (c *conn) receiveTree() family.Reply {
	c.SetReadDeadline(time.Now().Add(testTimeout))
	line, err := c.in.ReadString('\n')
	must(c.t, err)
	r := family.Reply{Kind: line[:1], Text: strings.TrimSuffix(line[1:], "\r\n")}
	n, _ := strconv.Atoi(r.Text)
	switch {
	case n < 0:
	case r.Kind == "$":
		body := make([]byte, n+2)
		_, err := io.ReadFull(c.in, body)
		must(c.t, err)
		r.Text = string(body[:n])
	case r.Kind == "%":
		n *= 2
		fallthrough
	case r.Kind == "*", r.Kind == "~":
		for r.Text = ""; n > 0; n-- {
			r.Elements = append(r.Elements, c.receiveTree())
		}
	}
	return r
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
		return [][]string{family.ScriptArgs(b.commands[0][1], b.commands)}
	}
	return b.commands
}

// looseReplies sends the bundles as one pipeline, and returns the last reply of each.
func looseReplies(c *conn, bundles []bundle) (replies []family.Reply) {
	sent := make(chan error, 1)
	go func() {
		for _, b := range bundles {
			for _, line := range b.lines() {
				args := make([]any, len(line))
				for i, word := range line {
					args[i] = word
				}
				c.send(args...)
			}
		}
		sent <- c.flush()
	}()
	for _, b := range bundles {
		var r family.Reply
		for range b.lines() {
			r = c.receiveTree()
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
	dice := rand.New(rand.NewPCG(tw.seed, 0))
	for show := range 4 {
		g := family.Generator{Rand: dice, Odd: true, Lifetimes: []int64{3600_000}}
		for key := range 2 * len(family.All) {
			g.Keys = append(g.Keys, fmt.Sprintf("{%d}%d", show, key))
		}
		tw.shows = append(tw.shows, g)
	}
	return tw
}

func (tw *valkeyTwin) compare(c *conn, bundles []bundle) {
	tw.t.Helper()
	want := looseReplies(tw.valkey, bundles)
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
	tw.play(o.Addrs()[0], 40)
	tw.play(startSidecar(t, o.Cluster).addr, 40)

	leader, others := roles(t, o.Cluster, "{0}")
	leader.Kill()
	tw.awaitService(others[0].Addr)
	tw.play(others[0].Addr, 15)

	local.Kill(others...)
	for _, n := range o.Nodes() {
		must(t, n.Start())
	}
	must(t, o.WaitReady(bounded(t)))
	tw.awaitService(leader.Addr)
	tw.play(leader.Addr, 15)

	path := filepath.Join(t.TempDir(), "collections.backup")
	o.run("backup", path)
	o.Close()
	restored := operate(t, local.Config{Nodes: 1, Replicas: 1, Groups: 3, Backup: path, Regroup: true}).Addrs()[0]
	tw.play(restored, 0)
	tw.awaitService(restored)
	tw.play(restored, 15)
}
