package carts

import (
	"context"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	model "github.com/tallyhoe/verdict/internal/model/cart"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/value"
	"github.com/tallyhoe/verdict/internal/network/engine"
)

// A cart is what a record, or a note, says.
type cart struct {
	name, list string
	parts      string // JSON, as in its record
	tags       []string

	// The states of its record and of each part. That of a key that was lost, or is not yet written, is empty.
	record string
	marks  []string

	noted     time.Duration // until the last of its notes expires; negative if it has none
	lacksNote bool          // a sold part does, and would look lost once it is deleted
}

// deleted is the state of a key that the application has removed. Its absence is no loss.
const deleted = "deleted"

// explainAbsences is given the time to live of the record's note and of each part's, which is negative for an absent one.
// A key is written with its note, so both are lost together. The notes of a cart expire at about the same time.
// Once they may have, only a cart that was caught midway is taken to have lost anything.
func (c *cart) explainAbsences(notes []time.Duration) {
	c.noted, c.lacksNote = slices.Max(notes), false
	recent := c.noted > 24*time.Hour || c.record == "open" || c.has("lock")
	if c.record == "" && (notes[0] > 0 || !recent) {
		c.record = deleted
	}
	for i, mark := range c.marks {
		// A repeated call leaves a void mark in the place of an absent one.
		if (mark == "" || mark == "void") && (notes[1+i] > 0 || !recent) {
			c.marks[i] = deleted
		}
		c.lacksNote = c.lacksNote || mark == "sold" && notes[1+i] < 0 && recent
	}
}

func (c *cart) has(mark string) bool { return slices.Contains(c.marks, mark) }

func (c *cart) lacksPart() bool { return c.has("") || c.has("void") }

func (c *cart) wasRefunded() bool { return c.record == "refunded" || c.has("refunded") }

// isTorn reports whether the finisher might not bring c to a true end.
func (c *cart) isTorn() bool {
	switch {
	case c.record == "refunding":
		return false
	case c.wasRefunded():
		return c.has("lock") || c.has("sold") || c.record != "refunded" && c.record != deleted
	case c.record == "sold":
		return c.has("lock") || c.lacksPart()
	case c.record == "void":
		return c.has("lock") || c.has("sold")
	}
	return c.has("lock") && c.record != "open" || c.has("sold") && (c.record == "" || c.has("lock") || c.lacksPart())
}

var (
	recordKey = regexp.MustCompile(`^(\{carts:\d+\}):order:([\w.-]+)$`)
	refundKey = regexp.MustCompile(`^\{carts:\d+\}:refund:([\w.-]+)$`)
	markKey   = regexp.MustCompile(`^\{[^}]+\}/cart:([\w.-]+)$`)
	noteKey   = regexp.MustCompile(`(?s)^verdict/cart:([\w.-]+):(\{.*)$`)
)

// findings are the carts to repair.
type findings struct {
	mu      sync.Mutex
	torn    map[string]*cart // by name; one whose contents are lost is nil
	refunds []string         // the names of those whose refund has found no record
}

func (f *findings) addTorn(name string, c *cart) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.torn[name] == nil {
		f.torn[name] = c
	}
}

func (f *findings) addRefund(name string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.refunds = append(f.refunds, name)
}

// findTorn scans all groups. After an error it returns those found so far.
// It keeps nothing of the other carts, of which there may be millions.
func findTorn(ctx context.Context, to engine.PlainConn, groups int) (*findings, error) {
	found := &findings{torn: map[string]*cart{}}
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(16)
	for g := range cluster.GroupID(groups) {
		all.Go(func() error {
			s, key := store{to}, 0
			defer s.Close()
			for cluster.GroupOf(cluster.Slot([]byte(strconv.Itoa(key))), groups) != g {
				key++
			}
			return s.scanGroup(ctx, strconv.Itoa(key), found)
		})
	}
	return found, all.Wait()
}

const wrongType = "WRONGTYPE"

type store struct{ engine.PlainConn }

