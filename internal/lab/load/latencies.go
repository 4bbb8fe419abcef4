package load

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"
)

// Never is the latency of an operation that did not get its answer.
const Never = time.Duration(math.MaxInt64)

// Latencies is an HDR histogram that has room for Never. Quantiles err upwards,
// by less than 1%. The zero value is empty.
type Latencies struct {
	micros   *hdr.PackedHistogram // sparse, since a timeline has very many
	min, max time.Duration        // of the finite
	finite   int64
	never    int64
}

const longestLatency = 24 * time.Hour

// Record adds one latency.
func (l *Latencies) Record(d time.Duration) {
	if d == Never {
		l.never++
		return
	}
	l.widen(d, d)
	l.count(min(d, longestLatency).Microseconds(), 1)
}

func (l *Latencies) widen(least, most time.Duration) {
	if l.finite == 0 {
		l.min, l.max = least, most
	}
	l.min, l.max = min(l.min, least), max(l.max, most)
}

func (l *Latencies) count(micros, n int64) {
	if l.micros == nil {
		l.micros = hdr.NewPacked(1, 2*longestLatency.Microseconds(), 2)
	}
	if l.micros.RecordValues(micros, n) == nil {
		l.finite += n
	}
}

func (l *Latencies) buckets(visit func(micros, n int64)) {
	if l.micros != nil {
		l.micros.ForEachBucket(func(micros, n int64) bool { visit(micros, n); return true })
	}
}

// Add adds all of other.
func (l *Latencies) Add(other *Latencies) {
	l.never += other.never
	if other.finite > 0 {
		l.widen(other.min, other.max)
		other.buckets(l.count)
	}
}

// Count returns the number of latencies, Never included.
func (l *Latencies) Count() int64 { return l.finite + l.never }

// Above returns how many latencies are longer than d, Never included.
func (l *Latencies) Above(d time.Duration) int64 {
	above := l.never
	l.buckets(func(micros, n int64) {
		if micros > d.Microseconds() {
			above += n
		}
	})
	return above
}

// Max returns the longest latency.
func (l *Latencies) Max() time.Duration { return l.Quantile(1) }

// LongestFinite returns the longest latency that is not Never.
func (l *Latencies) LongestFinite() time.Duration { return l.max }

// Quantile returns the latency that the share q of all do not exceed, or zero if there are none.
func (l *Latencies) Quantile(q float64) time.Duration {
	switch rank := int64(math.Ceil(q * float64(l.Count()))); {
	case rank > l.finite:
		return Never
	case rank == l.finite:
		return l.max
	default:
		micros := l.micros.ValueAtPercentile(100 * float64(rank) / float64(l.finite))
		return min(l.max, time.Duration(micros+1)*time.Microsecond)
	}
}

// latenciesJSON has quantiles for readers, where null is infinite, and the
// whole histogram for merging.
type latenciesJSON struct {
	Count int64    `json:"count"`
	Never int64    `json:"never"`
	P50   *float64 `json:"p50_ms"`
	P99   *float64 `json:"p99_ms"`
	P999  *float64 `json:"p999_ms"`
	Max   *float64 `json:"max_ms"`

	// Uvarints: the least and greatest in ns, then each bucket's step in µs and count.
	Histogram []byte `json:"histogram"`
}

// MarshalJSON implements [json.Marshaler].
func (l Latencies) MarshalJSON() ([]byte, error) {
	ms := func(q float64) *float64 {
		if d := l.Quantile(q); d != Never {
			return new(float64(d.Microseconds()) / 1000)
		}
		return nil
	}
	packed := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(l.min)), uint64(l.max))
	var previous int64
	l.buckets(func(micros, n int64) {
		packed = binary.AppendUvarint(binary.AppendUvarint(packed, uint64(micros-previous)), uint64(n))
		previous = micros
	})
	return json.Marshal(latenciesJSON{l.Count(), l.never, ms(0.5), ms(0.99), ms(0.999), ms(1), packed})
}

// UnmarshalJSON implements [json.Unmarshaler].
func (l *Latencies) UnmarshalJSON(text []byte) error {
	var j latenciesJSON
	if err := json.Unmarshal(text, &j); err != nil {
		return err
	}
	next := func() int64 {
		v, n := binary.Uvarint(j.Histogram)
		j.Histogram = j.Histogram[max(n, 0):]
		if n <= 0 {
			j.Histogram = nil
		}
		return int64(v)
	}
	*l = Latencies{never: j.Never, min: time.Duration(next()), max: time.Duration(next())}
	for micros := int64(0); len(j.Histogram) > 0; {
		micros += next()
		l.count(micros, next())
	}
	if l.Count() != j.Count {
		return errors.New("a histogram does not add up to its count")
	}
	return nil
}

// Millis renders a latency for people.
func Millis(d time.Duration) string {
	ms := float64(d) / float64(time.Millisecond)
	switch {
	case d == Never:
		return "never"
	case ms < 100:
		return fmt.Sprintf("%.1f ms", ms)
	}
	return fmt.Sprintf("%.0f ms", ms)
}
