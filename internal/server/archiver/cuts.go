package archiver

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallyhoe/verdict/internal/core/archive"
	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/server"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// findCuts surveys the nodes, with an attempt at a cut if one is due. It also starts a reader for each node that it hears of.
func (s *session) findCuts(ctx context.Context, start func(task func(context.Context) error)) error {
	failures, reading := trouble{Logger: s.Logger, what: "finding a cut"}, map[cluster.NodeID]bool{}
	lateness, skewed := trouble{Logger: s.Logger, what: "keeping the archive"}, false
	var paid time.Time // until when the pauses so far have used up their share
	for timeout := answerTimeout; ctx.Err() == nil; {
		began := time.Now()
		attempt, cancel := context.WithTimeout(ctx, timeout)
		found, err := s.tryCut(attempt)
		cancel()
		if err := failures.note(ctx, err); err != nil {
			return err
		}
		timeout = answerTimeout/5 + 2*time.Since(began) // a node that has just answered, and now takes far longer, has fallen silent
		if err != nil {
			s.nodes.chooseAnother() // this one may not reach every leader
		}
		for id := range found.Addrs {
			if !reading[id] {
				reading[id] = true
				start(func(ctx context.Context) error { return s.read(ctx, id) })
			}
		}
		_ = lateness.note(ctx, s.checkProgress()) // that is no refusal
		skew := s.readClock().skew()
		if skew != 0 && !skewed {
			s.Logger.Warn("this machine's clock is wrong, or the cluster's are; cuts get both dates", "ahead_by", skew.Round(time.Millisecond))
		}
		skewed = skew != 0
		paid = began.Add(max(paid.Sub(began), -savedCuts*s.pace()) + pauseShare*found.Paused)
		if found.Paused == 0 {
			sleep.For(ctx, s.pace()/4)
		} else {
			s.awaitNextAttempt(ctx, began)
		}
		sleep.For(ctx, time.Until(paid))
	}
	return nil
}

func (s *session) readClock() (c clock) {
	s.with(func(*archive.Recorder) { c = s.clock })
	return c
}

// tellsTime reports whether c has the cluster's time, if the cluster is of a level that gives it.
func (s *session) tellsTime(c clock) bool {
	return c.reading != 0 || s.level < cluster.ArchiveTimeLevel
}

// checkProgress fails if no cut has been stored for long, whatever the cause. Not every hang ends in an error.
func (s *session) checkProgress() error {
	var idle time.Duration
	s.with(func(*archive.Recorder) { idle = time.Since(s.storedCut) })
	if idle > s.Every+2*patience {
		return fmt.Errorf("no cut has been stored for %v", idle.Round(time.Second))
	}
	return nil
}

// awaitNextAttempt waits out the interval of an attempt, or ends early if that has given no cut, as when a leader has changed.
func (s *session) awaitNextAttempt(ctx context.Context, began time.Time) {
	for failed := false; !failed && time.Since(began) < s.pace(); {
		if !sleep.For(ctx, min(s.pace()/readsPerCut, s.pace()-time.Since(began))) {
			return
		}
		s.with(func(r *archive.Recorder) {
			failed = !r.Undecided() && r.Mark().Cut.Asked < s.clock.dated().Asked
		})
	}
}

// cutIsDue is so if the last has had its time, or rests on another base.
func (s *session) cutIsDue(m archive.Mark) bool {
	if m.Base.Name == "" {
		return false
	}
	age := s.clock.since(m.Cut.Asked)
	return s.Every == s.pace() || m.Cut.Base.Name != m.Base.Name || age < -s.pace() || age >= s.Every-s.pace()/4
}

func (s *session) tryCut(ctx context.Context) (found server.ArchiveFindings, _ error) {
	req := server.ArchiveSurvey{Cluster: s.cluster}
	var mark archive.Mark
	s.with(func(r *archive.Recorder) {
		mark = r.Mark()
		req.Survey, req.Cut = archive.Survey{Archive: s.stored.Archive, Stored: s.stored.Tails, Read: mark.Tails}, s.cutIsDue(mark)
		if cut := s.stored.Cut; cut.To != 0 && s.owns { // before that, neither the files nor the time have been checked
			req.Age = s.clock.since(cut.Asked)
		}
	})
	asked := time.Now()
	if err := s.ask(ctx, "", "archive-cut", req, &found); err != nil {
		return server.ArchiveFindings{}, err
	}
	now := clock{archive.Time(found.Holdings), asked, time.Now()}
	s.nodes.learn(found.Addrs)
	var gaps []cluster.GroupID
	s.with(func(r *archive.Recorder) {
		s.learn(found)
		r.Patching = s.level >= cluster.ArchivePatchLevel
		gaps = r.Route(mark, found.Holdings)
		s.giveUp()
		if !s.tellsTime(now) {
			return
		}
		s.clock = now
		r.Offer(mark, found.Tails, now.dated())
		if r.Undecided() {
			close(s.offered)
			s.offered = make(chan struct{})
		}
	})
	if len(gaps) > 0 {
		s.Logger.Warn("no replica has the next entries, so there is no cut until a new copy is taken", "in", placement.GroupNames(gaps))
	}
	if found.Failed != "" {
		return found, errors.New(found.Failed)
	}
	return found, nil
}

// learn takes what is news of the cluster's map.
func (s *session) learn(found server.ArchiveFindings) {
	s.level = max(s.level, found.Level)
	if found.Settings.Version >= s.settings.Version { // an earlier release stores a version without the settings that it does not know
		s.settings = found.Settings
	}
	if found.Version > s.version {
		s.layout, s.version = &found.Layout, found.Version
	}
}
