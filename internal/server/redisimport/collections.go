package redisimport

// This file copies and compares hashes, lists, sets, sorted sets and streams. See journal/293-importing-collections.md.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhoe/verdict/client"
)

// A collection is a key whose members are still to be read.
type collection struct {
	name, kind string
	server     *server
}

func (c collection) inRedis(ctx context.Context) store {
	return func(name string, args ...string) (any, error) {
		var words []any
		for _, word := range append(append(strings.Fields(name), c.name), args...) {
			words = append(words, word)
		}
		reply, err := c.server.Do(ctx, words...).Result()
		if err != nil && err != redis.Nil {
			return nil, c.server.failed(err)
		}
		if name == "HSCAN" {
			return reply, c.checkFieldsLast(ctx, texts(at(reply, 1)))
		}
		return reply, nil
	}
}

var errExpiringField = errors.New("one of its fields has a time to live")

// checkFieldsLast fails if one of a hash's fields expires, as it can from Redis 7.4 and Valkey 9 on. Each is followed by its value.
func (c collection) checkFieldsLast(ctx context.Context, pairs []string) error {
	if len(pairs) == 0 || c.server.fieldsAlwaysLast.Load() {
		return nil
	}
	words := []any{"HPTTL", c.name, "FIELDS", len(pairs) / 2}
	for pair := range slices.Chunk(pairs, 2) {
		words = append(words, pair[0])
	}
	switch left, err := c.server.Do(ctx, words...).Int64Slice(); {
	case redis.HasErrorPrefix(err, "unknown command"):
		c.server.fieldsAlwaysLast.Store(true)
	case err != nil && err != redis.Nil:
		return c.server.failed(err)
	case slices.ContainsFunc(left, func(ms int64) bool { return ms >= 0 }):
		return errExpiringField
	}
	return nil
}

func (c collection) inVerdict(ctx context.Context, to *client.Client) store {
	return func(name string, args ...string) (any, error) {
		reply, err := to.Read(ctx, name, c.name, args...)
		return asInRESP2(reply), err
	}
}

// Steps passes visit the commands, without their key, that would make one of Verdict's collections again. read answers for that key.
func Steps(read func(name string, args ...string) (client.Value, error), kind string, visit func(name string, args []string)) error {
	if walkers[kind] == nil {
		return fmt.Errorf("a %s cannot be copied", kind)
	}
	from := func(name string, args ...string) (any, error) {
		reply, err := read(name, args...)
		return asInRESP2(reply), err
	}
	return walkAnySize(from, kind, func(s step) error {
		if s.idle != "" {
			s.args = append(s.args, "IDLE", s.idle)
		}
		visit(s.name, s.args)
		return nil
	})
}

func asInRESP2(v client.Value) any {
	switch {
	case v.Kind.IsAggregate():
		var elements []any
		for e := range v.Elements() {
			elements = append(elements, asInRESP2(e))
		}
		return elements
	case v.Kind == client.KindInteger:
		return v.N
	case v.Kind == client.KindNil:
		return nil
	}
	return string(v.Body)
}

var errLongTTL = errors.New("its time to live is over 290 years")

// keyIn returns the key without its value, or nil if it is absent.
func (c collection) keyIn(s store) (*Key, error) {
	reply, err := s("PTTL")
	switch left, _ := reply.(int64); {
	case err != nil || left == 0 || left < -1:
		return nil, err
	case left > longestTTL.Milliseconds():
		return nil, errLongTTL
	default:
		return &Key{Name: c.name, Expires: expiry(time.Duration(max(left, 0)) * time.Millisecond)}, nil
	}
}

// cannotBeHeld reports whether err is about the key, and not about a store.
func cannotBeHeld(err error) bool {
	return err == errLargeMember || err == errExpiringField || err == errLongTTL
}

// eachAtOnce returns what f does for each collection, or its reason why Verdict cannot hold that.
func eachAtOnce[T any](all []collection, f func(collection) (T, error)) (results []T, refusals []error, err error) {
	results, refusals = make([]T, len(all)), make([]error, len(all))
	var open sync.WaitGroup
	for i, c := range all {
		open.Go(func() { results[i], refusals[i] = f(c) })
	}
	open.Wait()
	for _, err := range refusals {
		if err != nil && !cannotBeHeld(err) {
			return nil, nil, err
		}
	}
	return results, refusals, nil
}

