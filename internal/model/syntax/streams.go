package syntax

import (
	"bytes"
	"slices"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// streamCommands have the numbers from 190 to 214.
var streamCommands = since(cluster.CollectionLevel, []*Command{
	{Name: "xadd", Number: 190, Arity: -5, Keys: OneKey},
	{Name: "xdel", Number: 191, Arity: -3, Keys: OneKey},
	{Name: "xtrim", Number: 192, Arity: -4, Keys: OneKey},
	{Name: "xsetid", Number: 193, Arity: -3, Keys: OneKey},
	{Name: "xgroup", Number: 194, Arity: -3, Keys: afterSubcommand},
	{Name: "xreadgroup", Number: 195, Arity: -7, Keys: Movable, FindKeys: streamKeys(true), Blocks: groupBlock},
	{Name: "xack", Number: 196, Arity: -4, Keys: OneKey},
	{Name: "xclaim", Number: 197, Arity: -6, Keys: OneKey},
	{Name: "xautoclaim", Number: 198, Arity: -6, Keys: OneKey},
	{Name: "xlen", Number: 199, Arity: 2, Keys: OneKey, Reads: true},
	{Name: "xrange", Number: 200, Arity: -4, Keys: OneKey, Reads: true},
	{Name: "xrevrange", Number: 201, Arity: -4, Keys: OneKey, Reads: true},
	{Name: "xread", Number: 202, Arity: -4, Keys: Movable, FindKeys: streamKeys(false), Reads: true, Blocks: readBlock},
	{Name: "xpending", Number: 203, Arity: -3, Keys: OneKey, Reads: true},
	{Name: "xinfo", Number: 204, Arity: -3, Keys: afterSubcommand, Reads: true},
})

var afterSubcommand = KeyRange{First: 2, Last: 2, Step: 1}

// The probes of the blocking reads. No words give them, and each has the name and the arguments of its command.
var (
	// LastIDs gives the last ID of each stream of an XREAD.
	LastIDs = &Command{Name: "xread", Number: 213, Arity: -4, Keys: Movable, FindKeys: streamKeys(false), Reads: true, Level: cluster.CollectionLevel}

	// WouldDeliver is a null if an XREADGROUP would give one, or 0 if it would also create its consumer.
	WouldDeliver = &Command{Name: "xreadgroup", Number: 214, Arity: -7, Keys: Movable, FindKeys: streamKeys(true), Reads: true, Level: cluster.CollectionLevel}
)

// A StreamRead is the arguments of XREAD or XREADGROUP.
type StreamRead struct {
	Keys, IDs       [][]byte
	Count           int64 // 0 for no limit
	Group, Consumer []byte
	NoAck           bool

	block int64 // milliseconds, or -1
}

// ParseStreamRead reads [GROUP group consumer] [COUNT n] [BLOCK ms] [NOACK] STREAMS key… id…, after the name.
func ParseStreamRead(args [][]byte, inGroup bool) (r StreamRead, err error) {
	r.block = -1
	hasGroup := false
	for words := args[1:]; len(words) > 0 && err == nil; {
		switch option := words[0]; {
		case Is(option, "block") && len(words) > 1:
			r.block, err = parseTimeout(words[1])
			words = words[2:]
		case Is(option, "count") && len(words) > 1:
			r.Count, err = ParseInt(words[1])
			r.Count, words = max(r.Count, 0), words[2:]
		case Is(option, "streams") && len(words) > 1:
			n := len(words) / 2
			r.Keys, r.IDs = words[1:1+n], words[1+n:]
			return r, r.check(inGroup, hasGroup)
		case !inGroup && (Is(option, "group") && len(words) > 2 || Is(option, "noack")):
			err = Failf("ERR The %s option is only supported by XREADGROUP. You called XREAD instead.", bytes.ToUpper(option))
		case Is(option, "group") && len(words) > 2:
			r.Group, r.Consumer, hasGroup, words = words[1], words[2], true, words[3:]
		case Is(option, "noack"):
			r.NoAck, words = true, words[1:]
		default:
			err = ErrSyntax
		}
	}
	if err == nil {
		err = ErrSyntax
	}
	return r, err
}

func (r *StreamRead) check(inGroup, hasGroup bool) error {
	const unbalanced = "ERR Unbalanced '%s' list of streams: for each stream key an ID or '%s' must be specified."
	switch {
	case len(r.Keys) != len(r.IDs) && inGroup:
		return Failf(unbalanced, "xreadgroup", ">")
	case len(r.Keys) != len(r.IDs):
		return Failf(unbalanced, "xread", "$")
	case inGroup && !hasGroup:
		return Failure("ERR Missing GROUP option for XREADGROUP")
	}
	return nil
}

func parseTimeout(word []byte) (int64, error) {
	switch ms, err := ParseInt(word); {
	case err != nil:
		return 0, Failure("ERR timeout is not an integer or out of range")
	case ms < 0:
		return 0, errNegativeTimeout
	case ms > maxTimeout:
		return 0, errLongTimeout
	default:
		return ms, nil
	}
}

func streamKeys(inGroup bool) func([][]byte) (KeyRange, error) {
	return func(args [][]byte) (KeyRange, error) {
		r, err := ParseStreamRead(args, inGroup)
		return KeyRange{First: len(args) - 2*len(r.Keys), Last: len(args) - len(r.Keys) - 1, Step: 1}, err
	}
}

func isNull(reply value.Value) bool { return reply.Kind == value.NilArray }

func groupBlock(args [][]byte) *Block {
	r, err := ParseStreamRead(args, true)
	if err != nil || r.block < 0 {
		return nil
	}
	probe, _ := WouldDeliver.Query(nil, args)
	return &Block{Millis: r.block, IsEmpty: isNull, Probe: probe, CanWait: func(v value.Value) bool { return v.Kind == value.Integer }, Line: "group " + string(r.Group)}
}

func readBlock(args [][]byte) *Block {
	r, err := ParseStreamRead(args, false)
	if err != nil || r.block < 0 {
		return nil
	}
	b := &Block{Millis: r.block, IsEmpty: isNull}
	if slices.ContainsFunc(r.IDs, isLastID) {
		b.Probe, _ = LastIDs.Query(nil, args)
		b.Fix = fixLastIDs
	}
	return b
}

func isLastID(word []byte) bool { return string(word) == "$" }

// fixLastIDs returns an XREAD with the reply of [LastIDs] in the places of its $.
func fixLastIDs(q command.Query, last value.Value) command.Query {
	words, found := q.Call().AppendWords(nil), slices.Collect(last.Elements())
	ids := words[len(words)-len(found):]
	for i := range ids {
		if isLastID(ids[i]) {
			ids[i] = found[i].Body
		}
	}
	return command.AppendCall(command.NewQuery(nil, command.Evaluated), q.Call().Number(), len(words)-2*len(ids), len(ids), 1, words)
}
