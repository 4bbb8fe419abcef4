package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sort"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/core/archive"
	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/server/archiver"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// An ArchiveResult counts what was checked of a run's archive.
type ArchiveResult struct {
	Cuts     int `json:"cuts"`
	Verdicts int `json:"verdicts"`
	Lost     int `json:"lost"`
	Keys     int `json:"keys"`
}

// An archiveCheck runs an archiver through the faults, and checks that:
//  1. Every cut has each write that was acknowledged before it was asked for.
//  2. After a restore to a cut under load, recent writes in it have their verdicts, and later ones are EXPIRED.
//  3. After a restore to the last cut, the keys that do not expire are those that the cluster ended with.
//
// Its methods for [run.drive] do nothing if it is nil.
type archiveCheck struct {
	run  *run
	stop func()

	mu   sync.Mutex
	cuts []archive.Cut

	underLoad archive.Cut
	keys      map[string]string
}

func (a *archiveCheck) dir() string { return filepath.Join(a.run.Cluster.Dir, "archive") }

func startArchive(ctx context.Context, r *run) (*archiveCheck, error) {
	a := &archiveCheck{run: r}
	log, err := os.Create(a.dir() + ".log")
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd, err := r.cluster.Command(ctx, "archive", a.dir(), "--json", "--every", "500ms", "--base-every", "30s")
	if err != nil {
		return nil, err
	}
	cmd.Stderr = log
	out, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	var reader sync.WaitGroup
	reader.Go(func() {
		for lines := json.NewDecoder(out); ; {
			var cut archive.Cut
			if lines.Decode(&cut) != nil {
				return
			}
			a.mu.Lock()
			a.cuts = append(a.cuts, cut)
			a.mu.Unlock()
		}
	})
	a.stop = func() {
		cmd.Process.Kill()
		reader.Wait()
		cmd.Wait()
	}
	if _, err := a.nextCut(ctx); err != nil {
		a.stop()
		return nil, err
	}
	return a, nil
}

func (a *archiveCheck) nextCut(ctx context.Context) (archive.Cut, error) {
	for began := time.Now(); time.Since(began) < recoveryTimeout && sleep.For(ctx, beat); {
		a.mu.Lock()
		cuts := a.cuts
		a.mu.Unlock()
		if len(cuts) > 0 && cuts[len(cuts)-1].Asked > began.UnixMilli() {
			return cuts[len(cuts)-1], nil
		}
	}
	return archive.Cut{}, fmt.Errorf("the archive has stored no cut in %v without faults; see %s.log", recoveryTimeout, a.dir())
}

// chooseCut waits for two cuts, so that the first has writes on both sides.
func (a *archiveCheck) chooseCut(ctx context.Context) (err error) {
	if a == nil {
		return nil
	}
	a.underLoad, err = a.nextCut(ctx)
	if err == nil {
		_, err = a.nextCut(ctx)
	}
	return err
}

func (a *archiveCheck) noteKeys(ctx context.Context, c *client.Client) (err error) {
	if a == nil {
		return nil
	}
	a.keys, err = lastingKeys(ctx, c)
	if err == nil {
		_, err = a.nextCut(ctx)
	}
	return err
}

// lastingKeys returns the version and the value of each string that does not expire.
func lastingKeys(ctx context.Context, c *client.Client) (map[string]string, error) {
	keys := map[string]string{}
	for g := range c.Groups() {
		for page, err := range c.List(ctx, c.WholeGroup(g)) {
			if err != nil {
				return nil, err
			}
			for _, key := range page.Changes {
				if key.TTL == 0 && key.Value != nil {
					keys[key.Key] = fmt.Sprint(key.Version, " ", history.Value(key.Value))
				}
			}
		}
	}
	return keys, nil
}

// check needs the history to be closed.
func (a *archiveCheck) check(ctx context.Context, result *Result) error {
	result.Archive = &ArchiveResult{Cuts: len(a.cuts), Keys: len(a.keys)}
	recent, err := a.checkCuts()
	if err != nil {
		return err
	}
	// The longer retention keeps the restored cluster from forgetting, however long the run took to end.
	err = a.restored(ctx, []string{"--until", archiver.FormatTime(a.underLoad.Found), "--retention", "1h"}, func(c *client.Client) error {
		return a.checkVerdicts(ctx, c, recent, result.Archive)
	})
	if err != nil {
		return err
	}
	if r := result.Archive; r.Verdicts == 0 || r.Lost == 0 || r.Keys == 0 {
		return fmt.Errorf("too little of the archive could be checked: %+v", *r)
	}
	if err := a.restored(ctx, nil, func(c *client.Client) error { return a.checkKeys(ctx, c) }); err != nil {
		return err
	}
	return os.RemoveAll(a.dir())
}

