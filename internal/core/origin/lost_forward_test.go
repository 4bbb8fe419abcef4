package origin

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// A stranger is an origin that shares no group with its leader, under a long election timeout. Only its renewals are answered.
type stranger struct {
	*busy
	lane    world.Backlog
	trip    time.Duration
	thaws   time.Duration // no renewal is answered before then
	stamps  []time.Duration
	renewed time.Duration // the latest deadline in a renewal
}

type staying struct{}

func (staying) Seen(_, now time.Duration) time.Duration { return now }

func newStranger(trip time.Duration) *stranger {
	s := &stranger{busy: &busy{unheard: newUnheard(2, 3)}, trip: trip}
	s.w.ElectionTimeout, s.w.Network = 5*time.Second, s
	s.w.Lanes = func(cluster.NodeID, message.Lane) world.Backlog { return s.lane }
	s.setClock(time.Minute)
	s.view.alive = s.w.Now.Running
	return s
}

func (s *stranger) setClock(now time.Duration) {
	s.w.Now.Running, s.w.Now.Process, s.w.Now.Elapsed, s.w.Now.Contact.Confirmed = now, now, now, now
}

func (s *stranger) Send(m message.Message) {
	if r, ok := m.Body.(*message.Renewal); ok {
		s.stamps = append(s.stamps, r.Stamp)
		for _, span := range r.Spans {
			s.renewed = span.Deadline
		}
	}
	s.busy.Send(m)
}

func (s *stranger) writePlainly() *request.Request {
	req := &request.Request{
		Kind: request.Write, Write: command.NewTxn(nil, command.ReplySum).With(command.Step{Op: command.Add, Key: []byte("k"), N: 1}),
		ID: outcome.NewID(1, 2, s.w.Rand.Uint64()), Owner: s.unheard, Lease: lease.Lease{Sent: s.w.Now.Process, Client: staying{}},
	}
	s.Submit(req)
	s.Flush()
	return req
}

func (s *stranger) run(d time.Duration) {
	for range d / time.Millisecond {
		now := s.w.Now.Process + time.Millisecond
		s.setClock(now)
		for len(s.stamps) > 0 && now >= max(s.stamps[0]+s.trip, s.thaws) {
			r := &message.Renewed{Stream: s.writes.stream, Term: 2, Stamp: s.stamps[0], Clock: now - s.trip/2, Elapsed: now - s.trip/2}
			s.stamps = s.stamps[1:]
			s.Receive(&message.Message{From: 2, Route: message.Direct(1), Body: r})
		}
		if now%s.w.Tick() == 0 {
			s.Tick()
		}
		s.Beat()
		s.Flush()
	}
}

// lateCopies returns for each forward whether its deadline had passed.
func (s *stranger) lateCopies() (late []bool) {
	for _, p := range s.forwarded {
		late = append(late, p.Deadline == message.Passed)
	}
	return late
}

func TestAForwardIsRepeatedAtOnceIfItsConnectionIsLost(t *testing.T) {
	s := newStranger(time.Millisecond)
	s.writePlainly()
	s.run(lease.Beat)
	s.lane.Lost++
	s.run(2 * lease.Beat)
	if late := s.lateCopies(); len(late) != 2 || late[1] {
		t.Errorf("its forwards are late: %v", late)
	}
}

// Nothing tells of a loss beyond the first hop. The first forward may as well be waiting at the leader, so it is still renewed.
func TestACopyOfAForwardIsLateIfTheFirstLeftOverALeaseAgo(t *testing.T) {
	s := newStranger(time.Millisecond)
	s.writePlainly()
	s.run(3 * s.w.ElectionTimeout / 4)
	if late := s.lateCopies(); len(late) != 2 || late[0] || !late[1] || s.renewed < s.w.Now.Process {
		t.Errorf("its forwards are late: %v; it is renewed until %v, at %v", late, s.renewed, s.w.Now.Process)
	}
}

func TestRenewalsThatPassAStalledLaneKeepNoLease(t *testing.T) {
	s := newStranger(time.Millisecond)
	s.writePlainly()
	s.run(lease.Bound)
	s.lane.Silent = lease.Bound
	s.run(3 * lease.Beat)
	s.lane.Silent = 0
	s.run(3 * lease.Beat)
	if s.renewed != message.Passed {
		t.Errorf("it is renewed until %v, at %v", s.renewed, s.w.Now.Process)
	}
}

func TestNoCutPassesForDistance(t *testing.T) {
	for _, timedBefore := range []bool{false, true} {
		for cut := lease.Bound + lease.Beat; cut < 4*lease.Bound; cut += lease.Beat / 2 {
			s := newStranger(time.Millisecond)
			if timedBefore {
				s.writePlainly()
				s.run(lease.Beat)
				s.commitAll()
				s.forwarded = nil
			}
			s.thaws = s.w.Now.Process + cut
			req := s.writePlainly()
			s.run(cut + lease.Bound/2)
			if end := s.writes.leases.deadline(req.Lease); end > s.w.Now.Process || !timedBefore && len(s.forwarded) > 0 && !s.lateCopies()[0] {
				t.Errorf("timed before: %v; after a cut of %v, the lease has %v left, and its forwards are late: %v", timedBefore, cut, end-s.w.Now.Process, s.lateCopies())
			}
		}
	}
}

// The answers to the renewals that have waited in the cut are lost, except for the first.
func TestOneSlowAnswerIsNoDistance(t *testing.T) {
	s := newStranger(time.Millisecond)
	s.thaws = s.w.Now.Process + 2*lease.Bound
	s.writePlainly()
	s.run(2*lease.Bound - time.Millisecond)
	s.stamps = s.stamps[:1]
	s.run(lease.Bound)
	if late := s.lateCopies(); len(late) > 0 && !late[0] {
		t.Error("the write is forwarded with a lease")
	}
}

func TestDistanceEndsNoLease(t *testing.T) {
	for trip := time.Millisecond; trip <= lease.LongestTrip; trip += lease.Beat / 2 {
		s := newStranger(trip)
		req := s.writePlainly()
		s.run(2*trip + 2*lease.Bound)
		if late := s.lateCopies(); len(late) != 1 || late[0] || s.writes.leases.deadline(req.Lease) < s.w.Now.Process+trip {
			t.Errorf("with a round trip of %v, its forwards are late: %v", trip, late)
		}
	}
}
