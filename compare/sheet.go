package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/check"
	"github.com/tallyhoe/verdict/internal/lab/load"
)

// A sheet is all that a scenario found, over all of its runs.
type sheet struct {
	Scenario string    `json:"scenario"`
	Title    string    `json:"title"`
	Date     time.Time `json:"date,omitzero"`
	Cores    int       `json:"cores,omitzero"`
	Settings settings  `json:"settings"`

	Figures   []*figure  `json:"figures"`
	Failures  []string   `json:"failures,omitempty"` // any one voids the figures
	Traces    []series   `json:"traces,omitempty"`   // across each system's worst fault
	Curves    []series   `json:"curves,omitempty"`   // one for each run
	FaultRows []faultRow `json:"faults,omitempty"`
	Trials    []record   `json:"trials,omitempty"`
	Readouts  []string   `json:"readouts,omitempty"` // the logbook's lines, in place of Trials

	passed int // histories behind the Readouts
}

func newSheet(sc scenario, s settings) *sheet {
	made := &sheet{Scenario: sc.name, Title: sc.title, Settings: s}
	if s.from == "" { // readouts may come from another day and another machine
		made.Date, made.Cores = time.Now().UTC().Truncate(time.Second), runtime.NumCPU()
	}
	return made
}

// A record is one trial in more detail.
type record struct {
	System     string          `json:"system"`
	Label      string          `json:"label"`
	Summary    load.Summary    `json:"summary"`
	Cost       load.Cost       `json:"cost"`
	Violations load.Violations `json:"violations"`
	Faults     [][3]number     `json:"writes_hit_p99_ms_max_ms,omitempty"` // until any last answer
	Check      *check.Report   `json:"check,omitempty"`
}

func (s *sheet) keep(system, label string, o *outcome) {
	r := record{system, label, o.Summary, o.Cost, o.Violations, nil, o.report}
	for _, i := range o.impacts {
		r.Faults = append(r.Faults, [3]number{number(i.Reply.Count()), number(p99(&i.Reply)), number(ms(i.Reply.Max()))})
	}
	s.Trials = append(s.Trials, r)
}

// A number may be infinite, or missing. JSON has null for both.
type number float64

func (n number) finite() bool { return !math.IsInf(float64(n), 0) && !math.IsNaN(float64(n)) }

// MarshalJSON implements [json.Marshaler].
func (n number) MarshalJSON() ([]byte, error) {
	if !n.finite() {
		return []byte("null"), nil
	}
	return json.Marshal(math.Round(float64(n)*1000) / 1000)
}

func (n number) String() string {
	switch v := float64(n); {
	case math.IsNaN(v):
		return "no data"
	case math.IsInf(v, 0):
		return "never"
	case v < 0:
		return "-" + (-n).String()
	case v >= 100:
		return load.Commas(v)
	default:
		return strconv.FormatFloat(v, 'g', 3, 64)
	}
}

var noBar = math.NaN()

// A figure is one measure of one system. A run with no data misses any bar.
type figure struct {
	System  string   `json:"system"`
	Name    string   `json:"name"`
	Runs    []number `json:"runs"`
	Worst   number   `json:"reported"`
	Limit   string   `json:"limit"` // ≤ or ≥
	Bar     number   `json:"bar"`
	Verdict string   `json:"verdict,omitempty"` // if there is a bar
}

// atMost notes a figure whose highest run is reported.
func (r *run) atMost(name string, value, bar float64) {
	f := r.figure(name, "≤", value, bar)
	f.judge(slices.Max(f.Runs), value <= bar)
}

// atLeast notes a figure whose lowest run is reported.
func (r *run) atLeast(name string, value, bar float64) {
	f := r.figure(name, "≥", value, bar)
	f.judge(slices.Min(f.Runs), value >= bar)
}

func (r *run) figure(name, limit string, value, bar float64) *figure {
	s := r.sheet
	i := slices.IndexFunc(s.Figures, func(f *figure) bool { return f.System == r.name && f.Name == name })
	if i < 0 {
		i, s.Figures = len(s.Figures), append(s.Figures, &figure{System: r.name, Name: name, Limit: limit, Bar: number(bar)})
	}
	s.Figures[i].Runs = append(s.Figures[i].Runs, number(value))
	return s.Figures[i]
}

