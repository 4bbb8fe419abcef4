package resp

import (
	"fmt"
	"strings"
	"testing"
)

var replyCases = []struct{ input, want string }{
	{"+OK\r\n", `+0"OK"`},
	{"-ERR no\r\n", `-0"ERR no"`},
	{":-9223372036854775808\r\n", `:-9223372036854775808""`},
	{"$4\r\na\r\nb\r\n", `$0"a\r\nb"`},
	{"*3\r\n_\r\n$-1\r\n*-1\r\n", `*3"" _0"" _0"" _0""`},
	{">1\r\n%1\r\n$0\r\n\r\n*0\r\n", `>1"" %2"" $0"" *0""`},
}

func TestReply(t *testing.T) {
	for _, c := range replyCases {
		for end := range len(c.input) {
			if n, err := ReplySize([]byte(c.input[:end])); n != 0 || err != nil {
				t.Errorf("%q is incomplete, but gives %d, %v", c.input[:end], n, err)
			}
		}
		if n, err := ReplySize([]byte(c.input + "+next\r\n")); n != len(c.input) || err != nil {
			t.Errorf("%q has size %d, %v", c.input, n, err)
		}
		var got []string
		for r := Reply(c.input); len(r) > 0; {
			tok := r.Next()
			got = append(got, fmt.Sprintf("%c%d%q", tok.Kind, tok.N, tok.Text))
		}
		if strings.Join(got, " ") != c.want {
			t.Errorf("%q reads as %s, want %s", c.input, got, c.want)
		}
	}
}

func TestMalformedReply(t *testing.T) {
	for _, input := range []string{"HTTP/1.1 400\r\n", ":\r\n", ":1x\r\n", ":9223372036854775808\r\n", "$-2\r\n", "*999999999999\r\n"} {
		if _, err := ReplySize([]byte(input)); err == nil {
			t.Errorf("%q is accepted", input)
		}
	}
}

func FuzzReply(f *testing.F) {
	for _, c := range replyCases {
		f.Add([]byte(c.input))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		n, _ := ReplySize(input)
		for r := Reply(input[:n]); len(r) > 0; {
			if r.Next().Kind == 0 {
				t.Fatalf("%q is whole, but the cursor sticks at %q", input[:n], r)
			}
		}
	})
}
