package api

import (
	"bytes"
	"crypto/rand"
	"errors"
	"slices"

	"github.com/tallyhoe/verdict/internal/front"
	"github.com/tallyhoe/verdict/internal/front/wording"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/network/resp"
)

// This file has the commands of tagTable. But for SCAN, each is several calls, which the reader makes one after the other.
// So they keep their place in the connection's order, and a flush ends if its client leaves.

const (
	errManyKeys  failure = "ERR reply too large: the limit for KEYS is 4 MiB; use SCAN"
	errUnflushed failure = "UNFINISHED the flush may have deleted only some keys; send it again, under a new ID if it has one"
)

// errAnswered says that the pipeline has answered for a call, as it does while the server stops.
var errAnswered = errors.New("answered")

// stepOfTag returns a step of a scan among the keys with the prefix.
func (c *conn) stepOfTag(s scanStep) (_ scanStep, slot int, p command.Page) {
	prefix := c.server.cfg.Prefix
	s.pattern, s.hidden = slices.Concat(prefix, s.pattern), len(prefix)
	tag, _ := cluster.Tag(prefix)
	return s, c.slotOfTag(), command.Page{Tag: tag, KeysOnly: true, Count: s.count}
}

// SCAN cursor [MATCH pattern] [COUNT n] [TYPE type]
func scanTag(c *conn, args [][]byte) error {
	s, err := parseScan(args, false)
	if err != nil {
		return err
	}
	return c.startList(c.stepOfTag(s))
}

// callQuietly has start make a call with the given form, and passes that to take once it has ended. It gives no reply.
func (c *conn) callQuietly(start func(front.Form), take func(*front.Call) error) error {
	err := errAnswered
	start(func(dst []byte, k *front.Call) []byte {
		err = take(k)
		return dst
	})
	c.Barrier()
	return err
}

// eachPage passes visit the keys that match a pattern, with their prefix. The limits on a page make it fit in one DEL.
func (c *conn) eachPage(pattern []byte, visit func(keys [][]byte) error) error {
	s, slot, p := c.stepOfTag(scanStep{pattern: pattern, count: maxScanCount})
	err := c.needNode()
	c.Barrier()
	for more := true; more && err == nil; more = p.Cursor != 0 {
		var keys [][]byte
		err = c.callQuietly(func(f front.Form) {
			c.start(c.NewPageCall(c.GroupOf(slot), command.NewPage(nil, command.List, p), command.PageBytes, f))
		}, func(k *front.Call) error {
			if err := front.ReadFailure(k.Request()); err != "" {
				return err
			}
			keys = nil
			p.Cursor, _ = s.eachListed(k.Request().Items, func(key []byte, _ command.Item) { keys = append(keys, bytes.Clone(key)) })
			return nil
		})
		if err == nil && len(keys) > 0 {
			err = visit(keys)
		}
	}
	return err
}

// replyUnless gives a reply to such a command if err is nil, and returns the error that is still to be told.
func (c *conn) replyUnless(err error, encode func(dst []byte) []byte) error {
	switch err {
	case nil:
		c.Reply(encode)
	case errAnswered:
		return nil
	}
	return err
}

// KEYS pattern
func keysOfTag(c *conn, args [][]byte) error {
	s, err := parseScan([][]byte{args[0], []byte("0"), []byte("match"), args[1]}, false)
	if err != nil {
		return err
	}
	var names []byte
	count := 0
	err = c.eachPage(s.pattern, func(keys [][]byte) error {
		for _, key := range keys {
			names, count = resp.AppendBulk(names, key[len(c.server.cfg.Prefix):]), count+1
		}
		if len(names) > command.MaxResponse {
			return errManyKeys
		}
		return c.Claim(len(names), front.ForAnswers)
	})
	return c.replyUnless(err, func(dst []byte) []byte { return append(resp.AppendArray(dst, count), names...) })
}

