//go:build linux

package main

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
)

// timesFile has a line "SECONDS STEP NAME" for each long job. It decides the order, and when a job counts as hung.
// A job that takes minutes needs a line, which may be rough.
const timesFile = ".ci/times"

// leastRecorded is the time, in seconds, of the shortest job that is worth a line.
const leastRecorded = 10

// times has the seconds that jobs have taken, by their IDs.
type times map[string]int

func readTimes() (times, error) {
	text, err := os.ReadFile(timesFile)
	if err != nil {
		return nil, err
	}
	t := times{}
	for line := range strings.Lines(string(text)) {
		seconds, id, _ := strings.Cut(strings.TrimSpace(line), " ")
		t[id], err = strconv.Atoi(seconds)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", timesFile, err)
		}
	}
	return t, nil
}

// sort puts the jobs of over a minute first, since the run would otherwise end with one of them alone.
// Next come the widest, since narrower ones would keep taking their cores, and among equals the longest.
func (t times) sort(jobs []*job) {
	rank := func(j *job) []int {
		seconds := t[j.id()]
		return []int{min(seconds/60, 1), j.claim.cores * j.claim.load, seconds}
	}
	slices.SortFunc(jobs, func(a, b *job) int {
		return cmp.Or(slices.Compare(rank(b), rank(a)), cmp.Compare(a.id(), b.id()))
	})
}

// update rewrites the file. It keeps the lines of the jobs that have not run.
func (t times) update(results []result) error {
	for _, r := range results {
		t[r.id()] = int(r.took().Seconds())
	}
	var text []byte
	for _, id := range slices.Sorted(maps.Keys(t)) {
		if t[id] >= leastRecorded {
			text = fmt.Appendln(text, t[id], id)
		}
	}
	return os.WriteFile(timesFile, text, 0o644)
}
