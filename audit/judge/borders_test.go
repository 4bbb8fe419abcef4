package judge

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/audit/record"
)

// A border is a story with one figure, which a check must accept at one value and refuse at another.
type border struct {
	name              string
	accepted, refused time.Duration
	tell              func(*story, time.Duration)
}

func expectBorders(t *testing.T, check string, borders []border) {
	for _, b := range borders {
		for _, d := range []time.Duration{b.accepted, b.refused} {
			s := trueStory()
			s.now += time.Minute
			b.tell(s, d)
			if c := Judge(s.Record).Checks[check]; c == nil || (c.Broken > 0) != (d == b.refused) {
				t.Errorf("%s, at %v: %s has %+v", b.name, d, check, c)
			}
		}
	}
}

// serve has the group commit writes for so long.
func (s *story) serve(d time.Duration) {
	for end := s.now + d; s.now < end; s.now += 90 * ms {
		s.add("", record.Plain, 0, "INCR {u}n", record.Replied, ":1")
	}
}

// dated adds a write that takes effect, and whose ID is dated so far ahead.
func (s *story) dated(ahead time.Duration, status, result string) {
	s.add("", record.Req, 98, "APPEND {l4}log 0000000a", status, result).ID = id(s.now+ahead, 98)
}

func (s *story) readDated(tokens string) {
	s.add("", record.Read, 0, "GET {l4}log", record.Replied, tokens).Final = true
}

func TestTheWindowOfIDs(t *testing.T) {
	expired := func(s *story, since time.Duration) {
		s.dated(-5*time.Minute-since, record.Committed, ":8")
		s.readDated("0000000a")
	}
	loseMajority := func(s *story) {
		for _, node := range []string{"x", "y", "z"} {
			s.Faults = append(s.Faults, record.Fault{Kind: record.Down, Node: node, Start: s.now, End: s.now + 100*ms})
		}
		s.now += 100 * ms
	}
	expectBorders(t, "id-window", []border{
		{"ahead, and answered", time.Minute, 62 * time.Second, func(s *story, d time.Duration) {
			s.dated(d, record.Committed, ":8")
			s.now += time.Hour
			s.readDated("0000000a")
		}},
		{"ahead of a lower id-lead", time.Second, 3 * time.Second, func(s *story, d time.Duration) {
			s.IDLead = time.Second
			s.dated(d, record.Committed, ":8")
			s.now += time.Hour
			s.readDated("0000000a")
		}},
		{"ahead, and open until the last read", 126 * time.Second, 132 * time.Second, func(s *story, d time.Duration) {
			s.dated(d, record.GaveUp, "")
			s.now += 70 * time.Second
			s.readDated("0000000a")
		}},
		{"ahead, open, and in the log before another write", 65 * time.Second, 72 * time.Second, func(s *story, d time.Duration) {
			s.dated(d, record.GaveUp, "")
			s.now += 10 * time.Second
			s.add("", record.Plain, 0, "APPEND {l4}log 0000000b", record.Replied, ":16")
			s.now += time.Hour
			s.readDated("0000000a0000000b")
		}},
		{"expired in a group that serves", 20 * time.Second, 22 * time.Second, func(s *story, d time.Duration) {
			s.serve(30 * time.Second)
			expired(s, d)
		}},
		{"expired in an outage", 110 * time.Second, 112 * time.Second, func(s *story, d time.Duration) {
			s.serve(30 * time.Second)
			s.now += 90 * time.Second
			s.serve(time.Second)
			expired(s, d)
		}},
		{"service since a long outage", 20 * time.Second, 22 * time.Second, func(s *story, d time.Duration) {
			s.serve(d)
			expired(s, 50*time.Second)
		}},
		{"service between repeated outages", 1500 * ms, 2500 * ms, func(s *story, d time.Duration) {
			for range 30 {
				loseMajority(s)
				s.serve(d)
			}
			expired(s, 40*time.Second)
		}},
		{"service since repeated outages", 1500 * ms, 2500 * ms, func(s *story, d time.Duration) {
			for range 30 {
				s.serve(1500 * ms)
				loseMajority(s)
			}
			s.serve(d)
			expired(s, 40*time.Second)
		}},
		{"expired before repeated outages", 44 * time.Second, 50 * time.Second, func(s *story, d time.Duration) {
			s.serve(30 * time.Second)
			for range 30 {
				loseMajority(s)
				s.serve(1400 * ms)
			}
			expired(s, d)
		}},
		{"service since the founding", 1500 * ms, 2500 * ms, func(s *story, d time.Duration) {
			for _, node := range []string{"x", "y", "z"} {
				s.Faults = append(s.Faults, record.Fault{Kind: record.Empty, Node: node, Start: s.now - 100*ms, End: s.now})
			}
			due := s.now
			s.serve(d)
			for range 30 {
				loseMajority(s)
				s.serve(1400 * ms)
			}
			expired(s, s.now-due)
		}},
		{"expired by a shortened period", 30 * time.Second, 32 * time.Second, func(s *story, d time.Duration) {
			s.serve(30 * time.Second)
			s.Retentions = append(s.Retentions, record.Retention{Period: 10 * time.Second, Start: s.now, End: s.now})
			s.serve(time.Second)
			expired(s, d-5*time.Minute)
		}},
	})
}

