package feed

import (
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
)

// A Server answers readers from a replica's feed. A replica that has restarted, or has been built from a snapshot, lacks the
// changes before that. When a reader wants them, the Server asks the other members in turn, and says [Fetching] meanwhile.
type Server struct {
	*Feed
	send func(cluster.NodeID, message.Body)
	buf  []byte

	lacking bool           // a reader has asked for what is below the floor
	wanted  Position       // the earliest of those cursors
	asked   cluster.NodeID // whose reply is awaited, or 0
	askedAt time.Duration
	misses  int           // how many members have had nothing older
	resumes time.Duration // once all have had nothing, when they may be asked again
	resting bool
}

// NewServer returns a Server for f.
func NewServer(f *Feed, send func(cluster.NodeID, message.Body)) *Server {
	return &Server{Feed: f, send: send}
}

// Answer appends the answer to a Changes query.
func (s *Server) Answer(dst command.Items, q command.Query) command.Items {
	p := q.Page()
	page := s.Read(s.buf, p, min(q.Limit()-command.ItemOverhead, command.PageBytes))
	if from := Start(p); from.Before(s.floor) && s.HasRoom() && !s.resting {
		if !s.lacking || from.Before(s.wanted) {
			s.lacking, s.wanted = true, from
		}
		page.end(Fetching, from)
	}
	if cap(page) <= blockSize {
		s.buf = page
	}
	if len(page)+command.ItemOverhead > q.Limit() {
		return dst
	}
	return dst.With(command.Item{Version: 1, Value: page})
}

// Fetch asks a member for older changes, if a reader waits for some. Each member must reply within timeout.
func (s *Server) Fetch(self cluster.NodeID, members cluster.Members, now, timeout time.Duration) {
	s.resting = s.resting && now < s.resumes
	if s.asked != 0 && now-s.askedAt >= timeout {
		s.asked, s.misses = 0, s.misses+1
	}
	s.lacking = s.lacking && s.wanted.Before(s.floor) && s.HasRoom()
	if !s.lacking || s.asked != 0 {
		return
	}
	if s.misses < len(members.List) && members.List[s.misses].Node == self {
		s.misses++
	}
	if s.misses >= len(members.List) {
		s.lacking, s.misses, s.resting, s.resumes = false, 0, true, now+5*timeout
		return
	}
	s.asked, s.askedAt = members.List[s.misses].Node, now
	s.send(s.asked, new(message.FeedRequest(s.floor)))
}

// Give answers another replica's request.
func (s *Server) Give(to cluster.NodeID, req *message.FeedRequest) {
	from, changes := s.Older(Position(*req))
	s.send(to, &message.FeedReply{From: message.FeedRequest(from), Before: *req, Changes: changes})
}

// Take takes in a reply, however late it is.
func (s *Server) Take(sender cluster.NodeID, reply *message.FeedReply) {
	from := Position(reply.From)
	switch {
	case Position(reply.Before) != s.floor:
	case from.Before(s.floor):
		s.Prepend(from, reply.Changes)
		s.asked, s.misses = 0, 0
	case sender == s.asked:
		s.asked, s.misses = 0, s.misses+1
	}
}
