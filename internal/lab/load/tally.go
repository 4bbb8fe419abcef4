package load

import "github.com/tallyhoe/verdict/internal/model/cluster"

// A Tally describes the operations that fell due in some stretch of time.
// Latencies count from then.
type Tally struct {
	Counts
	Read    Latencies `json:"read"`
	Settle  Latencies `json:"settle"`        // until a write committed, retries included
	Verdict Latencies `json:"first_verdict"` // until it was first called committed or not applied

	Groups map[cluster.GroupID]*Latencies `json:"settle_by_group,omitempty"`
	Split  *Split                         `json:"split,omitempty"` // only for OnSale
}

// Counts are the sums in a Tally.
type Counts struct {
	Served     int64 `json:"served"`
	Committed  int64 `json:"committed"`
	Won        int64 `json:"won"`
	Holds      int64 `json:"holds"`           // that committed, or saw a seat taken
	Taken      int64 `json:"taken,omitempty"` // the latter
	HoldsWon   int64 `json:"holds_won"`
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
	c.Holds += d.Holds
	c.Taken += d.Taken
	c.HoldsWon += d.HoldsWon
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
	t.Split = t.Split.plus(u.Split)
	t.Read.Add(&u.Read)
	t.Settle.Add(&u.Settle)
	t.Verdict.Add(&u.Verdict)
}

func (t *Tally) addWithGroups(u *Tally) {
	t.add(u)
	for g, l := range u.Groups {
		t.group(g).Add(l)
	}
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
