package syntax

import (
	"encoding/binary"

	"github.com/tallyhoe/verdict/internal/model/command"
)

const (
	errReserveSyntax Failure = "ERR syntax error; the form is RESERVE pool token n PX ms [LIMIT max]"
	errTokenTooLarge Failure = "ERR token too large: the limit is 1000 bytes"
)

// RESERVE pool token n PX ms [LIMIT max]
func reserve(buf []byte, args [][]byte) (command.Write, error) {
	step, rest, err := cutReserve(args[0], args[1:])
	if err == nil && len(rest) > 0 {
		err = errReserveSyntax
	}
	return command.NewTxn(buf, command.ReplyFlag).With(step), err
}

// cutReserve takes the arguments of a RESERVE off the front of words, for the named command.
func cutReserve(name []byte, words [][]byte) (s command.Step, rest [][]byte, err error) {
	if len(words) < 5 || !Is(words[3], "px") {
		return s, nil, errReserveSyntax
	}
	s, rest = command.Step{Op: command.Reserve, Key: words[0]}, words[5:]
	r := command.Reservation{Token: words[1], Limit: command.NoLimit}
	if len(r.Token) > command.MaxToken {
		return s, nil, errTokenTooLarge
	}
	s.N, err = ParseInt(words[2])
	if err != nil || s.N < 1 {
		return s, nil, Failure("ERR the number of units must be a positive integer")
	}
	r.TTL, err = parseTime(name, words[4], Milliseconds, 1)
	if err != nil {
		return s, nil, err
	}
	if len(rest) >= 2 && Is(rest[0], "limit") {
		r.Limit, err = parseUnits(rest[1])
		rest = rest[2:]
	}
	s.Value = r.Append(make([]byte, 0, 2*binary.MaxVarintLen64+len(r.Token)))
	return s, rest, err
}

// CLAIM pool token, UNRESERVE pool token
func endHold(op command.Op) func([]byte, [][]byte) (command.Write, error) {
	return func(buf []byte, args [][]byte) (command.Write, error) {
		step, err := holdStep(op, args[1], args[2])
		return oneEffect(buf, step), err
	}
}

func holdStep(op command.Op, pool, token []byte) (s command.Step, err error) {
	if len(token) > command.MaxToken {
		return s, errTokenTooLarge
	}
	return command.Step{Op: op, Key: pool, Value: token}, nil
}

// ParseUnits returns the number in REFUND, POOLLIMIT or POOLORIGIN.
func ParseUnits(args [][]byte) (int64, error) { return parseUnits(args[2]) }

func checkOrigin(args [][]byte) error {
	switch len(args) {
	case 2:
		return nil
	case 3:
		return checkBy(ParseUnits)(args)
	}
	return ErrSyntax
}

func parseUnits(word []byte) (int64, error) {
	n, err := ParseInt(word)
	if err != nil || n < 0 {
		return 0, Failure("ERR a number of units must be an integer, and not negative")
	}
	return n, nil
}
