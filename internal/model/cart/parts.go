package cart

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/effect"
)

// An Item is a seat, or some units of a pool.
type Item struct {
	Key   string
	Units string // Seat, or a number above 0
}

// Seat is the Units of a seat.
const Seat = "seat"

// Count returns the number of a pool's units. No hold has as many as one that is out of range gives.
func (it Item) Count() int64 {
	n, err := strconv.ParseInt(it.Units, 10, 64)
	if err != nil {
		return -1
	}
	return n
}

func (it Item) valid() bool {
	number := it.Units != "" && it.Units[0] != '0' && strings.Trim(it.Units, "0123456789") == ""
	return validKey(it.Key) && (it.Units == Seat || number)
}

func validKey(key string) bool {
	_, tagged := cluster.Tag([]byte(key))
	return tagged && len(key) <= MaxKey && !effect.Reserved([]byte(key))
}

// A Part is a cart's items of one tag.
type Part struct {
	Tag   string // with its braces
	Items []Item
}

// Describe returns the parts of a cart with these items, as a record has them: [[tag, [[key, units]…]]…], sorted by key.
// It reports false if they make no valid cart. It sorts items.
func Describe(items []Item) (parts string, ok bool) {
	if len(items) == 0 || len(items) > MaxItems {
		return "", false
	}
	slices.SortFunc(items, func(a, b Item) int { return cmp.Compare(a.Key, b.Key) })
	var list []Part
	for i, it := range items {
		if !it.valid() || i > 0 && it.Key == items[i-1].Key {
			return "", false
		}
		inner, _ := cluster.Tag([]byte(it.Key))
		tag := "{" + string(inner) + "}"
		at := slices.IndexFunc(list, func(p Part) bool { return p.Tag == tag })
		if at < 0 {
			at, list = len(list), append(list, Part{Tag: tag})
		}
		list[at].Items = append(list[at].Items, it)
	}
	parts = encode(list)
	return parts, len(parts) <= MaxParts
}

func encode(parts []Part) string {
	b := append(make([]byte, 0, 256), '[')
	for _, p := range parts {
		b = append(appendQuoted(append(b, '['), p.Tag), ",["...)
		for _, it := range p.Items {
			b = append(appendQuoted(append(b, '['), it.Key), ',')
			b = append(appendQuoted(b, it.Units), "],"...)
		}
		b = append(b[:len(b)-1], "]],"...)
	}
	return string(append(b[:len(b)-1], ']'))
}

// A key is any bytes, which encoding/json would damage. And an old gateway compares the text with that of Lua's cjson, whose escapes these are.
const escaped, escapeLetters = "\"\\/\b\f\n\r\t", `"\/bfnrt`

func appendQuoted(dst []byte, s string) []byte {
	dst = append(dst, '"')
	for _, b := range []byte(s) {
		if i := strings.IndexByte(escaped, b); i >= 0 {
			dst = append(dst, '\\', escapeLetters[i])
		} else if b < ' ' || b == 0x7f {
			dst = append(dst, fmt.Sprintf(`\u%04x`, b)...)
		} else {
			dst = append(dst, b)
		}
	}
	return append(dst, '"')
}

// cutQuoted undoes appendQuoted for text that follows an opening quote.
func cutQuoted(text string) (s, rest string) {
	if end := strings.IndexAny(text, `"\`); end >= 0 && text[end] == '"' {
		return text[:end], text[end+1:]
	}
	var b []byte
	for len(text) > 0 && text[0] != '"' {
		next, size := text[0], 1
		if strings.HasPrefix(text, `\u`) && len(text) >= 6 {
			n, _ := strconv.ParseUint(text[2:6], 16, 8)
			next, size = byte(n), 6
		} else if next == '\\' && len(text) >= 2 {
			next, size = escaped[max(strings.IndexByte(escapeLetters, text[1]), 0)], 2
		}
		b, text = append(b, next), text[size:]
	}
	return string(b), strings.TrimPrefix(text, `"`)
}

// Parse undoes [Describe]. A seller can store anything under a record's key, so it takes any text, and returns nil if that has no parts within the limits.
func Parse(text string) (parts []Part) {
	if len(text) > MaxParts {
		return nil
	}
	var item []string
	for depth := 0; len(text) > 0; {
		b := text[0]
		text = text[1:]
		switch b {
		case '[':
			depth, item = depth+1, item[:0]
		case ']':
			depth--
		case '"':
			var word string
			word, text = cutQuoted(text)
			item = append(item, word)
			if len(item) == 1 && !validKey(word) || len(item) > 2 || depth == 2 && len(item) > 1 {
				return nil
			}
			if depth == 2 {
				parts = append(parts, Part{Tag: word})
			} else if len(parts) > 0 && len(item) == 2 {
				p := &parts[len(parts)-1]
				if cluster.Slot([]byte(item[0])) != cluster.Slot([]byte(p.Tag)) {
					return nil
				}
				p.Items = append(p.Items, Item{item[0], word})
			}
		}
	}
	if len(parts) > MaxItems {
		return nil
	}
	return parts
}

// Items returns those of all the parts.
func Items(parts []Part) (items []Item) {
	for _, p := range parts {
		items = append(items, p.Items...)
	}
	return items
}
