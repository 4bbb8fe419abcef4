package faultbench

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhoe/verdict/internal/lab/impact"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// measureWoken freezes a node while writes and reads gather in its connections. It then wakes that node, kills
// another, and times each write's verdict from its group's next election, whether or not the write had been read.
func measureWoken(ctx context.Context, cfg *Config, k Kind) (*impact.Row, error) {
	t, err := startTrial(ctx, cfg, k)
	if err != nil {
		return nil, err
	}
	defer t.close()
	nodes := t.cluster.Nodes()
	if len(nodes) < 3 {
		return nil, errors.New("the kind woken needs three nodes")
	}
	victim, frozen := nodes[0], nodes[len(nodes)-1]

	ctx, cancel := context.WithTimeout(ctx, k.length+time.Minute)
	defer cancel()
	conns := make([]net.Conn, backlogConnections)
	for i := range conns {
		conns[i], err = dialTagged(ctx, frozen.Addr)
		if err != nil {
			return nil, err
		}
	}
	sleep.For(ctx, t.Warmup)
	frozen.Pause()
	shares := make([][]answer, len(conns))
	var senders errgroup.Group
	for i, conn := range conns {
		senders.Go(func() (err error) {
			shares[i], err = t.sendBacklog(conn, i, true)
			return err
		})
	}
	sleep.For(ctx, k.length)
	frozen.Resume()
	killed := time.Now()
	victim.Kill()
	if err := senders.Wait(); err != nil {
		return nil, err
	}
	answers := slices.Concat(shares...)
	if err := t.checkBacklog(ctx, answers); err != nil {
		return nil, err
	}
	return t.wokenRow(answers, killed)
}

func (t *trial) wokenRow(answers []answer, killed time.Time) (*impact.Row, error) {
	elections, count, err := electionsSince(t.cluster.Nodes(), killed)
	if err != nil {
		return nil, err
	}
	row := &impact.Row{Count: 1, Elections: count}
	var committed, caught, late int
	for _, a := range answers {
		if a.committed {
			committed++
		}
		elected := elections[t.cluster.GroupOf(a.key)]
		if len(elected) == 0 || a.at.Before(elected[0]) {
			continue
		}
		caught++
		took := a.at.Sub(elected[0])
		row.Slowest.Write = max(row.Slowest.Write, impact.MillisOf(took))
		if took > 2*t.Cluster.ElectionTimeout {
			late++
		}
	}
	row.Note = fmt.Sprintf("of %d, %d were open at an election, %d were late and %d committed", len(answers), caught, late, committed)
	row.Require("caught", caught > 0)
	row.Require("slowest", late == 0)
	return row, nil
}
