package room

import "testing"

func TestShortage(t *testing.T) {
	const mib = 1 << 20
	usual := Limits{Memory: 800 * mib, Process: 2400 * mib}
	for name, c := range map[string]struct {
		limits            Limits
		keys, kept, brief int64
		want              Shortage
	}{
		"keys may have the whole limit":         {usual, 799, 99, 49, 0},
		"and no more":                           {usual, 800, 0, 0, Keys},
		"outcomes borrow what keys leave":       {usual, 400, 499, 0, 0},
		"until both are short":                  {usual, 400, 500, 0, Keys | Outcomes},
		"but never keep out the first key":      {usual, 0, 999, 0, Outcomes | Reserve},
		"until releases have taken its room":    {usual, 0, 1000, 0, Keys | Outcomes | Reserve},
		"with brief outcomes too":               {usual, 0, 0, 5000, Keys | Brief | OldBrief},
		"a reserve follows their budget":        {usual, 0, 699, 0, Outcomes},
		"brief outcomes give way to keys":       {usual, 799, 0, 50, OldBrief},
		"a small disk bounds outcomes":          {Limits{Disk: 40 * mib}, 0, 30, 0, Outcomes},
		"a disk that others fill leaves some":   {Limits{Memory: 800 * mib, Disk: 1}, 100, 1, 0, Disk},
		"keys stop at the disk's limit too":     {Limits{Memory: 800 * mib, Disk: 400 * mib}, 400, 0, 0, Disk},
		"brief outcomes must fit the snapshots": {Limits{Disk: 400 * mib, Process: 24_000 * mib}, 390, 0, 111, Brief | OldBrief},
		"without limits, nothing is ever short": {Limits{Process: 100 * mib}, 5000, 5000, 5000, 0},
	} {
		if got := c.limits.Shortage(Use{Keys: c.keys * mib, Kept: c.kept * mib, Brief: c.brief * mib}); got != c.want {
			t.Errorf("%s: got %06b, want %06b", name, got, c.want)
		}
	}
}

func TestAPlansPartsFitItsProcess(t *testing.T) {
	for p := Plan(64 << 20); p < 1<<41; p += p / 3 {
		limit := p.Limit()
		most := limit + limit/8 + limit/8 + limit/16 + p.brief()
		if most > p.Ceiling() || most+min(p.Heap(), p.overhead()+p.Log()) > int64(p)*9/10 {
			t.Errorf("a process of %d bytes may hold %d", p, most)
		}
	}
}

func TestTheManualsDiskTakesItsData(t *testing.T) {
	for data := int64(1 << 20); data < 1<<40; data *= 3 {
		v := Volumes{Log: 4*data + 2<<30, Shared: true, LargestSnapshot: 1 << 40}
		if most := v.Limit() / 4 * 5; v.Limit() < data || 2*most+v.LogRoom() > v.Log || v.LogRoom() < v.Limit() {
			t.Errorf("a disk for %d bytes takes %d, and a log of %d", data, v.Limit(), v.LogRoom())
		}
	}
}
