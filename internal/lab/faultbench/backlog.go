package faultbench

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/impact"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/network/resp"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

const (
	backlogConnections = 40

	// So many writes of a backlog must commit, if their values have at most smallValue bytes.
	backlogCommits = 20_000
	smallValue     = 1024
)

// An answer is the verdict of one write of a backlog.
type answer struct {
	key       string
	committed bool
	at        time.Time
}

// measureBacklog kills every node, starts all but one, and gives them writes while
// the groups wait for the last. It then starts that, and times every write's
// verdict from its group's election, whether or not a node had read the write by then.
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
	shares := make([][]answer, backlogConnections)
	var senders errgroup.Group
	for i := range shares {
		senders.Go(func() error {
			conn, err := dialTagged(ctx, early[i%len(early)].Addr)
			if err == nil {
				shares[i], err = t.sendBacklog(conn, i, false)
			}
			return err
		})
	}
	sleep.For(ctx, k.length)
	if err := errors.Join(last.Start(), senders.Wait()); err != nil {
		return nil, err
	}
	answers := slices.Concat(shares...)
	if err := t.checkBacklog(ctx, answers); err != nil {
		return nil, err
	}
	return t.backlogRow(answers, killed)
}

func (t *trial) backlogRow(answers []answer, killed time.Time) (*impact.Row, error) {
	elections, count, err := electionsSince(t.cluster.Nodes(), killed)
	if err != nil {
		return nil, err
	}
	row := &impact.Row{Count: 1, Elections: count}
	var committed, late int
	for _, a := range answers {
		group := t.cluster.GroupOf(a.key)
		if len(elections[group]) == 0 {
			return nil, fmt.Errorf("no node logged the election of group %d", group)
		}
		took := a.at.Sub(elections[group][0])
		row.Slowest.Write = max(row.Slowest.Write, impact.MillisOf(took))
		if took > 2*t.Cluster.ElectionTimeout {
			late++
		}
		if a.committed {
			committed++
		}
	}
	row.Note = fmt.Sprintf("of %d, %d were late and %d committed", len(answers), late, committed)
	row.Require("slowest", late == 0)
	row.Require("commits", t.BacklogSize > smallValue || committed >= min(len(answers), backlogCommits))
	return row, nil
}

// checkBacklog checks that just those keys are there whose writes were called committed.
func (t *trial) checkBacklog(ctx context.Context, answers []answer) error {
	c, err := client.Dial(ctx, t.cluster.Addrs(), client.Options{Patient: true})
	if err != nil {
		return err
	}
	defer c.Close()
	var readers errgroup.Group
	readers.SetLimit(500)
	for _, a := range answers {
		readers.Go(func() error {
			item, err := c.Get(ctx, a.key)
			if err == nil && item.Found != a.committed {
				err = fmt.Errorf("the write of %s was called committed: %v, but the key is there: %v", a.key, a.committed, item.Found)
			}
			return err
		})
	}
	return readers.Wait()
}

// sendBacklog sends one connection's share of the writes all at once, and waits for their verdicts.
// If withReads is set, a read follows each write.
func (t *trial) sendBacklog(conn net.Conn, connection int, withReads bool) ([]answer, error) {
	var commands []byte
	var answers []answer
	tagsEach := 1
	if withReads {
		tagsEach = 2
	}
	value := strings.Repeat("v", t.BacklogSize)
	for i := connection; i < t.BacklogWrites; i += backlogConnections {
		key := fmt.Sprint("k", i)
		answers = append(answers, answer{key: key})
		commands = resp.AppendArray(commands, 5)
		for _, word := range []string{"REQ", client.NewID().String(), "SET", key, value} {
			commands = resp.AppendBulk(commands, word)
		}
		if withReads {
			commands = fmt.Appendf(commands, "GET k%d\r\n", i/2)
		}
	}
	go conn.Write(commands) // a failure shows in the replies

	replies := bufio.NewScanner(conn)
	replies.Split(func(data []byte, _ bool) (int, []byte, error) {
		size, err := resp.ReplySize(data)
		if size == 0 {
			return 0, nil, err
		}
		return size, data[:size], nil
	})
	for left := len(answers); left > 0; {
		if !replies.Scan() {
			return nil, fmt.Errorf("%s left %d of a connection's %d writes unanswered", conn.RemoteAddr(), left, len(answers))
		}
		reply := resp.Reply(replies.Bytes())
		if reply.Next().Kind != '*' { // a push, or the reply to HELLO or CLIENT
			continue
		}
		command := int(reply.Next().N) - 1
		if command%tagsEach != 0 {
			continue
		}
		write := command / tagsEach
		reply.Next()
		verdict := string(reply.Next().Text)
		if write < 0 || write >= len(answers) || verdict != "committed" && verdict != "not-applied" {
			return nil, fmt.Errorf("%s answered a write of the backlog with %q", conn.RemoteAddr(), replies.Bytes())
		}
		answers[write].committed, answers[write].at = verdict == "committed", time.Now()
		left--
	}
	return answers, nil
}

// dialTagged opens a tagged connection, which is closed when ctx ends.
func dialTagged(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := dialWhenUp(ctx, addr)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	_, err = conn.Write([]byte("HELLO 3\r\nCLIENT TAGGED\r\n"))
	return conn, err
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
