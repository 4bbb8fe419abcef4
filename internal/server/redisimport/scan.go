package redisimport

import (
	"context"
	"slices"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/effect"
)

// pageKeys bounds the memory that one step takes, at 1 MiB for each key.
const pageKeys = 200

// A Visit takes a page of keys. A key may come twice, as Redis's SCAN allows.
type Visit func(Page) error

func (s *server) scan(ctx context.Context, visit Visit) error {
	for cursor, done := uint64(0), false; ; {
		if err := s.check(ctx); err != nil || done {
			return err
		}
		names, next, err := s.Scan(ctx, cursor, "", pageKeys).Result()
		slices.Sort(names)
		names = slices.Compact(names) // two copies of one collection would share a draft
		var p Page
		for err == nil && len(names) > 0 {
			names, err = p.read(ctx, s, names)
		}
		if err != nil {
			return s.failed(err)
		}
		if err := visit(p); err != nil {
			return err
		}
		cursor, done = next, next == 0
	}
}

// A Page is what has been read of one step of a scan.
type Page struct {
	Strings     []Key
	collections []collection
	refused     []Finding // Verdict cannot hold them
}

func (p *Page) refuse(name, reason string) {
	p.refused = append(p.refused, Finding{name, notCopied, reason})
}

// read adds each key to p, and returns those that must be read again.
func (p *Page) read(ctx context.Context, s *server, names []string) (again []string, err error) {
	names = slices.DeleteFunc(names, p.refusesName)
	pipe, kinds := s.Pipeline(), make([]*redis.StatusCmd, len(names))
	for i, name := range names {
		kinds[i] = pipe.Type(ctx, name)
	}
	if err := execute(ctx, pipe); err != nil {
		return nil, err
	}
	var strings []string
	for i, name := range names {
		switch kind := kinds[i].Val(); {
		case kind == "string":
			strings = append(strings, name)
		case walkers[kind] != nil:
			p.collections = append(p.collections, collection{name, kind, s})
		case kind != "none":
			p.refuse(name, "it is a "+kind)
		}
	}
	return readStrings(ctx, s, p, strings)
}

func (p *Page) refusesName(name string) bool {
	switch {
	case len(name) > command.MaxKey:
		p.refuse(name, "the key is over 1 KiB")
	case effect.Reserved([]byte(name)):
		p.refuse(name, "the key begins with the prefix that is reserved for pools")
	default:
		return false
	}
	return true
}

// execute runs a pipeline. A key that is absent, or of another type, is no error.
func execute(ctx context.Context, pipe redis.Pipeliner) error {
	harmless := func(err error) bool { return err == nil || err == redis.Nil || redis.HasErrorPrefix(err, "WRONGTYPE") }
	replies, err := pipe.Exec(ctx)
	for _, reply := range replies {
		if harmless(err) {
			err = reply.Err()
		}
	}
	if harmless(err) {
		return nil
	}
	return err
}
