package api

import (
	"bytes"
	"strconv"
	"strings"
	"time"

	"github.com/tallyhoe/verdict/internal/core/feed"
	"github.com/tallyhoe/verdict/internal/front"
	"github.com/tallyhoe/verdict/internal/front/wording"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/network/resp"
)

const (
	errTrimmed    failure = "TRIMMED the changes after this cursor are no longer kept; list the keys again with SCANV"
	errUnfetched  failure = syntax.Unfetched + " are not here, and a replica that may have them has not given them yet; try again, or list the keys again. If a node is down for good, replace it"
	errFeedCursor failure = "ERR invalid cursor; give $, or a feed cursor that SCANV or CHANGES has returned for this key's group"

	maxChanges = 10_000 // in one page
	maxBlock   = time.Minute

	// tagPage is the room for a page of one tag's changes. Each reader that waits holds that much.
	tagPage = 32 << 10
)

// appendCursor appends a feed cursor: group-index-skip-cluster.
func appendCursor(dst []byte, clusterID string, g cluster.GroupID, p feed.Position) []byte {
	text := strconv.AppendUint(make([]byte, 0, 48), uint64(g), 10)
	text = strconv.AppendUint(append(text, '-'), p.Index, 10)
	text = strconv.AppendUint(append(text, '-'), uint64(p.Skip), 10)
	return resp.AppendBulk(dst, append(append(text, '-'), clusterID...))
}

func parseCursor(word, clusterID string, g cluster.GroupID) (feed.Position, error) {
	if word == "$" {
		return feed.Now, nil
	}
	group, rest, _ := strings.Cut(word, "-")
	first, rest, _ := strings.Cut(rest, "-")
	second, issuer, _ := strings.Cut(rest, "-")
	index, badIndex := strconv.ParseUint(first, 10, 63)
	skip, badSkip := strconv.ParseUint(second, 10, 32)
	foreign := issuer != "" && issuer != clusterID // that cluster may have other groups
	if badIndex != nil || badSkip != nil || !foreign && group != strconv.Itoa(int(g)) {
		return feed.Position{}, errFeedCursor
	}
	if issuer != clusterID {
		return feed.Position{}, errTrimmed
	}
	return feed.Position{Index: index, Skip: uint32(skip)}, nil
}

// A follower is one CHANGES, which runs on a goroutine of its own.
type follower struct {
	server    *Server
	clusterID string
	group     cluster.GroupID
	page      command.Page // its cursor moves on over changes of other tags
	limit     int          // of its answer
	block     time.Duration
	waited    time.Duration   // before it began; that counts against its first read
	unblock   <-chan struct{} // ends the block, since the reader may have gone
}

// CHANGES key cursor [COUNT n] [BLOCK ms] [GROUP]
func changes(c *conn, args [][]byte) error {
	slot, err := c.route(args[1:2])
	if err != nil {
		return err
	}
	tag, _ := cluster.Tag(args[1])
	f := &follower{server: c.server, group: c.GroupOf(slot), page: command.Page{Tag: bytes.Clone(tag), Count: maxScanCount}}
	f.clusterID = c.ClusterMap().Cluster
	from, err := parseCursor(string(args[2]), f.clusterID, f.group)
	if err == nil {
		err = f.parseOptions(args[3:])
	}
	if err != nil {
		return err
	}
	f.moveTo(from)
	room := tagPage
	if f.page.WholeGroup {
		room = command.PageBytes
	}

	c.Barrier()
	k := c.NewPageCall(f.group, command.NewPage(nil, command.Changes, f.page), room, f.form)
	k.Block = f.block
	f.limit, f.waited, f.unblock = k.Reserve, k.Waited(), c.unblock
	c.StartAside(k)
	go func() {
		// If the first change is too large, the pipeline finds room and runs the query once more.
		r := k.Request()
		page, served := f.run()
		if c.Revoked.Load() { // the page may hold what has changed since
			page, served = nil, false
		}
		f.server.feedShare.pay(pageTime+time.Duration(len(page))*pageByteTime, 1)
		r.Query, r.Refused, r.Items = command.NewPage(r.Query, command.Changes, f.page), !served, r.Items[:0]
		r.Query.SetLimit(f.limit)
		if page.Valid() && len(page)+command.ItemOverhead <= f.limit {
			r.Items = r.Items.With(command.Item{Version: 1, Value: page})
		}
		k.Finished(r)
	}()
	if from == feed.Now {
		c.Barrier()
	}
	return nil
}

