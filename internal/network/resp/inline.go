package resp

import (
	"bytes"
	"encoding/hex"
	"strings"
)

// maxInline bounds a command that is written as a line.
const maxInline = 64 << 10

const blanks = " \t\r"

// inline reads a line of words. It removes quotes and escapes in place.
//
// A web page can make a browser speak TLS, STUN or HTTP to a port on loopback, with text that
// the page has chosen. So the first line of each of those must end the connection.
func (p *Parser) inline(args [][]byte, buf []byte) ([][]byte, int, error) {
	if first := buf[0]; first < ' ' && first != '\n' && !isBlank(first) {
		return args, 0, ProtocolError("a command cannot start with a control character; this port does not speak TLS")
	}
	end := bytes.IndexByte(buf[:min(len(buf), maxInline)], '\n')
	if end < 0 && len(buf) >= maxInline {
		return args, 0, ProtocolError("an inline command is limited to 64 KiB; send an array of bulk strings")
	}
	if end < 0 {
		return args, 0, nil
	}
	if err := foreign(buf[:end]); err != nil {
		return args, 0, err
	}
	total := 0
	for line := bytes.TrimLeft(buf[:end], blanks); len(line) > 0; {
		word, rest, ok := cutWord(line)
		if !ok {
			return args, 0, ProtocolError("unbalanced quotes in an inline command")
		}
		total += len(word)
		if total > p.MaxBytes || len(args) == p.MaxArgs {
			return args, end + 1, ErrTooLarge
		}
		args, line = append(args, word), bytes.TrimLeft(rest, blanks)
	}
	return args, end + 1, nil
}

// foreign returns an error for a line of another protocol. In HTTP a page can choose the
// method, and so the command. The messages of STUN have a zero byte in their first line.
func foreign(line []byte) error {
	line = bytes.TrimRight(line, blanks)
	if bytes.HasSuffix(line, []byte(" HTTP/1.1")) || bytes.HasSuffix(line, []byte(" HTTP/1.0")) {
		return ProtocolError("this port does not speak HTTP; that is on the node's --admin port")
	}
	if bytes.IndexByte(line, 0) >= 0 {
		return ProtocolError(`an inline command cannot hold a zero byte; write it as "\x00"`)
	}
	return nil
}

// cutWord takes the first word off line. A quoted part must end its word.
func cutWord(line []byte) (word, rest []byte, ok bool) {
	i := bytes.IndexAny(line, blanks+`"'`)
	if i < 0 {
		return line, nil, true
	}
	if isBlank(line[i]) {
		return line[:i], line[i:], true
	}
	quote := line[i]
	for word, rest = line[:i], line[i+1:]; len(rest) > 0; {
		if rest[0] == quote {
			return word, rest[1:], len(rest) == 1 || isBlank(rest[1])
		}
		b, n := unescape(rest, quote)
		word, rest = append(word, b), rest[n:]
	}
	return nil, nil, false
}

func isBlank(b byte) bool { return strings.IndexByte(blanks, b) >= 0 }

// unescape returns the byte that the first n bytes of quoted text stand for.
// Between single quotes, only \' is an escape.
func unescape(text []byte, quote byte) (b byte, n int) {
	if text[0] != '\\' || len(text) == 1 || quote == '\'' && text[1] != quote {
		return text[0], 1
	}
	if len(text) >= 4 && text[1] == 'x' {
		var decoded [1]byte
		if _, err := hex.Decode(decoded[:], text[2:4]); err == nil {
			return decoded[0], 4
		}
	}
	if i := strings.IndexByte("nrtba", text[1]); i >= 0 {
		return "\n\r\t\b\a"[i], 2
	}
	return text[1], 2
}
