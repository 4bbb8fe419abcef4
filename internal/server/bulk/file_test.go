package bulk

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

// contents returns a file's records as text, or its error.
func contents(t *testing.T, saved string) string {
	f, err := Check(t.Context(), strings.NewReader(saved))
	if err != nil {
		return err.Error()
	}
	var all []string
	for r := range f.records(func(string) {}) {
		all = append(all, fmt.Sprintf("%s %v %q", r.key, r.ttl, r.steps))
	}
	return strings.Join(all, "; ")
}

func TestAFileIsReadHoweverItWasSaved(t *testing.T) {
	const clean = "key,value,ttl\n{gig}:A1,\"Zoë, Ann\",10m\n{gig}:A2,007,\n"
	const want = `{gig}:A1 10m0s [{"SET" ["Zoë, Ann"]}]; {gig}:A2 0s [{"SET" ["007"]}]`
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	for _, saved := range []string{
		clean, utf16, strings.ReplaceAll(clean, "\n", "\r"), "\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n"),
		"sep=;\nSeats, spring\n;;\nTTL;Key;Value;Note;\n10 m;{gig}:A1;Zoë, Ann;x;\n;;;;\n\n;{gig}:A2;007;;",
		"key\tttl\tvalue\n{gig}:A1\t10m\tZoë, Ann\nkey\tttl\tvalue\n{gig}:A2\t\t007\n",
		"key, value, ttl\n {gig}:A1 , \"Zoë, Ann\", 10m\n{gig}:A2, 007\n",
		"\ufeff\n{\"key\": \"{gig}:A1\", \"value\": \"Zo\\u00eb, Ann\", \"ttl\": \"600s\", \"row\": 1}\r\n\n{\"Key\": \"e2dpZ306QTI=\", \"Value\": \"MDA3\", \"ttl\": null, \"base64\": true}",
	} {
		if got := contents(t, saved); got != want {
			t.Errorf("%q is read as %s", saved, got)
		}
	}
}

func TestADoubtfulFileIsRefusedWithTheCause(t *testing.T) {
	for saved, want := range map[string]string{
		"":                                    "neither a header",
		"a,1\nb,2\n":                          "neither a header",
		"key,value\n":                         "no keys",
		"PK\x03\x04\x00":                      "not text",
		"key,value\na,Zo\xeb\n":               "line 2: it is not UTF-8",
		"title\nkey,value\n\na,1,50\n":        `line 4: "50" is in a column without a name`,
		"key,value\na,1\nTotal,\n":            `line 3: "Total" has no value`,
		"key,value\n,1\n":                     "line 2: the key is empty",
		"key,value\na,\"1\nb,2\n":             "line 2: extraneous or missing",
		"key,value\na,1\nb,2\na,3\n":          "lines 2 and 4 have the same key",
		"key,value,value\na,1,2\n":            "two columns are named value",
		"key,value,ttl\na,1,600\n":            "with its unit",
		"key,value,ttl_ms\na,1,600\n":         "name it ttl",
		"key,value,type\na,1.500,pool\n":      "digits alone",
		"key,value,type\na,1,hash\n":          "JSON lines have the others",
		`[{"key":"a","value":"1"}]`:           "jq -c .[]",
		`{"key":"a","value":"1"}{"key":"b"}`:  "more after the object",
		`{"key":"a","value":{"b":1}}`:         "give the key its type",
		`{"key":"a","valeu":"1"}`:             "the value is missing",
		`{"key":"a","value":1,"expires":"5"}`: "name it ttl",

		`{"key":"a","type":"set","value":[]}`:                      "empty",
		`{"key":"a","type":"zset","value":{"b":"nan"}}`:            "no number",
		`{"key":"a","type":"stream","value":[["RENAME","b"]]}`:     "not one of XADD",
		`{"key":"a","type":"pool","value":{"limit":5,"slod":1}}`:   "sold is missing",
		"key,value\n" + strings.Repeat("k", 1025) + ",1":           "over 1 KiB",
		"key,value\na," + strings.Repeat("v", 1<<20+1) + "\nb,2\n": "over 1 MiB",
	} {
		if got := contents(t, saved); !strings.Contains(got, want) {
			t.Errorf("%.80q gives %.200q, and not %q", saved, got, want)
		}
	}
}

func TestTheCheckRefusesWhatTheClusterWould(t *testing.T) {
	largest := strings.Repeat("m", 1<<20)
	for _, c := range []struct{ kind, value, want string }{
		{"stream", `[["XGROUP CREATE","pay","0"],["XADD","*","seat","A1"]]`, "would refuse it"},
		{"stream", `[["XADD","2-1","seat","A1"],["XADD","1-1","seat","A2"]]`, "would refuse it"},
		{"stream", `[["XTRIM","MAXLEN","5"]]`, "do not make the key"},
		{"set", `["` + largest + `"]`, "would refuse it"},
		{"list", `["a","` + largest + `"]`, "would refuse it"},
		{"zset", `{"` + largest + `":1}`, "would refuse it"},
		{"string", `"` + largest + `"`, `a 0s [{"SET"`},
		{"stream", `[["XADD","*"` + strings.Repeat(`,"f","v"`, 5000) + `]]`, `a 0s [{"XADD"`},
	} {
		if got := contents(t, `{"key":"a","type":"`+c.kind+`","value":`+c.value+`}`); !strings.Contains(got, c.want) {
			t.Errorf("the %s %.80s gives %.200q, and not %q", c.kind, c.value, got, c.want)
		}
	}
}

func BenchmarkCheckOfAStream(b *testing.B) {
	r := record{key: "a", steps: []step{{"XADD", []string{"*", "seat", "A1"}}}}
	for b.Loop() {
		if err := r.check(); err != nil {
			b.Fatal(err)
		}
	}
}
