package redisimport

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

// An entryID is milliseconds and a number.
type entryID [2]uint64

func parseEntryID(reply any) (id entryID) {
	first, second, _ := strings.Cut(text(reply), "-")
	id[0], _ = strconv.ParseUint(first, 10, 64)
	id[1], _ = strconv.ParseUint(second, 10, 64)
	return id
}

func (id entryID) String() string { return fmt.Sprint(id[0], "-", id[1]) }

func (id entryID) compare(other entryID) int { return slices.Compare(id[:], other[:]) }

// next is for Redis 6.0, which has no exclusive ranges. After the last ID it gives 0-0.
func (id entryID) next() entryID {
	if id[1] == math.MaxUint64 {
		return entryID{id[0] + 1, 0}
	}
	return entryID{id[0], id[1] + 1}
}

// inOrder passes visit each element of a range that fetch reads in pages. An element begins with its ID.
func (w *walk) inOrder(fetch func(from string) []any, visit func(entryID, any)) {
	for from := (entryID{}); w.err == nil; {
		page := fetch(from.String())
		for _, e := range page {
			from = parseEntryID(at(e, 0))
			visit(from, e)
		}
		from = from.next()
		if len(page) == 0 || from == (entryID{}) {
			return
		}
	}
}

func (w *walk) eachPending(group string, visit func(entryID, any)) {
	w.count = largestPage
	w.inOrder(func(from string) []any { return w.page("XPENDING", group, from, "+") }, visit)
}

// stream makes the steps of the entries, the groups with their consumers and pending entries, and the counters.
//
// An entry can stay pending after it is deleted or trimmed, but only one that exists can be made pending.
// So each such entry is added, and removed in the end. For that the walk keeps all pending IDs, at 16 bytes each.
func (w *walk) stream() {
	emit := func(name string, args ...string) { w.emit(step{name: name, args: args}) }
	info, groups := w.read("XINFO STREAM"), w.read("XINFO GROUPS")
	var pending []entryID
	for _, g := range groups {
		w.eachPending(field(g, "name"), func(id entryID, _ any) { pending = append(pending, id) })
	}
	slices.SortFunc(pending, entryID.compare)
	emit("XGROUP CREATE", "", "0", "MKSTREAM") // so that an empty stream exists too
	emit("XGROUP DESTROY", "")
	deleted := w.entries(slices.Compact(pending))
	for _, g := range groups {
		name := field(g, "name")
		emit("XGROUP CREATE", name, field(g, "last-delivered-id"), "ENTRIESREAD", cmp.Or(field(g, "entries-read"), "-1"))
		for _, consumer := range w.read("XINFO CONSUMERS", name) {
			emit("XGROUP CREATECONSUMER", name, field(consumer, "name"))
		}
		w.eachPending(name, func(id entryID, p any) {
			w.emit(step{name: "XCLAIM", args: []string{name, text(at(p, 1)), "0", id.String(), "FORCE", "JUSTID", "RETRYCOUNT", text(at(p, 3))}, idle: text(at(p, 2))})
		})
	}
	for _, id := range deleted {
		emit("XDEL", id.String())
	}
	length := field(info, "length")
	emit("XTRIM", "MAXLEN", length)
	emit("XSETID", field(info, "last-generated-id"), // Redis 6 lacks the other two
		"ENTRIESADDED", cmp.Or(field(info, "entries-added"), length), "MAXDELETEDID", cmp.Or(field(info, "max-deleted-entry-id"), "0-0"))
}

// entries makes the steps of the entries, and of one for each pending ID that lacks one. It returns those of the latter that no trim removes.
func (w *walk) entries(pending []entryID) (deleted []entryID) {
	begun := false
	standIn := func(id entryID) {
		w.emit(step{name: "XADD", args: []string{id.String(), "", ""}})
		if begun {
			deleted = append(deleted, id)
		}
	}
	w.count = firstPage
	w.inOrder(func(from string) []any { return w.page("XRANGE", from, "+", "COUNT") }, func(id entryID, e any) {
		for ; len(pending) > 0 && pending[0].compare(id) <= 0; pending = pending[1:] {
			if pending[0] != id {
				standIn(pending[0])
			}
		}
		w.emit(step{name: "XADD", args: append([]string{id.String()}, texts(at(e, 1))...)})
		begun = true
	})
	for _, id := range pending {
		standIn(id)
	}
	return deleted
}
