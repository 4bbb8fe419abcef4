package redisimport

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A writeCounter tells whether a server has executed a write, in any database. It reads the statistics of
// commands, which count those in scripts and transactions too. Unlike the offset of replication they
// leave out expiry, and unlike the count of unsaved changes they do not start again at a save.
type writeCounter struct {
	isWrite map[string]bool   // by a command's name
	first   map[string]string // how often each had been called, at the start
}

func (w *writeCounter) begin(ctx context.Context, s *server) error {
	commands, err := s.Do(ctx, "COMMAND").Slice()
	if err != nil {
		return s.failed(err)
	}
	w.isWrite = map[string]bool{}
	w.learn(commands)
	w.first, err = w.calls(ctx, s)
	return err
}

func (w *writeCounter) learn(commands []any) {
	const flagsAt, subcommandsAt = 2, 9 // in a row of COMMAND; Redis 6 has no subcommands
	for _, command := range commands {
		row, _ := command.([]any)
		list := func(at int) (elements []any) {
			if at < len(row) {
				elements, _ = row[at].([]any)
			}
			return elements
		}
		if slices.Contains(list(flagsAt), any("write")) {
			w.isWrite[strings.ToLower(fmt.Sprint(row[0]))] = true
		}
		w.learn(list(subcommandsAt))
	}
}

func (w *writeCounter) calls(ctx context.Context, s *server) (map[string]string, error) {
	stats, err := s.info(ctx, "commandstats")
	if err != nil {
		return nil, s.failed(err)
	}
	if stats["cmdstat_info"] == "" || !w.isWrite["set"] {
		return nil, s.unfit("does not count its commands, so a writer would go unnoticed; import its file with --rdb")
	}
	calls := map[string]string{}
	for name := range w.isWrite {
		if count, _, _ := strings.Cut(stats["cmdstat_"+name], ","); count != "" && count != "calls=0" {
			calls[name] = count
		}
	}
	return calls, nil
}

// check fails if a write has been executed since begin.
func (w *writeCounter) check(ctx context.Context, s *server) error {
	calls, err := w.calls(ctx, s)
	if err != nil || maps.Equal(calls, w.first) {
		return err
	}
	maps.DeleteFunc(calls, func(name, count string) bool { return w.first[name] == count })
	if len(calls) == 0 {
		return s.unfit("has had its statistics reset, so a writer would go unnoticed; import again")
	}
	return fmt.Errorf("the stores may not agree: %s has taken writes meanwhile (%s); stop its writers, and import again with --replace",
		s.name, strings.ToUpper(strings.Join(slices.Sorted(maps.Keys(calls)), ", ")))
}
