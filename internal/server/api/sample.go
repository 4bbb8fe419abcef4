package api

import (
	"iter"
	"math/rand/v2"

	"github.com/tallyhoe/verdict/internal/front"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/server/traffic"
)

// Traffic returns what this server's clients have lately asked for.
func (s *Server) Traffic() traffic.Summary { return s.sampler.Summary(s.uptime()) }

// start offers a call to the sampler, and starts it.
func (c *conn) start(k *front.Call) {
	r := k.Request()
	c.sample(r.Group, nil, r.Query)
	c.Pipeline.Start(k)
}

// sample offers a new write or query to the sampler.
func (c *conn) sample(g cluster.GroupID, w command.Write, q command.Query) {
	if weight := c.server.sampler.Draw(c.Now, &c.dice); weight > 0 {
		c.sampleRequest(weight, g, w, q)
	}
}

// sampleKeys does so for a read of keys.
func (c *conn) sampleKeys(g cluster.GroupID, keys [][]byte) {
	if weight := c.server.sampler.Draw(c.Now, &c.dice); weight > 0 {
		c.addSample(weight, g, access{key: keys[0]}, len(keys))
	}
}

// sampleRequest lets one random access of a request stand for all. They may have different tags, if a proxy has joined them.
func (c *conn) sampleRequest(weight int, g cluster.GroupID, w command.Write, q command.Query) {
	var chosen access
	n := 0
	for a := range accesses(w, q) {
		n++
		if rand.IntN(n) == 0 {
			chosen = a
		}
	}
	if n > 0 {
		c.addSample(weight, g, chosen, n)
	}
}

func (c *conn) addSample(weight int, g cluster.GroupID, chosen access, n int) {
	tag, _ := cluster.Tag(chosen.key)
	sample := traffic.Sample{Group: g, Host: c.client.host, Name: c.name}
	if chosen.writes {
		sample.Writes = float64(weight * n)
	} else {
		sample.Reads = float64(weight * n)
	}
	c.server.sampler.Add(weight, tag, sample)
}

// An access is a key that is read, the tag of a page, or the first key of a write.
type access struct {
	key    []byte
	writes bool
}

// accesses yields those of a client's write or query. One or both are empty.
func accesses(w command.Write, q command.Query) iter.Seq[access] {
	return func(yield func(access) bool) { yieldAccesses(w, q, yield) }
}

func yieldAccesses(w command.Write, q command.Query, yield func(access) bool) (more bool) {
	switch {
	case len(q) > 0 && q.IsPage():
		return q.Page().WholeGroup || yield(access{key: q.Page().Tag})
	case len(q) > 0 && q.HasKeys():
		for key := range q.Keys() {
			if !yield(access{key: key}) {
				return false
			}
		}
	case len(w) == 0:
	case w.Kind() == command.Txn || w.Kind() == command.General:
		for key := range w.Keys() {
			return yield(access{key, true})
		}
	case w.Kind() == command.Multi:
		_, queue := w.Multi()
		for part := range queue.All() {
			if !yieldAccesses(part.Write, part.Query, yield) {
				return false
			}
		}
	case w.Kind() == command.Sequence:
		for _, part := range w.Parts() {
			if !yieldAccesses(part.Write, part.Query, yield) {
				return false
			}
		}
	}
	return true
}
