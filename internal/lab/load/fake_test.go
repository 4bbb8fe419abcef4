package load

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func init() {
	nap = time.Sleep // the only sleep that a bubble knows

	// This fixes the mix of operations. Which seats the writes take still varies with the scheduler.
	newSeed = func(part, worker int) uint64 { return uint64(part)<<32 | uint64(worker)<<16 }
}

// A fake is a correct store in a map, until a test gives it a flaw. The tests
// run it in a synctest bubble, where time is exact.
type fake struct {
	flaw  flaw
	delay func(cluster.GroupID) time.Duration // of an answer; Never for none

	mu       sync.Mutex
	data     map[string]entry
	previous map[string]entry // what each key held before
	commands int
	byGroup  [fakeGroups]int
	writes   [fakeGroups]int64 // without those that stock
}

type entry struct {
	value   []byte
	expires time.Time
}

type flaw string

const (
	staleRead     flaw = "a stale read"
	rot           flaw = "a damaged value"
	blindHold     flaw = "a hold that ignores its condition"
	tornHold      flaw = "a hold of only some of its seats"
	earlyExpiry   flaw = "an early expiry"
	lostConfirm   flaw = "a lost confirm"
	lostRelease   flaw = "a lost release"
	falseRefusal  flaw = "a false not-applied"
	honestRefusal flaw = "a true not-applied"
)

const (
	fakeGroups = 4
	fakeDelay  = 2 * time.Millisecond
)

func newFake() *fake {
	return &fake{data: map[string]entry{}, previous: map[string]entry{}, delay: func(cluster.GroupID) time.Duration { return fakeDelay }}
}

func (f *fake) Groups() int { return fakeGroups }

func (f *fake) Send(cmd *Command, call *Call) {
	f.mu.Lock()
	defer f.mu.Unlock()
	g := cluster.GroupOf(cluster.Slot(cmd.Keys[0]), fakeGroups)
	f.commands++
	f.byGroup[g]++
	if cmd.Kind != Read && cmd.Kind != Stock {
		f.writes[g]++
	}
	answer := Answer{Kind: history.Served}
	if cmd.Kind == Read {
		f.read(cmd, call)
	} else {
		answer = f.write(cmd)
	}
	if d := f.delay(g); d != Never {
		time.AfterFunc(d, func() { call.Finish(answer) })
	}
}

// shows reports whether the flaw strikes this command: one in five.
func (f *fake) shows(w flaw) bool { return f.flaw == w && f.commands%5 == 0 }

func (f *fake) get(key []byte) []byte {
	if e := f.data[string(key)]; e.expires.IsZero() || time.Now().Before(e.expires) {
		return e.value
	}
	return nil
}

func (f *fake) read(cmd *Command, call *Call) {
	for _, key := range cmd.Keys {
		value := bytes.Clone(f.get(key))
		if old := f.previous[string(key)]; f.shows(staleRead) && old.value != nil {
			value = old.value
		} else if f.shows(rot) && value != nil {
			value[len(value)-1]++
		}
		call.Saw(value)
	}
}

func (f *fake) write(cmd *Command) Answer {
	for i, key := range cmd.Keys {
		taken := cmd.Kind == Hold && f.get(key) != nil && !f.shows(blindHold)
		if taken || len(cmd.Expected) > 0 && !bytes.Equal(f.get(key), cmd.Expected[i]) {
			return Answer{Kind: history.Committed}
		}
	}
	won := Answer{Kind: history.Committed, Won: true}
	switch {
	case cmd.Kind != Stock && f.shows(honestRefusal):
		return Answer{Kind: history.NotApplied}
	case cmd.Kind == Confirm && f.shows(lostConfirm), cmd.Kind == Release && f.shows(lostRelease):
		return won
	}
	for i, key := range cmd.Keys {
		var e entry
		if !cmd.Deletes(i) && (i == 0 || cmd.Kind != Hold || f.flaw != tornHold) {
			e.value = bytes.Clone(cmd.Values[i])
		}
		if cmd.TTL > 0 && f.flaw == earlyExpiry {
			e.expires = time.Now().Add(cmd.TTL / 10)
		} else if cmd.TTL > 0 {
			e.expires = time.Now().Add(cmd.TTL)
		}
		f.previous[string(key)], f.data[string(key)] = f.data[string(key)], e
	}
	if cmd.Kind == Confirm && f.shows(falseRefusal) {
		return Answer{Kind: history.NotApplied}
	}
	return won
}

func small() Config {
	cfg := Defaults()
	cfg.Keys, cfg.Rate, cfg.Workers = 2000, 10_000, 2
	cfg.Warmup, cfg.Duration, cfg.Drain = 250*time.Millisecond, 2*time.Second, time.Second
	return cfg
}

// sell runs a whole sale. If opening is set, it is called when the keys have been stocked.
func sell(t *testing.T, target Target, cfg Config, opening func()) *Result {
	t.Helper()
	s, err := New(target, cfg)
	must(t, err)
	must(t, s.Stock(t.Context()))
	if opening != nil {
		opening()
	}
	must(t, s.Run(t.Context()))
	must(t, s.Audit(t.Context()))
	return s.Finish()
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func within[T int | int64 | float64 | time.Duration](t *testing.T, what string, got, least, most T) {
	t.Helper()
	if got < least || got > most {
		t.Errorf("%s is %v, want %v to %v", what, got, least, most)
	}
}
