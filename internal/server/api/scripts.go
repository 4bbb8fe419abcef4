package api

import (
	"bytes"
	"sync"

	"github.com/tallyhoe/verdict/internal/core/lua"
	"github.com/tallyhoe/verdict/internal/front"
	"github.com/tallyhoe/verdict/internal/front/wording"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/network/auth"
	"github.com/tallyhoe/verdict/internal/network/resp"
)

// EVALSHA becomes EVAL in the process that the client talks to. So the cluster holds no scripts, no
// election loses one, and both commands have one encoding, which makes them the same under a request ID.

const errNoScript failure = "NOSCRIPT No matching script. Please use EVAL."

// A scriptCache has sources by their digests. Those that only EVAL has brought are kept
// apart, so that scripts made for one use cannot push out those of a client that loads once.
type scriptCache struct {
	mu           sync.Mutex
	loaded, seen recentSources
}

// recentSources holds at least the last maxSources bytes that were used, and at most twice that.
type recentSources struct {
	young, old map[string][]byte
	bytes      int // of young
}

const (
	maxSources     = 4 << 20
	sourceOverhead = 128
)

func (r *recentSources) get(digest []byte) (source []byte, ok bool) {
	source, ok = r.young[string(digest)]
	if ok {
		return source, true
	}
	source, ok = r.old[string(digest)]
	if ok {
		r.put(string(digest), source)
	}
	return source, ok
}

func (r *recentSources) put(digest string, source []byte) {
	if _, known := r.young[digest]; known {
		return
	}
	if r.young == nil || r.bytes > maxSources {
		*r = recentSources{young: map[string][]byte{}, old: r.young}
	}
	r.young[digest] = bytes.Clone(source)
	r.bytes += len(source) + sourceOverhead
}

// find takes a digest in either case.
func (s *scriptCache) find(digest []byte) (source []byte, ok bool) {
	var lower [40]byte
	if len(digest) != len(lower) {
		return nil, false
	}
	for i, b := range digest {
		lower[i] = syntax.ToLower(b)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	source, ok = s.loaded.get(lower[:])
	if ok {
		return source, true
	}
	return s.seen.get(lower[:])
}

func (s *scriptCache) add(to *recentSources, source []byte) (digest string) {
	digest = lua.Digest(source)
	s.mu.Lock()
	defer s.mu.Unlock()
	to.put(digest, source)
	return digest
}

// scriptForm says how a command names its script.
type scriptForm uint8

const (
	noScript scriptForm = iota
	bySource
	byDigest
)

// withSource puts the source in place of the digest in the words of an EVALSHA, and remembers that of an EVAL.
func (c *conn) withSource(s *spec, args [][]byte) ([][]byte, error) {
	scripts := &c.server.scripts
	switch {
	case s.script == byDigest:
		source, ok := scripts.find(args[1])
		if !ok {
			return nil, errNoScript
		}
		if err := c.checkScriptLevel(source); err != nil {
			return nil, err
		}
		return append([][]byte{args[0], source}, args[2:]...), c.Claim(len(source), front.ForCommands)
	case s.script == bySource && len(args[1]) <= syntax.MaxScript:
		scripts.add(&scripts.seen, args[1])
		return args, c.checkScriptLevel(args[1])
	}
	return args, nil
}

func scriptTable() []*spec {
	bySHA := func(name, of string) *spec {
		c := syntax.Named([]byte(of))
		return &spec{name: name, arity: c.Arity, role: auth.Writer, keys: c.Keys, txn: c.Write, script: byDigest}
	}
	return []*spec{
		bySHA("evalsha", "eval"),
		bySHA("evalsha_ro", "eval_ro"),
		{name: "script", arity: -2, subs: []*spec{
			{name: "script|load", arity: 3, role: auth.Writer, run: scriptLoad},
			{name: "script|exists", arity: -3, role: auth.Reader, run: scriptExists},
			{name: "script|flush", arity: -2, role: auth.Admin, run: scriptFlush},
			{name: "script|kill", arity: 2, role: auth.Writer, run: scriptKill},
		}},
	}
}

// SCRIPT LOAD script
func scriptLoad(c *conn, args [][]byte) error {
	source, scripts := args[2], &c.server.scripts
	if len(source) > syntax.MaxScript {
		return syntax.ErrScriptTooLarge
	}
	c.reading.Leave() // compiling may take milliseconds
	if err := lua.Check(source); err != nil {
		return err
	}
	digest := scripts.add(&scripts.loaded, source)
	c.Reply(func(dst []byte) []byte { return resp.AppendBulk(dst, digest) })
	return nil
}

// SCRIPT EXISTS digest…
func scriptExists(c *conn, args [][]byte) error {
	c.Reply(func(dst []byte) []byte {
		dst = resp.AppendArray(dst, len(args[2:]))
		for _, digest := range args[2:] {
			if _, ok := c.server.scripts.find(digest); ok {
				dst = resp.AppendInt(dst, 1)
			} else {
				dst = resp.AppendInt(dst, 0)
			}
		}
		return dst
	})
	return nil
}

// SCRIPT FLUSH [SYNC|ASYNC]
func scriptFlush(c *conn, args [][]byte) error {
	if len(args) > 3 || len(args) == 3 && !syntax.Is(args[2], "sync") && !syntax.Is(args[2], "async") {
		return syntax.ErrSyntax
	}
	c.caller().LogAction(c.server.cfg.Logger, "script flush", nil)
	s := &c.server.scripts
	s.mu.Lock()
	s.loaded, s.seen = recentSources{}, recentSources{}
	s.mu.Unlock()
	c.Reply(wording.AppendOK)
	return nil
}

// SCRIPT KILL. The limit on steps ends a script sooner than this could.
func scriptKill(*conn, [][]byte) error { return failure("NOTBUSY No scripts in execution right now.") }
