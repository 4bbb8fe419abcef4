package server

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/core/archive"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/node"
)

// An ArchiveSurvey is the argument of the verb archive-cut.
type ArchiveSurvey struct {
	Cluster string `json:"cluster"`
	archive.Survey
	Cut bool          `json:"cut,omitempty"` // try for one
	Age time.Duration `json:"age,omitempty"` // of the last that was stored, if any; a length, since the sender's clock may be wrong
}

// ArchiveFindings is the reply to archive-cut.
type ArchiveFindings struct {
	Holdings []archive.Holding         `json:"holdings"`
	Addrs    map[cluster.NodeID]string `json:"addrs"`
	Level    cluster.Level             `json:"level"`
	Settings cluster.Settings          `json:"settings"`
	Layout   Layout                    `json:"layout"`
	Version  uint64                    `json:"version"` // of the map that has that layout; 0 from an earlier release, which gives none

	Tails  archive.Tails `json:"tails,omitempty"`  // a cut, if the next entries confirm it
	Failed string        `json:"failed,omitempty"` // why there is none
	Paused time.Duration `json:"paused,omitempty"` // for how long any leader has, at most
}

// An ArchiveRead is the argument of the verb archive-read, whose reply is [ArchiveRuns].
type ArchiveRead struct {
	Cluster string         `json:"cluster"`
	Node    cluster.NodeID `json:"node"` // whose entries are wanted; any other node passes the verb on
	After   archive.Tails  `json:"after"`
}

// ArchiveRuns has the entries that a node has given.
type ArchiveRuns struct {
	Runs []archive.Run
	More bool
}

// LayoutOf returns what a restore is to keep of a cluster with so many nodes.
// Too few replicas to survive a failure are no setting to keep, if the cluster merely lacked the nodes.
func LayoutOf(replicas, nodes int, leaderZone string) Layout {
	if replicas < 3 && replicas >= nodes {
		replicas = 0
	}
	return Layout{Replicas: replicas, LeaderZone: leaderZone}
}

// An archiveSource gives an archiver the cluster's entries and cuts.
type archiveSource struct {
	*identity
	calls   *caller
	node    *node.Node
	lastCut atomic.Pointer[time.Time]
	wanted  atomic.Bool // an archiver has called on this process
}

func (a *archiveSource) mapOf(name string) (*cluster.Map, error) {
	m := a.cached()
	if name != m.Cluster {
		return nil, fmt.Errorf("this node is not in cluster %q", name)
	}
	if m.CurrentLevel() < cluster.ArchiveLevel {
		return nil, errors.New("an archive needs the upgrade to be finalized")
	}
	return m, nil
}

// cut surveys the replicas, and makes one attempt at a cut. See package archive.
func (a *archiveSource) cut(ctx context.Context, req ArchiveSurvey) (ArchiveFindings, error) {
	m, err := a.mapOf(req.Cluster)
	if err != nil {
		return ArchiveFindings{}, err
	}
	f := ArchiveFindings{Holdings: a.survey(ctx, m, req), Addrs: map[cluster.NodeID]string{}, Level: m.CurrentLevel(), Settings: m.Settings}
	f.Layout, f.Version = LayoutOf(m.Replicas, len(m.Nodes), m.LeaderZone), m.Version
	for _, n := range m.Nodes {
		f.Addrs[n.ID] = n.Addr
	}
	ids, all := archive.Leaders(len(m.Groups), f.Holdings)
	if !all {
		f.Failed = "some group has no leader that " + a.cfg.Name + " can reach"
	}
	if !all || !req.Cut {
		return f, nil
	}

	// This allows for a round trip on the slowest network that the election timeout suits, and as much again for busy nodes.
	pause, began := a.electionTimeout()/2, time.Now()
	leaders := slices.DeleteFunc(slices.Clone(m.Nodes), func(n cluster.Node) bool { return !slices.Contains(ids, n.ID) })
	round := func(verb string, arg any) []archive.Tails {
		tails, _ := each(leaders, func(n cluster.Node) (archive.Tails, error) {
			return callKept[archive.Tails](ctx, a.calls, n, verb, arg)
		})
		return tails
	}
	first := round("archive-begin-cut", pause)
	f.Tails = archive.Unmoved(len(m.Groups), first, round("archive-end-cut", nil))
	f.Paused = min(time.Since(began), pause)
	if f.Tails == nil {
		f.Failed = errPauseEnded.Error()
	}
	return f, nil
}

// survey asks all nodes, but waits only for those that it needs. So a silent node delays no cut once its groups have new leaders.
func (a *archiveSource) survey(ctx context.Context, m *cluster.Map, req ArchiveSurvey) (holdings []archive.Holding) {
	answers := make(chan []archive.Holding, len(m.Nodes))
	for _, n := range m.Nodes {
		go func() {
			held, _ := callKept[[]archive.Holding](ctx, a.calls, n, "archive-survey", req)
			answers <- held
		}()
	}
	for left := len(m.Nodes); left > 0 && !archive.Settled(len(m.Groups), holdings); left-- {
		holdings = append(holdings, <-answers...)
	}
	return holdings
}

// callKept is [callNode] on a connection that stays open, so that a pause waits for no handshake.
func callKept[Reply any](ctx context.Context, c *caller, n cluster.Node, verb string, arg any) (Reply, error) {
	to := c.callee(n)
	to.Keep = true
	reply, _, err := timedCall[Reply](ctx, c, askTimeout, to, verb, arg)
	return reply, err
}

func (a *archiveSource) answerSurvey(_ context.Context, req ArchiveSurvey) ([]archive.Holding, error) {
	a.wanted.Store(true)
	if req.Age > 0 {
		at := time.Now().Add(-req.Age)
		if last := a.lastCut.Load(); last == nil || at.After(*last) {
			a.lastCut.Store(&at)
		}
	}
	return a.node.Survey(req.Survey), nil
}

// age returns the age of the latest stored cut that this process has heard of, or 0 if there is none.
func (a *archiveSource) age() time.Duration {
	if at := a.lastCut.Load(); at != nil {
		return time.Since(*at)
	}
	return 0
}

func (a *archiveSource) beginCut(_ context.Context, pause time.Duration) (archive.Tails, error) {
	return a.node.BeginCut(pause), nil
}

func (a *archiveSource) endCut(context.Context, none) (archive.Tails, error) {
	return a.node.EndCut(), nil
}

// read has the node that req names answer it.
func (a *archiveSource) read(ctx context.Context, req ArchiveRead) (ArchiveRuns, error) {
	m, err := a.mapOf(req.Cluster)
	if err != nil {
		return ArchiveRuns{}, err
	}
	a.wanted.Store(true)
	if req.Node == a.self || len(req.After) == 0 {
		return a.readOwn(ctx, req)
	}
	n, ok := m.Node(req.Node)
	if !ok {
		return ArchiveRuns{}, fmt.Errorf("the cluster has no node %d", req.Node)
	}
	return callKept[ArchiveRuns](ctx, a.calls, n, "archive-read", req)
}

func (a *archiveSource) readOwn(_ context.Context, req ArchiveRead) (ArchiveRuns, error) {
	runs, bytes := a.node.Runs(req.After, pieceBytes), 0
	for _, run := range runs {
		bytes += len(run.Data)
	}
	return ArchiveRuns{Runs: runs, More: bytes >= pieceBytes/2}, nil
}
