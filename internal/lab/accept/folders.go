package accept

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/load"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// records are what the machines have left of one run.
type records struct {
	setup
	dirs   map[string]string // by the role's name
	events map[string][]event
}

// findRecords returns the records anywhere under root, by their runs' titles.
func findRecords(root string) (map[string]*records, error) {
	runs := map[string]*records{}
	return runs, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.Name() != eventsFile {
			return err
		}
		dir := filepath.Dir(path)
		title, name := filepath.Base(filepath.Dir(dir)), filepath.Base(dir)
		if runs[title] == nil {
			runs[title] = &records{dirs: map[string]string{}, events: map[string][]event{}}
		}
		r := runs[title]
		r.dirs[name] = dir
		r.events[name], err = readLines[event](path)
		for _, e := range r.events[name] {
			if e.Setup != nil {
				r.setup = *e.Setup
			}
		}
		return err
	})
}

// readLines skips what is not JSON, such as a panic, or a line that a power cut has torn.
func readLines[T any](path string) (all []T, err error) {
	text, err := os.ReadFile(path)
	for line := range bytes.Lines(text) {
		var v T
		if json.Unmarshal(line, &v) == nil {
			all = append(all, v)
		}
	}
	return all, err
}

func names(n int, name func(int) string) []string {
	all := make([]string, n)
	for i := range all {
		all[i] = name(i)
	}
	return all
}

func (r *records) servers() []string    { return names(len(r.Fleet.Servers), serverName) }
func (r *records) generators() []string { return names(len(r.Fleet.Generators), generatorName) }

// each visits the events of all roles.
func (r *records) each(visit func(name string, e event)) {
	for _, name := range r.roles() {
		for _, e := range r.events[name] {
			visit(name, e)
		}
	}
}

func (r *records) roles() []string {
	return slices.Concat(r.servers(), r.generators(), []string{operatorName})
}

// results returns those that the generators left, by name, and an error for each that cannot be read.
func (r *records) results() (parts map[string]*load.Result, failures []error) {
	parts = map[string]*load.Result{}
	for _, path := range r.generatorFiles(resultFile) {
		part, err := readResult(path)
		if err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", path, err))
			continue
		}
		parts[filepath.Base(filepath.Dir(path))] = part
	}
	return parts, failures
}

func readResult(path string) (*load.Result, error) {
	text, err := readCompressed(path)
	if err != nil {
		return nil, err
	}
	part := new(load.Result)
	return part, json.Unmarshal(text, part)
}

func readCompressed(path string) ([]byte, error) {
	packed, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	text, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(text)
}

func (r *records) generatorFiles(pattern string) (paths []string) {
	for _, name := range r.generators() {
		if dir := r.dirs[name]; dir != "" {
			found, _ := fs.Glob(os.DirFS(dir), pattern) // fails only for a bad pattern
			for _, file := range found {
				paths = append(paths, filepath.Join(dir, file))
			}
		}
	}
	return paths
}

// An election is a line of a node's log.
type election struct {
	Time   time.Time
	Msg    string
	Group  cluster.GroupID
	Cause  string `json:"predecessor"`
	winner string
}

// elections returns those of the data groups, in order. A missing log has none.
func (r *records) elections() (all []election) {
	for _, name := range r.servers() {
		lines, _ := readLines[election](filepath.Join(r.dirs[name], logFile))
		for _, e := range lines {
			if e.Msg == "elected leader" && int(e.Group) < r.Run.Groups {
				e.winner = name
				all = append(all, e)
			}
		}
	}
	slices.SortFunc(all, func(a, b election) int { return a.Time.Compare(b.Time) })
	return all
}
