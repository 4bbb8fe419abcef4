package message

import (
	"bytes"
	"reflect"
	"testing"
)

func TestANodeCheckWithoutRowsHasTheBytesOfLevel11(t *testing.T) {
	check := NodeCheck{Nonce: 1, Number: 2}
	for _, c := range []struct {
		body Body
		want []byte
	}{
		{&check, []byte{1, 2}},
		{&NodeCheckResp{NodeCheck: check, Edition: 3}, []byte{1, 2, 3}},
	} {
		var e Encoder
		e.Add(&Message{Body: c.body})
		got, err := Decode(nil, e.Frame())
		if !bytes.HasSuffix(e.Frame(), c.want) || err != nil || !reflect.DeepEqual(got[0].Body, c.body) {
			t.Errorf("%+v is encoded as %v, and decoded as %+v, %v", c.body, e.Frame(), got, err)
		}
	}
}
