package impact

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/load"
)

// A Row is the result for one kind of fault. A figure that does not apply is zero.
type Row struct {
	Kind      string   `json:"kind"`
	Count     int      `json:"count"`
	UsualP99  Pair     `json:"usual_p99_ms"`
	UsualMax  Pair     `json:"usual_max_ms"`
	Slowest   Pair     `json:"slowest_ms"`
	WorstP99  Pair     `json:"worst_p99_ms"` // of any second
	CatchUp   float64  `json:"catch_up_s"`
	Elections int      `json:"elections"`
	Note      string   `json:"note,omitempty"`
	Missed    []string `json:"missed"`         // the targets that were not met
	Void      string   `json:"void,omitempty"` // why the figures cannot be relied on

	Faults   []Effect `json:"faults,omitempty"`
	Timeline []Point  `json:"timeline,omitempty"`

	hasTarget bool
}

// An Effect is one fault, with its own figures.
type Effect struct {
	Fault
	At       float64 `json:"at_s"` // on the timeline
	Slowest  Pair    `json:"slowest_ms"`
	WorstP99 Pair    `json:"worst_p99_ms"`
}

// A Point describes the operations that fell due in one interval of a sale.
type Point struct {
	At       float64 `json:"at_s"`
	P50      Pair    `json:"p50_ms"`
	P99      Pair    `json:"p99_ms"`
	Max      Pair    `json:"max_ms"`
	Refused  int64   `json:"writes_refused"` // at least once
	Done     int64   `json:"done"`           // operations answered in the interval, whenever they fell due
	SendLate Millis  `json:"send_delay_ms"`  // the generator's own, on average
}

func timeline(r *load.Result) (points []Point) {
	for i, t := range r.Timeline {
		due := max(1, t.Read.Count()+t.Settle.Count())
		points = append(points, Point{
			At:  float64(time.Duration(i)*r.Interval/time.Millisecond) / 1000,
			P50: Quantile(t, 0.5), P99: Quantile(t, 0.99), Max: Quantile(t, 1),
			Refused: t.NotApplied, Done: t.ReadsDone + t.WritesDone, SendLate: Millis(t.SendDelaySum/due) / 1000,
		})
	}
	return points
}

// Require notes a target as missed, unless it is met.
func (r *Row) Require(target string, met bool) {
	r.hasTarget = true
	if !met && !slices.Contains(r.Missed, target) {
		r.Missed = append(r.Missed, target)
	}
}

// RequireFewElections allows one election a minute for each 100 groups.
func (r *Row) RequireFewElections(groups int, length time.Duration) {
	r.Require("elections", float64(r.Elections) <= length.Minutes()*float64(groups)/100)
}

// Millis is a latency in milliseconds. In JSON, null stands for never.
type Millis float64

var never = Millis(math.Inf(1))

// MillisOf converts a latency, which may be [load.Never].
func MillisOf(d time.Duration) Millis {
	if d == load.Never {
		return never
	}
	return Millis(d.Microseconds()) / 1000
}

func (m Millis) String() string {
	switch {
	case m == 0:
		return "-"
	case m == never:
		return "never"
	case m < 10:
		return fmt.Sprintf("%.1f", float64(m))
	}
	return fmt.Sprintf("%.0f", float64(m))
}

// MarshalJSON implements [encoding/json.Marshaler].
func (m Millis) MarshalJSON() ([]byte, error) {
	if m == never {
		return []byte("null"), nil
	}
	return strconv.AppendFloat(nil, float64(m), 'f', -1, 64), nil
}

// A Pair is one figure for writes and for reads.
type Pair struct {
	Write Millis `json:"write"`
	Read  Millis `json:"read"`
}

// Quantile returns the latencies that the share q of the writes, and of the reads, do not exceed.
func Quantile(t *load.Tally, q float64) Pair {
	return Pair{MillisOf(t.Settle.Quantile(q)), MillisOf(t.Read.Quantile(q))}
}

func (p Pair) max(q Pair) Pair        { return Pair{max(p.Write, q.Write), max(p.Read, q.Read)} }
func (p Pair) within(limit Pair) bool { return p.Write <= limit.Write && p.Read <= limit.Read }

func (p Pair) String() string {
	if p == (Pair{}) {
		return "-"
	}
	return p.Write.String() + "/" + p.Read.String()
}

// maxAligned is the longest table whose columns are padded. All kinds must fit in the tail of a job's log.
const maxAligned = 1900

var padding = regexp.MustCompile(" +")

// Table renders rows for people, a line each.
func Table(rows []*Row) string {
	var b strings.Builder
	w := tabwriter.NewWriter(&b, 0, 0, 1, ' ', 0)
	fmt.Fprintln(w, "ms,write/read\tn\tusual99\tusualmax\tslowest\tworst99\tup,s\telect\t")
	for _, r := range rows {
		fmt.Fprintf(w, "%s\t%d\t%v\t%v\t%v\t%v\t%v\t%d\t%s\n",
			r.Kind, r.Count, r.UsualP99, r.UsualMax, r.Slowest, r.WorstP99, Millis(r.CatchUp), r.Elections, r.conclusion())
	}
	w.Flush()
	if b.Len() > maxAligned {
		return padding.ReplaceAllString(b.String(), " ")
	}
	return b.String()
}

func (r *Row) conclusion() string {
	switch {
	case r.Void != "":
		return fmt.Sprintf("VOID %.40q", r.Void)
	case len(r.Missed) > 0:
		return strings.TrimSpace("MISSED " + strings.Join(r.Missed, ",") + " " + r.Note)
	case !r.hasTarget:
		return r.Note
	}
	return strings.TrimSpace("met " + r.Note)
}