func has(cut archive.Cut, p history.Position) bool {
	return p.Index <= cut.Tails[cluster.GroupID(p.Group)].Index
}

// checkCuts returns the committed writes whose IDs are dated near the cut under load.
func (a *archiveCheck) checkCuts() (map[history.ID]history.Position, error) {
	recent := map[history.ID]history.Position{}
	var broken error
	_, err := history.Scan([]string{a.run.historyPath()}, func(ops []history.Op) {
		for _, op := range ops {
			if op.Answer != history.Committed || op.Position.Index == 0 {
				continue
			}
			next := sort.Search(len(a.cuts), func(i int) bool { return history.At(time.UnixMilli(a.cuts[i].Asked)) > op.Return })
			if next < len(a.cuts) && !has(a.cuts[next], op.Position) {
				broken = fmt.Errorf("the archive's cut of %v lacks %v", archiver.FormatTime(a.cuts[next].Asked), op)
			}
			if time.UnixMilli(client.ID(op.ID).Time()).Sub(time.UnixMilli(a.underLoad.Asked)).Abs() < retention/6 {
				recent[op.ID] = op.Position
			}
		}
	})
	return recent, errors.Join(err, broken)
}

func (a *archiveCheck) restored(ctx context.Context, flags []string, check func(*client.Client) error) error {
	old := a.run.cluster.Config()
	cfg := local.Config{Dir: filepath.Join(old.Dir, "restored"), Binary: old.Binary, Env: old.Env, Nodes: 1, Groups: old.Groups, Backup: a.dir(), RestoreFlags: flags}
	restored, err := local.Start(ctx, cfg)
	if err != nil {
		return err
	}
	c, err := client.Dial(ctx, restored.Addrs(), client.Options{Timeout: recoveryTimeout})
	if err == nil {
		err = check(c)
		c.Close()
	}
	restored.Close()
	if err != nil {
		return fmt.Errorf("restored from the archive %s: %w", strings.Join(flags, " "), err)
	}
	return os.RemoveAll(cfg.Dir)
}

func (a *archiveCheck) checkVerdicts(ctx context.Context, c *client.Client, writes map[history.ID]history.Position, result *ArchiveResult) error {
	keys := map[int]string{} // one in each group
	for i := 0; len(keys) < c.Groups(); i++ {
		keys[c.Group([]byte(strconv.Itoa(i)))] = strconv.Itoa(i)
	}
	ctx, cancel := context.WithTimeout(ctx, 5*recoveryTimeout)
	defer cancel()
	questions, ctx := errgroup.WithContext(ctx)
	questions.SetLimit(64)
	for id, at := range writes {
		kept := has(a.underLoad, at)
		if kept {
			result.Verdicts++
		} else {
			result.Lost++
		}
		questions.Go(func() error {
			var o client.Outcome
			for undecided := true; undecided && ctx.Err() == nil; undecided = o.Status == client.Unknown && !errors.Is(o.Err, client.ErrExpired) {
				o = c.Fate(ctx, keys[int(at.Group)], client.ID(id), at.Term)
			}
			same := o.Status == client.Committed && positionOf(o) == at
			if kept && !same || !kept && !errors.Is(o.Err, client.ErrExpired) {
				return fmt.Errorf("%v was committed at %v, and is now %v", id, at, o)
			}
			return nil
		})
	}
	return questions.Wait()
}

func (a *archiveCheck) checkKeys(ctx context.Context, c *client.Client) error {
	keys, err := lastingKeys(ctx, c)
	if err != nil {
		return err
	}
	for key, want := range a.keys {
		if keys[key] != want {
			return fmt.Errorf("key %s is %q, and was %q", key, keys[key], want)
		}
	}
	if len(keys) != len(a.keys) {
		return fmt.Errorf("it has %d keys that do not expire, and had %d", len(keys), len(a.keys))
	}
	return nil
}
