package bulk

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/model/cart"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// An undo is what a load of an [Extract] does about carts. A part's mark, note and items are true only together, so they come
// all from the file or all from the cluster. A part that comes from the file is as after a loss of writes, which package carts repairs.
//
//  1. If a cart has changed since the file was made, and only some of its items would come from the file, nothing is written.
//  2. The cluster's mark is deleted before an item of its part is written, and the file's is written after all of them.
//     So a refund in between finds no mark, frees nothing, and leaves a mark that shows it.
//  3. A part that the file lacks loses its note if its items are gone, since a note would say that the seller meant that.
//  4. A mark is never brought back beside a pool that is kept. That pool may be new, or from another file, and not count the part's units.
//     Nor is one left beside a pool that was made anew in the place of the file's.
//  5. No part comes from a file that has lost lines: a mark or an item that it lacks would be taken for a later one.
//
// See journal/480-undoing-a-show-with-carts.md.
type undo struct {
	in       *client.Client
	resumed  bool            // an earlier run has found 1 to hold, and has deleted the marks
	replaced map[string]bool // the file's keys, if they replace the cluster's

	keptPools map[string]int  // of the file's, by their tag with its braces
	madeAnew  map[string]bool // those of them that have another origin in the cluster

	mu      sync.Mutex
	parts   map[partID]*part
	stale   []*part             // whose marks are to be deleted
	awaited map[string]string   // the cart's name, by the key of a mark that the file is to give
	freed   map[string][]string // the values that a key must not get from the file
	torn    map[string]bool     // by the cart's name
}

type partID struct{ tag, name string }

// partOf returns the part whose mark or note a key is.
func partOf(key string) (id partID, isMark, isNote bool) {
	if rest, ok := strings.CutPrefix(key, "verdict/cart:"); ok {
		id.name, id.tag, _ = strings.Cut(rest, ":")
		isNote = true
	} else if end := strings.IndexByte(key, '}') + 1; end > 0 && key[0] == '{' {
		id.tag = key[:end]
		id.name, isMark = strings.CutPrefix(key[end:], "/cart:")
	}
	ok := cart.ValidName(id.name) && strings.HasPrefix(id.tag, "{") && !strings.HasPrefix(id.tag, cart.ListPrefix)
	return id, isMark && ok, isNote && ok
}

func isMark(key string) bool {
	_, mark, _ := partOf(key)
	return mark
}

// marksLast returns keys with the marks of carts at the end. A refund frees items only if it finds their mark.
// So marks are the last keys to be deleted, and the last to be written.
func marksLast(keys []string) []string {
	var marks, others []string
	for _, key := range keys {
		if isMark(key) {
			marks = append(marks, key)
		} else {
			others = append(others, key)
		}
	}
	return append(others, marks...)
}

// A part is one of a cart's, in the file and in the cluster.
type part struct {
	partID
	savedMark cart.State
	savedNote bool

	mark, record cart.State
	version      uint64 // of the mark
	hasNote      bool
	items        []cart.Item

	keptSeats, keptPools, lostSeats, lostPools int  // the load leaves those that are kept as the cluster has them
	uncounted                                  bool // one of those pools was made anew
}

func hasItems(mark cart.State) bool { return mark == cart.Locked || mark == cart.Sold }

// A source says where a part is to come from.
type source int

const (
	fromCluster source = iota
	fromFile
	fromNeither
)

func (p *part) source(resumed bool) source {
	kept, lost := p.keptSeats+p.keptPools, p.lostSeats+p.lostPools
	if !hasItems(p.savedMark) {
		wasDeleted := p.mark == "" && (p.record == cart.Sold || p.record == cart.Open) // while it had its items
		isLater := p.savedMark == "" && (hasItems(p.mark) || wasDeleted && p.hasNote && !p.savedNote)
		switch {
		case !isLater, p.mark != "" && lost == 0:
			return fromCluster
		case kept == 0:
			return fromFile
		}
		return fromNeither
	}
	switch {
	case p.uncounted && hasItems(p.mark):
		return fromNeither
	case resumed && p.mark == "":
		return fromFile
	case resumed && p.mark == p.savedMark:
		return fromCluster
	case resumed: // the items that it has may be the earlier run's
		return fromNeither
	case p.mark != "" && lost == 0:
		return fromCluster
	case hasItems(p.mark), p.keptPools == 0: // a seat says whose it is, but a pool does not say whose units it counts
		return fromFile
	case p.mark != "" && p.lostPools == 0:
		return fromCluster
	}
	return fromNeither
}

