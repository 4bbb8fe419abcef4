package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/front"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
)

func TestNoBatchBeginsWithoutTimeForARoundAndItsCancellation(t *testing.T) {
	const timeout, round, came = 2500 * time.Millisecond, 300 * time.Millisecond, time.Minute
	up := Relay{Timeout: timeout}
	for now := came; now < came+2*timeout; now += 50 * time.Millisecond {
		up.rounds.note(now-round, now)
		left := up.deadline(came, now) - now
		if left > 0 && (left < 2*round || now+left > came+timeout*9/8) || left <= 0 && now < came+timeout/2 {
			t.Errorf("a batch that begins after %v has %v left", now-came, left)
		}
	}
}

func TestReadsInTheGeneralFormShareABatch(t *testing.T) {
	q, _ := syntax.Named([]byte("hlen")).Query(nil, [][]byte{nil, []byte("h")})
	reads := slices.Repeat([]*request.Request{{Kind: request.Read, Query: q}}, 100)
	if n := together(reads, MaxParts); n != len(reads) {
		t.Errorf("the batch has %d of %d", n, len(reads))
	}
}

// A slowGroup is an Upstream that lets so many batches time out, and then commits each.
type slowGroup struct {
	Upstream
	now     time.Duration
	misses  int
	trouble outcome.Reason
	lead    time.Duration
}

func (u *slowGroup) Now() time.Duration                   { return u.now }
func (*slowGroup) CutOff(cluster.GroupID) bool            { return false }
func (u *slowGroup) IDLead() time.Duration                { return u.lead }
func (*slowGroup) Down(cluster.GroupID) bool              { return false }
func (*slowGroup) Unserved(cluster.GroupID) time.Duration { return 0 }

func (u *slowGroup) Send(_ time.Duration, b *Batch, _ bool) {
	u.misses--
	if u.misses < 0 {
		b.Finished(Report{Outcome: b.request.Outcome}, nil)
		return
	}
	u.now = b.deadline
	b.Finished(Report{Outcome: outcome.Outcome{Status: outcome.Unknown}, Trouble: u.trouble}, nil)
}

type nobody struct{}

func (nobody) Finished(*request.Request) {}

// fetchLate fetches the response of a write that has used all its time.
func fetchLate(u *slowGroup) (*request.Request, *Relay) {
	up := &Relay{Upstream: u, Timeout: time.Second, Counts: new(Counts)}
	write := request.Request{Outcome: outcome.Outcome{Status: outcome.Committed, Result: value.Head{Kind: value.Array, N: 2000}}}
	fetch := request.Fetch(&write, nobody{})
	fetch.Waited = up.Longest()
	up.Submit([]*request.Request{fetch})
	return fetch, up
}

func TestAFetchThatTimesOutAtASlowGroupIsMadeAgain(t *testing.T) {
	for _, trouble := range []outcome.Reason{outcome.Overloaded, outcome.CutOff} {
		if r, _ := fetchLate(&slowGroup{misses: 1, trouble: trouble}); (r.Outcome.Status == outcome.Committed) != (trouble == outcome.Overloaded) {
			t.Errorf("after %v, got %v", trouble, r.Outcome)
		}
	}
}

func TestAFetchAtASlowGroupEndsWithinItsWritesTimeout(t *testing.T) {
	marked := mark.OpenBug(t, "edge-8", "after its write's time was up")
	u := &slowGroup{misses: 100, trouble: outcome.Overloaded}
	if _, up := fetchLate(u); u.now > up.Timeout/2 {
		marked.Errorf("the fetch ended %v after its write's time was up", u.now)
	}
}

// An olderGroup is an Upstream whose nodes reject every request.
type olderGroup struct{ slowGroup }

const errLevel syntax.Failure = "ERR 'hlen' needs level 11"

func (*olderGroup) ElectionTimeout() time.Duration        { return time.Second }
func (*olderGroup) Elected(cluster.GroupID) time.Duration { return 0 }

func (*olderGroup) Send(_ time.Duration, b *Batch, _ bool) {
	b.Finished(Report{Outcome: outcome.Outcome{Status: outcome.Unknown}, Rejected: errLevel}, nil)
}

func TestAReadThatTheNodesRejectGetsTheirError(t *testing.T) {
	q, _ := syntax.Named([]byte("hlen")).Query(nil, [][]byte{nil, []byte("h")})
	reads := []*request.Request{{Kind: request.Read, Query: q, Owner: nobody{}}, {Kind: request.Read, Query: q, Owner: nobody{}}}
	up := &Relay{Upstream: new(olderGroup), Timeout: time.Second, Counts: new(Counts)}
	up.Submit(slices.Clone(reads))
	for _, r := range reads {
		if err := front.ReadFailure(r); err != errLevel {
			t.Errorf("got %q", err)
		}
	}
}

