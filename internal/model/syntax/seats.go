package syntax

import (
	"bytes"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
)

// seatCommands have the numbers from 230 to 239. Their one key is a prefix, whose tag is that of all their seats.
var seatCommands = since(cluster.CollectionLevel, []*Command{
	{Name: "seatmap", Number: 230, Arity: -3, Keys: OneKey, Reads: true, Check: checkSeatRead},
	{Name: "seatsleft", Number: 231, Arity: -3, Keys: OneKey, Reads: true, Check: checkSeatRead},
	{Name: "holdbest", Number: 232, Arity: -7, Keys: OneKey, Check: checkHoldBest},
})

const (
	maxSeats      = 16_384 // of one command
	maxSeatDigits = 9
)

// A Row is adjacent seats, written as in A:1-24. The key of each is the command's prefix, then Name, and then its number.
type Row struct {
	Name        []byte
	First, Last int
}

// Len returns the number of seats.
func (r Row) Len() int { return r.Last - r.First + 1 }

// ParseRow reads a row, and reports whether word is one.
func ParseRow(word []byte) (r Row, ok bool) {
	rest, last, ok := CutSeatNumber(word)
	if !ok || len(rest) == 0 || rest[len(rest)-1] != '-' {
		return r, false
	}
	name, first, ok := CutSeatNumber(rest[:len(rest)-1])
	return Row{name, first, last}, ok && first <= last
}

// CutSeatNumber takes all digits off the end of key. It reports false unless they are a seat's number, which has no leading zero.
func CutSeatNumber(key []byte) (stem []byte, n int, ok bool) {
	end := len(key)
	for scale := 1; end > 0 && isDigit(key[end-1]); scale *= 10 {
		if len(key)-end == maxSeatDigits {
			return nil, 0, false
		}
		end--
		n += scale * int(key[end]-'0')
	}
	digits := len(key) - end
	return key[:end], n, digits == 1 || digits > 1 && key[end] != '0'
}

func isDigit(b byte) bool { return '0' <= b && b <= '9' }

// SEATMAP prefix row…, SEATSLEFT prefix row…
func checkSeatRead(args [][]byte) error { return checkRows(args[1], args[2:]) }

func checkRows(prefix []byte, rows [][]byte) error {
	if _, tagged := cluster.Tag(prefix); !tagged {
		return Failf("ERR the prefix of seats must have a whole {tag}, and %s has none", Quote(prefix))
	}
	seats := 0
	for _, word := range rows {
		r, ok := ParseRow(word)
		switch {
		case !ok:
			return Failf("ERR %s is not a row of seats; write it as A:1-24, with rising numbers and no leading zeros", Quote(word))
		case len(r.Name) == 0 && isDigit(prefix[len(prefix)-1]):
			return Failf("ERR the prefix %s ends in a digit, which would be a part of each seat's number; add a separator", Quote(prefix))
		case len(prefix)+len(r.Name)+len(word)-1-bytes.LastIndexByte(word, '-') > command.MaxKey:
			return ErrKeyTooLarge
		}
		seats += r.Len()
		if seats > maxSeats {
			return Failure("ERR too many seats: the limit for one command is 16,384")
		}
	}
	return nil
}

// A HoldBest is the words of HOLDBEST prefix token n PX ms row…
type HoldBest struct {
	Prefix, Token []byte
	Seats         int
	TTL           int64
	Rows          [][]byte
}

// ParseHoldBest reads all but the rows.
func ParseHoldBest(args [][]byte) (h HoldBest, err error) {
	n, err := ParseInt(args[3])
	switch {
	case !Is(args[4], "px"):
		return h, Failure("ERR syntax error; the form is HOLDBEST prefix token n PX ms row [row ...]")
	case err != nil || n < 1 || n > command.MaxKeys:
		return h, Failure("ERR the number of seats must be from 1 to 1024")
	case len(args[2]) > command.MaxToken:
		return h, errTokenTooLarge
	}
	h = HoldBest{Prefix: args[1], Token: args[2], Seats: int(n), Rows: args[6:]}
	h.TTL, err = parseTime(args[0], args[5], Milliseconds, 1)
	return h, err
}

func checkHoldBest(args [][]byte) error {
	h, err := ParseHoldBest(args)
	if err != nil {
		return err
	}
	return checkRows(h.Prefix, h.Rows)
}
