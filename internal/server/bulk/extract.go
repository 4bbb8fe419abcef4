package bulk

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/tallyhoe/verdict/internal/core/eval"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
	"github.com/tallyhoe/verdict/internal/server/redisimport"
)

// An Extract writes some tags' keys as JSON lines that a [Load] reads. Set its first two fields, and call Finish at the end.
type Extract struct {
	Tags []string // patterns, without braces. A key without a tag is its own.
	Out  io.Writer

	Keys int
	Held int64 // units of pools' holds, which are left out

	evaluator eval.Evaluator
	last      *line // which waits, since it may be the one that ends the file
}

// A line is what [object.record] reads.
type line struct {
	Key    string `json:"key"`
	Type   string `json:"type,omitempty"`
	Value  any    `json:"value"`
	TTL    string `json:"ttl,omitempty"`
	Base64 bool   `json:"base64,omitempty"`
	Origin uint64 `json:"origin,omitempty,string"` // a pool's

	Restores []string `json:"restores"`        // on every line, since programs take each line for a key
	Lines    int      `json:"lines,omitempty"` // on the last line: how many there are
}

// hasTag reports whether one of the patterns matches a key's tag.
func hasTag(key []byte, patterns []string) bool {
	tag, _ := cluster.Tag(key)
	return slices.ContainsFunc(patterns, func(pattern string) bool { return pattern == string(tag) || syntax.Match([]byte(pattern), tag) })
}

// Add writes the keys of one group, each with the time that it had left.
func (x *Extract) Add(state *kv.State) error {
	var keys []string
	for key := range state.Names {
		if hasTag(key, x.Tags) {
			keys = append(keys, string(key))
		}
	}
	slices.Sort(keys)
	for _, key := range marksLast(keys) {
		l, err := x.lineOf(state, key)
		if err != nil {
			return fmt.Errorf("%q: %w", key, err)
		}
		l.Restores = x.Tags
		if err := x.writeLast(0); err != nil {
			return err
		}
		x.last = &l
		x.Keys++
	}
	return nil
}

// Finish writes the last line.
func (x *Extract) Finish() error { return x.writeLast(x.Keys) }

func (x *Extract) writeLast(lines int) error {
	if x.last == nil {
		return nil
	}
	x.last.Lines = lines
	out := json.NewEncoder(x.Out)
	out.SetEscapeHTML(false)
	return out.Encode(x.last)
}

func (x *Extract) lineOf(state *kv.State, key string) (l line, err error) {
	k := state.Get([]byte(key))
	if left := k.TTL(state.Stopwatch()); left > 0 {
		const longest = int64(290 * 365 * 24 * time.Hour / time.Millisecond) // about the most that a Duration can hold
		l.TTL = (time.Duration(min(left, longest)) * time.Millisecond).String()
	}
	var steps []step
	switch {
	case k.Type == effect.String:
		steps = []step{{"SET", []string{string(k.Value)}}}
	case k.Type.IsCollection():
		read := func(name string, args ...string) (value.Value, error) {
			return x.read(state, slices.Concat(strings.Fields(name), []string{key}, args))
		}
		err = redisimport.Steps(read, k.Type.String(), func(name string, args []string) { steps = append(steps, step{name, args}) })
	}
	l.Base64 = !utf8.ValidString(key) || slices.ContainsFunc(steps, step.isBinary)
	l.Key = l.data(key)
	if k.Type != effect.String {
		l.Type = k.Type.String()
	}
	if k.Type == effect.Pool {
		pool := effect.PoolOf(k.Value)
		l.Value, x.Held = map[string]int64{"limit": pool.Limit, "sold": pool.Sold}, x.Held+state.Held(pool.ID)
		l.Origin = pool.Origin
	} else {
		l.Value = l.valueOf(k.Type, steps)
	}
	return l, err
}

func (s step) isBinary() bool {
	return slices.ContainsFunc(s.args, func(arg string) bool { return !utf8.ValidString(arg) })
}

func (l line) data(text string) string {
	if l.Base64 {
		return base64.StdEncoding.EncodeToString([]byte(text))
	}
	return text
}

func (l line) valueOf(t effect.Type, steps []step) any {
	pairs, elements := map[string]string{}, []any{}
	for _, s := range steps {
		switch t {
		case effect.String:
			return l.data(s.args[0])
		case effect.Hash:
			pairs[l.data(s.args[0])] = l.data(s.args[1])
		case effect.SortedSet:
			pairs[l.data(s.args[1])] = s.args[0]
		case effect.Set, effect.ListType:
			elements = append(elements, l.data(s.args[0]))
		default:
			words := []string{s.name}
			for _, arg := range s.args {
				words = append(words, l.data(arg))
			}
			elements = append(elements, words)
		}
	}
	if len(pairs) > 0 {
		return pairs
	}
	return elements
}

// read answers a command as a node would.
func (x *Extract) read(state *kv.State, words []string) (value.Value, error) {
	var args script
	args.words(words...)
	row := syntax.Named(args[0])
	q, err := row.Query(nil, args)
	if err != nil {
		return value.Value{}, err
	}
	reply := row.Reply(x.evaluator.Read(state, nil, q, state.Stopwatch()))
	if reply.Failed() {
		return reply, errors.New(reply.Message())
	}
	return reply, nil
}
