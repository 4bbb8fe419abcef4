package bulk

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhoe/verdict/client"
)

// A Load writes a file's keys, a window at a time. Set all of its exported fields but Counts.
//
//  1. The bookmark names the IDs of a window's writes before any is sent.
//  2. A record is sent under a new ID only once the one before is void, so it is written at most once in all runs.
//     If that ID has expired instead, the record may only create its key.
//  3. The bookmark changes only if it is as this run last saw it, so of two runs at once, one stops.
//  4. A key appears whole, or not at all.
//  5. The bookmark names a draft before that is begun, so a run that fails deletes it, or else the next does.
type Load struct {
	File    *File
	To      *client.Client
	Pace    Pace
	Replace bool
	Again   bool // it starts anew if the last load was finished; an unfinished one goes on, or a repeated command could undo sales

	Progress func(Counts)
	Kept     func(key string) // is told of each key that was there

	Counts Counts

	mark bookmark
	undo *undo
}

// Counts are numbers of keys.
type Counts struct {
	Written int `json:"written"`
	Kept    int `json:"kept"`    // were there already
	Earlier int `json:"earlier"` // an earlier run has dealt with them
	Gone    int `json:"gone"`    // of those earlier: deleted, emptied or expired since
	Unsure  int `json:"unsure"`  // of those kept: an earlier run may or may not have replaced them

	Carts int `json:"cart_parts,omitempty"` // not keys, but parts of carts that are taken back to the file's time
}

// Run returns nil once every key of the file has been dealt with. When ctx ends, it finishes the writes that it has begun.
func (l *Load) Run(ctx context.Context) (err error) {
	if err := l.mark.read(ctx, l.To, l.File.Bookmark); err != nil {
		return err
	}
	if !l.mark.Finished.IsZero() && !l.Again {
		return fmt.Errorf("these keys were loaded at %s; --again loads them once more, and so brings back any that have been deleted or emptied since",
			l.mark.Finished.Format(time.RFC3339))
	}
	if l.mark.Finished.IsZero() && l.mark.Keeps && l.Replace {
		return errors.New("a load of these keys without --replace is unfinished; finish that, and then run it with --again --replace")
	}
	if !l.mark.Finished.IsZero() {
		l.mark.place = place{}
	}
	if l.undo, err = l.beginUndo(ctx); err != nil {
		return err
	}
	if err := l.dropDrafts(ctx); err != nil {
		return err
	}
	l.Counts.Carts = len(l.undo.awaited)
	if err := l.writeAll(ctx); err != nil {
		return fmt.Errorf("the load is unfinished, and goes on if it is run again: %w", err)
	}
	if err := l.undo.failure(); err != nil {
		return fmt.Errorf("the load is finished, but %w", err)
	}
	if n := l.Counts.Earlier; n > 0 && l.Counts.Gone == n {
		return fmt.Errorf("the load is finished, but all %d keys of its earlier run are gone; if they were deleted, and not sold, add --again to bring them back", n)
	}
	if l.Counts.Unsure > 0 {
		return fmt.Errorf("the load is finished, but %d keys were kept, since it is too late to learn whether the interrupted load replaced them; check those", l.Counts.Unsure)
	}
	return nil
}

func (l *Load) writeAll(ctx context.Context) error {
	l.mark.Keeps = !l.Replace
	var w window
	var earlier []string
	resumed, seen, cost := len(l.mark.States), 0, 0
	flush := func() error {
		if resumed > 0 {
			if err := l.resume(ctx, w); err != nil {
				return err
			}
		}
		if err := l.write(ctx, w); err != nil {
			return err
		}
		l.mark.place = place{From: l.mark.From + len(w), Keeps: !l.Replace}
		w, resumed, cost = nil, 0, 0
		return nil
	}
	l.Counts.Earlier = l.mark.From
	for r, err := range l.File.records(func(string) {}) {
		if err != nil {
			return err
		}
		if seen++; seen <= l.mark.From {
			if earlier = append(earlier, r.key); len(earlier) == windowCost || seen == l.mark.From {
				if err := l.countGone(ctx, earlier); err != nil {
					return err
				}
				earlier = nil
			}
			continue
		}
		if resumed == 0 && len(w) > 0 && isMark(r.key) && !isMark(w[len(w)-1].key) { // a window's writes have no order
			if err := flush(); err != nil {
				return err
			}
		}
		w, cost = append(w, &entry{record: r, state: open}), cost+r.size().cost()
		if len(w) < resumed || resumed == 0 && cost < windowCost && seen < l.File.Keys {
			continue
		}
		if err := flush(); err != nil {
			return err
		}
	}
	if seen != l.File.Keys {
		return errors.New("the file has changed meanwhile")
	}
	l.mark.Finished = time.Now().UTC()
	return l.mark.save(ctx)
}

