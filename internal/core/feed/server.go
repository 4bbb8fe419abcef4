package feed

import (
	"cmp"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
)

// A Server answers readers from a replica's feed. A replica that has restarted, or has been built from a snapshot, lacks the
// changes before that. When a reader wants them, the Server asks the other members in turn, and says [Fetching] meanwhile.
// It also does so for the readers of other members, who may come to it once those have restarted.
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

	silence     bool          // some member has not replied in this round
	silentSince time.Duration // the end of the first of such rounds in a row, or 0

	read      bool          // a reader has come since the last announcement
	earliest  Position      // of those readers' cursors
	announces time.Duration // when the next may be sent
}

// patience is for how many timeouts a silent member is expected back. Readers wait meanwhile, so it cannot be for ever.
const patience = 50

// NewServer returns a Server for f.
func NewServer(f *Feed, send func(cluster.NodeID, message.Body)) *Server {
	return &Server{Feed: f, send: send}
}

// Answer appends the answer to a Changes query.
func (s *Server) Answer(dst command.Items, q command.Query) command.Items {
	p := q.Page()
	page := s.Read(s.buf, p, min(q.Limit()-command.ItemOverhead, command.PageBytes))
	if from := Start(p); from.Before(s.floor) && s.HasRoom() && !s.resting {
		s.want(from)
		page.end(Fetching, from)
	} else if page.Status() != Trimmed && from != Now && (!s.read || from.Before(s.earliest)) {
		s.read, s.earliest = true, from
	}
	if cap(page) <= blockSize {
		s.buf = page
	}
	if len(page)+command.ItemOverhead > q.Limit() {
		return dst
	}
	return dst.With(command.Item{Version: 1, Value: page})
}

func (s *Server) want(from Position) {
	if !s.lacking || from.Before(s.wanted) {
		s.lacking, s.wanted = true, from
	}
}

// Announce tells the other members, at most once in an interval, how far back this one's readers are.
func (s *Server) Announce(self cluster.NodeID, members cluster.Members, now, interval time.Duration) {
	if !s.read || now < s.announces {
		return
	}
	s.read, s.announces = false, now+interval
	for _, m := range members.List {
		if m.Node != self {
			s.send(m.Node, &message.FeedReply{From: message.FeedRequest(s.earliest)})
		}
	}
}

// Fetch asks a member for older changes, if a reader waits for some. Each member must reply within timeout.
func (s *Server) Fetch(self cluster.NodeID, members cluster.Members, now, timeout time.Duration) {
	s.resting = s.resting && now < s.resumes
	if s.asked != 0 && now-s.askedAt >= timeout {
		s.asked, s.misses, s.silence = 0, s.misses+1, true
	}
	s.lacking = s.lacking && s.wanted.Before(s.floor) && s.HasRoom()
	if !s.lacking || s.asked != 0 {
		return
	}
	for s.misses >= len(members.List) || members.List[s.misses].Node == self {
		if s.misses < len(members.List) {
			s.misses++
		} else if !s.endRound(now, timeout) {
			s.lacking, s.resting, s.resumes = false, true, now+5*timeout
			return
		}
	}
	s.asked, s.askedAt = members.List[s.misses].Node, now
	s.send(s.asked, new(message.FeedRequest(s.floor)))
}

// endRound reports whether to ask all members again. One that was silent may have the changes.
func (s *Server) endRound(now, timeout time.Duration) (again bool) {
	if s.silence {
		s.silentSince = cmp.Or(s.silentSince, now)
	} else {
		s.silentSince = 0
	}
	again = s.silence && now-s.silentSince < patience*timeout
	s.misses, s.silence = 0, false
	return again
}

// Give answers another replica's request. One that has yet to catch up keeps silent, so that it is asked again.
func (s *Server) Give(to cluster.NodeID, req *message.FeedRequest) {
	if s.head.Before(Position(*req)) {
		return
	}
	from, changes := s.Older(Position(*req))
	s.send(to, &message.FeedReply{From: message.FeedRequest(from), Before: *req, Changes: changes})
}

// Take takes in a reply, however late it is.
func (s *Server) Take(sender cluster.NodeID, reply *message.FeedReply) {
	from := Position(reply.From)
	switch {
	case reply.Before == message.FeedRequest{}: // an announcement
		if from.Before(s.floor) && !s.resting {
			s.want(from)
		}
	case Position(reply.Before) != s.floor:
	case from.Before(s.floor):
		s.Prepend(from, reply.Changes)
		s.asked, s.misses, s.silence, s.silentSince = 0, 0, false, 0
	case sender == s.asked:
		s.asked, s.misses = 0, s.misses+1
	}
}
