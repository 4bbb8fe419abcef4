package syntax

import (
	"math"
	"strings"

	"github.com/tallyhoe/verdict/internal/model/command"
)

// A Unit is a unit of time, in milliseconds.
type Unit int64

const (
	Milliseconds Unit = 1
	Seconds      Unit = 1000
)

// parseTime returns, in milliseconds, a time to live for the named command that is at least so many units.
func parseTime(name, word []byte, u Unit, least int64) (int64, error) {
	return parseTimeUpTo(name, word, u, least, command.MaxTTL)
}

func parseTimeUpTo(name, word []byte, u Unit, least, mostMillis int64) (int64, error) {
	n, err := ParseInt(word)
	if err != nil {
		return 0, err
	}
	if n < least || n > mostMillis/int64(u) {
		return 0, Failf("ERR invalid expire time in '%s' command", strings.ToLower(string(name)))
	}
	return n * int64(u), nil
}

// An Expiry is an option that says when a key is to expire.
type Expiry uint8

// The options. Those from EX on are followed by a time.
const (
	NoExpiry Expiry = iota // no option was given
	KeepTTL
	Persist
	EX
	PX
	EXAT
	PXAT
)

var expiryNames = [...]string{KeepTTL: "keepttl", Persist: "persist", EX: "ex", PX: "px", EXAT: "exat", PXAT: "pxat"}

// Absolute reports whether e takes a Unix time.
func (e Expiry) Absolute() bool { return e >= EXAT }

func (e Expiry) unit() Unit {
	if e == EX || e == EXAT {
		return Seconds
	}
	return Milliseconds
}

// A Lifetime is an Expiry with its time, if it has one.
type Lifetime struct {
	Expiry
	Millis int64
}

// TTL returns the milliseconds that a Lifetime with a time has left at the Unix millisecond now. If none, it is 0.
func (l Lifetime) TTL(now int64) int64 {
	if l.Absolute() {
		return min(max(l.Millis, now)-now, command.MaxTTL)
	}
	return max(l.Millis, 0)
}

// An ExpiryOption is a Lifetime whose time has not been judged, since Redis does that last.
type ExpiryOption struct {
	Expiry
	time []byte
}

// cut takes an Expiry and its time off the front of words, unless there is none or it contradicts an earlier one.
func (o *ExpiryOption) cut(words [][]byte) (rest [][]byte, ok bool) {
	for e := PXAT; e > NoExpiry; e-- {
		switch {
		case !Is(words[0], expiryNames[e]):
		case e < EX:
			return words[1:], choose(&o.Expiry, e)
		case len(words) > 1:
			o.time = words[1]
			return words[2:], choose(&o.Expiry, e)
		}
	}
	return nil, false
}

// Lifetime judges the time, which must be positive, for the named command.
func (o ExpiryOption) Lifetime(name []byte) (Lifetime, error) { return o.atLeast(name, 1) }

func (o ExpiryOption) atLeast(name []byte, least int64) (l Lifetime, err error) {
	l.Expiry = o.Expiry
	if o.Absolute() {
		l.Millis, err = parseTimeUpTo(name, o.time, o.unit(), least, math.MaxInt64)
	} else if o.Expiry >= EX {
		l.Millis, err = parseTime(name, o.time, o.unit(), least)
	}
	return l, err
}

// choose sets *choice, and reports whether it was not something else already.
func choose[T comparable](choice *T, v T) bool {
	var none T
	was := *choice
	*choice = v
	return was == none || was == v
}

// ParseGetEx reads the option of GETEX key [EX s | PX ms | EXAT s | PXAT ms | PERSIST].
func ParseGetEx(args [][]byte) (o ExpiryOption, err error) {
	for words, ok := args[2:], true; len(words) > 0; {
		words, ok = o.cut(words)
		if !ok || o.Expiry == KeepTTL {
			return o, ErrSyntax
		}
	}
	return o, nil
}

// An Expire is one of EXPIRE, PEXPIRE, EXPIREAT and PEXPIREAT.
type Expire struct {
	Lifetime
	NX, XX, GT, LT bool
}

// ParseExpire reads EXPIRE key time [NX | XX | GT | LT], or one of its like.
func ParseExpire(args [][]byte) (e Expire, err error) {
	for _, word := range args[3:] {
		switch {
		case Is(word, "nx"):
			e.NX = true
		case Is(word, "xx"):
			e.XX = true
		case Is(word, "gt"):
			e.GT = true
		case Is(word, "lt"):
			e.LT = true
		default:
			return e, Failf("ERR Unsupported option %.64s", word)
		}
	}
	if e.NX && (e.XX || e.GT || e.LT) {
		return e, Failure("ERR NX and XX, GT or LT options at the same time are not compatible")
	}
	if e.GT && e.LT {
		return e, Failure("ERR GT and LT options at the same time are not compatible")
	}
	o := ExpiryOption{EX, args[2]}
	switch {
	case Is(args[0], "pexpire"):
		o.Expiry = PX
	case Is(args[0], "expireat"):
		o.Expiry = EXAT
	case Is(args[0], "pexpireat"):
		o.Expiry = PXAT
	}
	e.Lifetime, err = o.atLeast(args[0], math.MinInt64/int64(o.unit()))
	return e, err
}

// expire gives the compact form of EXPIRE and PEXPIRE, which they have without options.
func expire(buf []byte, args [][]byte) (command.Write, error) {
	if len(args) > 3 {
		return nil, nil
	}
	e, err := ParseExpire(args)
	return oneEffect(buf, command.Step{Op: command.Expire, Key: args[1], N: e.Millis}), err
}
