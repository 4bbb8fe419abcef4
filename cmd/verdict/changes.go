package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/network/engine"
	"github.com/tallyhoe/verdict/internal/sys/textfile"
	"github.com/tallyhoe/verdict/internal/sys/wholefile"
)

func init() {
	e := new(exporter)
	cmd := &cobra.Command{
		Use:   "changes --cursor-file FILE",
		Short: "Print every change to the keys, as JSON lines",
		Long: `Print the keys that match, and then all changes to them, until interrupted.

Each change is printed at least once, and those of one key in order. The cursor
file says how far the output has come, so a later run goes on from there.
That needs a file as the output. What went into a pipe may have died with its
reader, so the next run repeats all such changes, and then lists the keys again.
A line has a "kind" and a "group":

  set, del, expired   a change, with "key" and "version"; a string's set has "value" too
  trimmed             changes to this group were missed, as they are no longer kept
  listing             all of this group's keys follow, as sets, perhaps among its changes
  listed              they have all been printed; any other key of the group is gone

A key or value that is not UTF-8 comes as "key_base64" or "value_base64".`,
		Example: `  verdict changes --match '{gig:*}:seat*' --cursor-file sales.cursor >> sales.jsonl`,
		Args:    cobra.NoArgs,
	}
	r := newRemote(cmd)
	cmd.Flags().StringVar(&e.state.Match, "match", "*", "a `pattern`, as for SCAN, that the keys must match")
	cmd.Flags().StringVar(&e.path, "cursor-file", "", "the `file` that keeps the place in each group's changes")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if e.path == "" {
			return errors.New("give --cursor-file, so that a later run can go on where this one ends")
		}
		found, err := r.findCluster(cmd.Context())
		if err != nil {
			return err
		}
		r.cluster, e.remote = found, r
		if err := e.connect(cmd.Context()); err != nil {
			return err
		}
		defer func() { e.client.Load().Close() }()
		e.log = cmd.ErrOrStderr()
		return e.run(cmd.Context(), cmd.OutOrStdout())
	}
	root.AddCommand(cmd)
}

// An exporter follows every group. A cursor is saved only after the lines before it have been synced to a file.
// Nothing tells what the reader of a pipe has stored. There, a group keeps its first cursor, and is marked to be listed again.
type exporter struct {
	remote  *remote
	looking sync.Mutex // held by the one group that looks for the cluster
	client  atomic.Pointer[client.Client]
	keys    client.Options // with which it was made
	path    string
	out     *lineOutput
	log     io.Writer

	mu    sync.Mutex // guards the writers too
	state exportState
}

// An exportState is the content of a cursor file.
type exportState struct {
	Match   string   `json:"match"`
	Cursors []string `json:"cursors"`           // by group; empty until the group has been listed
	Running bool     `json:"running,omitempty"` // or it has failed, perhaps within a line

	Listed map[int]*listedAhead `json:"listed,omitempty"` // by group, until its cursor has passed them
	Relist map[int]bool         `json:"relist,omitempty"` // the groups whose listing went to no file
}

// listedAhead has the versions that a listing has printed, and that may be ahead of its cursor. It is never changed once shared.
type listedAhead struct {
	Versions map[string]uint64 `json:"versions"` // by key, in hexadecimal since JSON holds only text
	Highest  uint64            `json:"highest"`
}

func (l *listedAhead) add(c client.Change) {
	l.Versions[hex.EncodeToString([]byte(c.Key))], l.Highest = c.Version, max(l.Highest, c.Version)
}

// outdates reports whether the listing has a later version of c's key.
func (l *listedAhead) outdates(c client.Change) bool {
	return l != nil && c.Version < l.Versions[hex.EncodeToString([]byte(c.Key))]
}

// after returns l, or nil if changes reach past all of it. A group's versions rise along its log.
func (l *listedAhead) after(changes []client.Change) *listedAhead {
	if l == nil || len(l.Versions) == 0 || slices.ContainsFunc(changes, func(c client.Change) bool { return c.Version >= l.Highest }) {
		return nil
	}
	return l
}

// A place says where a group's export goes on. Without a cursor, it says nothing.
type place struct {
	cursor string
	listed *listedAhead
	relist bool // once the changes up to the present have been printed
}

