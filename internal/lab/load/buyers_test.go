package load

import (
	"bytes"
	"compress/flate"
	"flag"
	"testing"
	"time"
)

var saleLength = flag.Duration("sale-length", 5*time.Second, "how long a sale TestSaleIsSteadyAtPeak models")

// The real store is too slow a way to ask what minutes at the customer's peak do
// to the seats. This model keeps only a token for each, and answers in 10 ms.
func TestSaleIsSteadyAtPeak(t *testing.T) {
	const rate, inFlight = 400_000, 4000
	cfg := Defaults()
	cfg.Keys = 5_000_000
	s, err := New(newFake(), cfg)
	must(t, err)
	b := &s.workers[0].buyers
	holders := make([]token, len(s.ledger.facts))
	for seat := range holders {
		holders[seat] = s.ledger.get(seat).token()
	}
	var now moment
	holder := func(seat int) token {
		if t := holders[seat]; t.isSale() || now < t.made()+cfg.HoldTime {
			return t
		}
		return absent
	}
	apply := func(o order) bool {
		for _, seat := range o.seats.all() {
			if holder(seat) != o.expected {
				return false
			}
		}
		for _, seat := range o.seats.all() {
			holders[seat] = o.token
		}
		return true
	}

	var winners [inFlight]order
	for second := time.Second; second <= *saleLength; second += time.Second {
		var won, hottest, found, keys float64
		for i := range rate {
			now += time.Second / rate
			b.won(winners[i%inFlight])
			o := b.nextWrite(now)
			if winners[i%inFlight] = (order{}); apply(o) {
				winners[i%inFlight] = o
				won++
			}
			if o.seats.block < s.venue.perSection {
				hottest++
			}
			if holder(b.nextRead().seats.nth(0)) != absent {
				found++
			}
		}
		for seat := range holders {
			if holder(seat) != absent {
				keys++
			}
		}
		t.Logf("%v: %.1f%% of writes won, %.1f%% went to the hottest section; %.1f%% of reads found a value; %.0f keys",
			second, 100*won/rate, 100*hottest/rate, 100*found/rate, keys)
		within(t, "the share of writes that won", won/rate, 0.45, 0.65)
		within(t, "the hottest section's share", hottest/rate, 0.10, 0.14)
		within(t, "the share of reads that found a value", found/rate, 0.6, 0.75)
		within(t, "keys", keys, 5e6, 5.02e6)
	}
	within(t, "wrong answers", s.violations.Count, 0, 0)
}

func TestValuesDoNotCompress(t *testing.T) {
	var values []byte
	for i := range 500 {
		values = appendValue(values, presale, i, 383)
		values = appendValue(values, newToken(moment(i+1)*time.Microsecond, 1, 0, false), 7, 383)
	}
	var packed bytes.Buffer
	w, _ := flate.NewWriter(&packed, flate.BestCompression)
	w.Write(values)
	must(t, w.Close())
	within(t, "the compressed size", packed.Len(), len(values)*97/100, len(values)*101/100)
}

func TestValueBelongsToItsSeat(t *testing.T) {
	value := appendValue(nil, presale, 7, 100)
	if sight(value).at(7) != presale || sight(value).at(8) != garbled || sight(value[:99]).at(7) != garbled || sight(value[:3]).at(7) != garbled {
		t.Error("a value is accepted other than whole and in its own seat")
	}
}
