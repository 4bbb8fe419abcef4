package api

import (
	"io"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// instant is a Backend that costs next to nothing, so that what is measured is this package.
type instant struct{ *adversary }

var seat = []byte(strings.Repeat("x", 380))

func (instant) Submit(reqs []*request.Request) {
	for _, r := range reqs {
		r.Outcome = outcome.Outcome{Status: outcome.Committed, Result: value.Head{Kind: value.OK}}
		if r.Kind == request.Read {
			r.Items = r.Items.With(command.Item{Version: 1, Value: seat})
		}
		r.Owner.Finished(r)
	}
}

// saleRound returns a function that sends a hold and five reads so many times
// over, and takes the replies.
func saleRound(t testing.TB, repeat int) func() {
	r := startDetached(t)
	r.Attach(1, instant{r.adversary})
	c := r.dial()
	hold := "REQ " + testID(1) + " FAILFAST TERM 7 SET {show:1}:seat:1 " + string(seat) + " NX PX 60000"
	commands := slices.Repeat(encode(append(times(5, "GET {show:2}:seat:1"), hold)...), repeat)
	replies := make([]byte, repeat*(5*len("$380\r\n\r\n")+5*len(seat)+len("*6\r\n$9\r\ncommitted\r\n:0\r\n:0\r\n:0\r\n:0\r\n+OK\r\n")))
	return func() {
		c.Write(commands)
		if _, err := io.ReadFull(c, replies); err != nil {
			t.Fatal(err)
		}
	}
}

func TestCommandsDoNotAllocate(t *testing.T) {
	if info, _ := debug.ReadBuildInfo(); slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("the race detector makes pools lose what they are given")
	}
	if n := testing.AllocsPerRun(1000, saleRound(t, 10)); n > 0 {
		t.Errorf("%v allocations for 60 commands", n)
	}
}

func BenchmarkPipeline(b *testing.B) {
	const repeat = 100
	round := saleRound(b, repeat)
	for b.Loop() {
		round()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*6*repeat), "ns/command")
}