const saveCursorsEvery = 200 * time.Millisecond

func (e *exporter) run(ctx context.Context, out io.Writer) error {
	lock, err := os.OpenFile(filepath.Clean(e.path)+".in-use", os.O_RDWR|os.O_CREATE, 0o666)
	if err == nil {
		defer lock.Close()
		err = wholefile.TryLock(lock)
	}
	if errors.Is(err, wholefile.ErrBusy) {
		err = errors.New("another run is using it; stop that one, or give another file")
	} else if err == nil {
		err = e.load()
	}
	if err != nil {
		return fmt.Errorf("--cursor-file %s: %w", e.path, err)
	}
	e.out = newLineOutput(out, e.state.Running)
	saved := e.copyState()
	if err := e.save(saved, true); err != nil {
		return err
	}
	running, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var groups sync.WaitGroup
	defer groups.Wait()
	for g, cursor := range saved.Cursors {
		from := place{cursor, saved.Listed[g], saved.Relist[g]}
		groups.Go(func() { stop(e.follow(running, g, from)) })
	}
	for running.Err() == nil {
		select {
		case <-running.Done():
			groups.Wait()
		case <-time.After(saveCursorsEvery):
		}
		state := e.copyState()
		if slices.Equal(state.Cursors, saved.Cursors) && maps.Equal(state.Relist, saved.Relist) {
			continue
		}
		if err := e.save(state, true); err != nil {
			stop(err)
			return err
		}
		saved = state
	}
	if ctx.Err() != nil {
		groups.Wait()
		return e.save(e.state, e.out.repeatFirst)
	}
	return context.Cause(running)
}

func (e *exporter) copyState() exportState {
	e.mu.Lock()
	defer e.mu.Unlock()
	return exportState{Match: e.state.Match, Cursors: slices.Clone(e.state.Cursors), Listed: maps.Clone(e.state.Listed), Relist: maps.Clone(e.state.Relist)}
}

func (e *exporter) load() error {
	e.state.Listed, e.state.Relist = map[int]*listedAhead{}, map[int]bool{}
	e.state.Cursors = make([]string, e.client.Load().Groups())
	text, err := textfile.Read(e.path)
	if errors.Is(err, os.ErrNotExist) || err == nil && len(bytes.TrimSpace(text)) == 0 {
		return nil
	}
	var old exportState
	if err == nil {
		err = json.Unmarshal(text, &old)
	}
	switch {
	case err != nil:
		return err
	case old.Match != e.state.Match:
		return fmt.Errorf("it was written for --match %q; give that, or another file", old.Match)
	case len(old.Cursors) != len(e.state.Cursors):
		return fmt.Errorf("it is of a cluster with %d groups, and this one has %d; give another file", len(old.Cursors), len(e.state.Cursors))
	}
	e.state.Cursors, e.state.Running = old.Cursors, old.Running
	maps.Copy(e.state.Listed, old.Listed)
	maps.Copy(e.state.Relist, old.Relist)
	return nil
}

// save replaces the cursor file. If a power cut undoes that, lines are only repeated.
func (e *exporter) save(state exportState, running bool) error {
	state.Running = running
	if err := e.out.sync(); err != nil {
		return err
	}
	f, err := os.Create(filepath.Clean(e.path) + ".new")
	if err == nil {
		err = errors.Join(printJSON(f, state), f.Sync(), f.Close())
	}
	if err == nil {
		err = os.Rename(f.Name(), e.path)
	}
	if err != nil {
		return fmt.Errorf("--cursor-file: %w", err)
	}
	return nil
}

// connect makes the client, or a new one if the files have another secret or authority by now.
func (e *exporter) connect(ctx context.Context) error {
	o, err := e.remote.options()
	if err != nil {
		return err
	}
	old := e.client.Load()
	if old != nil && o.Password == e.keys.Password && (o.TLS == nil || o.TLS.RootCAs.Equal(e.keys.TLS.RootCAs)) {
		return nil
	}
	addrs := e.remote.addrs
	if old != nil { // the nodes that were named may have gone
		addrs = slices.Concat(addrs, old.Addrs())
	}
	c, err := client.Dial(ctx, addrs, o)
	if err != nil {
		return err
	}
	e.keys = o
	if e.client.Store(c); old != nil {
		old.Close()
	}
	return nil
}

