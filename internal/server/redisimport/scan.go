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

// A Visit takes a page of keys, and those that Verdict cannot hold. A key may come twice, as Redis's SCAN allows.
type Visit func(keys []Key, refused []Finding) error

// A reader adds keys of one type to p, but for those that have gone. It returns those that must be read again, since they were changing.
type reader func(ctx context.Context, s *server, p *page, names []string) (again []string, err error)

// readers has the types that can be imported, by the reply to TYPE.
var readers = map[string]reader{"string": readStrings}

func (s *server) scan(ctx context.Context, visit Visit) error {
	for cursor, done := uint64(0), false; ; {
		if err := s.check(ctx); err != nil || done {
			return err
		}
		names, next, err := s.Scan(ctx, cursor, "", pageKeys).Result()
		var p page
		for err == nil && len(names) > 0 {
			names, err = p.read(ctx, s, names)
		}
		if err != nil {
			return s.failed(err)
		}
		if err := visit(p.keys, p.refused); err != nil {
			return err
		}
		cursor, done = next, next == 0
	}
}

// A page is what has been read of one step of a scan.
type page struct {
	keys    []Key
	refused []Finding
}

func (p *page) refuse(name, reason string) {
	p.refused = append(p.refused, Finding{name, notCopied, reason})
}

// read passes each key to the reader of its type, and returns those that must be read again.
func (p *page) read(ctx context.Context, s *server, names []string) (again []string, err error) {
	names = slices.DeleteFunc(names, p.refusesName)
	pipe, kinds := s.Pipeline(), make([]*redis.StatusCmd, len(names))
	for i, name := range names {
		kinds[i] = pipe.Type(ctx, name)
	}
	if err := execute(ctx, pipe); err != nil {
		return nil, err
	}
	byKind := map[string][]string{}
	for i, name := range names {
		switch kind := kinds[i].Val(); {
		case readers[kind] != nil:
			byKind[kind] = append(byKind[kind], name)
		case kind != "none":
			p.refuse(name, "it is a "+kind)
		}
	}
	for kind, names := range byKind {
		changing, err := readers[kind](ctx, s, p, names)
		if err != nil {
			return nil, err
		}
		again = append(again, changing...)
	}
	return again, nil
}

func (p *page) refusesName(name string) bool {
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
