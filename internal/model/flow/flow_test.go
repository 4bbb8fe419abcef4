package flow

import (
	"testing"
	"time"
)

const ms = time.Millisecond

// A model is senders that always have more to send, and a receiver that serves so much cost
// each millisecond, in order. Every answer then takes a fixed delay more, as for a disk.
type model struct {
	rate     int
	delay    time.Duration
	governor *Governor
	senders  []sender
	now      time.Duration
	queue    []work // not served yet
	delayed  []work
}

type sender struct {
	Credit
	outstanding, served int
}

type work struct {
	from        *sender
	sent, ready time.Duration
}

const cost = 8

func newModel(senders, rate int, delay time.Duration) *model {
	return &model{rate: rate, delay: delay, governor: NewGovernor(Trust), senders: make([]sender, senders)}
}

func (m *model) hasRoom() bool { return cost*(len(m.queue)+len(m.delayed)) < m.governor.Total() }

// run returns the part of the capacity that was used, and the longest that a request took.
func (m *model) run(d time.Duration) (used float64, longest time.Duration) {
	served := 0
	for end := m.now + d; m.now < end; m.now += ms {
		grant := m.governor.Grant()
		for i := range m.senders {
			for s := &m.senders[(i+int(m.now/ms))%len(m.senders)]; s.outstanding < s.Limit(m.now, grant) && m.hasRoom(); s.outstanding += cost {
				m.queue = append(m.queue, work{from: s, sent: m.now})
			}
		}
		for n := 0; n < m.rate && len(m.queue) > 0; n += cost {
			m.queue[0].ready = m.now + m.delay
			m.delayed, m.queue = append(m.delayed, m.queue[0]), m.queue[1:]
		}
		var sample Sample
		outstanding := cost * (len(m.queue) + len(m.delayed))
		for ; len(m.delayed) > 0 && m.delayed[0].ready <= m.now; m.delayed = m.delayed[1:] {
			w := m.delayed[0]
			took := m.now - w.sent
			w.from.Served(m.now, took, cost, grant)
			w.from.outstanding -= cost
			w.from.served += cost
			sample.Add(cost, took, true)
			served, longest = served+cost, max(longest, took)
		}
		if !sample.Empty() {
			m.governor.Observe(m.now, sample, outstanding, len(m.senders))
		}
	}
	return float64(served) / float64(m.rate*int(d/ms)), longest
}

func TestAnOverloadedReceiverIsBusyAndItsQueueShort(t *testing.T) {
	for _, senders := range []int{1, 10, 500} {
		for _, rate := range []int{160, 2000} {
			for _, delay := range []time.Duration{ms, 20 * ms, 100 * ms, 300 * ms} {
				m := newModel(senders, rate, delay)
				m.run(8 * time.Second)
				if used, longest := m.run(4 * time.Second); used < 0.95 || longest > 3*delay+150*ms {
					t.Errorf("%d senders, %d a ms, a delay of %v: %.2f of that was served, in up to %v", senders, rate, delay, used, longest)
				}
			}
		}
	}
}

func TestTheSpanFollowsADiskThatSlowsAndRecovers(t *testing.T) {
	m := newModel(4, 1000, ms)
	m.run(time.Second)
	m.delay = 150 * ms
	m.run(4 * time.Second)
	if used, _ := m.run(time.Second); used < 0.95 {
		t.Errorf("%.2f of the capacity is used with the slow disk", used)
	}
	m.delay, m.rate = ms, 20_000 // the overload ends for a moment
	m.run(300 * ms)
	m.rate = 1000
	m.run(4 * time.Second)
	if _, longest := m.run(time.Second); longest > 150*ms {
		t.Errorf("a request took %v after the disk had recovered", longest)
	}
}

// The allowances alone are 170 ms of this receiver's work, and no write shows that its disk is quick.
func TestASlowProcessorIsNotTakenForASlowDisk(t *testing.T) {
	m := newModel(4, 24, ms)
	m.governor.SetWriteTime(ms)
	m.run(2 * time.Second)
	if used, longest := m.run(4 * time.Second); used < 0.95 || longest > 150*ms {
		t.Errorf("%.2f of the capacity was served, in up to %v", used, longest)
	}
}

func TestALateSenderGetsAnEqualShare(t *testing.T) {
	m := newModel(2, 400, ms)
	m.senders = m.senders[:1]
	m.run(time.Second)
	m.senders = m.senders[:2]
	m.run(2 * time.Second)
	first, late := m.senders[0].served, m.senders[1].served
	m.run(time.Second)
	if first, late = m.senders[0].served-first, m.senders[1].served-late; late < first*3/4 {
		t.Errorf("the first sender was served %d, and the late one %d", first, late)
	}
}

func TestCreditIsNeverOpen(t *testing.T) {
	var c Credit
	g := Initial()
	if got := c.Limit(time.Hour, g); got != g.Allowance {
		t.Errorf("a new sender may have %d outstanding", got)
	}
	c.Served(time.Hour, ms, 10_000, g)
	if got := c.Limit(time.Hour, g); got != g.Allowance+10_000 {
		t.Errorf("after a prompt answer, it may have %d", got)
	}
	if got := c.Limit(2*time.Hour, g); got != g.Allowance {
		t.Errorf("after an idle hour, it may have %d", got)
	}
	c.Served(2*time.Hour, 10*g.Span, 10_000, g)
	if got := c.Limit(2*time.Hour, g); got != g.Allowance+1000 {
		t.Errorf("after an answer that took ten spans, it may have %d", got)
	}
}