func (m *Import) copyCollections(ctx context.Context, all []collection) error {
	counts, refusals, err := eachAtOnce(all, func(c collection) (Counts, error) { return m.copyCollection(ctx, c) })
	for i, n := range counts {
		m.Counts.Copied += n.Copied
		m.Counts.Present += n.Present
		if refusals[i] != nil {
			m.Counts.Refused++
			m.Found(Finding{all[i].name, notCopied, refusals[i].Error()})
		}
	}
	return err
}

// copyCollection counts nothing for a key that has expired meanwhile.
func (m *Import) copyCollection(ctx context.Context, c collection) (Counts, error) {
	from, d := c.inRedis(ctx), newDraft(m, c.name)
	err := walkThrough(from, c.kind, func(s step) error { return d.add(ctx, s) })
	key, keyErr := c.keyIn(from)
	if key == nil {
		err = keyErr
	} else if err == nil {
		err = d.finish(ctx, key.Expires)
		if err == nil {
			return Counts{Copied: 1}, nil
		}
	}
	switch {
	case err == errKept:
		return Counts{Present: 1}, nil
	case err == nil || cannotBeHeld(err):
		return Counts{}, cmp.Or(d.drop(ctx), err)
	}
	return Counts{}, err
}

// digestOf returns a sum of the steps' hashes, since the stores give members in different orders.
func digestOf(s store, kind string) (string, error) {
	var sum [4]uint64
	var encoded []byte
	err := walkThrough(s, kind, func(s step) error {
		encoded = append(binary.AppendUvarint(encoded[:0], uint64(s.place)), s.name...)
		for _, arg := range s.args {
			encoded = append(binary.BigEndian.AppendUint32(encoded, uint32(len(arg))), arg...)
		}
		hash := sha256.Sum256(encoded)
		for i := range sum {
			sum[i] += binary.BigEndian.Uint64(hash[8*i:])
		}
		return nil
	})
	return fmt.Sprint(sum), err
}

// compareCollection says how the stores differ in c, or returns "". It reads the times to live last, so it knows of a key that has expired during its walk.
func (m *Import) compareCollection(ctx context.Context, c collection) (string, error) {
	source, target := c.inRedis(ctx), c.inVerdict(ctx, m.To)
	wanted, sourceErr := digestOf(source, c.kind)
	found, targetErr := digestOf(target, c.kind)
	began := time.Now()
	inRedis, err := c.keyIn(source)
	if err != nil || inRedis != nil && sourceErr != nil {
		return "", cmp.Or(err, sourceErr)
	}
	inVerdict, err := c.keyIn(target)
	reply, _ := errors.AsType[client.ServerError](targetErr)
	switch {
	case err == errLongTTL:
		return "Verdict has another time to live", nil
	case err != nil:
		return "", notCompared(err)
	case inRedis == nil && inVerdict == nil:
		return "", nil
	case inRedis == nil || inVerdict == nil:
	case reply.Code() == "WRONGTYPE":
		return "Verdict has another type", nil
	case targetErr != nil && targetErr != errLargeMember:
		return "", notCompared(targetErr)
	case targetErr != nil || found != wanted:
		return "Verdict has other members", nil
	}
	return toleranceSince(began).difference(inRedis, inVerdict, time.Now()), nil
}

func (m *Import) compareCollections(ctx context.Context, all []collection) error {
	reasons, refusals, err := eachAtOnce(all, func(c collection) (string, error) { return m.compareCollection(ctx, c) })
	for i, reason := range reasons {
		if refusals[i] != nil && m.Counts.Refused == 0 { // Verdict had the key, so the copy did not read it all
			reason = refusals[i].Error()
		}
		if reason != "" {
			m.Counts.Differ++
			m.Found(Finding{all[i].name, differs, reason})
		}
	}
	return err
}
