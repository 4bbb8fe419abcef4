package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/server"
)

// An operator runs subcommands against a cluster.
type operator struct {
	*local.Cluster
	t testing.TB
}

func operate(t testing.TB, cfg local.Config) operator { return operator{startCluster(t, cfg), t} }

func (o operator) run(subcommand string, args ...string) []byte {
	o.t.Helper()
	out, err := o.Run(bounded(o.t), subcommand, args...)
	must(o.t, err)
	return out
}

// refuses checks that a subcommand fails, and says why.
func (o operator) refuses(why, subcommand string, args ...string) {
	o.t.Helper()
	if _, err := o.Run(bounded(o.t), subcommand, args...); err == nil || !strings.Contains(err.Error(), why) {
		o.t.Fatalf("%s %v: got %v, want %q", subcommand, args, err, why)
	}
}

func (o operator) add() *local.Node {
	o.t.Helper()
	n, err := o.Add(bounded(o.t))
	must(o.t, err)
	return n
}

// status also checks that the command fails if, and only if, some group has no leader.
func (o operator) status() (s server.Status) {
	o.t.Helper()
	out, err := o.Run(bounded(o.t), "status", "--json")
	if json.Unmarshal(out, &s) != nil {
		o.t.Fatalf("status printed %q: %v", out, err)
	}
	unled := slices.ContainsFunc(append(s.Groups, s.Placement), func(g server.GroupStatus) bool { return g.Leader == "" })
	if unled != (err != nil) {
		o.t.Fatalf("status ended with %v, and printed %s", err, out)
	}
	return s
}

// statusText waits until status succeeds, which it does not during an election, and returns what it printed.
func (o operator) statusText() (text []byte) {
	o.t.Helper()
	eventually(o.t, "status succeeds", func() bool {
		var err error
		text, err = o.Run(bounded(o.t), "status")
		return err == nil
	})
	return text
}

// gone returns the flag that names every node which does not answer. If flags are given, they say whom to ask.
func (o operator) gone(flags ...string) string {
	var s server.Status
	out, _ := o.Run(bounded(o.t), "status", append(flags, "--json")...)
	if err := json.Unmarshal(out, &s); err != nil {
		o.t.Errorf("status printed %q", out)
	}
	var names []string
	for _, n := range s.Nodes {
		if !n.Up {
			names = append(names, n.Name)
		}
	}
	return "--gone=" + strings.Join(names, ",")
}

// await waits until every group, the placement group included, passes a test.
func (o operator) await(what string, test func(server.GroupStatus) bool) (s server.Status) {
	o.t.Helper()
	eventually(o.t, what, func() bool {
		s = o.status()
		return !slices.ContainsFunc(append(s.Groups, s.Placement), func(g server.GroupStatus) bool { return !test(g) })
	})
	return s
}

func (o operator) awaitLeaders() server.Status {
	o.t.Helper()
	return o.await("every group has a leader", func(g server.GroupStatus) bool { return g.Leader != "" })
}

func (o operator) awaitSettled() server.Status {
	o.t.Helper()
	return o.await("every group is whole and where it belongs", func(g server.GroupStatus) bool {
		return g.Leader != "" && slices.Equal(g.Voters, g.Intended) && len(g.Learners)+len(g.Lagging) == 0
	})
}

func jsonLines[T any](t testing.TB, out []byte) (values []T) {
	t.Helper()
	for line := range bytes.Lines(out) {
		var v T
		must(t, json.Unmarshal(line, &v))
		values = append(values, v)
	}
	return values
}

// checkChanges checks that changes are all definite, and that the committed
// ones, no more and no fewer, lead from one membership to the other.
func checkChanges(t testing.TB, before, after server.Status, changes []server.Change) {
	t.Helper()
	is := append(after.Groups, after.Placement)
	for i, was := range append(before.Groups, before.Placement) {
		voters, learners, epoch := slices.Clone(was.Voters), slices.Clone(was.Learners), was.Epoch
		for _, c := range changes {
			if c.Group != was.ID || c.Outcome == "not-applied" && c.Reason != "" {
				continue
			}
			isNode := func(name string) bool { return name == c.Node }
			fits := map[string]bool{
				"add-learner": !slices.Contains(voters, c.Node) && !slices.Contains(learners, c.Node),
				"promote":     slices.Contains(learners, c.Node),
				"remove":      slices.Contains(voters, c.Node) || slices.Contains(learners, c.Node),
			}
			if c.Outcome != "committed" || c.ID.IsZero() || c.Position.Index <= epoch || !fits[c.Op] {
				t.Fatalf("after index %d, with voters %v and learners %v: %+v at %v", epoch, voters, learners, c, c.Position)
			}
			voters, learners, epoch = slices.DeleteFunc(voters, isNode), slices.DeleteFunc(learners, isNode), c.Position.Index
			if c.Op == "add-learner" {
				learners = append(learners, c.Node)
			} else if c.Op == "promote" {
				voters = append(voters, c.Node)
			}
			if len(voters) < len(was.Voters) {
				t.Fatalf("group %d fell to voters %v", was.ID, voters)
			}
		}
		slices.Sort(voters)
		if epoch != is[i].Epoch || !slices.Equal(voters, slices.Sorted(slices.Values(is[i].Voters))) || len(learners) != len(is[i].Learners) {
			t.Errorf("the changes lead to voters %v at index %d, but the group is %+v", voters, epoch, is[i])
		}
	}
}

// keyIn returns a key of group g.
func keyIn(c *local.Cluster, g cluster.GroupID) string {
	for i := 0; ; i++ {
		if key := "tally" + strconv.Itoa(i); c.GroupOf(key) == g {
			return key
		}
	}
}

// A tally counts up a key in each of some groups until the test ends. The test
// fails if any write does not commit, or is lost or doubled.
type tally struct {
	t      testing.TB
	counts []atomic.Int64
	pause  sync.RWMutex // no call is made while this is locked
}

// tally starts counting in the given groups, or else in all.
func (o operator) tally(groups ...cluster.GroupID) *tally {
	if groups == nil {
		for g := range o.Config().Groups {
			groups = append(groups, cluster.GroupID(g))
		}
	}
	c, err := client.Dial(bounded(o.t), o.Addrs(), client.Options{Timeout: testTimeout, Patient: true})
	must(o.t, err)
	ty := &tally{t: o.t, counts: make([]atomic.Int64, len(groups))}
	var wg sync.WaitGroup
	for i, g := range groups {
		wg.Go(func() { ty.count(o.t.Context(), c, keyIn(o.Cluster, g), &ty.counts[i]) })
	}
	o.t.Cleanup(func() { wg.Wait(); c.Close() })
	ty.advance()
	return ty
}

func (ty *tally) count(ctx context.Context, c *client.Client, key string, n *atomic.Int64) {
	for {
		want := n.Load() + 1
		ty.pause.RLock()
		o := c.Incr(ctx, key, 1)
		item, err := c.Get(ctx, key)
		ty.pause.RUnlock()
		if ctx.Err() != nil {
			return
		} else if o.Status != client.Committed || o.Result.N != want || err != nil || string(item.Value) != fmt.Sprint(want) {
			ty.t.Errorf("counting %s to %d: got %v with %d, then read %q, %v", key, want, o, o.Result.N, item.Value, err)
			return
		}
		n.Store(want)
	}
}

// advance waits until every group has taken a new write.
func (ty *tally) advance() {
	ty.t.Helper()
	for i := range ty.counts {
		goal := ty.counts[i].Load() + 2
		eventually(ty.t, "every group takes writes", func() bool { return ty.counts[i].Load() >= goal || ty.t.Failed() })
	}
}
