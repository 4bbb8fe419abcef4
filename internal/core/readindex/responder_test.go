package readindex

import (
	"reflect"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/message"
)

func TestAResponderAnswersOnlyACheckThatMatchesIt(t *testing.T) {
	check := message.LeaderCheck{To: 4, Term: 5, Round: 9}
	m := &message.Message{Group: 7, From: 1, Route: message.Direct(2), Generation: 3, Digest: 6, Body: &check}
	matching := Responder{Node: 2, Generation: 3, Replica: 4, Term: 5, Digest: 6}

	want := message.Message{Group: 7, From: 2, Route: message.Direct(1), Generation: 3, Digest: 6, Body: &message.LeaderCheckResp{LeaderCheck: check}}
	if reply, ok := matching.Answer(m); !ok || !reflect.DeepEqual(reply, want) {
		t.Errorf("the reply is %+v, %v", reply, ok)
	}
	for _, other := range []Responder{{}, {8, 3, 4, 5, 6}, {2, 8, 4, 5, 6}, {2, 3, 8, 5, 6}, {2, 3, 4, 8, 6}, {2, 3, 4, 5, 8}} {
		if _, ok := other.Answer(m); ok {
			t.Errorf("%+v has answered", other)
		}
	}
	if _, ok := new(Responder).Answer(&message.Message{Body: new(message.LeaderCheck)}); ok {
		t.Error("the zero value has answered")
	}
}