// beginUndo changes nothing if it names a cart. For a file that is no extract it does nothing.
func (l *Load) beginUndo(ctx context.Context) (*undo, error) {
	u := &undo{
		in: l.To, resumed: l.mark.From > 0 || l.mark.States != "", replaced: map[string]bool{}, keptPools: map[string]int{}, madeAnew: map[string]bool{},
		parts: map[partID]*part{}, awaited: map[string]string{}, freed: map[string][]string{}, torn: map[string]bool{},
	}
	if len(l.File.tags) == 0 {
		return u, nil
	}
	if err := u.findParts(ctx, l.File, l.Replace); err != nil {
		return nil, err
	}
	if err := eachPart(ctx, slices.Collect(maps.Values(u.parts)), u.plan); err != nil {
		return nil, err
	}
	if l.File.lacks != 0 && len(u.awaited) > 0 {
		return nil, errors.New("no key was loaded: the file is not all that 'restore --tag' has written, and so would tear carts. " +
			"Load it whole, which keeps the keys that exist, or restore fewer tags")
	}
	if !u.resumed && len(u.torn) > 0 {
		return nil, fmt.Errorf("no key was loaded: %w", u.failure())
	}
	return u, eachPart(ctx, u.stale, func(ctx context.Context, p *part) error {
		if err := l.Pace.wait(ctx, 1); err != nil {
			return err
		}
		return u.clear(ctx, p)
	})
}

func (u *undo) findParts(ctx context.Context, f *File, replace bool) error {
	add := func(id partID) *part {
		if u.parts[id] == nil {
			u.parts[id] = &part{partID: id}
		}
		return u.parts[id]
	}
	pools := map[string][]string{}
	for r, err := range f.records(func(string) {}) {
		if err != nil {
			return err
		}
		if replace {
			u.replaced[r.key] = true
		} else if r.steps[0].name == "POOLLIMIT" {
			tag, _ := cluster.Tag([]byte(r.key))
			pools[string(tag)] = append(pools[string(tag)], r.key)
			if err := u.compareOrigins(ctx, r); err != nil {
				return err
			}
		}
		if id, isMark, isNote := partOf(r.key); isMark {
			add(id).savedMark = cart.State(r.text())
		} else if isNote {
			add(id).savedNote = true
		}
	}
	for keys, err := range u.in.Keys(ctx, "*/cart:*") {
		if err != nil {
			return err
		}
		for _, key := range keys {
			if id, isMark, isNote := partOf(key); (isMark || isNote) && hasTag([]byte(key), f.tags) {
				add(id)
			}
		}
	}
	return u.countKeptPools(ctx, pools)
}

// originScript fails nowhere: below level 12, and for a key that is no pool, there is no origin.
const originScript client.Script = `local origin = redis.pcall('POOLORIGIN', KEYS[1]) return type(origin) == 'string' and origin or ''`

func (u *undo) compareOrigins(ctx context.Context, pool *record) error {
	if pool.origin() == "" {
		return nil
	}
	o, err := settle(ctx, u.in, new(client.Command).Eval(originScript, [][]byte{[]byte(pool.key)}))
	if now := string(o.Reply().Body); err == nil && now != "" && now != pool.origin() {
		u.madeAnew[pool.key] = true
	}
	return err
}

func (u *undo) countKeptPools(ctx context.Context, byTag map[string][]string) error {
	for tag, pools := range byTag {
		for _, batch := range batchesOfKeys(pools) {
			exist, err := u.in.Read(ctx, "EXISTS", batch[0], batch[1:]...)
			if err != nil {
				return err
			}
			u.keptPools["{"+tag+"}"] += int(exist.N)
		}
	}
	return nil
}

