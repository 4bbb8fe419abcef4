package resp

import "testing"

func TestAppend(t *testing.T) {
	for want, got := range map[string][]byte{
		"+OK\r\n":          AppendSimple(nil, "OK"),
		"-ERR a  +b\r\n":   AppendError(nil, "ERR a\r\n+b"),
		":9\r\n:10\r\n":    AppendInt(AppendInt(nil, 9), 10),
		":-1\r\n":          AppendInt(nil, -1),
		"*1\r\n$0\r\n\r\n": AppendBulk(AppendArray(nil, 1), ""),
		">2\r\n":           AppendPush(nil, 2),
		"$-1\r\n":          V2.AppendNull(nil),
		"_\r\n":            V3.AppendNull(nil),
		"*6\r\n":           V2.AppendMap(nil, 3),
		"%3\r\n":           V3.AppendMap(nil, 3),
		"$2\r\nhi\r\n":     V2.AppendText(nil, "hi"),
		"=6\r\ntxt:hi\r\n": V3.AppendText(nil, "hi"),
	} {
		if string(got) != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