func (s *store) scanGroup(ctx context.Context, groupKey string, found *findings) error {
	for cursor := "0"; ; {
		reply, err := s.one(ctx, "SCANV", cursor, "GROUP", groupKey, "MATCH", "*cart*")
		if err != nil {
			return err
		}
		page := slices.Collect(reply.Elements())
		var carts []*cart
		for row := range page[2].Elements() {
			fields := slices.Collect(row.Elements())
			key := string(fields[0].Body)
			first, parts, _ := strings.Cut(string(fields[1].Body), " ")
			if m := recordKey.FindStringSubmatch(key); m != nil {
				carts = append(carts, &cart{name: m[2], list: m[1], parts: parts, tags: tagsOf(parts)})
			} else if m := refundKey.FindStringSubmatch(key); m != nil {
				found.addRefund(m[1])
			} else if m := noteKey.FindStringSubmatch(key); m != nil {
				c := &cart{name: m[1], list: first, parts: parts, tags: tagsOf(parts)}
				if parts == "" { // it was written beyond the memory limit, and knows only its own
					c.tags = m[2:]
				}
				carts = append(carts, c)
			} else if m := markKey.FindStringSubmatch(key); m != nil && first == "lock" {
				if lost, err := s.lacksRecord(ctx, m[1]); err != nil {
					return err
				} else if lost {
					found.addTorn(m[1], nil) // unless a note is found too; a gateway of d0d74786 left none
				}
			}
		}
		carts = slices.DeleteFunc(carts, func(c *cart) bool { return !slices.Contains(model.Lists[:], model.List(c.list)) }) // a seller's own key
		if err := s.readStates(ctx, carts...); err != nil {
			return err
		}
		for _, c := range carts {
			switch {
			case c.parts == "" && c.tags != nil:
				if c.record == "" && c.has("sold") {
					found.addTorn(c.name, nil) // unless a whole note is found too
				}
			case c.isTorn() || c.lacksNote:
				found.addTorn(c.name, c)
			}
		}
		if cursor = string(page[0].Body); cursor == "0" {
			return nil
		}
	}
}

func (s *store) lacksRecord(ctx context.Context, name string) (bool, error) {
	var reads [][]string
	for _, list := range model.Lists {
		reads = append(reads, []string{"EXISTS", list.Record(name)})
	}
	replies, err := s.all(ctx, reads)
	return !slices.ContainsFunc(replies, value.Value.Won), err
}

func tagsOf(parts string) (tags []string) {
	for _, part := range model.Parse(parts) {
		tags = append(tags, part.Tag)
	}
	return tags
}

func (s *store) readStates(ctx context.Context, carts ...*cart) error {
	var reads [][]string
	for _, c := range carts {
		read := func(tag, key string) {
			reads = append(reads, []string{"GETRANGE", key, "0", strconv.Itoa(len(model.Refunding))}, []string{"PTTL", model.Note(tag, c.name)})
		}
		read(c.list, model.List(c.list).Record(c.name))
		for _, tag := range c.tags {
			read(tag, model.Mark(tag, c.name))
		}
	}
	replies, err := s.all(ctx, reads, wrongType) // a key of another type has no state, like an absent one
	if err != nil {
		return err
	}
	for _, c := range carts {
		var states []string
		var notes []time.Duration
		for range 1 + len(c.tags) {
			state, _ := model.CutRecord(string(replies[0].Body))
			states, notes = append(states, string(state)), append(notes, time.Duration(replies[1].N)*time.Millisecond)
			replies = replies[2:]
		}
		c.record, c.marks = states[0], states[1:]
		c.explainAbsences(notes)
	}
	return nil
}

// all returns a reply for each command, or the first error. One of the excused codes becomes an empty reply.
func (s *store) all(ctx context.Context, commands [][]string, excused ...string) (all []value.Value, err error) {
	for some := range slices.Chunk(commands, 256) {
		replies, err := s.Do(ctx, some...)
		if err != nil {
			return nil, err
		}
		for _, reply := range replies {
			if reply.Failed() {
				if err := engine.ServerError(reply.Message()); !slices.Contains(excused, err.Code()) {
					return nil, err
				}
				reply = value.Value{}
			}
			all = append(all, reply)
		}
	}
	return all, nil
}

func (s *store) one(ctx context.Context, words ...string) (value.Value, error) {
	replies, err := s.all(ctx, [][]string{words})
	if err != nil {
		return value.Value{}, err
	}
	return replies[0], nil
}
