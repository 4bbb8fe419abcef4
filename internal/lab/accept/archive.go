package accept

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/tallyhoe/verdict/internal/core/archive"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// keptSegments is how many of an archive's files stay on the operator's disk, which need not hold a whole sale.
const keptSegments = 16

// keepArchive runs an archiver until the sale has drained, and notes each cut that it stores.
func keepArchive(ctx context.Context, p *part, dir string, log io.Writer) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	ctx, cancel := context.WithDeadline(ctx, p.run.closes().Add(drainTime))
	defer cancel()
	cmd := p.command(ctx, 0, "archive", dir, "--json")
	cmd.Stderr = log
	out, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	go discardOldFiles(ctx, dir)
	var cut archive.Cut
	for cuts := json.NewDecoder(out); cuts.Decode(&cut) == nil; {
		p.note(event{Cut: cut.Asked})
	}
	if err := cmd.Wait(); ctx.Err() == nil {
		return fmt.Errorf("the archiver ended: %v: %s", err, p.lastLogged())
	}
	return nil
}

// discardOldFiles empties what the archiver will not read again: its bases, even while they are written, and all but its last segments.
func discardOldFiles(ctx context.Context, dir string) {
	for sleep.For(ctx, time.Second) {
		bases, _ := filepath.Glob(filepath.Join(dir, "base-*"))
		segments, _ := filepath.Glob(filepath.Join(dir, "segment-*")) // in order
		for _, old := range append(bases, segments[:max(len(segments)-keptSegments, 0)]...) {
			os.Truncate(old, 0) // a disk that fills all the same ends the cuts
		}
	}
}

// archiveLag returns the most of the sale that the loss of all servers could have cost, at the worst moment.
func archiveLag(run *Run, events []event) (lag time.Duration) {
	covered := run.nodesStart()
	for _, e := range events {
		if e.Cut == 0 {
			continue
		}
		if e.At.After(run.At(0)) && covered.Before(run.closes()) {
			lag = max(lag, e.At.Sub(covered))
		}
		covered = time.UnixMilli(e.Cut)
	}
	return max(lag, run.closes().Sub(covered))
}
