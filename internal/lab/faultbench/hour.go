package faultbench

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/lab/impact"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// An hour is a long sale beside an archive and a [shop]. It is divided into periods, each with a fault and a new show.
type hour struct {
	*trial
	period  time.Duration
	periods []period

	shows, carts int // that the shop has sold

	archive     string
	archiverPID atomic.Int64
	lastCut     atomic.Int64 // when that was stored, in ms since 1970
}

// leastPeriods is how many a sale has that is too short for periods of a minute.
const leastPeriods = 12

func measureHour(ctx context.Context, cfg *Config, k Kind) (*impact.Row, error) {
	t, err := startTrial(ctx, cfg, k)
	if err != nil {
		return nil, err
	}
	defer t.close()
	h := &hour{trial: t, period: min(time.Minute, k.length/leastPeriods)}
	h.archive, err = os.MkdirTemp(cmp.Or(cfg.ArchiveDir, t.dir), "archive-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(h.archive)
	if h.period < 100*time.Millisecond {
		return nil, errors.New("give a length of at least 2s")
	}
	h.periods = make([]period, k.length/h.period)
	t.kind.length = min(lossLength, h.period/4) // of each fault

	result, err := t.sell(cfg.rate(), []string{"--until-served", fmt.Sprint("--interval=", h.period/20), fmt.Sprint("--duration=", 2*time.Hour+k.length)}, h.run)
	if result == nil {
		return nil, err
	}
	for i := range h.periods {
		p := &h.periods[i]
		p.sale = result.Between(p.from, p.to)
	}
	fmt.Fprint(t.Progress, periodTable(h.periods))
	if err != nil {
		return nil, err
	}
	row := judgePeriods(h.periods, h.period)
	row.Count, row.Note = len(t.faults), fmt.Sprintf("%d shows, %d carts", h.shows, h.carts)
	row.Require("shows", 2*h.shows >= len(h.periods))
	_, err = t.cluster.Run(ctx, "archive", "--verify", h.archive)
	return row, err
}

// run ends at the first failure of any part.
func (h *hour) run() error {
	ctx, stop := context.WithCancel(h.ctx)
	defer stop()
	parts, ctx := errgroup.WithContext(ctx)
	began := time.Now()
	parts.Go(func() error { return h.keepArchive(ctx) })
	for h.lastCut.Load() == 0 {
		if !sleep.For(ctx, 10*time.Millisecond) || time.Since(began) > readyTimeout {
			stop()
			return errors.Join(errors.New("the archive has no first cut"), parts.Wait())
		}
	}
	parts.Go(func() error { return h.runShop(ctx) })
	parts.Go(func() error { return h.injectEachPeriod(ctx) })
	parts.Go(func() error {
		h.samplePeriods(ctx)
		stop()
		return nil
	})
	return errors.Join(parts.Wait(), h.ctx.Err())
}

// keepArchive takes a base in every other period, and prunes all that the last period does not need.
func (h *hour) keepArchive(ctx context.Context) error {
	every := min(time.Second, h.period/4)
	cmd, err := h.cluster.Command(ctx, "archive", h.archive, "--json", fmt.Sprint("--every=", every), fmt.Sprint("--base-every=", 2*h.period), fmt.Sprint("--keep=", h.period))
	if err != nil {
		return err
	}
	log, err := os.Create(filepath.Join(h.dir, "archive.log"))
	if err != nil {
		return err
	}
	defer log.Close()
	cmd.Stderr = log
	cuts, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	h.archiverPID.Store(int64(cmd.Process.Pid))
	for lines := bufio.NewScanner(cuts); lines.Scan(); {
		h.lastCut.Store(time.Now().UnixMilli())
	}
	if err := cmd.Wait(); ctx.Err() == nil {
		return fmt.Errorf("the archiver ended (%v); see archive.log with --keep", err)
	}
	return nil
}

// hourFaults come in turn.
var hourFaults = []struct {
	name string
	kind history.FaultKind
	do   harm
}{
	{"kill", history.Down, kill},
	{"freeze", history.Paused, freeze},
	{"power-off", history.Down, powerOff},
	{"cut", history.Cut, cut(everyLink)},
}

// injectEachPeriod strikes the hottest group's leader. But the first node is never killed, since a restart would hide a leak.
func (h *hour) injectEachPeriod(ctx context.Context) error {
	began, nodes := time.Now(), h.cluster.Nodes()
	for i := range h.periods {
		if !sleep.For(ctx, time.Until(began.Add(time.Duration(i)*h.period+h.period/4))) {
			return nil
		}
		victim, err := h.hottestLeader()
		if err != nil {
			return err
		}
		fault := hourFaults[i%len(hourFaults)]
		if fault.kind == history.Down && victim == nodes[0] {
			victim = nodes[len(nodes)-1]
		}
		f := impact.Fault{Kind: fault.name, Node: victim.Name}
		if err := hold(fault.kind, fault.do)(h.trial, victim, &f); err != nil {
			return err
		}
		h.faults = append(h.faults, f)
		h.periods[i].fault = fault.name + " " + victim.Name
	}
	return nil
}

// samplePeriods notes each period's highest figures.
func (h *hour) samplePeriods(ctx context.Context) {
	began := time.Now()
	for i := range h.periods {
		p := &h.periods[i]
		p.from, p.to = began.Add(time.Duration(i)*h.period), began.Add(time.Duration(i+1)*h.period)
		for sampled := false; !sampled || time.Now().Before(p.to); sampled = true {
			for j, bytes := range h.sizes() {
				p.bytes[j] = max(p.bytes[j], bytes)
			}
			p.withoutCut = max(p.withoutCut, time.Since(time.UnixMilli(h.lastCut.Load())))
			if !sleep.For(ctx, h.period/60) {
				return
			}
		}
		h.logf("period %d of %d: %v", i+1, len(h.periods), p.bytes)
	}
}

func (h *hour) sizes() sizes {
	var folders int64
	for _, n := range h.cluster.Nodes() {
		folders += folderBytes(n.Data)
	}
	archiver := local.ProcessUsage(int(h.archiverPID.Load()))
	return sizes{h.cluster.Usage().RSS, h.cluster.Nodes()[0].Usage().RSS, archiver.RSS, folders, folderBytes(h.archive)}
}

// folderBytes skips the files that go meanwhile.
func folderBytes(dir string) (sum int64) {
	filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			sum += info.Size()
		}
		return nil
	})
	return sum
}
