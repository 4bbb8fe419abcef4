package archiver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhoe/verdict/internal/core/archive"
	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/server"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

const (
	segmentBytes = 12 << 20  // of entries, at which a segment is stored; so a cut waits for little, and the work comes in no bursts
	mostBytes    = 256 << 20 // at which reading stops, because the store is slow or down

	readsPerCut = 10 // so that the log of a hot group needs to keep only a fraction of an interval
	pauseShare  = 10 // leaders are paused for at most one part in so many of the time
	savedCuts   = 3  // so many intervals' shares can be saved up, for attempts that fail

	// answerTimeout allows for the three rounds of an attempt at a cut, if each waits for a silent node.
	answerTimeout = 5 * time.Second
)

// A session writes segments after a given one, until another archiver does. Its tasks share a recorder:
// one finds cuts, one for each node reads entries, one stores segments, one takes bases, and one prunes.
type session struct {
	Config
	nodes   *nodes
	cluster string
	due     chan struct{} // a segment may be

	mu       sync.Mutex
	recorder *archive.Recorder
	stored   *segment // without its runs
	level    cluster.Level
	settings cluster.Settings
	offered  chan struct{} // is closed and replaced at each cut that is found
	giveUp   func()        // ends the base that is being taken, if any
}

func newSession(cfg Config, nodes *nodes, last *segment) *session {
	return &session{
		Config: cfg, nodes: nodes, cluster: last.Cluster, due: make(chan struct{}, 1), offered: make(chan struct{}), giveUp: func() {},
		recorder: archive.NewRecorder(last.Groups, last.Head), stored: last, level: last.Level, settings: last.Settings,
	}
}

func (s *session) run(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	start := func(task func(context.Context)) { tasks.Go(func() error { task(ctx); return nil }) }
	start(func(ctx context.Context) { s.findCuts(ctx, start) })
	start(s.takeBases)
	tasks.Go(func() error {
		return s.storeSegments(ctx, func() { tasks.Go(func() error { return s.pruneOften(ctx) }) })
	})
	return tasks.Wait()
}

// with runs f alone, and then wakes the task that stores if a segment is due.
func (s *session) with(f func(*archive.Recorder)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f(s.recorder)
	if s.recorder.HasCut() || s.recorder.Bytes() >= segmentBytes {
		select {
		case s.due <- struct{}{}:
		default:
		}
	}
}

func (s *session) ask(ctx context.Context, addr, verb string, arg, reply any) error {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	return s.nodes.ask(ctx, addr, verb, arg, reply)
}

// findCuts also starts a reader for each node that it hears of.
func (s *session) findCuts(ctx context.Context, start func(task func(context.Context))) {
	failures, reading := trouble{Logger: s.Logger, what: "finding a cut"}, map[cluster.NodeID]bool{}
	var paid time.Time // until when the pauses so far have used up their share
	for timeout := answerTimeout; ctx.Err() == nil; {
		began := time.Now()
		attempt, cancel := context.WithTimeout(ctx, timeout)
		found, err := s.tryCut(attempt)
		cancel()
		failures.note(ctx, err)
		timeout = answerTimeout/5 + 2*time.Since(began) // a node that has just answered, and now takes far longer, has fallen silent
		if err != nil {
			s.nodes.chooseAnother() // this one may not reach every leader
		}
		for id := range found.Addrs {
			if !reading[id] {
				reading[id] = true
				start(func(ctx context.Context) { s.read(ctx, id) })
			}
		}
		paid = began.Add(max(paid.Sub(began), -savedCuts*s.Every) + pauseShare*found.Paused)
		if found.Paused == 0 {
			sleep.For(ctx, s.Every/4)
		} else {
			s.awaitNextAttempt(ctx, began)
		}
		sleep.For(ctx, time.Until(paid))
	}
}

// awaitNextAttempt waits out the interval of an attempt, or ends early if that has given no cut, as when a leader has changed.
func (s *session) awaitNextAttempt(ctx context.Context, began time.Time) {
	for failed := false; !failed && time.Since(began) < s.Every; {
		if !sleep.For(ctx, min(s.Every/readsPerCut, s.Every-time.Since(began))) {
			return
		}
		s.with(func(r *archive.Recorder) { failed = !r.Undecided() && r.Mark().Cut.Asked < began.UnixMilli() })
	}
}

func (s *session) tryCut(ctx context.Context) (found server.ArchiveFindings, _ error) {
	req := server.ArchiveSurvey{Cluster: s.cluster}
	var mark archive.Mark
	s.with(func(r *archive.Recorder) {
		mark = r.Mark()
		req.Survey, req.Cut = archive.Survey{Archive: s.stored.Archive, Stored: s.stored.Tails, Read: mark.Tails}, mark.Base.Name != ""
		if cut := s.stored.Cut; cut.To != 0 {
			req.Age = since(cut.Asked)
		}
	})
	asked := time.Now().UnixMilli()
	if err := s.ask(ctx, "", "archive-cut", req, &found); err != nil {
		return server.ArchiveFindings{}, err
	}
	answered := time.Now().UnixMilli() + 1
	s.nodes.learn(found.Addrs)
	var gaps []cluster.GroupID
	s.with(func(r *archive.Recorder) {
		s.level = max(s.level, found.Level)
		if found.Settings.Version > s.settings.Version {
			s.settings = found.Settings
		}
		gaps = r.Route(mark, found.Holdings)
		if len(gaps) > 0 {
			s.giveUp()
		}
		r.Offer(mark, found.Tails, asked, answered)
		if r.Undecided() {
			close(s.offered)
			s.offered = make(chan struct{})
		}
	})
	if len(gaps) > 0 {
		s.Logger.Warn("no replica has the next entries, so there is no cut until a new base is taken", "in", placement.GroupNames(gaps))
	}
	if found.Failed != "" {
		return found, errors.New(found.Failed)
	}
	return found, nil
}

