package load

import (
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/cluster"
	"github.com/tallyhoe/verdict/internal/lab/history"
)

// A Tally describes the operations that fell due in some stretch of time.
// Latencies count from then.
type Tally struct {
	Counts
	Read    Latencies `json:"read"`
	Settle  Latencies `json:"settle"`        // until a write committed, retries included
	Verdict Latencies `json:"first_verdict"` // until it was first called committed or not applied

	Groups map[cluster.GroupID]*Latencies `json:"settle_by_group,omitempty"`
}

// Counts are the sums in a Tally.
type Counts struct {
	Served     int64 `json:"served"`
	Committed  int64 `json:"committed"`
	Won        int64 `json:"won"`
	NotApplied int64 `json:"not_applied"` // writes told so at least once, and then retried

	// All of these count as infinitely late.
	Unknown    int64 `json:"unknown"`
	Failed     int64 `json:"failed"`     // ended with any other answer
	Unanswered int64 `json:"unanswered"` // were still open at the end
	Dropped    int64 `json:"dropped"`    // were never sent, since too many others were in flight

	SeatsRead    int64 `json:"seats_read"`
	SeatsFound   int64 `json:"seats_found"`
	ValuesSent   int64 `json:"values_sent"` // by writes: to store, and to compare with
	SendDelaySum int64 `json:"send_delay_sum_us"`

	// These alone go by when the answer came, so that a backlog does not pass for throughput.
	ReadsDone  int64 `json:"reads_done"`
	WritesDone int64 `json:"writes_done"`
}

func (c *Counts) add(d *Counts) {
	c.Served += d.Served
	c.Committed += d.Committed
	c.Won += d.Won
	c.NotApplied += d.NotApplied
	c.Unknown += d.Unknown
	c.Failed += d.Failed
	c.Unanswered += d.Unanswered
	c.Dropped += d.Dropped
	c.SeatsRead += d.SeatsRead
	c.SeatsFound += d.SeatsFound
	c.ValuesSent += d.ValuesSent
	c.SendDelaySum += d.SendDelaySum
	c.ReadsDone += d.ReadsDone
	c.WritesDone += d.WritesDone
}

// add adds all of u but its groups.
func (t *Tally) add(u *Tally) {
	t.Counts.add(&u.Counts)
	t.Read.Add(&u.Read)
	t.Settle.Add(&u.Settle)
	t.Verdict.Add(&u.Verdict)
}

func (t *Tally) group(g cluster.GroupID) *Latencies {
	if t.Groups[g] == nil {
		if t.Groups == nil {
			t.Groups = map[cluster.GroupID]*Latencies{}
		}
		t.Groups[g] = new(Latencies)
	}
	return t.Groups[g]
}

// A meter keeps a sale's timeline: a Tally for each interval, one of which
// starts just as the warm-up ends. Workers share it, a batch at a time.
type meter struct {
	sale   *Sale
	origin moment // of the first interval
	warmup int    // intervals

	mu        sync.Mutex
	intervals []*Tally
}

func (m *meter) open(opens, begins moment) {
	step := m.sale.cfg.Interval
	m.warmup = int((begins - opens + step - 1) / step)
	m.origin = begins - time.Duration(m.warmup)*step
}

func (m *meter) index(at moment) int { return int((at - m.origin) / m.sale.cfg.Interval) }

func (m *meter) at(at moment) *Tally { return m.interval(m.index(at)) }

func (m *meter) interval(i int) *Tally {
	for len(m.intervals) <= i {
		m.intervals = append(m.intervals, new(Tally))
	}
	return m.intervals[i]
}

func (m *meter) finished(calls []*Call) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, c := range calls {
		if c.phase != selling {
			continue
		}
		t, took := m.at(c.due), c.finished-c.due
		t.SendDelaySum += (c.sent - c.due).Microseconds()
		switch c.answer.Kind {
		case history.Served:
			t.Served++
			m.at(c.finished).ReadsDone++
		case history.Committed:
			t.Committed++
			m.at(c.finished).WritesDone++
		case history.Unknown:
			t.Unknown++
			took = Never
		default:
			t.Failed++
			took = Never
		}
		if c.kind == Read {
			t.countRead(c, took)
		} else {
			t.countWrite(c, took)
			m.settled(t, c.order, took)
		}
	}
}

func (t *Tally) countRead(c *Call, took time.Duration) {
	t.Read.Record(took)
	for _, seen := range c.seen {
		if t.SeatsRead++; seen != absent {
			t.SeatsFound++
		}
	}
}

func (t *Tally) countWrite(c *Call, took time.Duration) {
	if c.refused != 0 {
		t.NotApplied++
		took = c.refused - c.due
	}
	t.Verdict.Record(took)
	if c.answer.Won {
		t.Won++
	}
	if t.ValuesSent += int64(c.seats.len()); c.kind == Confirm {
		t.ValuesSent += int64(c.seats.len())
	}
}

func (m *meter) settled(t *Tally, o order, took time.Duration) {
	t.Settle.Record(took)
	if m.sale.cfg.ByGroup {
		t.group(m.sale.venue.section(o.seats.block).group).Record(took)
	}
}

func (m *meter) unanswered(o order, due moment, dropped bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	t := m.at(due)
	if dropped {
		t.Dropped++
	} else {
		t.Unanswered++
	}
	if o.kind == Read {
		t.Read.Record(Never)
	} else {
		t.Verdict.Record(Never)
		m.settled(t, o, Never)
	}
}

// glance returns the sum of the intervals between two moments, and the counts of all.
func (m *meter) glance(from, to moment) (recent *Tally, total Counts) {
	m.mu.Lock()
	defer m.mu.Unlock()
	recent = new(Tally)
	for i, t := range m.intervals {
		if total.add(&t.Counts); m.index(from) <= i && i < m.index(to) {
			recent.add(t)
		}
	}
	return recent, total
}

// timeline returns the intervals of the measured time.
func (m *meter) timeline(measured time.Duration) []*Tally {
	step := m.sale.cfg.Interval
	tallies := make([]*Tally, (measured+step-1)/step)
	for i := range tallies {
		tallies[i] = m.interval(m.warmup + i)
	}
	return tallies
}
