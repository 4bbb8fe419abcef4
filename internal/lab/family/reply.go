package family

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/tallyhoe/verdict/internal/model/value"
)

// A Reply is a tree of RESP's types. The model knows only those of RESP2, with "_" for either null.
type Reply struct {
	Kind     string  `json:"k"` // the type's first byte
	Text     string  `json:"t,omitempty"`
	Elements []Reply `json:"e,omitempty"`
}

// ReplyOf returns v as the model knows it.
func ReplyOf(v value.Value) Reply {
	switch {
	case v.Failed():
		return Reply{Kind: "-", Text: v.Message()}
	case v.Kind.IsAggregate():
		r := array()
		for e := range v.Elements() {
			r.Elements = append(r.Elements, ReplyOf(e))
		}
		return r
	case v.Kind == value.Integer:
		return integer(v.N)
	case v.Kind == value.Bytes, v.Kind == value.Double:
		return bulk(string(v.Body))
	case v.Kind == value.Status:
		return Reply{Kind: "+", Text: string(v.Body)}
	case v.Kind == value.OK:
		return okay
	}
	return null
}

// String returns r as JSON, which [ParseReply] reads. Its texts must be UTF-8.
func (r Reply) String() string {
	text, _ := json.Marshal(r)
	return string(text)
}

// ParseReply undoes [Reply.String].
func ParseReply(text string) (r Reply, err error) {
	err = json.Unmarshal([]byte(text), &r)
	return r, err
}

// Loosen drops from the reply to a command what two correct servers may differ in.
func (r *Reply) Loosen(args []string) {
	if c := Lookup(args[0]); c.Loosen != nil && r.Kind != "-" {
		c.Loosen(r, args)
	}
}

// sort sorts r's elements, so many at a time.
func (r *Reply) sort(stride int) {
	groups := slices.Collect(slices.Chunk(r.Elements, stride))
	slices.SortFunc(groups, func(a, b []Reply) int { return strings.Compare(a[0].Text, b[0].Text) })
	r.Elements = slices.Concat(groups...)
	if len(groups) == 0 {
		r.Elements = nil
	}
}

// unordered is the Loosen of a reply whose elements come so many at a time, in any order.
func unordered(stride int) func(*Reply, []string) {
	return func(r *Reply, _ []string) { r.sort(stride) }
}

// random is the Loosen of a reply that has only its shape in common with another.
func random(r *Reply, _ []string) {
	r.Text = ""
	for i := range r.Elements {
		random(&r.Elements[i], nil)
	}
}

var (
	null = Reply{Kind: "_"}
	okay = Reply{Kind: "+", Text: "OK"}
)

func integer[N int | int64](n N) Reply { return Reply{Kind: ":", Text: fmt.Sprint(n)} }
func bulk(text string) Reply           { return Reply{Kind: "$", Text: text} }
func array(elements ...Reply) Reply    { return Reply{Kind: "*", Elements: elements} }

func flag(b bool) Reply {
	if b {
		return integer(1)
	}
	return integer(0)
}

// A Want reports whether a command can have had a reply, which has not been loosened.
type Want func(Reply) bool

func exactly(want Reply) Want {
	return func(got Reply) bool { return reflect.DeepEqual(got, want) }
}

// inAnyOrder is exactly for an array whose elements come so many at a time.
func inAnyOrder(stride int, elements []Reply) Want {
	want := array(elements...)
	want.sort(stride)
	return func(got Reply) bool {
		got.sort(stride)
		return reflect.DeepEqual(got, want)
	}
}

// failure wants an error that has the given words.
func failure(words string) Want {
	return func(got Reply) bool { return got.Kind == "-" && strings.Contains(got.Text, words) }
}