// read gets the entries of the groups whose source is node: at its own address, or else through another node.
func (s *session) read(ctx context.Context, node cluster.NodeID) {
	failures := trouble{Logger: s.Logger.With("node", node), what: "reading entries"}
	usual := s.Every / readsPerCut
	for direct, wait := true, usual; ctx.Err() == nil; {
		req, got := server.ArchiveRead{Cluster: s.cluster, Node: node}, server.ArchiveRuns{}
		var offered <-chan struct{}
		s.with(func(r *archive.Recorder) {
			offered = s.offered
			if r.Bytes() < mostBytes {
				req.After = r.Wanted(node)
			}
		})
		if len(req.After) > 0 {
			addr := ""
			if direct {
				addr = s.nodes.addrOf(node)
			}
			err := s.ask(ctx, addr, "archive-read", req, &got)
			failures.note(ctx, err)
			if err != nil {
				direct = !direct
			} else {
				s.with(func(r *archive.Recorder) { r.Add(got.Runs) })
			}
		} else {
			direct = true
		}
		if got.More {
			continue
		}
		select {
		case <-ctx.Done():
		case <-offered: // the entries that confirm the cut are about to commit
			wait = usual / 4
			sleep.For(ctx, wait)
		case <-time.After(wait):
			wait = min(2*wait, usual)
		}
	}
}

// storeSegments calls owned once it has stored its first.
func (s *session) storeSegments(ctx context.Context, owned func()) error {
	for first := true; ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-s.due:
		case <-time.After(2 * s.Every):
		}
		next := s.seal()
		if next == nil {
			continue
		}
		file, err := next.encode()
		if err != nil {
			return err
		}
		next.runs = nil
		if err := s.store(ctx, segmentName(next.Number), file); err != nil {
			return err
		}
		if err := s.checkPrevious(ctx, next.Number); err != nil {
			return err
		}
		s.with(func(*archive.Recorder) { s.stored = next })
		if next.Cut.To == next.Number && s.Stored != nil {
			s.Stored(next.Cut)
		}
		if first {
			if s.create(ctx, segmentName(next.Number), file) == nil {
				return errors.New("the store lets a file be replaced, so two archivers could damage the archive; use one that obeys If-None-Match")
			}
			first = false
			owned()
		}
	}
}

// seal returns nil if there is nothing to store.
func (s *session) seal() *segment {
	s.mu.Lock()
	defer s.mu.Unlock()
	select {
	case <-s.due: // this segment answers that too
	default:
	}
	if s.recorder.Bytes() == 0 && !s.recorder.HasCut() {
		return nil
	}
	next := &segment{header: s.stored.header}
	next.Previous, next.Level, next.Settings = s.stored.sum, s.level, s.settings
	next.Addrs = s.nodes.all()
	next.Head, next.runs = s.recorder.Seal()
	return next
}

// store tries until the file is stored, or its name turns out to be another's.
func (s *session) store(ctx context.Context, name string, file []byte) error {
	failures := trouble{Logger: s.Logger, what: "storing a segment"}
	for {
		err := s.create(ctx, name, file)
		if errors.Is(err, fs.ErrExist) { // an attempt that seemed to fail may have stored it
			var there []byte
			limited, cancel := context.WithTimeout(ctx, transferTimeout(file))
			there, err = readFile(limited, s.Store, name)
			cancel()
			if err == nil && !bytes.Equal(there, file) {
				return errTaken
			}
		}
		failures.note(ctx, err)
		if err == nil || !sleep.For(ctx, s.Every/4) {
			return err
		}
	}
}

// checkPrevious fails if the segment before n has gone. Then n's name was free only because the
// store has been emptied, or because another archiver has pruned it, which goes from the oldest on.
func (s *session) checkPrevious(ctx context.Context, n uint64) error {
	for failures := (trouble{Logger: s.Logger, what: "reading the archive"}); n > 1; {
		limited, cancel := context.WithTimeout(ctx, answerTimeout)
		has, err := s.Store.Has(limited, segmentName(n-1))
		cancel()
		failures.note(ctx, err)
		switch {
		case has:
			return nil
		case err == nil:
			return fmt.Errorf("%w: %s", errLost, segmentName(n-1))
		case !sleep.For(ctx, s.Every/4):
			return err
		}
	}
	return nil
}

func (s *session) create(ctx context.Context, name string, file []byte) error {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout(file))
	defer cancel()
	return s.Store.Create(ctx, name, bytes.NewReader(file), int64(len(file)))
}

// transferTimeout ends a request that hangs. It allows for a store that takes one megabyte a second.
func transferTimeout(file []byte) time.Duration {
	return answerTimeout + time.Duration(len(file))*time.Microsecond
}

func since(millis int64) time.Duration { return time.Since(time.UnixMilli(millis)) }

// pruneOften fails if a listing lacks a file that further cuts need.
func (s *session) pruneOften(ctx context.Context) error {
	failures := trouble{Logger: s.Logger, what: "pruning"}
	for ; ctx.Err() == nil; sleep.For(ctx, max(s.Keep/100, s.Every)) {
		var head archive.Head
		s.with(func(*archive.Recorder) { head = s.stored.Head })
		c, err := list(ctx, s.Store)
		if err == nil {
			if name := c.lacks(head); name != "" {
				return fmt.Errorf("%w: %s", errLost, name)
			}
			err = c.prune(ctx, time.Now().Add(-s.Keep))
		}
		failures.note(ctx, err)
	}
	return nil
}
