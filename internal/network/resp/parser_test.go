package resp

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
)

const (
	testMaxArgs  = 4
	testMaxBytes = 16
)

// parse feeds input to a Parser in pieces of the given size. It returns a line
// for each command or error, and the most input that it had to hold.
func parse(input string, piece int) (found []string, held int) {
	p := Parser{MaxArgs: testMaxArgs, MaxBytes: testMaxBytes}
	var buf []byte
	for chunk := range slices.Chunk([]byte(input), piece) {
		for buf = append(buf, chunk...); ; {
			args, n, err := p.Next(nil, buf)
			switch {
			case errors.Is(err, ErrTooLarge):
				found = append(found, "too large")
			case err != nil:
				return append(found, "broken"), held
			case len(args) > 0:
				found = append(found, fmt.Sprintf("%q", args))
			}
			if buf = buf[n:]; n == 0 {
				break
			}
		}
		held = max(held, len(buf))
	}
	return found, held
}

var parserCases = []struct{ name, input, want string }{
	{"array", "*2\r\n$3\r\nGET\r\n$1\r\nk\r\n", `["GET" "k"]`},
	{"binary and empty arguments", "*2\r\n$2\r\n\r\n\r\n$0\r\n\r\n", `["\r\n" ""]`},
	{"nothing to execute", "*0\r\n\r\n \nPING\n", `["PING"]`},
	{"incomplete", "*2\r\n$3\r\nGET\r\n$1\r\nk\r", ``},
	{"inline", " SET\tk  v \r\nGET k\n", `["SET" "k" "v"] ["GET" "k"]`},
	{"double quotes", `a"b c" "\x41\n\"\xg" ""` + "\n", `["ab c" "A\n\"xg" ""]`},
	{"single quotes", `'it\'s \n'` + "\n", `["it's \\n"]`},
	{"open quote", "GET \"k\nPING\n", `broken`},
	{"text after a quote", "GET \"k\"x\n", `broken`},
	{"TLS hello", "\x16\x03\x01\nSET k v\n", `broken`},
	{"STUN after a length that starts with a newline", "\nA\x00\x01\nSET k v\n", `broken`},
	{"HTTP with a command for its method", "SET /k HTTP/1.1\r\n", `broken`},
	{"endless line", strings.Repeat("x", maxInline), `broken`},
	{"at the limit", "*1\r\n$16\r\n0123456789abcdef\r\n", `["0123456789abcdef"]`},
	{"too many bytes", "*3\r\n$1\r\na\r\n$16\r\nPING\nPING\nPING\n\n\r\n$1\r\nb\r\nGET k\n", `too large ["GET" "k"]`},
	{"too many arguments", "*5\r\n" + strings.Repeat("$1\r\na\r\n", 5) + "GET k\n", `too large ["GET" "k"]`},
	{"too many words", "a b c d e\nGET k\n", `too large ["GET" "k"]`},
	{"a claim is refused at once", "*1\r\n$500000000\r\n", `too large`},
	{"absurd length", "*1\r\n$99999999999999999999\r\n", `broken`},
	{"negative length", "*1\r\n$-1\r\n", `broken`},
	{"no length", "*\r\n", `broken`},
	{"bare line feed", "*1\n", `broken`},
	{"not a bulk string", "*1\r\n:1\r\n", `broken`},
	{"longer than it says", "*1\r\n$1\r\nab\r\n", `broken`},
}

func TestParser(t *testing.T) {
	for _, c := range parserCases {
		for _, piece := range []int{1, 3, len(c.input)} {
			found, _ := parse(c.input, piece)
			if got := strings.Join(found, " "); got != c.want {
				t.Errorf("%s, in pieces of %d: got %s, want %s", c.name, piece, got, c.want)
			}
		}
	}
}

func TestOversizedCommandIsNotHeld(t *testing.T) {
	input := AppendBulk(AppendArray(nil, 1), strings.Repeat("x", 1<<20))
	if _, held := parse(string(input), 7); held > 32 {
		t.Errorf("held %d bytes of a command that was refused", held)
	}
}

func FuzzParser(f *testing.F) {
	for _, c := range parserCases {
		f.Add(c.input[:min(len(c.input), 100)], uint8(0))
	}
	f.Fuzz(func(t *testing.T, input string, piece uint8) {
		whole, _ := parse(input, len(input)+1)
		pieces, held := parse(input, int(piece)+1)
		if !slices.Equal(whole, pieces) || held >= maxInline {
			t.Errorf("whole: %q; in pieces: %q, holding %d bytes", whole, pieces, held)
		}
	})
}

func FuzzRoundTrip(f *testing.F) {
	f.Add("GET", "\r\n")
	f.Fuzz(func(t *testing.T, a, b string) {
		want := fmt.Sprintf("%q", []string{a, b})
		if len(a)+len(b) > testMaxBytes {
			want = "too large"
		}
		wire := string(AppendBulk(AppendBulk(AppendArray(nil, 2), a), b))
		if got, _ := parse(wire+wire, 5); !slices.Equal(got, []string{want, want}) {
			t.Errorf("got %q, want %s twice", got, want)
		}
	})
}

func BenchmarkParser(b *testing.B) {
	buf := AppendArray(nil, 6)
	for _, arg := range []string{"SET", "{show:1}:seat:1234", strings.Repeat("x", 380), "NX", "PX", "60000"} {
		buf = AppendBulk(buf, arg)
	}
	p, args := Parser{MaxArgs: 6, MaxBytes: 1 << 10}, make([][]byte, 6)
	for b.Loop() {
		args, _, _ = p.Next(args, buf)
	}
}

func TestAnAbandonedCommandIsPassedOverWhereverItWasCut(t *testing.T) {
	for _, command := range []string{"*3\r\n$3\r\nSET\r\n$4\r\nseat\r\n$6\r\nPING\r\n\r\n", "SET seat 'a b'\r\n"} {
		for cut := 4; cut < len(command); cut++ {
			p, input := Parser{MaxArgs: 10, MaxBytes: 100}, []byte(command+"GET seat\r\n")
			if _, n, err := p.Next(nil, input[:cut]); n != 0 || err != nil {
				t.Fatalf("%q was taken for a whole command (%v)", input[:cut], err)
			}
			if longest := p.Longest(input[:cut], 16); command[0] == '*' && longest < len(command) {
				t.Errorf("%q was said to end after %d bytes", input[:cut], longest)
			}
			args, n := p.Abandon(nil, input[:cut])
			if cut >= 13 && string(args[0]) != "SET" {
				t.Errorf("%q begins with %q", input[:cut], args)
			}
			for args = nil; len(args) == 0 && n > 0; {
				input = input[n:]
				args, n, _ = p.Next(nil, input)
			}
			if len(args) != 2 || string(args[0]) != "GET" {
				t.Errorf("after %q came %q", command[:cut], args)
			}
		}
	}
}
