package load

import (
	"bufio"
	"errors"
	"io"
	"strconv"
	"strings"

	"github.com/tallyhoe/verdict/audit/record"
)

var errNotRESP = errors.New("the reply is not RESP")

// A reply is one value of RESP2 or RESP3. Its kind is its first byte, and '_' for every null.
type reply struct {
	kind  byte
	text  string
	items []reply
}

func appendCommand(b []byte, words []string) []byte {
	b = append(strconv.AppendInt(append(b, '*'), int64(len(words)), 10), "\r\n"...)
	for _, word := range words {
		word = expand(word)
		b = append(strconv.AppendInt(append(b, '$'), int64(len(word)), 10), "\r\n"...)
		b = append(append(b, word...), "\r\n"...)
	}
	return b
}

func readReply(in *bufio.Reader) (reply, error) {
	line, err := in.ReadString('\n')
	if err != nil {
		return reply{}, err
	}
	r := reply{kind: line[0], text: strings.TrimSuffix(line[1:], "\r\n")}
	if strings.IndexByte("+-:_", r.kind) >= 0 {
		return r, nil
	}
	n, err := strconv.Atoi(r.text)
	switch {
	case err != nil || strings.IndexByte("$*%>", r.kind) < 0:
		return r, errNotRESP
	case n < 0:
		return reply{kind: '_'}, nil
	case r.kind == '$':
		body := make([]byte, n+2)
		_, err = io.ReadFull(in, body)
		return reply{kind: '$', text: shorten(body[:n])}, err
	case r.kind == '%':
		n *= 2
	}
	r.items = make([]reply, n)
	for i := 0; i < n && err == nil; i++ {
		r.items[i], err = readReply(in)
	}
	return r, err
}

// String returns the reply in the form of record.Call.Result.
func (r reply) String() string {
	switch r.kind {
	case '_':
		return "nil"
	case ':':
		return ":" + r.text
	case '-':
		code, _, _ := strings.Cut(r.text, " ")
		return "-" + code
	case '*':
		texts := make([]string, len(r.items))
		for i, item := range r.items {
			texts[i] = item.String()
		}
		return "[" + strings.Join(texts, " ") + "]"
	}
	return r.text
}

func (r reply) number() uint64 {
	n, _ := strconv.ParseUint(r.text, 10, 64)
	return n
}

// encode returns the commands that make up a call. The reply to the last is the call's answer.
func encode(c *record.Call) [][]string {
	term := strconv.FormatUint(c.Term, 10)
	var prefix []string
	switch c.Form {
	case record.Fate:
		return [][]string{{"FATE", c.Key, "TERM", term, c.ID}}
	case record.Cancel:
		return [][]string{{"CANCEL", c.Key, c.ID}}
	case record.Req, record.Reuse:
		prefix = []string{"REQ", c.ID}
	case record.FailFast:
		prefix = []string{"REQ", c.ID, "FAILFAST"}
		if c.Term != 0 {
			prefix = append(prefix, "TERM", term)
		}
	}
	if !c.Multi {
		return [][]string{append(prefix, c.Commands[0]...)}
	}
	queued := append([][]string{{"MULTI"}}, c.Commands...)
	switch c.Form {
	case record.Discard:
		return append(queued, []string{"DISCARD"})
	case record.Abort:
		queued = append(queued, []string{"NOSUCHCOMMAND"})
	}
	return append(queued, append(prefix, "EXEC"))
}

// decode records r as the call's answer.
func decode(c *record.Call, r reply) {
	if c.Form == record.Fate && len(r.items) == 1 {
		r = r.items[0]
	}
	is := func(status string, length int) bool { return len(r.items) == length && r.items[0].text == status }
	switch {
	case r.kind == '-':
		c.Status, c.Detail, c.Result = record.Error, r.String()[1:], r.text
	case c.ID == "":
		c.Status, c.Result = record.Replied, r.String()
	case is(record.Committed, 6):
		c.Status, c.Result = record.Committed, r.items[5].String()
		c.Position = record.Position{Group: r.items[1].number(), Term: r.items[2].number(), Index: r.items[3].number(), Offset: r.items[4].number()}
	case is(record.NotApplied, 3), is(record.Unknown, 2):
		c.Status, c.Detail = r.items[0].text, r.items[1].text
	case is(record.Open, 1):
		c.Status = record.Open
	default:
		c.Status, c.Result = record.Malformed, r.String()
	}
}
