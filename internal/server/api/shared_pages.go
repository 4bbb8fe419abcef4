package api

import (
	"bytes"
	"sync/atomic"

	"github.com/tallyhoe/verdict/internal/core/feed"
	"github.com/tallyhoe/verdict/internal/model/command"
)

// sharedPages remembers a few small pages that a tail has given since it last changed.
// The readers of a tag move in step, so most of them want the same one.
type sharedPages [8]atomic.Pointer[sharedPage]

const maxSharedPage = 8 << 10

type sharedPage struct {
	asked command.Page
	page  feed.Page
}

// read is [feed.Feed.Read]. The caller must not change the page.
func (s *sharedPages) read(from *feed.Feed, p command.Page, size int) feed.Page {
	place := &s[(uint64(feed.TagHash(p.Tag))+p.Cursor)%uint64(len(s))]
	if last := place.Load(); last != nil && sameRequest(last.asked, p) && len(last.page) <= size {
		return last.page
	}
	page := from.Read(nil, p, size)
	if len(page) <= maxSharedPage {
		place.Store(&sharedPage{p, page})
	}
	return page
}

func (s *sharedPages) clear() {
	for i := range s {
		s[i].Store(nil)
	}
}

func sameRequest(a, b command.Page) bool {
	return feed.Start(a) == feed.Start(b) && a.Count == b.Count && a.WholeGroup == b.WholeGroup && bytes.Equal(a.Tag, b.Tag)
}
