package archiver

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"github.com/tallyhoe/verdict/internal/core/archive"
	"github.com/tallyhoe/verdict/internal/server"
	"github.com/tallyhoe/verdict/internal/server/backup"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// errGap says that no cut can rest on a base.
var errGap = errors.New("entries were lost meanwhile")

// takeBases takes one after a gap, after the level has risen, and when the last is too old.
func (s *session) takeBases(ctx context.Context) {
	failures := trouble{Logger: s.Logger, what: "taking a base"}
	for sleep.For(ctx, s.Every/readsPerCut) {
		var mark archive.Mark
		var base archive.Base
		copying, giveUp := context.WithCancelCause(ctx)
		s.with(func(r *archive.Recorder) {
			mark, s.giveUp = r.Mark(), func() { giveUp(errGap) }
			if r.Unbroken(mark) && (mark.Base.Level < s.level || since(mark.Base.Began) > s.BaseEvery) {
				base = archive.Base{Name: newBaseName(mark.Number), Level: s.level, Began: time.Now().UnixMilli()}
			}
		})
		if base.Name == "" {
			giveUp(nil)
			continue
		}
		err := s.takeBase(ctx, copying, mark, base)
		giveUp(nil)
		failures.note(ctx, err)
		if errors.Is(err, errGap) { // there is no cut until the next, which may well succeed
			sleep.For(ctx, s.Every)
		} else if err != nil { // copying must not take all of the nodes' spare time
			sleep.For(ctx, max(s.Every, min(since(base.Began), time.Minute)))
		}
	}
}

// takeBase stops when copying ends. The store then still has ctx, to remove what it has been given.
func (s *session) takeBase(ctx, copying context.Context, mark archive.Mark, base archive.Base) error {
	out, in := io.Pipe()
	copied := make(chan backup.Header)
	go func() {
		h, err := backup.TakeBase(copying, s.nodes.ask, in)
		if err == nil && h.Cluster != s.cluster {
			err = errors.New("the nodes belong to another cluster by now")
		}
		in.CloseWithError(err)
		copied <- h
	}()
	err := s.Store.Create(ctx, base.Name, out, -1)
	out.Close()
	base.Tie = (<-copied).Tie
	if err != nil {
		return cmp.Or(context.Cause(copying), err)
	}
	useful := false
	s.with(func(r *archive.Recorder) { useful = r.SetBase(mark, base) })
	if !useful {
		return errors.Join(errGap, s.Store.Remove(ctx, base.Name))
	}
	s.Logger.Info("took a base", "name", base.Name, "took", since(base.Began).Round(time.Millisecond))
	_ = s.ask(ctx, "", "backed-up", server.BackedUp{Cluster: s.cluster, Took: since(base.Began)}, new(struct{})) // only a metric needs it
	return nil
}
