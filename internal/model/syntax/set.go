package syntax

import "github.com/tallyhoe/verdict/internal/model/command"

// A Set is SET or one of its like: it stores values under keys, all or none.
type Set struct {
	Pairs [][]byte // each key, and then its value
	Lifetime
	Get bool // the reply is the old value

	Condition command.Op // that each key must meet, or 0
	Operand   []byte     // of IfEqual or IfUnequal
}

// ParseSet reads SET key value [NX | XX | IFEQ value | IFNE value] [GET] [EX s | PX ms | EXAT s | PXAT ms | KEEPTTL].
func ParseSet(args [][]byte) (Set, error) { return parseSet(args[0], args[1:3], args[3:]) }

// ParseMSetEx reads MSETEX n (key value)… [NX | XX] [EX s | PX ms | EXAT s | PXAT ms | KEEPTTL].
func ParseMSetEx(args [][]byte) (Set, error) {
	n, err := ParseInt(args[1])
	if err != nil || n < 1 || n > int64(len(args)-2)/2 {
		return Set{}, Failure("ERR MSETEX takes the number of keys, then that many keys with their values")
	}
	s, err := parseSet(args[0], args[2:2+2*n], args[2+2*n:])
	if err == nil && (s.Get || s.Condition == command.IfEqual || s.Condition == command.IfUnequal) {
		err = ErrSyntax
	}
	return s, err
}

// parseSet lets an option be repeated but not contradicted, and judges the syntax before the time, as Redis does.
func parseSet(name []byte, pairs, words [][]byte) (s Set, err error) {
	s.Pairs = pairs
	var expiry ExpiryOption
	for ok := true; len(words) > 0; {
		switch word, more := words[0], len(words) > 1; {
		case Is(word, "nx"):
			ok, words = choose(&s.Condition, command.IfAbsent), words[1:]
		case Is(word, "xx"):
			ok, words = choose(&s.Condition, command.IfPresent), words[1:]
		case Is(word, "ifeq") && more:
			ok, s.Condition, s.Operand, words = s.Condition == 0, command.IfEqual, words[1], words[2:]
		case Is(word, "ifne") && more:
			ok, s.Condition, s.Operand, words = s.Condition == 0, command.IfUnequal, words[1], words[2:]
		case Is(word, "get"):
			s.Get, words = true, words[1:]
		case Is(word, "ifdeq"), Is(word, "ifdne"):
			return s, ErrUnsupported(word)
		default:
			words, ok = expiry.cut(words)
		}
		if !ok || expiry.Expiry == Persist {
			return s, ErrSyntax
		}
	}
	s.Lifetime, err = expiry.Lifetime(name)
	return s, err
}

// Txn returns s in the compact form, which leaves out Get, and takes any time for a time to live.
func (s Set) Txn(buf []byte, reply command.Reply) command.Write {
	ttl := s.Millis
	if s.Expiry == KeepTTL {
		ttl = command.KeepTTL
	}
	w := command.NewTxn(buf, reply)
	for i := 0; i < len(s.Pairs) && s.Condition != 0; i += 2 {
		w = w.With(command.Step{Op: s.Condition, Key: s.Pairs[i], Value: s.Operand})
	}
	for i := 0; i < len(s.Pairs); i += 2 {
		w = w.With(command.Step{Op: command.Set, Key: s.Pairs[i], Value: s.Pairs[i+1], N: ttl})
	}
	return w
}

func set(buf []byte, args [][]byte) (command.Write, error) {
	s, err := ParseSet(args)
	if err != nil || s.Get || s.Absolute() {
		return nil, err
	}
	return s.Txn(buf, command.ReplyOK), nil
}

func msetEX(buf []byte, args [][]byte) (command.Write, error) {
	s, err := ParseMSetEx(args)
	if err != nil || s.Absolute() {
		return nil, err
	}
	return s.Txn(buf, command.ReplyFlag), nil
}

func msetEXKeys(args [][]byte) (KeyRange, error) {
	s, err := ParseMSetEx(args)
	return KeyRange{First: 2, Last: len(s.Pairs), Step: 2}, err
}

// SETNX key value
func setNX(buf []byte, args [][]byte) (command.Write, error) {
	return Set{Pairs: args[1:], Condition: command.IfAbsent}.Txn(buf, command.ReplyFlag), nil
}

// SETEX key s value, PSETEX key ms value
func setFor(u Unit) func([]byte, [][]byte) (command.Write, error) {
	return func(buf []byte, args [][]byte) (command.Write, error) {
		ttl, err := parseTime(args[0], args[2], u, 1)
		return command.NewTxn(buf, command.ReplyOK).With(command.Step{Op: command.Set, Key: args[1], Value: args[3], N: ttl}), err
	}
}

// MSET (key value)…
func mset(buf []byte, args [][]byte) (command.Write, error) {
	if len(args)%2 == 0 {
		return nil, ErrArity("mset")
	}
	return Set{Pairs: args[1:]}.Txn(buf, command.ReplyOK), nil
}

// MSETNX (key value)…
func msetNX(buf []byte, args [][]byte) (command.Write, error) {
	if len(args)%2 == 0 {
		return nil, ErrArity("msetnx")
	}
	return setNX(buf, args)
}
