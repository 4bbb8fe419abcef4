package bulk

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

var jsonOnlyNames = []string{"base64", "restores", "origin", "lines"}

func readJSON(text *bufio.Reader, note func(string), visit func(*record) bool) error {
	leftOut := map[string]bool{}
	for line := 1; ; line++ {
		content, end := text.ReadBytes('\n')
		if end != nil && end != io.EOF {
			return end
		}
		if content = bytes.TrimSpace(bytes.TrimPrefix(content, []byte("\ufeff"))); len(content) > 0 {
			o, err := parseObject(content)
			for name := range o.members {
				if !slices.Contains(jsonOnlyNames, name) && !slices.Contains(names, name) && !leftOut[name] {
					leftOut[name], err = true, cmp.Or(err, leaveOut(name, note))
				}
			}
			r := o.record()
			if err := cmp.Or(err, o.err); err != nil {
				return onLine(line, err)
			}
			r.line = line
			if !visit(r) {
				return nil
			}
		}
		if end != nil {
			return nil
		}
	}
}

// An object is one line. It keeps the first error.
type object struct {
	members map[string]any
	err     error
}

func parseObject(line []byte) (*object, error) {
	o := &object{members: map[string]any{}}
	if !utf8.Valid(line) {
		return o, errEncoding
	}
	var members map[string]any
	decoder := json.NewDecoder(bytes.NewReader(line))
	decoder.UseNumber()
	err := decoder.Decode(&members)
	if err == nil && decoder.InputOffset() < int64(len(line)) {
		err = errors.New("there is more after the object")
	}
	if err != nil {
		return o, fmt.Errorf("it is not one whole JSON object (%w); 'jq -c .' puts each on one line, and 'jq -c .[]' those of an array", err)
	}
	for name, v := range members {
		o.members[strings.ToLower(name)] = v
	}
	if len(o.members) < len(members) {
		return o, errors.New("two members have the same name")
	}
	return o, nil
}

func (o *object) fail(format string, args ...any) { o.err = cmp.Or(o.err, fmt.Errorf(format, args...)) }

// word returns a string, or a number as it is written.
func (o *object) word(what string, v any) string {
	switch v := v.(type) {
	case string:
		return v
	case json.Number:
		return v.String()
	case nil:
		o.fail("%s is missing or null", what)
	default:
		o.fail("%s is neither a string nor a number; put it in quotes, or give the key its type", what)
	}
	return ""
}

// data is word for what may be in base64.
func (o *object) data(what string, v any) string {
	text := o.word(what, v)
	if o.members["base64"] != true {
		return text
	}
	decoded, err := base64.StdEncoding.DecodeString(text)
	if err != nil {
		o.fail("%s is not base64", what)
	}
	return string(decoded)
}

func (o *object) optional(name string) string {
	if o.members[name] == nil {
		return ""
	}
	return strings.TrimSpace(o.word("the "+name, o.members[name]))
}

func (o *object) elements(v any) []any {
	array, ok := v.([]any)
	if !ok {
		o.fail("the value of a %s must be an array", o.optional("type"))
	}
	return array
}

// eachPair goes in the order of the names, so that a file always has the same sum.
func (o *object) eachPair(v any, visit func(name string, v any)) {
	pairs, ok := v.(map[string]any)
	if !ok {
		o.fail("the value of a %s must be an object", o.optional("type"))
	}
	for _, name := range slices.Sorted(maps.Keys(pairs)) {
		visit(o.data("a name", name), pairs[name])
	}
}

// streamSteps are the commands that a stream's value may have.
var streamSteps = []string{"XADD", "XDEL", "XTRIM", "XSETID", "XCLAIM", "XGROUP CREATE", "XGROUP DESTROY", "XGROUP CREATECONSUMER"}

func (o *object) record() *record {
	r, v := &record{key: o.data("the key", o.members["key"])}, o.members["value"]
	add := func(name string, args ...string) { r.steps = append(r.steps, step{name, args}) }
	if flag := o.members["base64"]; flag != nil && flag != true && flag != false {
		o.fail("base64 must be true or false")
	}
	switch kind := strings.ToLower(o.optional("type")); kind {
	case "", "string":
		add("SET", o.data("the value", v))
	case "hash":
		o.eachPair(v, func(field string, v any) { add("HSET", field, o.data("a field's value", v)) })
	case "set":
		for _, member := range o.elements(v) {
			add("SADD", o.data("a member", member))
		}
	case "list":
		for _, element := range o.elements(v) {
			add("RPUSH", o.data("an element", element))
		}
	case "zset":
		o.eachPair(v, func(member string, score any) { add("ZADD", o.score(score), member) })
	case "pool":
		r.steps = o.pool(v)
	case "stream":
		for _, words := range o.elements(v) {
			r.steps = append(r.steps, o.streamStep(o.elements(words)))
		}
	default:
		o.fail("the type is %q; give string, pool, hash, list, set, zset or stream", kind)
	}
	if v := o.members["restores"]; v != nil {
		patterns, ok := v.([]any)
		if !ok {
			o.fail("restores must be an array of tags")
		}
		for _, pattern := range patterns {
			r.tags = append(r.tags, o.word("a tag", pattern))
		}
		r.lines, _ = strconv.Atoi(o.optional("lines")) // without a number, the file counts as cut
	}
	if r.tags != nil && strings.EqualFold(o.optional("type"), "pool") { // only an undo sees to it that the carts agree with the pool
		r.steps = append(r.steps, o.origin())
	}
	o.err = cmp.Or(o.err, r.setTTL(o.optional("ttl")))
	return r
}

func (o *object) score(v any) string {
	text := o.word("a score", v)
	score, err := strconv.ParseFloat(text, 64)
	if err != nil || math.IsNaN(score) {
		o.fail("the score %q is no number", text)
	}
	return strconv.FormatFloat(score, 'g', -1, 64)
}

func (o *object) pool(v any) []step {
	limit, sold := v, any("0")
	if counts, ok := v.(map[string]any); ok {
		limit, sold = counts["limit"], counts["sold"]
		if len(counts) != 2 {
			o.fail(`a pool's value is its limit, or an object such as {"limit": 500, "sold": 20}`)
		}
	}
	steps, err := poolSteps(o.word("the limit", limit), o.word("sold", sold))
	o.err = cmp.Or(o.err, err)
	return steps
}

// origin makes a pool the one that its carts name.
func (o *object) origin() step {
	origin, err := strconv.ParseUint(cmp.Or(o.optional("origin"), "0"), 10, 63)
	if err != nil {
		o.fail("the origin is no whole number; leave it as 'restore --tag' has written it")
	}
	return step{"POOLORIGIN", []string{strconv.FormatUint(origin, 10)}}
}

func (o *object) streamStep(words []any) (s step) {
	for i, word := range words {
		if i == 0 {
			s.name = strings.ToUpper(o.word("a command", word))
		} else {
			s.args = append(s.args, o.data("an argument", word))
		}
	}
	if !slices.Contains(streamSteps, s.name) {
		o.fail(`a stream's value is commands without their key, such as ["XADD", "*", "seat", "A1"], and %q is not one of %s`, s.name, strings.Join(streamSteps, ", "))
	}
	return s
}
