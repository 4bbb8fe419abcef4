// Package resp reads and writes the Redis serialization protocol, versions 2
// and 3. It does no I/O: parsers look at a buffer and point into it, and
// writers append to one.
//
// A command is an array of bulk strings or, for people at a terminal, a line
// of words:
//
//	*2\r\n $3\r\n GET\r\n $4\r\n seat\r\n
//	GET seat\r\n
package resp

import (
	"bytes"
	"errors"
)

// A ProtocolError says how the input breaks the protocol. There is no telling
// where the next command starts, so the connection is of no further use.
type ProtocolError string

func (e ProtocolError) Error() string { return "protocol error: " + string(e) }

// ErrTooLarge is returned for a command that is well formed but over a
// [Parser]'s limits. The commands after it can still be read.
var ErrTooLarge = errors.New("command too large")

// maxLength is the largest length or count taken for anything but garbage.
const maxLength = 512 << 20

// A Parser splits one connection's input into commands.
//
// Invariants:
//  1. It never waits for more input than a command within its limits takes, so
//     a length that a client merely claims costs no memory.
//  2. What it finds does not depend on how the input is cut into pieces.
type Parser struct {
	MaxArgs  int // in one command
	MaxBytes int // in one command's arguments together

	need      int  // the command at the front has at least this many bytes,
	later     int  // and after those, this many more arguments
	skipArgs  int  // what is still to come of a command that was too large:
	skipBytes int  // so many whole arguments, after so many bytes
	skipLine  bool // or the rest of a line
}

// Next appends to args[:0] the arguments of the command at the front of buf,
// which they point into. The caller drops n bytes from the front of buf, also
// after [ErrTooLarge], which comes with the arguments that were within the limits.
// If n is 0, more input is needed; otherwise, no arguments mean that there was nothing to execute.
func (p *Parser) Next(args [][]byte, buf []byte) (_ [][]byte, n int, err error) {
	args = args[:0]
	if len(buf) == 0 || len(buf) < p.need {
		return args, 0, nil
	}
	p.need, p.later = 0, 0
	switch {
	case p.skipLine:
		n = bytes.IndexByte(buf, '\n') + 1
		p.skipLine = n == 0
		if p.skipLine {
			n = len(buf)
		}
	case p.skipArgs > 0 || p.skipBytes > 0:
		n, err = p.skip(buf)
	case buf[0] == '*':
		args, n, err = p.array(args, buf)
	default:
		args, n, err = p.inline(args, buf)
	}
	if n == 0 {
		args = args[:0]
	}
	return args, n, err
}

func (p *Parser) array(args [][]byte, buf []byte) ([][]byte, int, error) {
	count, at, err := header(buf, '*')
	if at == 0 {
		return args, 0, err
	}
	for total := 0; count > 0; count-- {
		if len(args) > 0 && len(args)+count > p.MaxArgs { // only now, so that the caller learns the command's name
			p.skipArgs = count
			return args, at, ErrTooLarge
		}
		size, n, err := header(buf[at:], '$')
		if n == 0 {
			p.later = count
			return args, 0, err
		}
		at += n
		total += size
		if total > p.MaxBytes {
			p.skipArgs, p.skipBytes = count-1, size+2
			return args, at, ErrTooLarge
		}
		end := at + size
		if end+2 > len(buf) {
			p.need, p.later = end+2, count-1
			return args, 0, nil
		}
		if buf[end] != '\r' || buf[end+1] != '\n' {
			return args, 0, ProtocolError("a bulk string is longer than its length says")
		}
		args, at = append(args, buf[at:end:end]), end+2
	}
	return args, at, nil
}

// Longest returns how long the command in buf may become, for which [Parser.Next] has just
// asked for more input, if each argument that has not begun takes at most perArg bytes.
// Of an inline command it knows only what has come.
func (p *Parser) Longest(buf []byte, perArg int) int { return max(p.need, len(buf)) + p.later*perArg }

// Abandon gives up the command in buf, for which [Parser.Next] has just asked for more input. It returns
// the arguments that are complete, and the rest is passed over as if the command were too large.
// buf must be longer than the line that counts the arguments.
func (p *Parser) Abandon(args [][]byte, buf []byte) (_ [][]byte, n int) {
	args, p.need = args[:0], 0
	if buf[0] != '*' {
		p.skipLine = true
		for word, rest, ok := cutWord(bytes.TrimLeft(buf, blanks)); ok && len(rest) > 0; {
			args = append(args, word)
			word, rest, ok = cutWord(bytes.TrimLeft(rest, blanks))
		}
		return args, len(buf)
	}
	p.skipArgs, n, _ = header(buf, '*')
	for p.skipArgs > 0 {
		size, length, _ := header(buf[n:], '$')
		end := n + length + size
		if length == 0 || end+2 > len(buf) {
			break
		}
		args, n = append(args, buf[n+length:end:end]), end+2
		p.skipArgs--
	}
	return args, n
}

// skip passes over the next piece of a command that was too large.
func (p *Parser) skip(buf []byte) (int, error) {
	if p.skipBytes > 0 {
		n := min(p.skipBytes, len(buf))
		p.skipBytes -= n
		return n, nil
	}
	size, n, err := header(buf, '$')
	if n > 0 {
		p.skipArgs, p.skipBytes = p.skipArgs-1, size+2
	}
	return n, err
}

// header reads a line such as "$12\r\n". Its size n is 0 if it is incomplete or wrong.
func header(buf []byte, kind byte) (length, n int, err error) {
	const maxDigits = 9
	if len(buf) > 0 && buf[0] != kind {
		return 0, 0, ProtocolError("a command's arguments must be bulk strings, which start with '$'")
	}
	for i := 1; i < len(buf); i++ {
		switch digit := buf[i] - '0'; {
		case digit <= 9 && i <= maxDigits:
			length = length*10 + int(digit)
		case buf[i] != '\r' || i == 1 || length > maxLength:
			return 0, 0, errLength
		case i+1 == len(buf):
			return 0, 0, nil
		case buf[i+1] != '\n':
			return 0, 0, errLength
		default:
			return length, i + 2, nil
		}
	}
	return 0, 0, nil
}

const errLength = ProtocolError("a length must be a number from 0 to 536870912, followed by CRLF")