// follow prints one group's changes, and returns why it has stopped.
func (e *exporter) follow(ctx context.Context, g int, at place) (err error) {
	scope := e.client.Load().WholeGroup(g)
	for ctx.Err() == nil {
		switch {
		case at.cursor == "":
			at, err = e.list(ctx, g, scope)
		case at.relist:
			err = e.relist(ctx, g, scope, &at)
		default:
			err = e.advance(ctx, g, scope, &at, math.MaxUint64, nil)
		}
		if errors.Is(err, client.ErrTrimmed) {
			at, err = place{}, e.print(g, place{}, client.Change{Kind: "trimmed"})
		}
		if err != nil && !errors.Is(err, client.ErrClosed) { // connect has made another
			return err
		}
	}
	return ctx.Err()
}

// advance prints a group's changes until at has reached an index. It adds their keys to changed, unless that is nil.
func (e *exporter) advance(ctx context.Context, g int, scope client.Scope, at *place, index uint64, changed map[string]bool) error {
	for indexOf(at.cursor) < index && ctx.Err() == nil {
		for page, err := range e.client.Load().Changes(ctx, scope, at.cursor) {
			if errors.Is(err, client.ErrTrimmed) {
				return err
			} else if err != nil {
				if err := e.endure(ctx, g, err); err != nil {
					return err
				}
				continue
			}
			listed := at.listed
			*at = place{page.Cursor, listed.after(page.Changes), at.relist}
			changes := slices.DeleteFunc(e.matching(page), listed.outdates)
			if err := e.print(g, *at, changes...); err != nil {
				return err
			}
			if changed != nil {
				for _, c := range changes {
					changed[c.Key] = true
				}
			}
			if indexOf(at.cursor) >= index {
				break
			}
		}
	}
	return ctx.Err()
}

// relist lists a group's keys again without leaving its changes, so that none is skipped. Each page waits until the
// changes up to its moment have been printed. It then leaves out their keys, for which it may be out of date.
func (e *exporter) relist(ctx context.Context, g int, scope client.Scope, at *place) error {
	catchUp := func(changed map[string]bool) error {
		present, err := e.present(ctx, g, scope)
		if err != nil {
			return err
		}
		return e.advance(ctx, g, scope, at, present, changed)
	}
	if err := catchUp(nil); err != nil {
		return err
	}
	if err := e.print(g, place{}, client.Change{Kind: "listing"}); err != nil {
		return err
	}
	changed := map[string]bool{}
	for page, err := range e.client.Load().List(ctx, scope) {
		if err != nil {
			if err := e.endure(ctx, g, err); err != nil {
				return err
			}
			continue
		}
		if err := catchUp(changed); err != nil {
			return err
		}
		unchanged := slices.DeleteFunc(e.matching(page), func(c client.Change) bool { return changed[c.Key] })
		if err := e.print(g, place{}, unchanged...); err != nil {
			return err
		}
	}
	if ctx.Err() != nil { // the listing may have been cut short
		return ctx.Err()
	}
	at.relist = false
	return e.print(g, *at, client.Change{Kind: "listed"})
}

// present returns the index that a group's log has reached.
func (e *exporter) present(ctx context.Context, g int, scope client.Scope) (uint64, error) {
	for ctx.Err() == nil {
		for page, err := range e.client.Load().List(ctx, scope) {
			if err == nil {
				return indexOf(page.Cursor), nil
			} else if errors.Is(err, client.ErrClosed) { // connect has made another
				break
			} else if err := e.endure(ctx, g, err); err != nil {
				return 0, err
			}
		}
	}
	return 0, ctx.Err()
}

// indexOf returns the index in a cursor, or 0 if it has none.
func indexOf(cursor string) (index uint64) {
	fmt.Sscanf(cursor, "%d-%d", new(int), &index)
	return index
}