// cancelledAfter adds a write that is told so late that it is cancelled, and the CANCEL with which the load settles each ID.
func (s *story) cancelledAfter(form string, took time.Duration) *record.Call {
	c := s.add("", form, 99, "INCR {s}z", record.NotApplied, "cancelled")
	c.Done = c.Sent + took
	if form == record.GoWrite {
		c.Node = ""
	}
	s.now += time.Minute
	s.add("settle", record.Cancel, 99, "- {s}z", record.NotApplied, "cancelled")
	return c
}

func TestTheCausesOfACancellation(t *testing.T) {
	expectBorders(t, "cancel-cause", []border{
		{"a Go client's timeout", 2600 * ms, 2599 * ms, func(s *story, d time.Duration) { s.cancelledAfter(record.GoWrite, d).Timeout = 3 * time.Second }},
		{"a short timeout", 250 * ms, 249 * ms, func(s *story, d time.Duration) { s.cancelledAfter(record.GoWrite, d).Timeout = 500 * ms }},
		{"the default timeout", 9600 * ms, 9599 * ms, func(s *story, d time.Duration) { s.cancelledAfter(record.GoWrite, d).Default = true }},
		{"a proxy's timeout", 2100 * ms, 2099 * ms, func(s *story, d time.Duration) { s.Proxies = []string{s.cancelledAfter(record.Req, d).Node} }},
		{"a CANCEL", time.Second, time.Second + ms, func(s *story, d time.Duration) {
			c := s.cancelledAfter(record.Req, time.Second)
			s.call["settle"].Sent = c.Sent + d
		}},
		{"an election while another attempt is open", time.Second, time.Second + ms, func(s *story, d time.Duration) {
			s.add("", record.Req, 99, "INCR {s}z", record.GaveUp, "")
			s.Elections = append(s.Elections, record.Election{At: s.cancelledAfter(record.Req, time.Second).Sent + d})
		}},
		{"a fault", time.Second, time.Second + ms, func(s *story, d time.Duration) {
			c := s.cancelledAfter(record.Req, time.Second)
			s.down("d", c.Sent+d, s.now)
		}},
	})
}

func TestATimeToLiveMustNotRise(t *testing.T) {
	rises := func(s *story, by time.Duration) {
		for _, left := range []int64{9000, 8000, 8000 + by.Milliseconds()} {
			s.add("", record.Read, 0, "GETV {s}b", record.Replied, fmt.Sprintf("[cy :6 :%d]", left))
		}
	}
	expectBorders(t, "time-to-live", []border{
		{"under one leader", 0, ms, rises},
		{"across an election", 2 * time.Second, 2*time.Second + ms, func(s *story, d time.Duration) {
			s.Elections = append(s.Elections, record.Election{At: s.now + 17*ms})
			rises(s, d)
		}},
	})
}
