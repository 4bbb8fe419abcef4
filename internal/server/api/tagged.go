package api

import (
	"slices"
	"strings"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/network/auth"
)

// This file has what differs with [Config.Prefix].
//
// Invariant: a command that uses data runs only if this file knows how to keep it to the keys with the prefix.

// tagTable has the commands that cover all keys. They take the place of any with their names.
var tagTable = []*spec{
	{name: "scan", arity: -2, role: auth.Reader, run: scanTag, coversTag: true},
	{name: "keys", arity: 2, role: auth.Reader, run: keysOfTag, coversTag: true},
	{name: "dbsize", arity: -1, role: auth.Reader, run: sizeOfTag, coversTag: true},
	{name: "flushdb", arity: -1, role: auth.Writer, run: flushTag, coversTag: true, flushes: true},
	{name: "flushall", arity: -1, role: auth.Writer, run: flushTag, coversTag: true, flushes: true},
}

// The commands that are allowed, besides those and the rows of package syntax.
var (
	withFixedKeys = strings.Fields("watch fate cancel locate")
	withoutKeys   = strings.Fields("req once multi exec discard unwatch script auth hello ping echo quit reset select readonly readwrite info time client slowlog config cluster command topology " +
		"subscribe psubscribe ssubscribe unsubscribe punsubscribe sunsubscribe pubsub")
)

// A taggedSpec is what becomes of a command on keys: the row that finds its keys, and what then runs.
type taggedSpec struct {
	row  *syntax.Command
	runs *spec
}

var taggedSpecs = map[*spec]taggedSpec{}

// fillTagTables needs the table of commands.
func fillTagTables() {
	for _, s := range tagTable {
		s.label.Name = s.name
	}
	for _, s := range commands {
		row := s.row
		if s.script == byDigest {
			row = syntax.Named([]byte("eval" + s.name[len("evalsha"):]))
		}
		if row == nil || row == syntax.Cart {
			continue
		}
		runs := *s
		if twin := syntax.Hiding[row.Name]; twin != nil && twin.Reads {
			runs.row, runs.read, runs.run = twin, twin, read(twin)
		} else if twin != nil {
			runs.row, runs.txn = twin, twin.Write
		}
		taggedSpecs[s] = taggedSpec{row, &runs}
	}
}

// lookup is the function of that name, with tagTable if the server has a prefix.
func (c *conn) lookup(args [][]byte) (*spec, error) {
	for i := 0; c.server.cfg.Prefix != nil && i < len(tagTable); i++ {
		switch s := tagTable[i]; {
		case !syntax.Is(args[0], s.name):
		case !s.takes(len(args)):
			return nil, syntax.ErrArity(s.name)
		default:
			return s, nil
		}
	}
	return lookup(args)
}

// withPrefix returns the command that does what s and args ask for, among the keys with the server's prefix, if it has one.
// After an error they are unchanged. REQ calls it for the command inside.
func (c *conn) withPrefix(s *spec, args [][]byte) (*spec, [][]byte, error) {
	prefix := c.server.cfg.Prefix
	if prefix == nil {
		return s, args, nil
	}
	if tagged, ok := taggedSpecs[s]; ok {
		prefixed, err := prefix.Apply(tagged.row, args)
		switch {
		case err == nil:
			return tagged.runs, prefixed, nil
		case err != syntax.ErrNotWithPrefix && c.inMulti(): // a mistake, which EXEC tells of
			return &spec{keys: syntax.Movable, txn: func([]byte, [][]byte) (command.Write, error) { return nil, err }}, args, nil
		}
		return s, args, err
	}
	switch name, _, _ := strings.Cut(s.name, "|"); {
	case slices.Contains(withFixedKeys, name):
		return s, prefix.Before(s.keys, args), nil
	case s.coversTag, slices.Contains(withoutKeys, name):
		return s, args, nil
	}
	return s, args, syntax.ErrNotWithPrefix
}
