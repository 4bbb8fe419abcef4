package origin

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/health"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/request"
)

const leader, follower cluster.NodeID = 1, 2

// batches notes where reads are sent, and answers none.
type batches []cluster.NodeID

func (b *batches) Send(m message.Message) {
	if _, is := m.Body.(*message.Read); is {
		*b = append(*b, m.To)
	}
}

func TestWhereAFollowerSendsReadsThatAreLate(t *testing.T) {
	for _, c := range []struct {
		story       string
		reads       int
		moving      bool
		unconfirmed time.Duration
		want        batches
	}{
		{"a few go round a replica that is behind", 1, true, 0, batches{follower, leader, leader, leader}},
		{"a crowd waits for it", crowd, true, 0, batches{follower}},
		{"a crowd goes round one that is stuck, and is seldom repeated", crowd, false, 0, batches{follower, leader, leader}},
		{"none go to a leader that is slow to confirm them", 1, false, time.Second, batches{follower, follower, follower, follower}},
		{"until it has done so, and the replica is still stuck", 1, false, 200 * time.Millisecond, batches{follower, follower, follower, leader}},
	} {
		var sent batches
		w := &world.World{Health: health.New(follower), Settings: world.Settings{Self: follower, ElectionTimeout: 200 * time.Millisecond}, Network: &sent, Rand: rand.New(rand.NewPCG(1, 1))}
		tracker := NewTracker(w, 0)
		tracker.Local(message.Status{Term: 1, Leader: leader, Live: true}, true)
		for range c.reads {
			tracker.Submit(&request.Request{Kind: request.Read})
		}
		for index := uint64(1); w.Now.Running < 3*w.ElectionTimeout/2; w.Now.Running += w.Tick() {
			if c.moving {
				index++
			}
			tracker.Applied(index)
			tracker.ReadsAwaitLeader(w.Now.Running < c.unconfirmed)
			tracker.Flush()
		}
		if !slices.Equal(sent, c.want) {
			t.Errorf("%s: the batch went to nodes %v, not %v", c.story, sent, c.want)
		}
	}
}

func TestAFollowerKeepsItsBacklogOfReadsFromANewLeader(t *testing.T) {
	var sent batches
	w := &world.World{Health: health.New(follower), Settings: world.Settings{Self: follower, ElectionTimeout: 200 * time.Millisecond}, Network: &sent, Rand: rand.New(rand.NewPCG(1, 1))}
	tracker := NewTracker(w, 0)
	tracker.Submit(&request.Request{Kind: request.Read})
	tracker.Local(message.Status{Term: 2, Leader: leader}, true)
	tracker.Flush()
	if !slices.Equal(sent, batches{follower}) {
		t.Errorf("before the leader's first heartbeat, the batch went to nodes %v", sent)
	}
}

type nobody struct{}

func (nobody) Finished(*request.Request) {}

func TestRefusingAReadLeavesTheRestOfItsBatchTheirAnswers(t *testing.T) {
	w := &world.World{Health: health.New(follower), Settings: world.Settings{Self: follower, ElectionTimeout: 200 * time.Millisecond}, Network: new(batches), Rand: rand.New(rand.NewPCG(1, 1))}
	tracker := NewTracker(w, 0)
	tracker.Local(message.Status{Term: 1, Leader: leader, Live: true}, true)
	early, late := &request.Request{Kind: request.Read, Owner: nobody{}}, &request.Request{Kind: request.Read, Owner: nobody{}}
	tracker.Submit(early)
	w.Now.Running += w.ElectionTimeout
	tracker.Submit(late)
	tracker.Flush()
	reply := message.ReadReply{Stream: tracker.reads.stream, Serial: tracker.reads.serial}
	for _, items := range []string{"early", "late"} {
		reply.Items = reply.Items.With(func(b []byte) []byte { return append(b, items...) })
	}

	w.Now.Running += w.ElectionTimeout
	tracker.Tick()
	tracker.Flush()
	tracker.reads.reply(&reply)
	if !early.Refused || late.Refused || string(late.Items) != "late" {
		t.Errorf("the early read is refused: %v; the late one: %v, with %q", early.Refused, late.Refused, late.Items)
	}
}
