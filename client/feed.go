package client

import (
	"context"
	"errors"
	"iter"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// ErrTrimmed says that the changes after a cursor are no longer kept. List the keys again.
var ErrTrimmed = errors.New("verdict: the changes after this cursor are no longer kept")

// A Scope is the keys that are listed or followed together.
type Scope struct {
	key    string
	extent string // SCANV's word for all that goes with key, TAG or GROUP; or empty if key is a prefix
}

// has reports whether s has a key that CHANGES gave for it. To CHANGES, a key without a tag is its own tag.
func (s Scope) has(key []byte) bool {
	_, tagged := cluster.Tag(key)
	return tagged || s.extent == "GROUP"
}

// Tag returns the Scope of the keys that have a {tag}, at their start or further on. It is given without its braces.
func Tag(tag string) Scope { return Scope{"{" + tag + "}", "TAG"} }

// WholeGroup returns the Scope of all keys in a group, from 0 up to [Client.Groups].
func (c *Client) WholeGroup(group int) Scope {
	if group < 0 || group >= c.Groups() {
		panic("verdict: there is no group " + strconv.Itoa(group))
	}
	for i := 0; ; i++ {
		if key := strconv.Itoa(i); c.Group([]byte(key)) == group {
			return Scope{key, "GROUP"}
		}
	}
}

// A Change is what has happened to a key. After a "del" or an "expired", the Version is the one that the key had.
type Change struct {
	Kind    string // "set", "del" or "expired"
	Key     string
	Value   []byte // of a "set"; nil for a pool
	Version uint64
	TTL     time.Duration // only in a listing; zero if the key does not expire
}

// A Page is some changes, and the cursor from which [Client.Changes] goes on once they have been dealt with.
type Page struct {
	Changes []Change
	Cursor  string
}

// Now is the cursor of the moment at which [Client.Changes] first reads.
const Now = "$"

// The waits after a read that has found little. One that has failed is followed by the longest.
const shortestPause, longestPause = time.Millisecond, 15 * time.Millisecond

// nextPause is short while changes come, and doubles while none do. All the readers that there may be share
// one read for each shortestPause, so a crowd of them costs the nodes no more than with the longest.
func nextPause(last time.Duration, changed bool, readers int64) time.Duration {
	if changed {
		return min(time.Duration(readers)*shortestPause, longestPause)
	}
	return min(2*last, longestPause)
}

// List yields the keys of a scope, each as a "set". It yields at least one page, and all have the same Cursor: the keys
// of all pages, and then the changes after that cursor, give a true map. It treats errors as [Client.Changes] does.
func (c *Client) List(ctx context.Context, s Scope) iter.Seq2[Page, error] {
	return func(yield func(Page, error) bool) {
		next, first := "0", ""
		for {
			cmd := new(Command).begin("SCANV").word(next)
			if s.extent != "" {
				cmd.word(s.extent).key([]byte(s.key))
			} else {
				cmd.word("MATCH").word(globEscaper.Replace(s.key) + "*")
				cmd.slot, cmd.keys = cluster.Slot([]byte(s.key)), 1
			}
			reply, err := c.readParts(ctx, cmd, 3)
			if err != nil {
				if !yield(Page{}, err) || !mayRetry(ctx, err) {
					return
				}
				continue
			}
			next = string(reply[0].Body)
			if first == "" {
				first = string(reply[1].Body)
			}
			page := Page{Cursor: first}
			for row := range rowsOf(reply[2]) {
				ttl := time.Duration(min(max(row[3].N, 0), math.MaxInt64/int64(time.Millisecond))) * time.Millisecond
				page.Changes = append(page.Changes, Change{"set", string(row[0].Body), bytesOrNil(row[1]), uint64(row[2].N), ttl})
			}
			if !yield(page, nil) || next == "0" {
				return
			}
		}
	}
}

var globEscaper = strings.NewReplacer(`\`, `\\`, `*`, `\*`, `?`, `\?`, `[`, `\[`)

// Changes yields the committed changes to a scope after cursor, once each and in the log's order, through elections and moves.
// A page may be empty, and then only moves the cursor. It stops after [ErrTrimmed], an invalid scope or cursor, or the end of ctx.
// After any other error it tries again from the same place, unless the loop ends. A [ServerError] with the code REFUSED says
// that the changes may be at a silent replica alone. It repeats until that one returns or is replaced; to go on sooner, list again.
func (c *Client) Changes(ctx context.Context, s Scope, cursor string) iter.Seq2[Page, error] {
	const manyChanges, manyBytes = 100, 16 << 10
	return func(yield func(Page, error) bool) {
		c.feeds.Add(1)
		defer c.feeds.Add(-1)
		for cursor, wait := cursor, longestPause; ; {
			cmd := new(Command).begin("CHANGES").key([]byte(s.key)).word(cursor)
			if s.extent == "GROUP" {
				cmd.word("GROUP")
			}
			reply, err := c.readParts(ctx, cmd, 2)
			if err != nil {
				if !yield(Page{}, err) || !mayRetry(ctx, err) {
					return
				}
				continue
			}
			page := Page{Cursor: string(reply[0].Body)}
			for row := range rowsOf(reply[1]) {
				if !s.has(row[1].Body) {
					continue
				}
				page.Changes = append(page.Changes, Change{Kind: string(row[0].Body), Key: string(row[1].Body), Value: bytesOrNil(row[2]), Version: uint64(row[3].N)})
			}
			if page.Cursor != cursor && !yield(page, nil) {
				return
			}
			cursor = page.Cursor
			wait = nextPause(wait, len(page.Changes) > 0, c.feeds.Load()*c.engine.Clients())
			if len(page.Changes) < manyChanges && len(reply[1].Body) < manyBytes {
				pause(ctx, wait)
			}
		}
	}
}

// Follow yields a map of the keys that begin with prefix, which has a whole {tag}: at once, and whenever it has updated it.
// It waits out any outage, and ends with ctx or the client. The map is good until the loop's next turn.
func (c *Client) Follow(ctx context.Context, prefix string) iter.Seq[map[string][]byte] {
	if _, rest, _ := strings.Cut(prefix, "{"); strings.Index(rest, "}") < 1 {
		panic("verdict: the prefix to follow has no {tag}: " + prefix)
	}
	if len(globEscaper.Replace(prefix)) >= command.MaxKey {
		panic("verdict: the prefix to follow is too long: " + prefix)
	}
	return func(yield func(map[string][]byte) bool) {
		for c.listAndFollow(ctx, prefix, yield) {
		}
	}
}

func (c *Client) listAndFollow(ctx context.Context, prefix string, yield func(map[string][]byte) bool) (listAgain bool) {
	m := liveMap{prefix, map[string][]byte{}, map[string]uint64{}}
	var last Page
	var err error
	for last, err = range c.List(ctx, Scope{key: prefix}) {
		m.list(last)
	}
	if err != nil || !yield(m.values) {
		return false
	}
	for last, err = range c.Changes(ctx, Scope{key: prefix}, last.Cursor) {
		// The changes may be at a dead replica alone, and a map can do without them.
		if reply, _ := errors.AsType[ServerError](err); reply.Code() == "REFUSED" || errors.Is(err, ErrTimeout) {
			return true
		}
		m.apply(last)
		if len(last.Changes) > 0 && !yield(m.values) {
			return false
		}
	}
	return errors.Is(err, ErrTrimmed)
}

// A liveMap has the keys that begin with a prefix.
type liveMap struct {
	prefix string
	values map[string][]byte
	listed map[string]uint64 // versions; a listing's later pages are newer than the first changes after its cursor
}

func (m liveMap) list(p Page) {
	for _, change := range p.Changes {
		m.listed[change.Key] = change.Version
	}
	m.apply(p)
}

func (m liveMap) apply(p Page) {
	for _, change := range p.Changes {
		switch {
		case change.Version < m.listed[change.Key]:
		case change.Kind == "set" && strings.HasPrefix(change.Key, m.prefix):
			m.values[change.Key] = slices.Clone(change.Value) // so that it does not keep its page
		default:
			delete(m.values, change.Key)
		}
	}
}

// readParts makes a read whose reply is an array of n elements.
func (c *Client) readParts(ctx context.Context, cmd *Command, n int) ([]Value, error) {
	reply, err := c.readReply(ctx, cmd)
	parts := slices.Collect(reply.Elements())
	switch {
	case err != nil && strings.HasPrefix(err.Error(), "TRIMMED"):
		return nil, ErrTrimmed
	case err == nil && len(parts) < n:
		return nil, errors.New("verdict: the node's reply is malformed")
	}
	return parts, err
}

func rowsOf(array Value) iter.Seq[[4]Value] {
	return func(yield func([4]Value) bool) {
		for e := range array.Elements() {
			var row [4]Value
			for i := range row {
				row[i], e.Body = value.Cut(e.Body)
			}
			if !yield(row) {
				return
			}
		}
	}
}

func bytesOrNil(v Value) []byte {
	if v.Kind != value.Bytes {
		return nil
	}
	return v.Body
}

// mayRetry reports whether a read that has failed is worth making again, and if so waits a little.
func mayRetry(ctx context.Context, err error) bool {
	reply, _ := errors.AsType[ServerError](err)
	invalid := reply.Code() == "ERR" || errors.Is(err, ErrLimit)
	if invalid || ctx.Err() != nil || errors.Is(err, ErrTrimmed) || errors.Is(err, ErrClosed) {
		return false
	}
	pause(ctx, longestPause)
	return true
}

func pause(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
