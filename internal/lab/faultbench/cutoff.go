package faultbench

import (
	"bufio"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/impact"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// refusalLimit is how soon a node that has long been cut off must refuse a read. A write
// waits two election timeouts and a tick more, since the cut may have healed just before it came.
const refusalLimit = 10 * time.Millisecond

// measureCutOff cuts a node off from its peers and, from three election timeouts
// on, times its answers to one write and one read after another.
func measureCutOff(ctx context.Context, cfg *Config, k Kind) (*impact.Row, error) {
	t, err := startTrial(ctx, cfg, k)
	if err != nil {
		return nil, err
	}
	defer t.close()
	victim, err := t.hottestLeader()
	if err != nil {
		return nil, err
	}
	if _, err := t.network.Cut(t.links(victim, peerLinks)); err != nil {
		return nil, err
	}
	sleep.For(ctx, 3*cfg.Cluster.ElectionTimeout)
	row := &impact.Row{Count: 1}
	for end := time.Now().Add(k.length); time.Now().Before(end) && sleep.For(ctx, 50*time.Millisecond); {
		write, err := t.timeAnswer(victim, fmt.Sprintf("REQ %v SET %s v", client.NewID(), t.hottest), "unknown")
		if err != nil {
			return nil, err
		}
		read, err := t.timeAnswer(victim, "GET "+t.hottest, "REFUSED")
		if err != nil {
			return nil, err
		}
		row.Slowest = impact.Pair{Write: max(row.Slowest.Write, write), Read: max(row.Slowest.Read, read)}
	}
	limit, wait := refusalLimit+3*t.ZoneDelay, max(2*cfg.Cluster.ElectionTimeout, 400*time.Millisecond)+cfg.Cluster.ElectionTimeout/10
	row.Require("slowest", row.Slowest.Read <= impact.MillisOf(limit) && row.Slowest.Write <= impact.MillisOf(wait+limit))
	return row, nil
}

// timeAnswer sends a command on a new connection, and times the first line of the reply that has want in it.
func (t *trial) timeAnswer(n *local.Node, command, want string) (impact.Millis, error) {
	conn, err := t.dialAsClient(t.ctx, n.Addr)
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	sent := time.Now()
	conn.SetDeadline(sent.Add(25 * t.Cluster.ElectionTimeout))
	fmt.Fprint(conn, command, "\r\n") // a failure shows in the reply
	var reply []string
	for lines := bufio.NewScanner(conn); lines.Scan(); {
		if strings.Contains(lines.Text(), want) {
			return impact.MillisOf(time.Since(sent)), nil
		}
		reply = append(reply, lines.Text())
	}
	return 0, fmt.Errorf("%s, which is cut off, answered %q with %q instead of %s", n.Name, command, reply, want)
}
