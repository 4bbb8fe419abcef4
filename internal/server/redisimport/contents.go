package redisimport

// This file reads a collection from either store, as the commands that would make it again.

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyhoe/verdict/internal/model/command"
)

// A store answers a read of one key, as RESP2 would: with a string, an int64, a []any or nil. name may end with a subcommand.
type store func(name string, args ...string) (any, error)

// A step is a command that makes a part of a collection, without its key.
type step struct {
	name string
	args []string
	idle string // of a pending entry, which the stores need not agree on

	place int  // of a list's element, from 1
	joins bool // its arguments can go on those of the step before
}

func (s step) size() (bytes int) {
	for _, arg := range s.args {
		bytes += len(arg)
	}
	return bytes
}

// A walk reads one collection in pages. After an error it reads nothing more.
type walk struct {
	from  store
	visit func(step) error
	err   error
	count int // of the next page
}

// walkers has the types of collection that can be imported, by the reply to TYPE.
var walkers = map[string]func(*walk){
	"hash":   func(w *walk) { w.scan("HSCAN", "HSET", 2, func([]string) {}) },
	"set":    func(w *walk) { w.scan("SSCAN", "SADD", 1, func([]string) {}) },
	"zset":   func(w *walk) { w.scan("ZSCAN", "ZADD", 2, scoreFirst) },
	"list":   (*walk).list,
	"stream": (*walk).stream,
}

// The size of a page follows from that of the one before, since no read of members takes a limit in bytes.
const (
	firstPage   = 4
	largestPage = 1000
)

// walkThrough passes visit the steps of a collection. If that ends meanwhile, they are only some, and there may be an error.
func walkThrough(from store, kind string, visit func(step) error) error {
	return walkAnySize(from, kind, func(s step) error {
		if s.isTooLarge() {
			return errLargeMember
		}
		return visit(s)
	})
}

// walkAnySize is walkThrough that passes on steps that an import cannot write.
func walkAnySize(from store, kind string, visit func(step) error) error {
	w := &walk{from: from, visit: visit, count: firstPage}
	walkers[kind](w)
	return w.err
}

func (w *walk) read(name string, args ...string) (elements []any) {
	if w.err == nil {
		var reply any
		reply, w.err = w.from(name, args...)
		elements, _ = reply.([]any)
	}
	return elements
}

// page is read for a command whose last argument is a count.
func (w *walk) page(name string, args ...string) []any { return w.pageFrom(0, name, args...) }

// pageFrom is page for one whose last argument is the count plus base.
func (w *walk) pageFrom(base int, name string, args ...string) []any {
	elements := w.read(name, append(args, strconv.Itoa(base+w.count))...)
	if w.err != nil && w.count > 1 && strings.HasPrefix(w.err.Error(), "ERR reply too large") {
		w.err, w.count = nil, 1
		return w.pageFrom(base, name, args...)
	}
	w.count = max(min(w.count*batchBytes/(2*sizeOf(elements)), 4*w.count, largestPage), 1)
	return elements
}

func sizeOf(reply any) int {
	size := 1
	elements, _ := reply.([]any)
	for _, e := range elements {
		size += sizeOf(e)
	}
	text, _ := reply.(string)
	return size + len(text)
}

var errLargeMember = errors.New("a member is over 1 MiB, or an entry has over 2,000 fields")

func (s step) isTooLarge() bool {
	const longName = 256 // counts towards a member's size
	return len(s.args) > maxWords+1 || s.size() > command.MaxValue+longName || slices.ContainsFunc(s.args, func(arg string) bool { return len(arg) > command.MaxValue })
}

func (w *walk) emit(s step) {
	if w.err == nil {
		w.err = w.visit(s)
	}
}

// scan makes a step of each member, which the scan gives as so many words.
func (w *walk) scan(read, write string, words int, arrange func([]string)) {
	for cursor := "0"; w.err == nil; {
		reply := w.page(read, cursor, "COUNT")
		for member := range slices.Chunk(texts(at(reply, 1)), words) {
			arrange(member)
			w.emit(step{name: write, args: member, joins: true})
		}
		cursor = text(at(reply, 0))
		if cursor == "0" {
			return
		}
	}
}

func (w *walk) list() {
	for index := 0; w.err == nil; {
		elements := texts(w.pageFrom(index-1, "LRANGE", strconv.Itoa(index)))
		if len(elements) == 0 {
			return
		}
		for _, e := range elements {
			index++
			w.emit(step{name: "RPUSH", args: []string{e}, joins: true, place: index})
		}
	}
}

// scoreFirst also spells the score in one way, since stores differ in that. -0 is 0.
func scoreFirst(pair []string) {
	slices.Reverse(pair)
	if score, err := strconv.ParseFloat(pair[0], 64); err == nil {
		pair[0] = strconv.FormatFloat(cmp.Or(score, 0), 'g', -1, 64)
	}
}

// at returns an element of an array, or nil.
func at(reply any, i int) any {
	if elements, _ := reply.([]any); i < len(elements) {
		return elements[i]
	}
	return nil
}

// text returns "" for nil.
func text(reply any) string {
	if reply == nil {
		return ""
	}
	return fmt.Sprint(reply)
}

func texts(reply any) (all []string) {
	elements, _ := reply.([]any)
	for _, e := range elements {
		all = append(all, text(e))
	}
	return all
}

// field returns the text under a name in a map, or "".
func field(reply any, name string) string {
	for i := 0; at(reply, i) != nil; i += 2 {
		if at(reply, i) == any(name) {
			return text(at(reply, i+1))
		}
	}
	return ""
}
