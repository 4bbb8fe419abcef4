package check

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/history"
)

var start = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)

func ms(n int) int64 { return start.UnixNano() + int64(n)*1e6 }

var (
	forms = map[string]history.Form{"req": history.Resendable, "fast": history.FailFast, "lib": history.Library,
		"fate": history.Fate, "cancel": history.Cancel}
	answers = map[string]history.Answer{"?": history.NoAnswer, "not-applied": history.NotApplied,
		"unknown": history.Unknown, "open": history.Open, "EXPIRED": history.Expired, "IDREUSED": history.Reused}
)

// script makes a history of five nodes from lines like these:
//
//	0-5 fast=a term=1 node=n2 conn=1 | SET k v NX | @1.7 1
//	6-9 final | MGET k j | 'v nil
//
// Those are call and return in ms; the form and the name of the ID; the
// command; and the answer, or a term and index and then the result.
func script(t *testing.T, text string) *history.History {
	h := &history.History{Facts: history.Facts{ElectionTimeout: 200 * time.Millisecond, Retention: time.Minute,
		Nodes: []string{"n1", "n2", "n3", "n4", "n5"}}}
	for line := range strings.Lines(strings.TrimSpace(text)) {
		parts := strings.Split(line, "|")
		head := strings.Fields(parts[0])
		var call, ret int
		if _, err := fmt.Sscanf(head[0], "%d-%d", &call, &ret); err != nil || len(parts) != 3 {
			t.Fatalf("bad line %q", line)
		}
		op := history.Op{Call: ms(call), Return: ms(ret), Node: "n1", Seq: uint32(len(h.Ops)), Args: strings.Fields(parts[1])}
		for _, word := range head[1:] {
			setOption(&op, word)
		}
		setAnswer(&op, strings.Fields(parts[2]))
		h.Ops = append(h.Ops, op)
	}
	return h
}

func setOption(op *history.Op, word string) {
	name, value, _ := strings.Cut(word, "=")
	n, _ := strconv.Atoi(value)
	switch name {
	case "term":
		op.Term = uint64(n)
	case "conn":
		op.Conn = uint32(n)
	case "node":
		op.Node = value
	case "final":
		op.Final = true
	default:
		op.Form, op.ID = forms[name], named(value)
	}
}

func named(name string) (id history.ID) {
	made := start
	if name == "old" {
		made = start.Add(-time.Hour)
	}
	binary.BigEndian.PutUint64(id[:], uint64(made.UnixMilli())<<16)
	copy(id[8:], name)
	return id
}

func setAnswer(op *history.Op, words []string) {
	if words[0] == "cancelled" || words[0] == history.Taken {
		op.Answer, op.Reason = history.NotApplied, words[0]
		return
	}
	var ok bool
	if op.Answer, ok = answers[words[0]]; ok {
		return
	}
	if op.Answer = history.Committed; op.IsRead() {
		op.Answer = history.Served
	}
	if _, err := fmt.Sscanf(words[0], "@%d.%d", &op.Position.Term, &op.Position.Index); err == nil {
		words = words[1:]
	}
	for _, word := range words {
		it := history.Nil()
		if n, err := strconv.ParseInt(word, 10, 64); err == nil {
			it = history.Int(n)
		} else if text, ok := strings.CutPrefix(word, "'"); ok {
			it = history.Bulk([]byte(text))
		} else if word != "nil" {
			it = history.Error(word)
		}
		op.Result = append(op.Result, it)
	}
}
