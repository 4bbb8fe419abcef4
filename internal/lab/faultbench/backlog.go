package faultbench

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/impact"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/server"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

const backlogConnections = 40

// A commit is the arrival of one write's answer.
type commit struct {
	id    client.ID
	group int
	at    time.Time
}

// measureBacklog kills every node, starts all but one, and gives them writes while
// the groups wait for the last. It then starts that, and times each answer from
// its group's election. The writes that nodes had taken by then, which they list as
// pending, must be in time. The others are promised too, but that is the known issue F7.
func measureBacklog(ctx context.Context, cfg *Config, k Kind) (*impact.Row, error) {
	t, err := startTrial(ctx, cfg, k)
	if err != nil {
		return nil, err
	}
	defer t.close()
	nodes := t.cluster.Nodes()
	early, last := nodes[:len(nodes)-1], nodes[len(nodes)-1]
	if len(early) == 0 {
		return nil, errors.New("a backlog needs several nodes")
	}
	local.Kill(nodes...)
	killed := time.Now()
	for _, n := range early {
		if err := n.Start(); err != nil {
			return nil, err
		}
	}

	ctx, cancel := context.WithTimeout(ctx, k.length+time.Minute)
	defer cancel()
	commits := make([][]commit, backlogConnections)
	var senders errgroup.Group
	for i := range commits {
		senders.Go(func() (err error) {
			commits[i], err = t.sendBacklog(ctx, early[i%len(early)], i)
			return err
		})
	}
	sleep.For(ctx, k.length)
	taken, err := t.takenWrites(ctx)
	if err := errors.Join(err, last.Start(), senders.Wait()); err != nil {
		return nil, err
	}
	return t.backlogRow(slices.Concat(commits...), taken, killed)
}

// takenWrites returns a test for the writes that are pending now. If there are too
// many to list, all writes count as taken.
func (t *trial) takenWrites(ctx context.Context) (taken func(client.ID) bool, err error) {
	reply, err := client.Admin(ctx, t.cluster.Running()[0].Addr, client.Options{}, "pending", nil)
	if err != nil {
		return nil, err
	}
	var pending server.Pending
	if err := json.Unmarshal(reply, &pending); err != nil {
		return nil, err
	}
	ids := map[client.ID]bool{}
	for _, p := range pending.Proposals {
		ids[p.ID] = true
	}
	incomplete := pending.Total > len(ids) || len(pending.Silent) > 1 // one node is down
	return func(id client.ID) bool { return incomplete || ids[id] }, nil
}

func (t *trial) backlogRow(commits []commit, taken func(client.ID) bool, killed time.Time) (*impact.Row, error) {
	elected, count, err := firstElections(t.cluster.Nodes(), killed)
	if err != nil {
		return nil, err
	}
	row := &impact.Row{Count: 1, Elections: count}
	var held, late, lateUntaken int
	var slowest time.Duration
	for _, c := range commits {
		if elected[c.group].IsZero() {
			return nil, fmt.Errorf("no node logged the election of group %d", c.group)
		}
		took := c.at.Sub(elected[c.group])
		slowest = max(slowest, took)
		if !taken(c.id) {
			if took > 2*t.Cluster.ElectionTimeout {
				lateUntaken++
			}
			continue
		}
		held++
		row.Slowest.Write = max(row.Slowest.Write, impact.MillisOf(took))
		if took > 2*t.Cluster.ElectionTimeout {
			late++
		}
	}
	row.Note = fmt.Sprintf("%d of %d taken were late, and %d of %d others; all took %v",
		late, held, lateUntaken, len(commits)-held, impact.MillisOf(slowest))
	if lateUntaken > 0 {
		row.KnownIssue = "F7"
	}
	row.Require("slowest", held > 0 && late == 0)
	return row, nil
}

// sendBacklog sends one connection's share of the writes all at once, and waits for each to commit.
func (t *trial) sendBacklog(ctx context.Context, n *local.Node, connection int) (commits []commit, err error) {
	conn, err := dialWhenUp(ctx, n.Addr)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	context.AfterFunc(ctx, func() { conn.Close() })
	commands := []byte("HELLO 3\r\nCLIENT TAGGED\r\n")
	var ids []client.ID // by tag, less one
	value := strings.Repeat("v", t.BacklogSize)
	for i := connection; i < t.BacklogWrites; i += backlogConnections {
		ids = append(ids, client.NewID())
		commands = fmt.Appendf(commands, "REQ %v SET k%d %s\r\n", ids[len(ids)-1], i, value)
	}
	go conn.Write(commands) // a failure shows in the replies

	lines, tag := bufio.NewScanner(conn), 0
	for len(commits) < len(ids) && lines.Scan() {
		line := lines.Bytes()
		if bytes.HasPrefix(line, []byte("-")) || bytes.HasSuffix(line, []byte("unknown")) || bytes.HasSuffix(line, []byte("not-applied")) {
			return nil, fmt.Errorf("%s answered a write of the backlog with %q", n.Name, line)
		}
		if string(line) == "*2" && lines.Scan() {
			tag, _ = strconv.Atoi(strings.TrimPrefix(lines.Text(), ":")) // checked where it is used
			continue
		}
		if bytes.HasSuffix(line, []byte("committed")) && lines.Scan() {
			group, err := strconv.Atoi(strings.TrimPrefix(lines.Text(), ":"))
			if err != nil || tag < 1 || tag > len(ids) {
				return nil, fmt.Errorf("%s gave a malformed answer", n.Name)
			}
			commits = append(commits, commit{ids[tag-1], group, time.Now()})
		}
	}
	if len(commits) < len(ids) {
		return nil, fmt.Errorf("%s answered only %d of a connection's %d writes", n.Name, len(commits), len(ids))
	}
	return commits, nil
}

// dialWhenUp waits until a node that is starting knows its cluster, and connects to it.
func dialWhenUp(ctx context.Context, addr string) (net.Conn, error) {
	for {
		c, err := client.Dial(ctx, []string{addr}, client.Options{})
		if err == nil {
			c.Close()
			return new(net.Dialer).DialContext(ctx, "tcp", addr)
		}
		if !sleep.For(ctx, 20*time.Millisecond) {
			return nil, err
		}
	}
}

// firstElections reads from the nodes' logs when each group first had a leader
// after since, and counts all elections since then.
func firstElections(nodes []*local.Node, since time.Time) (first map[int]time.Time, count int, err error) {
	first = map[int]time.Time{}
	for _, n := range nodes {
		text, err := os.ReadFile(n.Log)
		if err != nil {
			return nil, 0, err
		}
		for line := range bytes.Lines(text) {
			var entry struct {
				Time  time.Time
				Msg   string
				Group int
			}
			if json.Unmarshal(line, &entry) != nil || entry.Msg != "elected leader" || entry.Time.Before(since) {
				continue
			}
			count++
			if at, ok := first[entry.Group]; !ok || entry.Time.Before(at) {
				first[entry.Group] = entry.Time
			}
		}
	}
	return first, count, nil
}
