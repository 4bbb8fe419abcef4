package main

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/load"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func TestMain(m *testing.M) {
	playPart()
	m.Run()
}

// The long election timeout keeps a busy machine from deciding anything.
func TestKillMeasuresVerdictAndCleansUp(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a cluster")
	}
	dir, out := t.TempDir(), t.TempDir()
	var printed bytes.Buffer
	args := "kill --runs 1 --faults 1 --outage 1s --warmup 0 --keys 1000 --rate 2000 --election-timeout 500ms"
	if err := compare(t.Context(), append(strings.Fields(args), "--dir", dir, "--out", out), &printed); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"histories that passed: 1", "settle max"} {
		if !strings.Contains(printed.String(), want) {
			t.Errorf("the summary lacks %q:\n%s", want, &printed)
		}
	}
	for _, name := range []string{"kill.json", "kill.md", "kill.svg"} {
		if _, err := os.Stat(filepath.Join(out, name)); err != nil {
			t.Error(err)
		}
	}
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("left behind: %v", left)
	}
}

func TestImpactCountsExactlyTheWritesHit(t *testing.T) {
	at := time.Now()
	var writes writeLog
	add := func(g cluster.GroupID, due, took time.Duration, term uint64) {
		writes.add(load.Write{Group: g, Committed: term != 0, Term: term, Due: at.Add(due * time.Millisecond), Took: took * time.Millisecond})
	}
	add(0, -10, 2, 4)   // answered before
	add(0, -1, 60, 5)   // hit
	add(0, 1, 1, 4)     // hit, but slipped through in the old term
	add(0, 10, 40, 5)   // hit; the group recovers at 50
	add(0, 20, 70, 0)   // hit, and failed
	add(0, 51, 900, 5)  // too late
	add(1, -2000, 9, 1) // before the calm
	add(1, -500, 3, 1)  // usual
	add(1, 30, 7, 1)    // meanwhile
	add(1, 60, 8, 1)    // too late

	i := writes.impact(strike{At: at, Healed: at.Add(time.Second), Terms: map[cluster.GroupID]uint64{0: 4}})
	got := [...]float64{float64(i.Settle.Count()), ms(i.Settle.Max()), ms(i.Reply.Max()), ms(i.Others.Max()), ms(i.Usual.Max())}
	if want := [...]float64{4, math.Inf(1), 70, 7, 3}; got != want {
		t.Errorf("writes hit, settle, reply, others and usual are %v, want %v", got, want)
	}
	if want := 900 * time.Millisecond; i.SlowestWrite != want {
		t.Errorf("the slowest write, hit or not, took %v, want %v", i.SlowestWrite, want)
	}
}

func TestOneBadRunMissesTheBar(t *testing.T) {
	for _, bad := range []float64{11, math.Inf(1), math.NaN()} {
		r := &run{sheet: new(sheet)}
		for _, value := range []float64{1, bad, 2} {
			r.atMost("ms", value, 10)
		}
		if f := r.sheet.Figures[0]; f.Verdict != missed || f.Worst.String() != number(bad).String() {
			t.Errorf("runs of %v gave %v, %s", f.Runs, f.Worst, f.Verdict)
		}
	}
}
