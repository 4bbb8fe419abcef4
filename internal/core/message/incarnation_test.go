package message

import (
	"reflect"
	"testing"
)

// A node joins the frames of its shards.
func TestDigestsSurviveInJoinedFrames(t *testing.T) {
	var e Encoder
	var joined []byte
	var want []Message
	for _, digests := range [][]uint64{{7, 7, 0, 7}, {8, 8}, {8, 7}} {
		for _, digest := range digests {
			want = append(want, Message{Body: &Admit{}, Digest: digest})
			e.Add(&want[len(want)-1])
		}
		if _, err := Decode(nil, e.Frame()); err != nil {
			t.Errorf("%v by themselves: %v", digests, err)
		}
		joined = append(joined, e.Frame()...)
		e.Reset()
	}
	if got, err := Decode(nil, joined); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}