// DBSIZE [ALL]
func sizeOfTag(c *conn, args [][]byte) error {
	if len(args) > 2 || len(args) == 2 && !syntax.Is(args[1], "all") {
		return syntax.ErrArity("dbsize")
	}
	count := 0
	err := c.eachPage([]byte("*"), func(keys [][]byte) error {
		count += len(keys)
		return nil
	})
	return c.replyUnless(err, func(dst []byte) []byte { return resp.AppendInt(dst, int64(count)) })
}

// FLUSHDB [SYNC | ASYNC], and FLUSHALL
func flushTag(c *conn, args [][]byte) error {
	switch {
	case !isFlush(args):
		return syntax.ErrSyntax
	case c.once.writes:
		return c.replyUnless(c.flushOnce(), wording.AppendOK)
	}
	return c.replyUnless(c.flushPages(), wording.AppendOK)
}

func isFlush(args [][]byte) bool {
	return len(args) == 1 || len(args) == 2 && (syntax.Is(args[1], "sync") || syntax.Is(args[1], "async"))
}

func (c *conn) slotOfTag() int { return cluster.Slot(c.server.cfg.Prefix) }

// flushOnce is for a flush with ONCE. A second run would delete the later writes of its pipeline, whose copies only repeat their replies.
// So only the copy that commits a claim under the ID deletes anything. It then commits a mark under a second ID, for the others to ask about.
func (c *conn) flushOnce() error {
	if err := c.needNode(); err != nil {
		return err
	}
	c.Barrier()
	id, finished := c.once.ID, c.once.ID
	for i := 9; i < len(finished); i++ { // its random bytes
		finished[i] ^= 0xa5
	}
	c.once.writes = false // no page has the ID, and the claim leaves it open if need be
	claim, err := c.writeQuietly(c.newMark(), front.Attempt{ID: id, Once: true, OwnForm: true})
	switch {
	case err != nil:
		return err
	case claim.Status == outcome.Reused:
		o, err := c.writeQuietly(command.NewVoid(outcome.Cancelled), front.Attempt{ID: finished})
		if err == nil && o.Status != outcome.Committed {
			return errUnflushed
		}
		return err
	case claim.Status != outcome.Committed:
		return errUnflushed
	}
	if err := c.flushPages(); err == errAnswered {
		return err
	} else if err != nil {
		return errUnflushed
	}
	_, err = c.writeQuietly(c.newMark(), front.Attempt{ID: finished})
	return err
}

// newMark returns a write that changes nothing, and is like no other.
func (c *conn) newMark() command.Write {
	w, _ := deletion([][]byte{slices.Concat(c.server.cfg.Prefix, []byte(rand.Text()))})
	return w
}

func (c *conn) flushPages() error {
	begun := false
	err := c.eachPage([]byte("*"), func(keys [][]byte) error {
		if _, there := c.Present(); begun && !there { // it may have written these keys since, on another connection
			return errUnflushed
		}
		begun = true
		return c.deleteQuietly(keys)
	})
	if begun && err != nil && err != errAnswered {
		return errUnflushed
	}
	return err
}

func deletion(keys [][]byte) (command.Write, error) {
	return named([]byte("del")).txn(nil, append([][]byte{[]byte("del")}, keys...))
}

func (c *conn) deleteQuietly(keys [][]byte) error {
	w, err := deletion(keys)
	if err != nil {
		return err
	}
	o, err := c.writeQuietly(w, front.Attempt{})
	if err == nil && (o.Status != outcome.Committed || o.Result.Failed()) {
		return errUnflushed
	}
	return err
}

// writeQuietly returns the outcome of a write in the tag's slot.
func (c *conn) writeQuietly(w command.Write, a front.Attempt) (o outcome.Outcome, err error) {
	err = c.callQuietly(func(f front.Form) {
		k := c.NewCall(len(w), f)
		k.Slot, k.Buf = c.slotOfTag(), append(k.Buf, w...)
		c.startWrite(k, a)
	}, func(k *front.Call) error {
		o = k.Request().Outcome
		return nil
	})
	return o, err
}
