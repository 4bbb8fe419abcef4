package front

import (
	"testing"
	"time"
)

func TestALinkIsSharedOnlyIfManyConnectionsWait(t *testing.T) {
	mean := func(connections, waiting int64) time.Duration {
		var l sharedLink
		for i := range 100 * connections {
			var wait time.Duration
			if i%connections < waiting {
				wait = time.Minute
			}
			l.add(0, linkSample{unsent: wait}, connections)
		}
		return l.wait(0)
	}
	if got := mean(100, 50); got < longestSharedWait/3 {
		t.Errorf("half of the connections wait, and the link's queue is %v", got)
	}
	if few, many := mean(4, 1), mean(100, 1); few != 0 || many > queueStep {
		t.Errorf("one connection waits, and the queue is %v among 4, and %v among 100", few, many)
	}
}

func TestALongRoundTripIsAQueueOnlyInALinkThatDropsPackets(t *testing.T) {
	const connections, delay = 100, 40 * time.Millisecond
	// look has every connection looked at twenty times. Of each hundred looks, so many lack a packet, and have had one late.
	look := func(l *sharedLink, now time.Duration, passed, reordered int) time.Duration {
		for i := range 20 * connections {
			l.add(now, linkSample{delay: delay, passed: i%100 < passed, reordered: i%100 < reordered}, connections)
		}
		return l.wait(now).Round(queueStep)
	}
	for _, c := range []struct {
		name              string
		passed, reordered int
		want              time.Duration
	}{
		{"jitter", 0, 0, 0},
		{"jitter and a little loss", 1, 0, 0},
		{"jitter that reorders packets", 20, 10, 0},
		{"a full link", 10, 1, 2 * delay},
	} {
		if got := look(new(sharedLink), time.Second, c.passed, c.reordered); got != c.want {
			t.Errorf("%s: the queue is %v, want %v", c.name, got, c.want)
		}
	}

	var l sharedLink
	look(&l, 0, 10, 0)
	look(&l, 0, 0, 0)
	if half, end := look(&l, fullMemory/2, 0, 0), look(&l, fullMemory, 0, 0); half != delay || end != 0 {
		t.Errorf("after the losses have ended, the queue fades to %v and %v, want %v and 0", half, end, delay)
	}
	look(&l, fullMemory, 10, 0)
	if got := look(&l, fullMemory, 10, 10); got != 0 {
		t.Errorf("the packets were only late, and the queue is still %v", got)
	}
}

func TestEachReorderingIsSampledOnce(t *testing.T) {
	var l linkQueue
	for _, step := range []struct {
		count uint32
		want  bool
	}{{0, false}, {2, true}, {2, false}, {3, true}} {
		if got := l.sample(LinkState{Reordered: step.count}).reordered; got != step.want {
			t.Fatalf("%+v: got %v", step, got)
		}
	}
}
