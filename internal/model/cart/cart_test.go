package cart

import (
	"slices"
	"strings"
	"testing"
)

func TestPartsSurviveTheirText(t *testing.T) {
	items := []Item{{"x{a}\"\\/\x00\x7f\xf3", Seat}, {"{b}]", "2"}, {"{a}2", Seat}}
	parts, ok := Describe(items)
	if got := Items(Parse(parts)); !ok || !slices.Equal(got, items) || len(Parse(parts)) != 2 {
		t.Errorf("%q is read back from %s as %q", items, parts, got)
	}
	for cut := range len(parts) {
		Parse(parts[:cut]) // which must not panic
	}
	if got := Parse(`[["{a}",[["{b}","1"]]]]`); got != nil {
		t.Errorf("a part has a key of another slot: %v", got)
	}
}

func TestAWatchBelievesOnlyWhatThePartsBearOut(t *testing.T) {
	parts, _ := Describe([]Item{{"{a}1", Seat}, {"{b}", "2"}})
	// The record, the two marks, and the second part's note or the wish for a refund. A dash is an absent key.
	for keys, want := range map[string]State{
		"- - - -":                      Pending,
		"open sold lock note":          Pending,
		"open sold sold note":          Sold,
		"open sold sold refund":        Pending,
		"open sold other -":            Pending,
		"void void other -":            Void,
		"open void void -":             Pending,
		"void void - -":                Void,
		"void void lock note":          Torn,
		"void void sold note":          Torn,
		"sold sold sold -":             Sold,
		"sold sold - note":             Sold,
		"sold sold void note":          Sold,
		"sold sold - -":                Torn,
		"sold sold lock note":          Torn,
		"sold refunded sold note":      Pending,
		"refunding sold sold note":     Pending,
		"refunded refunded refunded -": Refunded,
		"refunded refunded sold note":  Torn,
	} {
		words, list := strings.Fields(strings.ReplaceAll(keys, "-", "\x00")), ListOf("x")
		stored := map[string]string{list.Record("x"): words[0] + " " + parts, Mark("{a}", "x"): words[1], Mark("{b}", "x"): words[2]}
		if words[3] == RefundWanted {
			stored[list.Open("x")] = RefundWanted
		} else {
			stored[Note("{b}", "x")] = words[3]
		}
		got := NewWatch("x", "").Look(func(keys [][]string) [][]string {
			values := make([][]string, len(keys))
			for i := range keys {
				for _, key := range keys[i] {
					value, _, _ := strings.Cut(stored[key], "\x00")
					values[i] = append(values[i], value)
				}
			}
			return values
		})
		if got != want {
			t.Errorf("%s: got %s, want %s", keys, got, want)
		}
	}
}