// resume decides the writes that an earlier run has left open.
func (l *Load) resume(ctx context.Context, w window) error {
	for i, e := range w {
		e.state = l.mark.States[i]
	}
	var all [][]*entry
	if l.mark.Date != 0 {
		all = w.batches()
	}
	outcomes := allAtOnce(len(all), func(i int) client.Outcome { return l.To.Cancel(ctx, all[i][0].key, l.mark.id(i)) })
	for i, o := range outcomes {
		for _, e := range all[i] {
			switch {
			case o.Status == client.Committed && !o.Reply().Failed():
				e.state = done
			case errors.Is(o.Err, client.ErrExpired):
				e.state = unsure
			case o.Status != client.Committed && !mayRepeat(o):
				return fmt.Errorf("the earlier write of %q is %v", e.key, o)
			}
		}
	}
	var earlier []string
	for _, e := range w {
		if e.state == done {
			earlier = append(earlier, e.key)
		}
	}
	l.Counts.Earlier += len(earlier)
	return l.countGone(ctx, earlier)
}

// countGone looks for keys of an earlier run. The bookmark outlives them if the half loaded show is deleted.
func (l *Load) countGone(ctx context.Context, keys []string) error {
	var present atomic.Int64
	var reads errgroup.Group
	for _, batch := range batchesOfKeys(keys) {
		reads.Go(func() error {
			reply, err := l.To.Read(ctx, "EXISTS", batch[0], batch[1:]...)
			present.Add(reply.N)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	l.Counts.Gone += len(keys) - int(present.Load())
	return nil
}

// write returns nil once all of w is done.
func (l *Load) write(ctx context.Context, w window) (err error) {
	defer func() {
		if err != nil {
			_ = l.dropDrafts(ctx) // or else the next run does
		}
	}()
	for _, e := range w.left() {
		if l.undo.leavesOut(e.record) {
			l.finish(e, false)
		}
	}
	for len(w.left()) > 0 {
		if err := l.prepare(ctx, w); err != nil {
			return l.stop(ctx, w, err)
		}
		l.mark.States, l.mark.Date, l.mark.Seed = w.states(), time.Now().UnixMilli(), rand.Uint64()
		if err := l.mark.save(ctx); err != nil {
			return err
		}
		decided, err := l.send(context.WithoutCancel(ctx), w.batches())
		l.Progress(l.Counts)
		if err == nil && len(w.left()) > 0 {
			err = pauseToRepeat(ctx)
		}
		if !decided {
			return err
		} else if err != nil {
			return l.stop(ctx, w, err)
		}
	}
	return nil
}

// stop is for a window with no open write. It records that, so that the next run need not ask about IDs, which may expire.
func (l *Load) stop(ctx context.Context, w window, why error) error {
	l.mark.States, l.mark.Date = w.states(), 0
	_ = l.mark.save(ctx) // the bookmark before is true as well
	return why
}

// prepare waits for the window's turn, and writes the drafts that it needs.
func (l *Load) prepare(ctx context.Context, w window) error {
	cost := 0
	for _, e := range w.left() {
		if !e.isLarge() {
			cost += e.size().cost()
		} else if err := l.writeDraft(ctx, e); err != nil {
			return fmt.Errorf("line %d: %w", e.line, err)
		}
	}
	return l.Pace.wait(ctx, cost)
}

// send reports whether every write has a verdict.
func (l *Load) send(ctx context.Context, all [][]*entry) (decided bool, err error) {
	outcomes := allAtOnce(len(all), func(i int) client.Outcome {
		var s script
		for _, e := range all[i] {
			e.addTo(&s, l.Replace)
		}
		return l.To.Do(ctx, s.command(), client.WithFreshID(l.mark.id(i)))
	})
	decided = true
	for i, o := range outcomes {
		reply, first := o.Reply(), all[i][0]
		switch {
		case mayRepeat(o):
		case o.Status == client.Committed && reply.Failed():
			err = fmt.Errorf("the write that begins with line %d was refused: %w", first.line, o.Err)
		case o.Status != client.Committed || len(reply.Body) < len(all[i]):
			decided, err = false, fmt.Errorf("the write that begins with line %d was %v", first.line, o)
		default:
			for j, e := range all[i] {
				l.finish(e, reply.Body[j] == written)
			}
		}
	}
	return decided, err
}

func (l *Load) finish(e *entry, written bool) {
	if written {
		l.Counts.Written++
	} else {
		l.Counts.Kept++
		l.Kept(e.key)
		l.undo.noteKept(e.key)
		if l.Replace {
			l.Counts.Unsure++
		}
	}
	e.state = done
}
