package resp

import (
	"slices"
	"strconv"
	"strings"
)

// AppendSimple appends a simple string, which must not hold CR or LF.
func AppendSimple(dst []byte, s string) []byte {
	return append(append(append(dst, '+'), s...), '\r', '\n')
}

// AppendError appends an error, whose first word is its code. The text may
// quote a client, so line breaks in it become spaces.
func AppendError(dst []byte, text string) []byte {
	text = strings.ReplaceAll(strings.ReplaceAll(text, "\r", " "), "\n", " ")
	return append(append(append(dst, '-'), text...), '\r', '\n')
}

// AppendInt appends an integer.
func AppendInt(dst []byte, n int64) []byte { return appendLine(dst, ':', n) }

// AppendBulk appends a bulk string.
func AppendBulk[T string | []byte](dst []byte, s T) []byte {
	return append(append(appendLine(dst, '$', int64(len(s))), s...), '\r', '\n')
}

// AppendBulks appends an array of bulk strings, which is also the form of a command.
func AppendBulks[T string | []byte](dst []byte, words []T) []byte {
	dst = AppendArray(dst, len(words))
	for _, word := range words {
		dst = AppendBulk(dst, word)
	}
	return dst
}

// AppendArray starts an array of n elements, which the caller appends. A
// command is an array of bulk strings.
func AppendArray(dst []byte, n int) []byte { return appendLine(dst, '*', int64(n)) }

// AppendPush starts a message of n elements that answers no command. It exists
// in RESP3 only.
func AppendPush(dst []byte, n int) []byte { return appendLine(dst, '>', int64(n)) }

// A Version is a version of the protocol. Its methods append the types that
// the versions write differently.
type Version uint8

// A connection speaks V2 until it asks for V3 with HELLO.
const (
	V2 Version = 2
	V3 Version = 3
)

// AppendNull appends the absence of a value.
func (v Version) AppendNull(dst []byte) []byte {
	if v == V3 {
		return append(dst, "_\r\n"...)
	}
	return append(dst, "$-1\r\n"...)
}

// AppendNullArray appends the absence of an array.
func (v Version) AppendNullArray(dst []byte) []byte {
	if v == V3 {
		return v.AppendNull(dst)
	}
	return append(dst, "*-1\r\n"...)
}

// AppendMap starts a map of n keys, each followed by its value.
func (v Version) AppendMap(dst []byte, n int) []byte {
	if v == V3 {
		return appendLine(dst, '%', int64(n))
	}
	return AppendArray(dst, 2*n)
}

// AppendSet starts a set of n elements.
func (v Version) AppendSet(dst []byte, n int) []byte {
	if v == V3 {
		return appendLine(dst, '~', int64(n))
	}
	return AppendArray(dst, n)
}

// AppendDouble appends a number that is given as text.
func (v Version) AppendDouble(dst, text []byte) []byte {
	if v == V3 {
		return append(append(append(dst, ','), text...), '\r', '\n')
	}
	return AppendBulk(dst, text)
}

// AppendText appends plain text that is meant to be shown as it is.
func (v Version) AppendText(dst []byte, text string) []byte {
	if v == V3 {
		const format = "txt:"
		dst = append(appendLine(dst, '=', int64(len(format)+len(text))), format...)
		return append(append(dst, text...), '\r', '\n')
	}
	return AppendBulk(dst, text)
}

func appendLine(dst []byte, kind byte, n int64) []byte {
	switch u := uint64(n); {
	case u < 10:
		return append(dst, kind, '0'+byte(u), '\r', '\n')
	case u < 100:
		return append(dst, kind, '0'+byte(u/10), '0'+byte(u%10), '\r', '\n')
	case u < 1000:
		return append(dst, kind, '0'+byte(u/100), '0'+byte(u/10%10), '0'+byte(u%10), '\r', '\n')
	case n > 0:
		start := len(dst) + 1
		for dst = append(dst, kind); u > 0; u /= 10 {
			dst = append(dst, '0'+byte(u%10))
		}
		slices.Reverse(dst[start:]) // strconv would copy the digits, and wait for all earlier stores to do so
		return append(dst, '\r', '\n')
	}
	return append(strconv.AppendInt(append(dst, kind), n, 10), '\r', '\n')
}
