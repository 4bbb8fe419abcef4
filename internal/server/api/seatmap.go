package api

import (
	"bytes"
	"strconv"

	"github.com/tallyhoe/verdict/internal/core/feed"
	"github.com/tallyhoe/verdict/internal/front"
	"github.com/tallyhoe/verdict/internal/front/wording"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/network/resp"
)

// This file has the listing of one tag: SCANV, and a SCAN whose pattern fixes a tag.

const errNoTag failure = "ERR SCANV needs a MATCH pattern that fixes a whole {tag} before any wildcard, such as {gig:sec7}:*, or TAG and a key that has one"

// tagOfPattern returns the tag that all keys that match pattern have, if there is one.
func tagOfPattern(pattern []byte) (tag []byte, fixed bool) {
	var literal []byte
	for ; len(pattern) > 0 && bytes.IndexByte([]byte("*?["), pattern[0]) < 0; pattern = pattern[1:] {
		if pattern[0] == '\\' && len(pattern) > 1 {
			pattern = pattern[1:]
		}
		literal = append(literal, pattern[0])
	}
	return cluster.Tag(literal)
}

// SCANV cursor [MATCH pattern] [COUNT n] [TYPE type] [GROUP key | TAG key]
func scanV(c *conn, args [][]byte) error {
	s, err := parseScan(args, true)
	if err != nil {
		return err
	}
	if s.groupOf != nil && s.tagOf != nil {
		return syntax.ErrSyntax
	}
	if s.groupOf != nil {
		return c.startList(s, cluster.Slot(s.groupOf), command.Page{WholeGroup: true})
	}
	tag, fixed := tagOfPattern(s.pattern)
	if s.tagOf != nil {
		tag, fixed = cluster.Tag(s.tagOf)
	}
	if !fixed {
		return errNoTag
	}
	return c.startList(s, cluster.SlotOfTag(tag), command.Page{Tag: tag})
}

func (c *conn) startList(s scanStep, slot int, p command.Page) error {
	if err := c.needNode(); err != nil {
		return err
	}
	p.Cursor, p.Count = s.cursor, s.count
	s.clusterID = c.ClusterMap().Cluster
	c.Barrier()
	k := c.NewPageCall(c.GroupOf(slot), command.NewPage(nil, command.List, p), command.PageBytes, s.listForm)
	k.Kept = len(s.pattern)
	c.startAlone(k)
	return nil
}

func (s scanStep) listForm(dst []byte, k *front.Call) []byte {
	r := k.Request()
	if err := front.ReadFailure(r); err != "" {
		return wording.AppendFailure(dst, err)
	}
	var rows []byte
	var found int
	next, index := s.eachListed(r.Items, func(key []byte, it command.Item) {
		rows, found = s.appendRow(rows, k.Version, key[s.hidden:], it), found+1
	})
	if s.withValues {
		dst = resp.AppendBulk(resp.AppendArray(dst, 3), strconv.FormatUint(next, 10))
		dst = appendCursor(dst, s.clusterID, r.Group, feed.After(index))
	} else {
		dst = resp.AppendBulk(resp.AppendArray(dst, 2), strconv.FormatUint(next, 10))
	}
	return append(resp.AppendArray(dst, found), rows...)
}

// eachListed passes visit the keys of a page that s wants. It returns the next cursor, and the index at which the page was read.
func (s scanStep) eachListed(page command.Items, visit func(key []byte, it command.Item)) (next, index uint64) {
	var previous, last command.Item
	for it := range page.All() {
		previous, last = last, it
		if it.Version != 0 && s.wants(previous.Value, it.Type) {
			visit(previous.Value, it)
		}
	}
	return previous.Size, last.Index()
}

func (s scanStep) appendRow(dst []byte, v resp.Version, key []byte, it command.Item) []byte {
	if !s.withValues {
		return resp.AppendBulk(dst, key)
	}
	ttl := it.TTL
	if ttl == 0 {
		ttl = -1
	}
	dst = appendBulkOrNull(resp.AppendBulk(resp.AppendArray(dst, 4), key), v, it.Value, it.Type == effect.String)
	return resp.AppendInt(resp.AppendInt(dst, int64(it.Version)), ttl)
}

func appendBulkOrNull(dst []byte, v resp.Version, b []byte, present bool) []byte {
	if !present {
		return v.AppendNull(dst)
	}
	return resp.AppendBulk(dst, b)
}

// parseCount parses the word after COUNT.
func parseCount(word []byte, most int64) (uint32, error) {
	n, err := syntax.ParseInt(word)
	if err == nil && n < 1 {
		err = syntax.ErrSyntax
	}
	return uint32(min(n, most)), err
}
