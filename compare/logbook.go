package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// A readout is what one trial came to, as named numbers.
type readout map[string]float64

// A logbook holds the readouts from which the speed scenarios work out their
// figures. So scenarios that need the same trial share it, and the results can be
// made again, elsewhere, from a line of text for each trial:
//
//	SYSTEM TRIAL NAME=NUMBER...
//	SYSTEM TRIAL void: WHY
//
// The nth line for a system and trial is of the nth run.
type logbook struct {
	entries map[heading][]entry
	systems []string // in order of appearance
	path    string   // takes new lines; empty if the book is closed, and nothing is measured
}

type heading struct{ system, trial string }

type entry struct {
	readout readout
	void    error
}

// errNotTaken means that a closed logbook has no run at all of a trial.
var errNotTaken = errors.New("no such trial was run")

const voidMark = "void:"

// openBook starts an empty logbook, and returns the Verdicts to measure.
func (s *settings) openBook(ctx context.Context) ([]system, error) {
	s.book = &logbook{entries: map[heading][]entry{}, path: filepath.Join(s.out, "readouts.txt")}
	return s.builds(ctx)
}

// readBook loads a closed logbook, and returns the Verdicts in it.
func (s *settings) readBook(context.Context) (builds []system, err error) {
	s.book = &logbook{entries: map[heading][]entry{}}
	text, err := os.ReadFile(s.from)
	for line := range strings.Lines(string(text)) {
		err = cmp.Or(err, s.book.enter(line))
	}
	for _, name := range s.book.systems {
		if sys := (system{name: name}); !sys.isEtcd() {
			builds = append(builds, sys)
		}
	}
	return builds, err
}

// write adds a line to the file at once, so that it outlasts an interruption.
func (b *logbook) write(line string) error {
	if err := os.MkdirAll(filepath.Dir(b.path), 0o755); err != nil {
		return err
	}
	f, err := os.OpenFile(b.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	_, err = f.WriteString(line)
	return errors.Join(err, f.Close(), b.enter(line))
}

func (b *logbook) enter(line string) error {
	words := strings.Fields(line)
	if len(words) == 0 {
		return nil
	} else if len(words) < 3 {
		return fmt.Errorf("%q is not a line of readouts.txt", line)
	}
	e := entry{readout: readout{}}
	if words[2] == voidMark {
		e.void, words = errors.New(strings.Join(words[3:], " ")), words[:2]
	}
	for _, word := range words[2:] {
		name, text, _ := strings.Cut(word, "=")
		value, err := strconv.ParseFloat(text, 64)
		if err != nil {
			return fmt.Errorf("%q is not a line of readouts.txt: %w", line, err)
		}
		e.readout[name] = value
	}
	h := heading{words[0], words[1]}
	if b.entries[h] = append(b.entries[h], e); !slices.Contains(b.systems, h.system) {
		b.systems = append(b.systems, h.system)
	}
	return nil
}

func (e entry) line(h heading) string {
	line := h.system + " " + h.trial
	if e.void != nil {
		return fmt.Sprintf("%s %s %.200s\n", line, voidMark, strings.Join(strings.Fields(e.void.Error()), " "))
	}
	for _, name := range slices.Sorted(maps.Keys(e.readout)) {
		value, scale := e.readout[name], 100.0
		if math.Abs(value) >= 1000 {
			scale = 1
		}
		line += fmt.Sprintf(" %s=%s", name, strconv.FormatFloat(math.Round(value*scale)/scale, 'f', -1, 64))
	}
	return line + "\n"
}

// has reports whether this run of a trial is in the logbook.
func (r *run) has(trial string) bool { return len(r.book.entries[heading{r.name, trial}]) >= r.round }

// read returns this run's readout of a trial, and takes it if need be. The
// trial's name must tell it from all others.
func (r *run) read(trial string, take func(*run) (readout, error)) (readout, error) {
	h := heading{r.name, trial}
	for r.book.path != "" && !r.has(trial) {
		if err := r.book.write(r.take(take).line(h)); err != nil {
			return nil, err
		}
	}
	if r.book.entries[h] == nil {
		return nil, fmt.Errorf("%w: %s", errNotTaken, trial)
	} else if !r.has(trial) {
		return nil, fmt.Errorf("run %d of %s is missing; add its line, or lower --runs", r.round, trial)
	}
	e := r.book.entries[h][r.round-1]
	if line := strings.TrimSpace(e.line(h)); !slices.Contains(r.sheet.Readouts, line) {
		r.sheet.Readouts = append(r.sheet.Readouts, line)
		r.sheet.passed += int(e.readout["histories"])
	}
	return e.readout, e.void
}

// take gives a trial a sheet of its own, so that what voids it goes in the logbook.
func (r run) take(take func(*run) (readout, error)) (e entry) {
	r.sheet = new(sheet)
	e.readout, e.void = take(&r)
	for _, why := range r.sheet.Failures {
		e.void = errors.Join(e.void, errors.New(why))
	}
	return e
}
