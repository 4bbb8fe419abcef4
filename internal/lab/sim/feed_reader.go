package sim

import (
	"fmt"

	"github.com/tallyhoe/verdict/internal/core/feed"
	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// playFeed runs a sale through a storm, while each group's feed is followed.
func (s *sim) playFeed() {
	for _, n := range s.nodes {
		n.start()
	}
	for _, g := range s.groups {
		f := &feedReader{s: s, group: g.id, cursor: feed.Now}
		s.readers = append(s.readers, f)
		f.tick()
	}
	s.openSale()
	s.pass(timeout)
	s.storm()
	s.calm()
	s.closeSale()
	s.conclude()
}

// finishReaders has each read to the end of its feed, once no more is written.
func (s *sim) finishReaders() {
	for _, f := range s.readers {
		f.final, f.asking = true, nil
		s.await("the end of the feed", func() bool { return f.done || s.groups[f.group].state.Sealed() })
	}
}

// A feedReader asks any node for each page of a group's feed, and keeps the pages for the history.
type feedReader struct {
	s      *sim
	group  cluster.GroupID
	cursor feed.Position
	pages  []history.Op

	asking      *request.Request
	called      int64
	final, done bool
}

// tick gives up on any page that is still awaited.
func (f *feedReader) tick() {
	s := f.s
	if f.done {
		return
	}
	s.after(timeout/4, f.tick)
	page := command.Page{Tag: fmt.Append(nil, f.group), Count: pick[uint32](s.rand, 1, 7, 1000, 1000), Cursor: f.cursor.Index, Skip: f.cursor.Skip}
	if n := pick(s.rand, s.nodes...); n.running() && !n.hidden {
		f.asking = &request.Request{Kind: request.Read, Group: f.group, Slot: request.NoSlot, Query: command.NewPage(nil, command.Changes, page), Owner: f}
		f.called = startTime.Add(s.now).UnixNano()
		n.process.host.Submit(f.asking)
		n.process.wake()
	}
}

// Finished implements [request.Owner].
func (f *feedReader) Finished(r *request.Request) {
	if r != f.asking || r.Refused {
		return
	}
	page := feed.Page(r.Items.First().Value)
	if page.Status() == feed.Trimmed {
		f.cursor = feed.Now
		return
	}
	f.done = f.final && page.Status() == feed.Complete && len(page.Changes()) == 0
	op := history.Op{
		Args: history.Changes(key(f.group, ""), cursorText(f.cursor)), Call: f.called, Return: startTime.Add(f.s.now).UnixNano(),
		Final: f.done, Answer: history.Served, Result: []history.Item{{Type: history.BulkType, Text: cursorText(page.Next())}},
	}
	for c := range page.Changes().All() {
		it := history.Nil()
		if v, ok := c.Value(); ok {
			it = history.Bulk(v)
		}
		op.Result = append(op.Result, history.Changed(c.Kind().String(), string(c.Key()), it, int64(c.Version()))...)
	}
	f.pages, f.cursor = append(f.pages, op), page.Next()
}

func cursorText(p feed.Position) string {
	if p == feed.Now {
		return history.FeedStart
	}
	return fmt.Sprint(p.Index, "-", p.Skip)
}
