package message

// A FeedRequest asks a replica for the latest changes before a position of its feed.
type FeedRequest struct {
	Index uint64
	Skip  uint32
}

func (*FeedRequest) kind() kind { return kindFeedRequest }
func (r *FeedRequest) fields(c *codec) {
	number(c, &r.Index)
	number(c, &r.Skip)
}

// A FeedReply has all changes from one position up to the one that was asked about. The two are equal if the replica has none.
// With a zero Before it answers nothing, and announces that a reader is at From.
type FeedReply struct {
	From, Before FeedRequest
	Changes      []byte
}

func (*FeedReply) kind() kind { return kindFeedReply }
func (r *FeedReply) fields(c *codec) {
	r.From.fields(c)
	r.Before.fields(c)
	blob(c, &r.Changes)
}
