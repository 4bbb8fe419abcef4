package archiver

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"github.com/tallyhoe/verdict/internal/core/archive"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/server/backup"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// errGap says that no cut can rest on a copy.
var errGap = errors.New("entries were lost meanwhile")

// takeCopies takes a patch of each group that has had a gap. It takes a base if patches will not do, after the level has risen, and when the last is too old.
func (s *session) takeCopies(ctx context.Context) error {
	failures := trouble{Logger: s.Logger, what: "taking a base"}
	for sleep.For(ctx, s.pace()/readsPerCut) {
		var take func() error
		s.with(func(r *archive.Recorder) {
			mark := r.Mark()
			if groups := r.NeedsPatches(); len(groups) > 0 {
				take = func() error { return s.takePatch(ctx, mark, groups[0]) }
			} else if r.Unbroken(mark) && (mark.Base.Level < s.level || s.clock.since(mark.Base.Began).Abs() > s.BaseEvery) {
				take = func() error { return s.takeBase(ctx) }
			}
		})
		if take == nil {
			continue
		}
		began, err := time.Now(), take()
		if err := failures.note(ctx, err); err != nil {
			return err
		}
		if errors.Is(err, errGap) { // there is no cut until the next, which may well succeed
			sleep.For(ctx, s.pace())
		} else if err != nil { // copying must not take all of the nodes' spare time
			sleep.For(ctx, max(s.pace(), min(time.Since(began), time.Minute)))
		}
	}
	return nil
}

// takeBase stops once gaps have spoilt the base. The store then still has ctx, to remove what it has been given.
func (s *session) takeBase(ctx context.Context) error {
	copying, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	var mark archive.Mark
	var base archive.Base
	s.with(func(r *archive.Recorder) {
		mark = r.BeginBase()
		base = archive.Base{Name: newBaseName(mark.Number), Level: s.level, Began: s.clock.now()}
		s.giveUp = func() {
			if r.Spoilt(mark) {
				giveUp(errGap)
			}
		}
	})
	take := func(out io.Writer) (backup.Header, error) { return backup.TakeBase(copying, s.nodes.ask, out) }
	err := s.storeCopy(ctx, base.Name, take, func(r *archive.Recorder, tie cluster.ReplicaID) bool {
		base.Tie = tie
		return r.SetBase(mark, base)
	})
	if err != nil {
		return cmp.Or(context.Cause(copying), err)
	}
	s.Logger.Info("took a base", "name", base.Name, "took", s.readClock().since(base.Began))
	return nil
}

func (s *session) takePatch(ctx context.Context, mark archive.Mark, g cluster.GroupID) error {
	name := newBaseName(mark.Number)
	take := func(out io.Writer) (backup.Header, error) { return backup.TakePatch(ctx, s.nodes.ask, g, out) }
	err := s.storeCopy(ctx, name, take, func(r *archive.Recorder, tie cluster.ReplicaID) bool {
		return r.SetPatch(mark, g, archive.Patch{Name: name, Tie: tie})
	})
	if err == nil {
		s.Logger.Info("copied a group again", "group", g, "name", name)
	}
	return err
}

// storeCopy stores what take writes, and removes it again unless the recorder has a use for it.
func (s *session) storeCopy(ctx context.Context, name string, take func(io.Writer) (backup.Header, error), use func(*archive.Recorder, cluster.ReplicaID) bool) error {
	out, in := io.Pipe()
	copied := make(chan backup.Header)
	go func() {
		h, err := take(in)
		if err == nil && h.Cluster != s.cluster {
			err = errors.New("the nodes belong to another cluster by now")
		}
		if err != nil { // a connection's end must not look like the end of the copy
			err = errors.New(err.Error())
		}
		in.CloseWithError(err)
		copied <- h
	}()
	err := s.Store.Create(ctx, name, out, -1)
	out.Close()
	tie := (<-copied).Tie
	if err != nil {
		return err
	}
	useful := false
	s.with(func(r *archive.Recorder) { useful = use(r, tie) })
	if !useful {
		return errors.Join(errGap, s.Store.Remove(ctx, name))
	}
	return nil
}
