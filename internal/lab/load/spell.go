package load

import (
	"strconv"

	"github.com/tallyhoe/verdict/internal/lab/history"
)

// An orderEncoder writes orders out in full. It reuses its memory each time.
type orderEncoder struct {
	venue    *venue
	workload *Workload
	cmd      Command
	bytes    []byte // behind the keys and values of cmd
	args     []string
}

func (p *orderEncoder) command(o order) *Command {
	cmd := &p.cmd
	cmd.Kind, cmd.TTL = o.kind, 0
	cmd.Keys, cmd.Values, cmd.Expected = cmd.Keys[:0], cmd.Values[:0], cmd.Expected[:0]
	p.bytes = p.bytes[:0]
	filled := o.seats
	if o.kind == Stock {
		filled = p.venue.presold(o.seats.block)
	} else if o.kind == Hold {
		cmd.TTL = p.workload.HoldTime
	}
	for _, seat := range o.seats.all() {
		cmd.Keys = append(cmd.Keys, p.keep(p.venue.appendKey(p.bytes, seat)))
		if !filled.has(seat) {
			cmd.Values = append(cmd.Values, nil)
		} else if o.token != absent {
			cmd.Values = append(cmd.Values, p.keep(appendValue(p.bytes, o.token, seat, p.workload.ValueSize)))
		}
		if o.expected != absent {
			cmd.Expected = append(cmd.Expected, p.keep(appendValue(p.bytes, o.expected, seat, p.workload.ValueSize)))
		}
	}
	return cmd
}

// keep takes p.bytes with something appended, and returns that something.
func (p *orderEncoder) keep(grown []byte) []byte {
	added := grown[len(p.bytes):]
	p.bytes = grown
	return added
}

// historyArgs returns o as a history holds it.
func (p *orderEncoder) historyArgs(o order) []string {
	p.args = p.args[:0]
	p.command(o).spell(
		func(word string) { p.args = append(p.args, word) },
		func(key []byte) { p.args = append(p.args, string(key)) },
		func(value []byte) { p.args = append(p.args, history.Value(value)) })
	return p.args
}

// spell passes on the arguments of cmd as Verdict's protocol has them, in order.
func (cmd *Command) spell(word func(string), key, value func([]byte)) {
	single := len(cmd.Keys) == 1
	switch {
	case cmd.Kind == Read:
		word(either(single, "GET", "MGET"))
		for _, k := range cmd.Keys {
			key(k)
		}
	case cmd.Kind == Hold && single:
		word("SET")
		key(cmd.Keys[0])
		value(cmd.Values[0])
		word("NX")
		cmd.spellTTL(word)
	case cmd.Kind == Confirm && single:
		word("SET")
		key(cmd.Keys[0])
		value(cmd.Values[0])
		word("IFEQ")
		value(cmd.Expected[0])
	case cmd.Kind == Release && single:
		word("DELIFEQ")
		key(cmd.Keys[0])
		value(cmd.Expected[0])
	default:
		cmd.spellTxn(word, key, value)
	}
}

func (cmd *Command) spellTxn(word func(string), key, value func([]byte)) {
	word("TXN")
	for i, k := range cmd.Keys {
		if cmd.Kind == Stock {
			break
		}
		word("IF")
		key(k)
		word(either(cmd.Kind == Hold, "ABSENT", "EQ"))
		if cmd.Kind != Hold {
			value(cmd.Expected[i])
		}
	}
	word("THEN")
	for i, k := range cmd.Keys {
		word(either(cmd.Deletes(i), "DEL", "SET"))
		key(k)
		if !cmd.Deletes(i) {
			value(cmd.Values[i])
			cmd.spellTTL(word)
		}
	}
}

func (cmd *Command) spellTTL(word func(string)) {
	if cmd.TTL != 0 {
		word("PX")
		word(strconv.FormatInt(cmd.TTL.Milliseconds(), 10))
	}
}

// Deletes reports whether a write that wins deletes its i'th key, rather than stores it.
func (cmd *Command) Deletes(i int) bool { return cmd.Kind == Release || len(cmd.Values[i]) == 0 }

func either(first bool, a, b string) string {
	if first {
		return a
	}
	return b
}
