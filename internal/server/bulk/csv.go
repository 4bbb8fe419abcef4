package bulk

import (
	"bufio"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
)

// names are the columns, or the members of an object, that a load reads.
var names = []string{"key", "value", "type", "ttl"}

// aboutExpiry matches a name that cannot be left out: its holds would last for ever.
var aboutExpiry = regexp.MustCompile(`(^|[^a-z])p?ttl|expir`)

// leaveOut is for a column or a member that is not among the names.
func leaveOut(name string, note func(string)) error {
	if aboutExpiry.MatchString(name) {
		return fmt.Errorf("%q is not read; name it ttl, and give times such as 90s or 10m", name)
	}
	note(fmt.Sprintf("%q is left out", name))
	return nil
}

func newCSV(text io.Reader, separator rune) *csv.Reader {
	r := csv.NewReader(text)
	r.Comma, r.FieldsPerRecord, r.TrimLeadingSpace = separator, -1, separator != '\t'
	return r
}

func trimmed(cells []string) []string {
	for i := range cells {
		cells[i] = strings.TrimSpace(cells[i])
	}
	return cells
}

// A header is the line that names the columns. It also shows the separator.
type header struct {
	line      int
	separator rune
	columns   []string
}

// readHeader passes over the lines of a title.
func readHeader(text *bufio.Reader, note func(string)) (header, error) {
	const longestTitle = 20
	for line := 1; line <= longestTitle; line++ {
		content, _ := text.ReadSlice('\n')
		for _, separator := range ",;\t|" {
			cells, _ := newCSV(strings.NewReader(strings.ToLower(string(content))), separator).Read()
			if slices.Contains(trimmed(cells), "key") && slices.Contains(cells, "value") {
				return header{line, separator, cells}, nil
			}
		}
		if title := strings.Trim(string(content), ",;|\t\r\n "); title != "" {
			note(fmt.Sprintf("line %d is above the header, and is left out: %.60q", line, title))
		}
	}
	return header{}, errors.New(`it begins with neither a header that has the columns key and value, nor an object such as {"key": "a", "value": "b"}`)
}

func readCSV(text *bufio.Reader, note func(string), visit func(*record) bool) error {
	h, err := readHeader(text, note)
	if err != nil {
		return err
	}
	for i, name := range h.columns {
		switch {
		case name == "":
		case !slices.Contains(names, name):
			err = cmp.Or(err, leaveOut(name, note))
		case slices.Index(h.columns, name) < i:
			err = fmt.Errorf("two columns are named %s", name)
		}
	}
	if err != nil {
		return onLine(h.line, err)
	}
	for rows := newCSV(text, h.separator); ; {
		cells, err := rows.Read()
		if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			return onLine(h.line+bad.StartLine, fmt.Errorf(`%w; put a cell that has a " in quotes, and write that " twice`, bad.Err))
		} else if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		line, _ := rows.FieldPos(0)
		r, err := h.record(trimmed(cells))
		if err != nil {
			return onLine(h.line+line, err)
		}
		if r == nil {
			continue
		}
		r.line = h.line + line
		if !visit(r) {
			return nil
		}
	}
}

// record returns nil for an empty row, and for the header of a file that was appended.
func (h header) record(cells []string) (_ *record, err error) {
	cell := func(name string) string {
		if i := slices.Index(h.columns, name); i >= 0 && i < len(cells) {
			return cells[i]
		}
		return ""
	}
	for i, content := range cells {
		switch {
		case !utf8.ValidString(content):
			return nil, errEncoding
		case content != "" && (i >= len(h.columns) || i > 0 && h.columns[i] == ""):
			return nil, fmt.Errorf("%.60q is in a column without a name; put a cell that has a %q in quotes", content, h.separator)
		}
	}
	r, value := &record{key: cell("key")}, cell("value")
	isHeader := strings.EqualFold(strings.TrimPrefix(r.key, "\ufeff"), "key") && strings.EqualFold(value, "value")
	switch kind := strings.ToLower(cell("type")); {
	case isHeader || strings.Join(cells, "") == "":
		return nil, nil
	case value == "":
		return nil, fmt.Errorf("%.60q has no value; remove the row, or use JSON lines for an empty string", cmp.Or(r.key, cells[0]))
	case kind == "" || kind == "string":
		r.steps = []step{{"SET", []string{value}}}
	case kind == "pool":
		r.steps, err = poolSteps(value, "0")
	default:
		err = fmt.Errorf("the type is %q; CSV has string and pool, and JSON lines have the others", kind)
	}
	return r, cmp.Or(err, r.setTTL(cell("ttl")))
}