const met, missed = "met", "MISSED"

func (f *figure) judge(worst number, ok bool) {
	if f.Worst = worst; f.Bar.finite() && f.Verdict != missed {
		if f.Verdict = missed; ok {
			f.Verdict = met
		}
	}
}

func (f *figure) bar() string {
	if !f.Bar.finite() {
		return ""
	}
	return fmt.Sprint(f.Limit, " ", f.Bar)
}

// soundness says whether the figures can be relied on.
func (s *sheet) soundness() string {
	passed := s.passed
	for _, t := range s.Trials {
		if t.Check != nil && t.Check.Err() == nil {
			passed++
		}
	}
	if len(s.Failures) > 0 {
		return fmt.Sprintf("VOID (%d): %.160s", len(s.Failures), strings.Join(strings.Fields(s.Failures[0]), " "))
	}
	return fmt.Sprintf("histories that passed: %d", passed)
}

// save writes NAME.json, NAME.md and perhaps NAME.svg.
func (s *sheet) save(dir string) error {
	text, err := json.MarshalIndent(s, "", " ")
	if err := errors.Join(err, os.MkdirAll(dir, 0o755)); err != nil {
		return err
	}
	path := filepath.Join(dir, s.Scenario)
	return errors.Join(os.WriteFile(path+".json", append(text, '\n'), 0o644), os.WriteFile(path+".md", []byte(s.markdown()), 0o644), s.draw(path+".svg"))
}

func (s *sheet) markdown() string {
	var b strings.Builder
	o, origin := s.Settings, "From readouts"
	if !s.Date.IsZero() {
		origin = fmt.Sprintf("%s, on %d cores", s.Date.Format(time.DateOnly), s.Cores)
	}
	fmt.Fprintf(&b, "# %s\n\n%s: %d nodes, %s keys, election timeout %v, request IDs kept for %v; %s.\n",
		s.Title, origin, o.Nodes, load.Commas(o.Keys), o.Timeout, o.Retention, s.soundness())
	if slices.ContainsFunc(s.Figures, func(f *figure) bool { return f.System == "etcd" }) {
		fmt.Fprintf(&b, "etcd has %d members and %s keys.\n", etcdMembers, load.Commas(min(o.Keys, o.EtcdKeys)))
	}
	b.WriteString("\n| System | Measure | Reported | Bar | | Each run |\n|---|---|--:|--:|---|---|\n")
	for _, f := range s.Figures {
		var runs []string
		for _, value := range f.Runs {
			runs = append(runs, value.String())
		}
		fmt.Fprintf(&b, "| %s | %s | %v | %s | %s | %s |\n", f.System, f.Name, f.Worst, f.bar(), f.Verdict, strings.Join(runs, "; "))
	}
	if s.Traces != nil || s.Curves != nil || s.FaultRows != nil {
		fmt.Fprintf(&b, "\n![%s](%s.svg)\n", s.Title, s.Scenario)
	}
	if s.Readouts != nil {
		fmt.Fprintf(&b, "\nThe trials, each named by its settings:\n\n    %s\n", strings.Join(s.Readouts, "\n    "))
	}
	return b.String()
}

const summaryLimit = 1500 // bytes

// summary fits the end of a log. It leaves out figures with no bar, and then those that met theirs, if it must.
func summary(sheets []*sheet) (text string) {
	for _, hidden := range [][]string{nil, {""}, {"", met}} {
		var b strings.Builder
		for _, s := range sheets {
			fmt.Fprintf(&b, "== %s, worst of %d; %s\n", s.Scenario, s.Settings.Runs, s.soundness())
			system := ""
			for _, f := range s.Figures {
				if slices.Contains(hidden, f.Verdict) {
					continue
				} else if f.System != system {
					system = f.System
					fmt.Fprintln(&b, system)
				}
				fmt.Fprintln(&b, " ", strings.TrimSpace(fmt.Sprintf("%s: %v  %s %s", f.Name, f.Worst, f.bar(), f.Verdict)))
			}
		}
		if text = b.String(); len(text) < summaryLimit {
			break
		}
	}
	return text
}
