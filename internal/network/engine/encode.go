package engine

import (
	"encoding/hex"
	"strconv"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/network/resp"
	"github.com/tallyhoe/verdict/internal/settle"
)

func appendCommand(dst []byte, words ...string) []byte { return resp.AppendBulks(dst, words) }

func appendPing(dst []byte) []byte { return appendCommand(dst, "PING") }

// A groupName is the encoded words GROUP g, or nothing for a cluster that does not take them.
// With them, no other group can answer for this one, should its keys ever be divided.
type groupName []byte

func nameOf(g cluster.GroupID) groupName { return appendName(nil, g) }

func appendName(dst []byte, g cluster.GroupID) []byte { return appendTerm(dst, "GROUP", uint64(g)) }

func (g groupName) words() int { return min(len(g), 2) }

func appendCancel(dst []byte, key string, id outcome.ID, g groupName) []byte {
	dst = resp.AppendArray(dst, 3+g.words())
	return append(appendID(resp.AppendBulk(resp.AppendBulk(dst, "CANCEL"), key), id), g...)
}

// appendRequest leaves the end of any lease to [conn.appendLeaseEnd].
func appendRequest(dst []byte, r *Request, fence uint64, g groupName) []byte {
	words := r.Data.Words
	if r.Lease != nil {
		words++
	}
	switch {
	case r.Kind != settle.Write:
		dst = resp.AppendArray(dst, words)
	case fence == 0 && r.Since != 0:
		dst = resp.AppendArray(dst, 4+words)
		dst = appendID(resp.AppendBulk(dst, "REQ"), r.ID)
		dst = appendTerm(dst, "SINCE", r.Since)
	case fence == 0:
		dst = resp.AppendArray(dst, 2+words)
		dst = appendID(resp.AppendBulk(dst, "REQ"), r.ID)
	default:
		dst = resp.AppendArray(dst, 5+g.words()+words)
		dst = appendID(resp.AppendBulk(dst, "REQ"), r.ID)
		dst = append(appendTerm(resp.AppendBulk(dst, "FAILFAST"), "TERM", fence), g...)
	}
	return append(dst, r.Data.Body...)
}

// appendFate asks about IDs of any of a group's slots under one key: outcomes are
// kept by group, and the key serves only to name it.
func appendFate(dst []byte, key string, term uint64, g groupName, ids []outcome.ID) []byte {
	dst = resp.AppendArray(dst, 4+g.words()+len(ids))
	dst = resp.AppendBulk(resp.AppendBulk(dst, "FATE"), key)
	dst = append(appendTerm(dst, "TERM", term), g...)
	for _, id := range ids {
		dst = appendID(dst, id)
	}
	return dst
}

func appendTerm(dst []byte, keyword string, term uint64) []byte {
	var digits [20]byte
	return resp.AppendBulk(resp.AppendBulk(dst, keyword), strconv.AppendUint(digits[:0], term, 10))
}

// appendID is ID.String without the allocation.
func appendID(dst []byte, id outcome.ID) []byte {
	text := [36]byte{8: '-', 13: '-', 18: '-', 23: '-'}
	hex.Encode(text[:], id[:4])
	hex.Encode(text[9:], id[4:6])
	hex.Encode(text[14:], id[6:8])
	hex.Encode(text[19:], id[8:10])
	hex.Encode(text[24:], id[10:])
	return resp.AppendBulk(dst, text[:])
}