// list prints one group's keys, and returns the place that goes with them. Its cursor is the first page's, and later pages are newer.
func (e *exporter) list(ctx context.Context, g int, scope client.Scope) (place, error) {
	if err := e.print(g, place{}, client.Change{Kind: "listing"}); err != nil {
		return place{}, err
	}
	at := place{listed: &listedAhead{Versions: map[string]uint64{}}}
	var reached uint64 // a version that was given out before the cursor
	for page, err := range e.client.Load().List(ctx, scope) {
		if err != nil {
			if err := e.endure(ctx, g, err); err != nil {
				return place{}, err
			}
			continue
		}
		for _, c := range page.Changes {
			if at.cursor == "" {
				reached = max(reached, c.Version)
			} else if c.Version > reached && syntax.Match([]byte(e.state.Match), []byte(c.Key)) {
				at.listed.add(c)
			}
		}
		at.cursor = page.Cursor
		if err := e.print(g, place{}, e.matching(page)...); err != nil {
			return place{}, err
		}
	}
	if ctx.Err() != nil { // the listing may have been cut short
		return place{}, ctx.Err()
	}
	return at, e.print(g, at, client.Change{Kind: "listed"})
}

// endure reports a read that has failed, and returns an error if another try would fail too.
func (e *exporter) endure(ctx context.Context, g int, failure error) error {
	code, _, _ := strings.Cut(failure.Error(), " ")
	if ctx.Err() != nil || errors.Is(failure, client.ErrClosed) || slices.Contains([]string{"ERR", "NOAUTH", "NOPERM", "WRONGPASS"}, code) {
		return fmt.Errorf("group %d: %w", g, failure)
	}
	if e.looking.TryLock() {
		defer e.looking.Unlock()
		_, err := e.remote.findCluster(ctx)
		switch refusal, _ := errors.AsType[client.ServerError](err); {
		case errors.Is(err, engine.ErrOtherCluster):
			return fmt.Errorf("the cluster is gone; if it has been restored, run this command again: %w", err)
		case refusal.Code() == "WRONGPASS":
			return err
		}
		failure = cmp.Or(e.connect(ctx), failure)
	}
	e.mu.Lock()
	fmt.Fprintf(e.log, "verdict: group %d: %v; trying again\n", g, failure)
	e.mu.Unlock()
	select {
	case <-ctx.Done():
	case <-time.After(time.Second):
	}
	return nil
}

func (e *exporter) matching(page client.Page) []client.Change {
	pattern := []byte(e.state.Match)
	return slices.DeleteFunc(page.Changes, func(c client.Change) bool { return !syntax.Match(pattern, []byte(c.Key)) })
}

// An exportLine is one line of the output.
type exportLine struct {
	Kind        string  `json:"kind"`
	Group       int     `json:"group"`
	Key         *string `json:"key,omitempty"`
	KeyBase64   []byte  `json:"key_base64,omitempty"`
	Value       *string `json:"value,omitempty"`
	ValueBase64 []byte  `json:"value_base64,omitempty"`
	Version     uint64  `json:"version,omitempty"`
}

// textOrBytes returns b in the one of two fields that can hold it.
func textOrBytes(b []byte) (*string, []byte) {
	if utf8.Valid(b) {
		return new(string(b)), nil
	}
	return nil, b
}

// print writes changes, and then moves the group to a place.
func (e *exporter) print(g int, to place, changes ...client.Change) error {
	var lines bytes.Buffer
	for _, c := range changes {
		line := exportLine{Kind: c.Kind, Group: g, Version: c.Version}
		if c.Version != 0 {
			line.Key, line.KeyBase64 = textOrBytes([]byte(c.Key))
		}
		if c.Value != nil {
			line.Value, line.ValueBase64 = textOrBytes(c.Value)
		}
		if err := printJSON(&lines, line); err != nil {
			return err
		}
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if err := e.out.write(lines.Bytes()); err != nil {
		return err
	}
	piped := e.out.file == nil
	if to.cursor == "" || piped && e.state.Cursors[g] != "" {
		return nil
	}
	delete(e.state.Relist, g)
	if piped || to.relist {
		e.state.Relist[g] = true
	}
	e.state.Cursors[g], e.state.Listed[g] = to.cursor, to.listed
	if to.listed == nil {
		delete(e.state.Listed, g)
	}
	return nil
}