func eachPart(ctx context.Context, parts []*part, do func(context.Context, *part) error) error {
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(windowCost)
	for _, p := range parts {
		all.Go(func() error { return do(ctx, p) })
	}
	return all.Wait()
}

// read learns what the cluster has of p.
func (u *undo) read(ctx context.Context, p *part) error {
	mark, err := u.in.GetV(ctx, cart.Mark(p.tag, p.name))
	if err != nil {
		return err
	}
	note, err := u.in.Get(ctx, cart.Note(p.tag, p.name))
	if err != nil {
		return err
	}
	record, err := u.in.Get(ctx, cart.ListOf(p.name).Record(p.name))
	if err != nil {
		return err
	}
	var parts string
	p.mark, p.version, p.hasNote = cart.State(mark.Value), mark.Version, note.Found
	p.record, parts = cart.CutRecord(string(record.Value))
	if parts == "" {
		_, parts, _ = strings.Cut(string(note.Value), " ")
	}
	for _, described := range cart.Parse(parts) {
		if described.Tag == p.tag {
			p.items = described.Items
		}
	}
	if p.items == nil && p.mark == "" && hasItems(p.savedMark) { // with its record and note gone, any pool may be its own
		p.keptPools = u.keptPools[p.tag]
	}
	for _, it := range p.items {
		exists, err := u.in.Read(ctx, "EXISTS", it.Key)
		if err != nil {
			return err
		}
		switch kept, seat := exists.N > 0 && !u.replaced[it.Key], it.Units == cart.Seat; {
		case kept && seat:
			p.keptSeats++
		case kept:
			p.keptPools++
			p.uncounted = p.uncounted || u.madeAnew[it.Key]
		case seat:
			p.lostSeats++
		default:
			p.lostPools++
		}
	}
	return nil
}

func (u *undo) plan(ctx context.Context, p *part) error {
	if err := u.read(ctx, p); err != nil {
		return fmt.Errorf("cart %s: %w", p.name, err)
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	source := p.source(u.resumed)
	if source == fromNeither {
		u.torn[p.name] = true
	}
	if source == fromFile {
		u.awaited[cart.Mark(p.tag, p.name)] = p.name
		if p.mark != "" || p.savedMark == "" {
			u.stale = append(u.stale, p)
		}
	} else if hasItems(p.savedMark) && !hasItems(p.mark) {
		for _, it := range p.items {
			u.freed[it.Key] = append(u.freed[it.Key], string(p.savedMark)+":"+p.name)
		}
	}
	return nil
}

// clear deletes what the cluster says of a part, and the file does not.
func (u *undo) clear(ctx context.Context, p *part) error {
	mark := cart.Mark(p.tag, p.name)
	unchanged, effects := client.Absent(mark), []client.Effect{client.Delete(mark)}
	if p.mark != "" {
		unchanged = client.Version(mark, p.version)
	}
	if p.savedMark == "" {
		effects = append(effects, client.Delete(cart.Note(p.tag, p.name)), client.Delete(cart.Pools(p.tag, p.name)))
	}
	o, err := settle(ctx, u.in, new(client.Command).Txn([]client.Condition{unchanged}, effects))
	if err == nil && !o.Won() {
		return fmt.Errorf("cart %s has changed meanwhile", p.name)
	}
	return err
}

// leavesOut reports whether r is a seat of a cart that has given it back since.
func (u *undo) leavesOut(r *record) bool { return slices.Contains(u.freed[r.key], r.text()) }

// noteKept is told of each key that the cluster had when the load came to it.
func (u *undo) noteKept(key string) {
	if name, ok := u.awaited[key]; ok {
		u.torn[name] = true
	}
}

func (u *undo) failure() error {
	if len(u.torn) == 0 {
		return nil
	}
	return fmt.Errorf("these carts have changed since the file was made, and the cluster's keys and the file's do not make them whole: %s. "+
		"Restore a later time, or leave out the tags that have lost nothing. If that does not help, or a pool has been loaded or made anew since the loss, "+
		"delete all of the show. Then load it with --again, and run 'verdict repair-carts'",
		strings.Join(slices.Sorted(maps.Keys(u.torn)), " "))
}
