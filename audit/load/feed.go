package load

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tallyhoe/verdict/audit/record"
	"github.com/tallyhoe/verdict/client"
)

const followedTags = 6 // of seats, and as many of holds that expire

func (r *Recorder) startFollowers(ctx context.Context) {
	for i := range followedTags {
		for _, kind := range []rune{record.SeatTag, record.HoldTag} {
			f := &follower{Recorder: r, tag: r.tag(kind, i)}
			r.clients.Go(func() { f.follow(ctx) })
		}
	}
}

// A follower lists a tag, and takes its cursor from one node or proxy to another.
type follower struct {
	*Recorder
	tag, cursor string
	feed        record.Feed
}

func (f *follower) follow(ctx context.Context) {
	defer f.end()
	for ; ctx.Err() == nil; time.Sleep(rand.N(200 * time.Millisecond)) {
		nodes := slices.Concat(f.nodes(), f.record.Proxies)
		c, err := f.dial(nodes[rand.N(len(nodes))], false, 500*time.Millisecond)
		if err != nil {
			continue
		}
		if f.cursor == "" {
			err = f.list(c)
		}
		for i := 0; i < 8 && err == nil; i++ {
			err = f.readChanges(c)
		}
		c.Close()
		if rand.N(20) == 0 || err != nil && strings.Contains(err.Error(), "TRIMMED") {
			f.end()
		}
	}
}

// list needs one page, since a tag has few keys.
func (f *follower) list(c *conn) error {
	sent := record.Now()
	answer, err := c.ask("SCANV", "0", "MATCH", f.tag+"*", "COUNT", "1000")
	if err != nil {
		return err
	}
	page := record.Page{Node: c.node, Sent: sent, Done: record.Now()}
	for _, line := range answer.items[2].items {
		addChange(&page, "set", line.items)
	}
	f.feed, f.cursor = record.Feed{Tag: record.Tag(f.tag), Listing: page}, answer.items[1].text
	return nil
}

func (f *follower) readChanges(c *conn) error {
	sent := record.Now()
	words := []string{"CHANGES", f.tag, f.cursor, "COUNT", strconv.Itoa(1 << rand.N(10)), "BLOCK", "50"}
	answer, err := c.ask(words[:5+2*rand.N(2)]...)
	if err != nil {
		return err
	}
	page := record.Page{Node: c.node, Sent: sent, Done: record.Now()}
	for _, line := range answer.items[1].items {
		addChange(&page, line.items[0].text, line.items[1:])
	}
	f.keep(page, len(answer.items[1].items))
	f.cursor = answer.items[0].text
	return nil
}

// keep records a page that came with so many changes. If all were a pool's, it would pass for an empty one, which says that there is no change.
func (f *follower) keep(page record.Page, changes int) {
	if changes == 0 || len(page.Changes) > 0 {
		f.feed.Pages = append(f.feed.Pages, page)
	}
}

// addChange takes a key, a value and a version.
func addChange(page *record.Page, kind string, fields []reply) {
	add(page, record.Change{Kind: kind, Key: fields[0].text, Value: fields[1].text, Version: fields[2].number()})
}

func add(page *record.Page, c record.Change) {
	if !strings.HasSuffix(c.Key, "}pool") {
		page.Changes = append(page.Changes, c)
	}
}

// end records the feed, if there is one.
func (f *follower) end() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.cursor != "" {
		f.record.Feeds = append(f.record.Feeds, f.feed)
	}
	f.cursor = ""
}

// followInGo follows a tag with a Go client, and lists it again after any error.
func (r *Recorder) followInGo(ctx context.Context, c *client.Client, tag string) {
	scope := client.Tag(record.Tag(tag))
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		f, sent := &follower{Recorder: r}, record.Now()
		for page, err := range c.List(ctx, scope) {
			if err == nil {
				f.feed, f.cursor = record.Feed{Tag: record.Tag(tag), Listing: goPage(page, sent)}, page.Cursor
			}
		}
		if f.cursor == "" {
			continue
		}
		for page, err := range c.Changes(ctx, scope, f.cursor) {
			if err != nil {
				break
			}
			f.keep(goPage(page, sent), len(page.Changes))
			sent = record.Now()
		}
		f.end()
	}
}

func goPage(p client.Page, sent record.Time) record.Page {
	page := record.Page{Sent: sent, Done: record.Now()}
	for _, c := range p.Changes {
		add(&page, record.Change{Kind: c.Kind, Key: c.Key, Value: string(c.Value), Version: c.Version})
	}
	return page
}
