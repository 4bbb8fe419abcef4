package archiver

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhoe/verdict/internal/core/archive"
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
// one finds cuts, one for each node reads entries, one stores segments, one takes copies, and one looks after the stored files.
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
	layout   *server.Layout
	version  uint64 // of the map that had that layout
	clock    clock
	offered  chan struct{} // is closed and replaced at each cut that is found
	giveUp   func()        // ends the base that is being taken, if gaps have spoilt it

	writing   time.Duration // what the last segment took to store, or to find taken; only its task touches that
	storedCut time.Time     // when the last cut was stored, or else the session began
	owns      bool          // it has stored a segment
	stuck     bool          // its last attempt at that has failed
}

func newSession(cfg Config, nodes *nodes, last *segment) *session {
	return &session{
		Config: cfg, nodes: nodes, cluster: last.Cluster, due: make(chan struct{}, 1), offered: make(chan struct{}), giveUp: func() {},
		recorder: archive.NewRecorder(last.Groups, last.Head), stored: last, level: last.Level, settings: last.Settings, layout: last.Layout,
		storedCut: time.Now(),
	}
}

func (s *session) run(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	start := func(task func(context.Context) error) { tasks.Go(func() error { return task(ctx) }) }
	start(func(ctx context.Context) error { return s.findCuts(ctx, start) })
	start(s.takeCopies)
	start(s.storeSegments)
	start(s.tend)
	start(s.countBackups)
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
	return nodesError(s.nodes.ask(ctx, addr, verb, arg, reply))
}

// read gets the entries of the groups whose source is node: at its own address, or else through another node.
func (s *session) read(ctx context.Context, node cluster.NodeID) error {
	failures := trouble{Logger: s.Logger.With("node", node), what: "reading entries"}
	usual := s.pace() / readsPerCut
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
			_ = failures.note(ctx, err) // one node's refusal may be its own mistake, and the surveys meet any other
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
	return nil
}
