package settle

import (
	"fmt"
	"github.com/tallyhoe/verdict/internal/model/flow"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

const electionTimeout = 200 * time.Millisecond

var settings = cluster.Settings{ElectionTimeout: electionTimeout, SuspectAfter: 20 * time.Millisecond}

// A story is a Group whose actions are written down as lines. Its requests are
// named by a letter. It starts with n1 leading n2 and n3 in term 3, and goes round
// n1 in the order n2, n3. Nodes answer pings at once, unless they are frozen.
type story struct {
	*Group[byte]
	t       testing.TB
	now     Time
	lines   []string
	tickets map[string]Ticket // the latest for each of "n1 REQ a", "n2 FATE a"…

	monitor *Monitor
	links   [4]Link // of n1 to n3
	frozen  [4]bool
}

func newStory(t testing.TB) *story {
	s := &story{t: t, now: time.Hour, tickets: map[string]Ticket{}}
	s.Group = New(Config{ElectionTimeout: electionTimeout, MaxPending: 5000}, []cluster.NodeID{1, 2, 3}, s)
	s.route.turn = 0
	s.allow(1<<20, 0)
	s.monitor = NewMonitor(func(node cluster.NodeID) { s.links[node].Owes = true })
	s.Leader(s.now, 1, 3, 1)
	return s
}

// narrowCredit is how many requests may be outstanding after narrow, until one is served.
const narrowCredit = 4

// narrow gives the story the reports of saturated nodes.
func (s *story) narrow() { s.allow(narrowCredit, time.Second) }

// allow has every node report an allowance and a queue.
func (g *Group[T]) allow(allowance int, queue time.Duration) {
	for node := range cluster.NodeID(10) {
		g.account(node).outbox.Hear(flow.Report{Allowance: allowance, Queue: queue})
	}
}

// EndsHold takes the writes with capital names for confirms.
func (*story) EndsHold(r *Request[byte]) bool { return r.Data < 'a' }

func (s *story) say(format string, args ...any) {
	s.lines = append(s.lines, fmt.Sprintf(format, args...))
}

func (s *story) Send(t Ticket, r *Request[byte], fence uint64) {
	kind := r.Kind
	if r.Withdrawn {
		kind = Cancel
	}
	line := fmt.Sprintf("n%d %s %c", t.Node, map[Kind]string{Write: "REQ", Cancel: "CANCEL", Read: "GET"}[kind], r.Data)
	if s.tickets[line] = t; fence != 0 {
		line += fmt.Sprintf(" FAILFAST TERM %d", fence)
	}
	s.say("%s", line)
}

func (s *story) Ask(node cluster.NodeID, term uint64, ids []outcome.ID, tickets []Ticket) {
	line := fmt.Sprintf("n%d FATE TERM %d", node, term)
	for i, id := range ids {
		s.tickets[fmt.Sprintf("n%d FATE %c", node, id[0])] = tickets[i]
		line += fmt.Sprintf(" %c", id[0])
	}
	s.say("%s", line)
}

func (s *story) Locate(node cluster.NodeID) { s.say("n%d LOCATE", node) }

func (s *story) Finish(r *Request[byte]) {
	s.say("%s", strings.TrimSpace(fmt.Sprintf("%c is %v %v", r.Data, r.Outcome.Status, r.Outcome.Reason)))
}

var (
	settled  = Request[byte]{Kind: Write, Fresh: true}
	once     = Request[byte]{Kind: Write, Fresh: true, Once: true}
	resumed  = Request[byte]{Kind: Write}
	read     = Request[byte]{Kind: Read}
	anywhere = Request[byte]{Kind: Read, Spread: true}

	committed  = outcome.Outcome{Status: outcome.Committed}
	open       = outcome.Outcome{Status: outcome.Open}
	unknown    = outcome.Outcome{Status: outcome.Unknown, Reason: outcome.CutOff}
	termClosed = outcome.Refusal(outcome.TermClosed)
	noLeader   = outcome.Refusal(outcome.NoLeader)
	overloaded = outcome.Refusal(outcome.Overloaded)
)

func (s *story) submit(name byte, like Request[byte]) Ticket {
	r := s.NewRequest()
	like.slot, like.ID[0], like.Data = r.slot, name, name
	*r = like
	return s.Submit(s.now, r)
}

func (s *story) ticket(of string) Ticket {
	s.t.Helper()
	t, ok := s.tickets[of]
	if !ok {
		s.t.Fatalf("%q was never sent", of)
	}
	return t
}

func (s *story) answer(to string, o outcome.Outcome) {
	s.t.Helper()
	s.Answer(s.now, s.ticket(to), o, 0)
}

func (s *story) wait(d time.Duration) {
	for end := s.now + d; s.now < end; {
		next := min(end, s.monitor.polled+PollInterval)
		if s.Due() != 0 {
			next = min(next, s.Due())
		}
		s.now = max(s.now, next)
		if s.now >= s.monitor.polled+PollInterval {
			s.poll()
		}
		if s.Due() != 0 && s.Due() <= s.now {
			s.Tick(s.now)
		}
	}
}

func (s *story) poll() {
	for node := cluster.NodeID(1); node <= 3; node++ {
		l, p := &s.links[node], s.route.peer(node)
		if !s.frozen[node] {
			l.Heard, l.Owes = s.now, false
		}
		l.Node, l.Owes = node, l.Owes || p != nil && p.out+p.orphans > 0
	}
	if view, changed := s.monitor.Poll(s.now, settings, s.links[1:]); changed {
		s.SetView(s.now, view)
	}
}

// count returns how many lines contain text, and forgets them all.
func (s *story) count(text string) (n int) {
	for _, line := range s.lines {
		if strings.Contains(line, text) {
			n++
		}
	}
	s.lines = nil
	return n
}

// expect checks all that has happened since the last check, but for LOCATEs.
func (s *story) expect(want ...string) {
	s.t.Helper()
	got := slices.DeleteFunc(s.lines, func(l string) bool { return strings.HasSuffix(l, "LOCATE") })
	if s.lines = nil; !slices.Equal(got, want) {
		s.t.Fatalf("got %q, want %q", got, want)
	}
}

// expectLocate checks that a node has been asked for the leader since the last expect.
func (s *story) expectLocate(node string) {
	s.t.Helper()
	if !slices.Contains(s.lines, node+" LOCATE") {
		s.t.Fatalf("got %q, want a LOCATE to %s", s.lines, node)
	}
}

// hasEnded reports whether the named request has finished, since the last expect.
func (s *story) hasEnded(name string) bool {
	return slices.ContainsFunc(s.lines, func(l string) bool { return strings.HasPrefix(l, name+" is ") })
}

// withoutLocates returns the story so far.
func (s *story) withoutLocates() []string {
	return slices.DeleteFunc(slices.Clone(s.lines), func(l string) bool { return strings.HasSuffix(l, "LOCATE") })
}

// byDefault returns a write as a client without a Timeout makes it.
func (s *story) byDefault() Request[byte] {
	s.cfg.Impatient = true
	r := settled
	r.Deadline = s.now + 10*time.Second
	return r
}

// latestAttempt returns the ticket of the named write's latest attempt.
func (s *story) latestAttempt(name string) (latest Ticket) {
	for line, t := range s.tickets {
		if strings.HasSuffix(line, "REQ "+name) && t.serial > latest.serial {
			latest = t
		}
	}
	return latest
}
