package api

import (
	"bytes"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/feed"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/syntax"
)

func FuzzFeedCursor(f *testing.F) {
	for _, word := range []string{"$", "3-17-0-ours", "3-17-0-theirs", "3-17-0", "4-17-0-ours", "3-18446744073709551615-0-ours", "3--1-0", "3-1-4294967296", "3-1-2-3", ""} {
		f.Add(word)
	}
	f.Fuzz(func(t *testing.T, word string) {
		p, err := parseCursor(word, "ours", 3)
		if err != nil || word == "$" {
			return
		}
		text := string(bytes.Fields(appendCursor(nil, "ours", 3, p))[1])
		if _, err := parseCursor(word, "another", 3); err != errTrimmed {
			t.Errorf("in another cluster, %q gives %v", word, err)
		}
		_, elsewhere := parseCursor(word, "ours", 4)
		if again, err := parseCursor(text, "ours", 3); err != nil || again != p || p == feed.Now || elsewhere == nil {
			t.Errorf("%q is %v, which is written %q; in another group it gives %v", word, p, text, elsewhere)
		}
	})
}

func FuzzTagOfPattern(f *testing.F) {
	for _, pair := range [][2]string{{"{a}*", "{a}{b}"}, {"*{a}*", "{b}{a}"}, {`x\{a\*}?`, "x{a*}1"}, {"{}{a}*", "{}{a}"}, {"{a*}", "{ab}"}, {`{a}\`, `{a}\`}} {
		f.Add([]byte(pair[0]), []byte(pair[1]))
	}
	f.Fuzz(func(t *testing.T, pattern, key []byte) {
		want, fixed := tagOfPattern(pattern)
		if got, tagged := cluster.Tag(key); fixed && syntax.Match(pattern, key) && (!tagged || !bytes.Equal(got, want)) {
			t.Errorf("%q matches %q, which would be looked for under the tag %q", key, pattern, want)
		}
	})
}
