package feed

import (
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

	search

	read      bool          // a reader has come since the last announcement
	earliest  Position      // of those readers' cursors
	announces time.Duration // when the next may be sent
}

// A search goes round the members, for changes below the floor. They are gone only if, in one round, each member says that it has none.
// Silence is no answer, however long it lasts: it ends when that member returns or is replaced.
type search struct {
	lacking bool     // a reader has asked for what is below the floor
	wanted  Position // the earliest of those cursors

	left    []cluster.NodeID // the rest of this round; nil before it
	asked   bool             // the first of them has yet to reply
	askedAt time.Duration
	silence bool // some member has not replied in this round

	resting bool          // all have had nothing
	resumes time.Duration // when they may be asked again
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

// Restart is [Feed.Restart]. What the members have said of the old floor does not hold for the new one.
func (s *Server) Restart(at Position) {
	s.Feed.Restart(at)
	s.search = search{}
}

// Fetch asks a member for older changes, if a reader waits for some. Each member must reply within timeout.
func (s *Server) Fetch(self cluster.NodeID, members cluster.Members, now, timeout time.Duration) {
	if s.resting && now < s.resumes {
		return
	}
	if !s.lacking || !s.wanted.Before(s.floor) || !s.HasRoom() {
		s.search = search{}
		return
	}
	switch {
	case s.left == nil:
		s.left = make([]cluster.NodeID, 0, len(members.List))
		for _, m := range members.List {
			if m.Node != self {
				s.left = append(s.left, m.Node)
			}
		}
	case s.asked && now-s.askedAt < timeout:
		return
	case s.asked:
		s.left, s.silence = s.left[1:], true
	}
	if len(s.left) == 0 { // after a silence, the reader's next try begins another round
		s.search = search{resting: !s.silence, resumes: now + 5*timeout}
		return
	}
	s.asked, s.askedAt = true, now
	s.send(s.left[0], new(message.FeedRequest(s.floor)))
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
		s.asked = false
	case s.asked && sender == s.left[0]:
		s.asked, s.left = false, s.left[1:]
	}
}
