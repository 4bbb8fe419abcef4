package check

import (
	"strings"
	"testing"
)

const followedSale = `
	0-1 req=z | SET {s}z old | @1.1 1
	2-3 | CHANGES {s} $ | 'c0
	4-5 req=a | SET {s}a ann NX PX 1000 | @1.2 1
	6-7 req=b | MSET {s}b bob {s}c cy | @1.3 1
	8-9 fast=c | SET {s}b ghost | not-applied
	8-9 req=d | SET {s}a lost NX | @1.4 0
	10-11 | CHANGES {s} c0 | 'c1 'set '{s}a 'ann 2 'set '{s}b 'bob 3
	12-13 req=e | DEL {s}b {s}none | @2.5 1
	14-15 req=f | EVAL INCR {s}n ; INCR {s}n | @2.6 1 2
	16-17 | CHANGES {s} c1 | 'c2 'set '{s}c 'cy 4 'del '{s}b nil 3 'set '{s}n '1 5 'set '{s}n '2 6
	1100-1101 req=g | SET {s}a di NX PX 1000 | @2.7 1
	1102-1103 req=h | SET {s}c eve | @2.8 1
	9000-9001 | CHANGES {s} c2 | 'c3 'expired '{s}a nil 2 'set '{s}a 'di 7 'set '{s}c 'eve 8 'expired '{s}a nil 7
	9002-9003 final | CHANGES {s} c3 | 'c3`

func TestADoctoredFeedIsCaught(t *testing.T) {
	passes(t, script(t, followedSale))
	for name, edit := range map[string][2]string{
		"a gap at the start":           {"'set '{s}a 'ann 2", ""},
		"a gap between pages":          {"'set '{s}c 'cy 4", ""},
		"a gap at the end":             {"'set '{s}c 'eve 8", ""},
		"a missing deletion":           {"'del '{s}b nil 3", ""},
		"a missing expiry":             {"'expired '{s}a nil 2", ""},
		"a missing last expiry":        {"'expired '{s}a nil 7", ""},
		"half a script":                {"'set '{s}n '2 6", ""},
		"a repeat":                     {"'c2 'set", "'c2 'set '{s}b 'bob 3 'set"},
		"a repeat under a new version": {"'eve 8", "'eve 8 'set '{s}c 'eve 9"},
		"a repeated expiry":            {"nil 7", "nil 7 'expired '{s}a nil 7"},
		"a change before the start":    {"'c1 'set", "'c1 'set '{s}z 'old 1 'set"},
		"a change before its write":    {"'2 6", "'2 6 'set '{s}a 'di 7"},
		"two changes swapped":          {"'set '{s}a 'di 7 'set '{s}c 'eve 8", "'set '{s}c 'eve 8 'set '{s}a 'di 7"},
		"an invented key":              {"'eve 8", "'eve 8 'set '{s}x 'eve 9"},
		"an invented value":            {"'eve 8", "'eva 8"},
		"an invented deletion":         {"'eve 8", "'eve 8 'del '{s}c nil 8"},
		"an invented expiry":           {"'eve 8", "'eve 8 'expired '{s}c nil 8"},
		"an early expiry":              {"9000-9001", "1200-1201"},
		"a write that was not applied": {"'bob 3", "'ghost 3"},
		"a write that lost":            {"'cy 4", "'cy 4 'set '{s}a 'lost 5"},
	} {
		t.Run(name, func(t *testing.T) { caught(t, script(t, strings.Replace(followedSale, edit[0], edit[1], 1)), Feed) })
	}
}