func (f *follower) parseOptions(words [][]byte) (err error) {
	for len(words) > 0 && err == nil {
		switch more := len(words) > 1; {
		case syntax.Is(words[0], "group"):
			f.page.WholeGroup, words = true, words[1:]
		case syntax.Is(words[0], "count") && more:
			f.page.Count, err = parseCount(words[1], maxChanges)
			words = words[2:]
		case syntax.Is(words[0], "block") && more:
			var ms int64
			ms, err = parseBelow(words[1], 1<<62)
			f.block, words = maxBlock, words[2:]
			if ms > 0 && ms < maxBlock.Milliseconds() {
				f.block = time.Duration(ms) * time.Millisecond
			}
		default:
			err = syntax.ErrSyntax
		}
	}
	return err
}

func (f *follower) moveTo(p feed.Position) { f.page.Cursor, f.page.Skip = p.Index, p.Skip }

// isAnswer reports whether a page gives its reader more than a new cursor. One that is not valid did not fit.
func isAnswer(page feed.Page) bool {
	return !page.Valid() || page.Status() == feed.Trimmed || len(page.Changes()) > 0
}

// run returns the reader's page, unless no replica could confirm that it is current.
// An empty page always comes from a replica, and so says that there was no change when it was read.
func (f *follower) run() (page feed.Page, served bool) {
	end := time.Now().Add(f.block)
	for known := false; ; known = true {
		if f.block > 0 {
			page = f.server.tails.await(f, end, known)
			if page != nil {
				return page, true
			}
		}
		page, served = f.readReplica()
		if f.block > 0 && served && page.Valid() && page.Status() == feed.Complete {
			f.server.tails.start(f.server, f.group, page.Next())
		}
		if !served || isAnswer(page) || page.Status() == feed.Fetching || !time.Now().Before(end) || f.mustEnd() {
			return page, served
		}
	}
}

func (f *follower) mustEnd() bool { return f.server.Stopping.Load() || isClosed(f.unblock) }

// readReplica reads on until it finds a change, or the end of the feed.
func (f *follower) readReplica() (page feed.Page, served bool) {
	for began := time.Now(); ; {
		page, served = f.server.readFeed(f.group, f.page, f.limit, f.waited)
		f.waited = 0
		f.server.feedShare.pay(pageTime+searchTime(feed.Start(f.page), page), replicaWeight)
		if !served || isAnswer(page) {
			return page, served
		}
		f.moveTo(page.Next())
		if page.Status() == feed.Complete || time.Since(began) > front.FetchTimeout || f.mustEnd() {
			return page, true
		}
		if page.Status() == feed.Fetching {
			time.Sleep(tailInterval)
		}
	}
}

// readFeed makes one linearizable read of a group's feed.
func (s *Server) readFeed(g cluster.GroupID, p command.Page, limit int, waited time.Duration) (page feed.Page, served bool) {
	done := make(awaited, 1)
	r := &request.Request{Kind: request.Read, Group: g, Slot: front.NoSlot, Waited: waited, Owner: done, Query: command.NewPage(nil, command.Changes, p)}
	r.Query.SetLimit(limit)
	s.backend.Submit([]*request.Request{r})
	<-done
	return r.Items.First().Value, !r.Refused
}

// awaited is the Owner of one request, for which a goroutine waits.
type awaited chan struct{}

func (a awaited) Finished(*request.Request) { a <- struct{}{} }

func (f *follower) form(dst []byte, k *front.Call) []byte {
	r := k.Request()
	if err := front.ReadFailure(r); err != "" {
		return wording.AppendFailure(dst, err)
	}
	page := feed.Page(r.Items.First().Value)
	if !page.Valid() || page.Status() == feed.Trimmed {
		return wording.AppendFailure(dst, errTrimmed)
	}
	if page.Status() == feed.Fetching { // an empty page would say that the reader has missed nothing
		return wording.AppendFailure(dst, errUnfetched)
	}
	count := 0
	for range page.Changes().All() {
		count++
	}
	dst = resp.AppendArray(appendCursor(resp.AppendArray(dst, 2), f.clusterID, r.Group, page.Next()), count)
	for change := range page.Changes().All() {
		value, hasValue := change.Value()
		dst = resp.AppendBulk(resp.AppendBulk(resp.AppendArray(dst, 4), change.Kind().String()), change.Key())
		dst = resp.AppendInt(appendBulkOrNull(dst, k.Version, value, hasValue), int64(change.Version()))
	}
	return dst
}
