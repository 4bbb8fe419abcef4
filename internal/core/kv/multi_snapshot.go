package kv

import (
	"errors"
	"math"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// This file writes and loads what a snapshot holds for transactions: responses and watches.

const (
	responseTag      = 'S'
	briefResponseTag = 's'
	watchTag         = 'W'

	responseSize = 5 * 8 // before the response
	watchSize    = 4 * 8 // before the key
)

// copyResponses, like copyWatches, reports whether it got to the end.
func copyResponses(c *chunker, tag byte, blocks *[]responseBlock) bool {
	for ; len(*blocks) > 0; *blocks = (*blocks)[1:] {
		for b := &(*blocks)[0]; len(b.entries) > 0; b.entries = b.entries[1:] {
			e := b.entries[0]
			response := b.response(e)
			if !c.fits(responseSize + len(response)) {
				return false
			}
			c.item(tag, e.at.term, e.at.index, uint64(e.at.offset%lap), uint64(e.idTime), uint64(len(response)))
			c.buf = append(c.buf, response...)
		}
	}
	return true
}

func (p *Snapshot) copyWatches(c *chunker) bool {
	for ; len(p.watches) > 0; p.watches = p.watches[1:] {
		w := p.watches[0]
		if !c.fits(watchSize + len(w.key)) {
			return false
		}
		c.item(watchTag, w.token, w.since, uint64(w.time), uint64(len(w.key)))
		c.buf = append(c.buf, w.key...)
	}
	return true
}

func (rs *responses) load(b []byte) (rest []byte, err error) {
	response, rest, err := cutBody(b, responseSize)
	if err != nil {
		return nil, err
	}
	offset, idTime := le.Uint64(b[16:]), int64(le.Uint64(b[24:]))
	at := outcome.Position{Term: le.Uint64(b), Index: le.Uint64(b[8:]), Offset: uint16(offset)}
	if _, follows := rs.next(at); offset > math.MaxUint16 || len(response) > command.MaxResponse || !follows {
		return nil, errors.New("a response is too large or out of order")
	}
	rs.add(at, idTime, response)
	return rest, nil
}

func (l *Loader) watch(b []byte) (rest []byte, err error) {
	key, rest, err := cutBody(b, watchSize)
	if err != nil {
		return nil, err
	}
	token, since, time := le.Uint64(b), le.Uint64(b[8:]), int64(le.Uint64(b[16:]))
	if len(key) > command.MaxKey || max(token, since) > l.state.keys.version {
		return nil, errors.New("a watch is too large or contradicts the header")
	}
	l.state.keys.absent.add(absentWatch{string(key), token, time}, since)
	return rest, nil
}

// cutBody returns the bytes that follow an item's fixed fields, the last of which is their length.
func cutBody(b []byte, fixed int) (body, rest []byte, err error) {
	if len(b) < fixed || le.Uint64(b[fixed-8:]) > uint64(len(b)-fixed) {
		return nil, nil, errShort
	}
	end := fixed + int(le.Uint64(b[fixed-8:]))
	return b[fixed:end], b[end:], nil
}
