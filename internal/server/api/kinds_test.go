package api

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/front/wording"
	"github.com/tallyhoe/verdict/internal/model/value"
	"github.com/tallyhoe/verdict/internal/network/resp"
)

func TestEachVersionShowsTheKindsOfCollections(t *testing.T) {
	body := value.ArrayOf(value.BytesOf([]byte("a")), value.WithBody(value.Double, []byte("1.5"))).Body
	const flat, typed = "*2\r\n$1\r\na\r\n$3\r\n1.5\r\n", "$1\r\na\r\n,1.5\r\n"
	for kind, start := range map[value.Kind]string{value.Map: "%1\r\n", value.Set: "~2\r\n", value.Pairs: "*1\r\n*2\r\n"} {
		reply, _ := value.Cut(value.WithBody(kind, body).Append(nil))
		for version, want := range map[resp.Version]string{resp.V2: flat, resp.V3: start + typed} {
			if got := string(wording.AppendValue(nil, version, reply)); got != want || len(got) > wording.ShownSize(reply) {
				t.Errorf("kind %d in RESP%d: got %q, want %q in at most %d bytes", kind, version, got, want, wording.ShownSize(reply))
			}
		}
	}
}
