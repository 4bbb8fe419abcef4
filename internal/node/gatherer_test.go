package node

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/request"
)

func TestWritesPassInOrderOnceInAPeriodAndReadsAtOnce(t *testing.T) {
	kinds := map[byte]request.Kind{'r': request.Read, 'w': request.Write, 'f': request.Fate, 'x': request.Withdraw}
	var g gatherer
	for _, turn := range []struct {
		what       string
		at, period int64 // milliseconds
		come, want []string
	}{
		{"no period", 0, 0, []string{"w0", "r0"}, []string{"w0", "r0"}},
		{"a period's first turn", 6, 6, []string{"w1"}, []string{"w1"}},
		{"its second", 7, 6, []string{"w2", "r1", "f2", "r2"}, []string{"r1", "r2"}},
		{"its third", 11, 6, []string{"x", "w3"}, nil},
		{"the next period", 12, 6, []string{"w4", "r3"}, []string{"r3", "w2", "f2", "x", "w3", "w4"}},
		{"its second turn", 13, 6, []string{"w5"}, nil},
		{"the clock is set back", 2, 6, nil, []string{"w5"}},
		{"the turn after that", 3, 6, []string{"w6"}, nil},
		{"the load has fallen", 3, 0, []string{"w7"}, []string{"w6", "w7"}},
	} {
		var come []*request.Request
		for _, name := range turn.come {
			come = append(come, &request.Request{Kind: kinds[name[0]], Query: []byte(name)})
		}
		var got []string
		for _, req := range g.pass(come, time.UnixMilli(turn.at), time.Duration(turn.period)*time.Millisecond) {
			got = append(got, string(req.Query))
		}
		if !slices.Equal(got, turn.want) {
			t.Errorf("%s: %v passed, want %v", turn.what, got, turn.want)
		}
	}
}