// A steadyGroup is an Upstream that performs one write in each round, unless the batch's time ends first.
type steadyGroup struct {
	olderGroup
	round time.Duration
	next  *Batch
}

func (u *steadyGroup) Level() cluster.Level                   { return cluster.NewestLevel }
func (u *steadyGroup) Send(_ time.Duration, b *Batch, _ bool) { u.next = b }

// serve sends the requests, and returns when they are finished.
func (u *steadyGroup) serve(up *Relay, reqs []*request.Request) {
	for up.Submit(slices.Clone(reqs)); u.next != nil; {
		b, report := u.next, Report{Outcome: outcome.Outcome{Status: outcome.Committed}}
		if u.next = nil; u.now+u.round > b.deadline {
			report = Report{Outcome: outcome.Outcome{Status: outcome.Unknown}, Trouble: u.trouble, Attempts: 1}
		}
		u.now = min(u.now+u.round, max(b.deadline, u.now))
		b.Finished(report, nil)
	}
}

type knownDates struct{ Dates }

func (knownDates) At(cluster.GroupID, time.Duration) int64 { return 1 << 40 }

// lone returns writes that each need a round.
func lone(n int) (reqs []*request.Request) {
	for i := range n {
		w := command.NewTxn(nil, command.ReplySum).With(command.Step{Op: command.Add, Key: []byte("n"), N: 1})
		reqs = append(reqs, &request.Request{Kind: request.Write, ID: outcome.NewID(1, 0, uint64(i)<<2), Since: 1, Write: w, Owner: nobody{}})
	}
	return reqs
}

// Sent as a write, it could wait in a frozen leader until it is valid, though its client was told that it is ahead.
func TestAnIDThatMayBeAheadIsAskedAboutFirst(t *testing.T) {
	for _, c := range []struct {
		lead, ahead time.Duration
		want        request.Kind
	}{{0, 4 * time.Second, request.Write}, {0, time.Minute, request.Fate}, {time.Second, 4 * time.Second, request.Fate}, {time.Second, 0, request.Write}} {
		u, reqs := new(steadyGroup), lone(1)
		u.lead, reqs[0].ID = c.lead, outcome.NewID(knownDates{}.At(0, 0)+c.ahead.Milliseconds(), 0, 0)
		(&Relay{Upstream: u, Dates: knownDates{}, Timeout: time.Second, Counts: new(Counts)}).Submit(reqs)
		if sent, _ := u.next.Request(); sent.Kind != c.want {
			t.Errorf("%+v: it is sent as %v", c, sent.Kind)
		}
	}
}

func TestRoundsThatAreServedUseUpNoTimeout(t *testing.T) {
	u, reqs := &steadyGroup{round: 50 * time.Millisecond}, lone(100)
	u.now, u.trouble = time.Minute, outcome.CutOff
	u.serve(&Relay{Upstream: u, Dates: knownDates{}, Timeout: time.Second, Counts: new(Counts)}, reqs)
	if last := reqs[len(reqs)-1]; last.Outcome.Status != outcome.Committed {
		t.Errorf("the last write got %v", last.Outcome)
	}
}

func TestAWriteInDoubtOutlastsItsTimeoutUnlessTheProxyIsCutOff(t *testing.T) {
	for trouble, timeouts := range map[outcome.Reason]time.Duration{outcome.CutOff: 1, outcome.NoLeader: doubtTimeouts} {
		u, reqs := &steadyGroup{round: time.Hour}, lone(1)
		u.trouble = trouble
		u.serve(&Relay{Upstream: u, Dates: knownDates{}, Timeout: time.Second, Counts: new(Counts)}, reqs)
		if o := reqs[0].Outcome; o.Status != outcome.Unknown || u.now != timeouts*time.Second {
			t.Errorf("with %v, it got %v after %v", trouble, o, u.now)
		}
	}
}

func TestASlowRoundRefusesNoReadBeforeItsTimeout(t *testing.T) {
	u := &steadyGroup{round: time.Millisecond}
	u.now = time.Minute
	up := &Relay{Upstream: u, Timeout: time.Second, Counts: new(Counts)}
	up.rounds.note(u.now-300*time.Millisecond, u.now)
	read := &request.Request{Kind: request.Read, Query: command.NewQuery(nil, command.Values).With([]byte("n")), Waited: 900 * time.Millisecond, Owner: nobody{}}
	if u.serve(up, []*request.Request{read}); read.Refused {
		t.Error("it was refused")
	}
}
