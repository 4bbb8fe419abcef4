package reply

import (
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/sys/prefetch"
)

// Progress is how far [Server.AnswerDirect] has come.
type Progress struct {
	Answered int  // the first so many reads
	Declined bool // the next must come in a batch
	ReadFeed bool // the feed may want older changes from its peers
}

// AnswerDirect gives the first few of this node's own reads their items: one stride, or until the host has answered enough.
func (s *Server) AnswerDirect(from Source, reads []*request.Request) (p Progress) {
	for _, req := range reads { // another processor has written these
		prefetch.Object(req)
	}
	for _, req := range reads {
		prefetch.Bytes(req.Query)
	}
	stride := 0
	for bytes := 0; stride < len(reads) && bytes < readStride; stride++ {
		query := reads[stride].Query
		if hugeAnswer(from.KV, query) > maxWholeReply {
			p.Declined = stride == 0
			break
		}
		s.expect(from, query)
		bytes += len(query)
	}
	items := command.Items(s.w.SpareItems)
	for i, req := range reads[:stride] {
		prefetch.Room(reads[min(i+3, stride-1)].Items)
		items = s.read(from, items[:0], req.Query)
		req.Items = append(req.Items[:0], items...)
		s.w.Answered += len(items) + s.effort(req.Query)
		p.Answered++
		p.ReadFeed = p.ReadFeed || req.Query.Kind() == command.Changes
		if s.w.AnsweredEnough() {
			break
		}
	}
	if cap(items) <= maxWholeReply {
		s.w.SpareItems = []byte(items)
	}
	return p
}
