package front

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/flow"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// A gappedConn is a pipeline that keeps a gap, with a writer that looks at it every millisecond.
type gappedConn struct {
	idleDriver
	Cluster
	p       *Pipeline
	hurried int   // calls of WakeNow
	written []int // the millisecond of each packet of replies
}

const testGap = 20 // ms

func newGappedConn() *gappedConn {
	c, env := new(gappedConn), new(Shared)
	env.SetUp(Options{}, 0)
	env.Gate.SetUp(flow.Trust)
	env.cluster = c
	c.p = &Pipeline{tagged: true, toldGap: testGap * time.Millisecond, calls: 1} // a write stays open
	c.p.SetUp(env, c, 1, "")
	return c
}

func (*gappedConn) Submit([]*request.Request)                        {}
func (*gappedConn) Answered(*Label, *request.Request, time.Duration) {}
func (*gappedConn) Link() LinkState                                  { return LinkState{} }
func (*gappedConn) Wake()                                            {}
func (c *gappedConn) WakeNow()                                       { c.hurried++ }

// run takes the packets that arrive, by their millisecond: for each read in one, how long it takes.
func (c *gappedConn) run(packets map[int][]int, until int) {
	p, ends := c.p, map[int][]*Call{}
	for ms := range until {
		now := time.Hour + time.Duration(ms)*time.Millisecond
		p.Now = now
		for _, takes := range packets[ms] {
			k := p.NewCall(0, func(dst []byte, _ *Call) []byte { return append(dst, '.') })
			k.Request().Kind = request.Read
			p.add(k)
			p.run(round{head: k, n: 1})
			ends[ms+takes] = append(ends[ms+takes], k)
		}
		for _, k := range ends[ms] {
			k.Finished(k.Request())
		}
		p.step(now)
		if p.Out.Waiting() && p.RepliesDue() <= now {
			p.TakeOutput()
			p.OutputSent()
			c.written = append(c.written, ms)
		}
	}
}

func TestRepliesLeaveWhenAPacketsLastReadHasFinished(t *testing.T) {
	for name, c := range map[string]struct {
		packets map[int][]int
		want    []int
	}{
		"in step":                {map[int][]int{0: {5}, 20: {3, 8}, 43: {4, 9}}, []int{5, 28, 52}},
		"early":                  {map[int][]int{0: {9}, 20: {2, 3}}, []int{9, 23}},
		"too early":              {map[int][]int{0: {15}, 20: {1}}, []int{15, 25}},
		"packets that overlap":   {map[int][]int{0: {25}, 20: {22, 26}, 40: {24, 27}}, []int{25, 46, 67}},
		"a full packet":          {map[int][]int{0: {5}, 20: append(slices.Repeat([]int{2}, flow.FullPacket), 6)}, []int{5, 26}},
		"two full packets":       {map[int][]int{0: {5}, 20: append(slices.Repeat([]int{2}, 2*flow.FullPacket), 6)}, []int{5, 22, 32}},
		"a read that is stalled": {map[int][]int{0: {5}, 20: {3, 999}, 40: {7}, 60: {6}}, []int{5, 35, 47, 66}},
	} {
		conn := newGappedConn()
		conn.run(c.packets, 100)
		if !slices.Equal(conn.written, c.want) {
			t.Errorf("%s: replies left at %v ms, want %v", name, conn.written, c.want)
		}
	}
}

func TestOnlyAPacketsLastReadHurriesTheWriter(t *testing.T) {
	conn := newGappedConn()
	conn.run(map[int][]int{0: {1, 2, 3}, 20: {4, 999}}, 50)
	if conn.hurried != 1 {
		t.Errorf("it was hurried %d times", conn.hurried)
	}
}

func TestRepliesInStepAreNoMoreThanOneForEachGap(t *testing.T) {
	const until = 4000
	for _, every := range []int{3, testGap / 2, testGap, 3 * testGap / 2} {
		dice, packets := rand.New(rand.NewPCG(1, uint64(every))), map[int][]int{}
		for ms := 0; ms < until; ms += every {
			packets[ms] = []int{1 + dice.IntN(10), 1 + dice.IntN(40)}
		}
		conn := newGappedConn()
		conn.run(packets, until)
		if n := len(conn.written); n > until/testGap+1 || n < until/testGap/2 {
			t.Errorf("with requests every %d ms, %d packets of replies left in %d gaps", every, n, until/testGap)
		}
	}
}
