package bulk

import (
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A Survey says which keys match a pattern.
type Survey struct {
	Keys []string            // sorted
	Tags map[string]*Matches // by tag. Keys without one, and those of further tags, are under ""
}

// Matches are some keys.
type Matches struct {
	Keys    int
	Example string // the first by the alphabet
}

// mostTags bounds the listing.
const mostTags = 10_000

// Find changes nothing. It finds every key that matches from its start to its end.
func Find(ctx context.Context, c *client.Client, pattern string, progress func(keys int)) (Survey, error) {
	var all []string
	for keys, err := range c.Keys(ctx, pattern) {
		if err != nil {
			return Survey{}, err
		}
		all = append(all, keys...)
		progress(len(all))
	}
	slices.Sort(all)
	s := Survey{Keys: slices.Compact(all), Tags: map[string]*Matches{}}
	for _, key := range s.Keys {
		tag, tagged := cluster.Tag([]byte(key))
		if !tagged || s.Tags[string(tag)] == nil && len(s.Tags) >= mostTags {
			tag = nil
		}
		if s.Tags[string(tag)] == nil {
			s.Tags[string(tag)] = &Matches{Example: key}
		}
		s.Tags[string(tag)].Keys++
	}
	return s, nil
}

// Delete removes the keys, and returns how many were still there.
func Delete(ctx context.Context, c *client.Client, all []string, pace Pace, progress func(deleted int)) (int, error) {
	var deleted atomic.Int64
	for keys := range slices.Chunk(marksLast(all), windowCost) {
		if err := pace.wait(ctx, len(keys)); err != nil {
			return int(deleted.Load()), err
		}
		var writes errgroup.Group
		for _, batch := range batchesOfKeys(keys) {
			writes.Go(func() error {
				var s script
				s.words(batch...)
				o, err := settle(ctx, c, new(client.Command).Raw("DEL", s[0], s[1:]...))
				deleted.Add(o.Result.N)
				return err
			})
		}
		if err := writes.Wait(); err != nil {
			return int(deleted.Load()), err
		}
		progress(int(deleted.Load()))
	}
	return int(deleted.Load()), nil
}
