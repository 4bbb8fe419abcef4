package faultbench

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/load"
)

func TestAnHourMissesOnlyWhatIsNotFlat(t *testing.T) {
	const gib = 1 << 30
	for want, change := range map[string]func(minute int, p *period){
		"":             func(minute int, p *period) { p.bytes[0] = min(int64(minute), 10)*gib + int64(minute%2)*gib },
		"n1-memory":    func(minute int, p *period) { p.bytes[1] += int64(minute) * gib / 200 },
		"archive-disk": func(minute int, p *period) { p.bytes[4] += int64(minute) * gib / 200 },
		"write-p99":    func(minute int, p *period) { p.sale.Settle.Record(time.Duration(minute) * time.Millisecond) },
		"read-p99":     func(minute int, p *period) { p.sale.Read.Record(time.Duration(minute) * time.Millisecond) },
		"unserved": func(minute int, p *period) {
			if minute == 0 {
				p.sale.Read.Record(load.Never)
			}
		},
		"cuts":   func(minute int, p *period) { p.withoutCut = time.Duration(minute/59) * time.Minute },
		"faults": func(minute int, p *period) { p.fault = p.fault[:1-minute/59] },
	} {
		periods := make([]period, 60)
		for minute := range periods {
			p := &periods[minute]
			*p = period{fault: "x", bytes: sizes{gib, gib, gib, gib, gib}, sale: new(load.Tally)}
			p.sale.Settle.Record(5 * time.Millisecond)
			p.sale.Read.Record(5 * time.Millisecond)
			change(minute, p)
		}
		if got := strings.Join(judgePeriods(periods, time.Minute).Missed, ","); got != want {
			t.Errorf("missed %q, want %q", got, want)
		}
	}
}
