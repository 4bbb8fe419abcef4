// Package bulk loads and deletes many keys beside a sale. See journal/338-loading-and-removing-a-show.md.
package bulk

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/effect"
)

// A record is one key of a file.
type record struct {
	line  int
	key   string
	steps []step // that make the key, if it is absent
	ttl   time.Duration
	tags  []string // of the [Extract] that has written it, if one has
	lines int      // that the extract has, if this is its last
}

// text returns the value of a string, or "" for any other key.
func (r *record) text() string {
	if len(r.steps) == 1 && r.steps[0].name == "SET" {
		return r.steps[0].args[0]
	}
	return ""
}

// origin returns that of an extract's pool, or "" if it has none.
func (r *record) origin() string {
	if last := r.steps[len(r.steps)-1]; last.name == "POOLORIGIN" && last.args[0] != "0" {
		return last.args[0]
	}
	return ""
}

// A step is a command without its key. Its name may end with a subcommand.
type step struct {
	name string
	args []string
}

// size is the work of a write, or of a part of one.
type size struct{ commands, words, bytes int }

func (s size) plus(t size) size {
	return size{s.commands + t.commands, s.words + t.words, s.bytes + t.bytes}
}

func (s size) within(most size) bool {
	return s.commands <= most.commands && s.words <= most.words && s.bytes <= most.bytes
}

// cost is what counts against the rate: 1 for a small string, and more for each member and each KiB.
func (s size) cost() int { return max(s.words/2, 1) + s.bytes>>10 }

func (s step) size() size {
	n := size{commands: 1, words: len(s.args) + 1}
	for _, arg := range s.args {
		n.bytes += len(arg)
	}
	return n
}

func (r *record) size() size {
	n := size{bytes: len(r.key)}
	for _, s := range r.steps {
		n = n.plus(s.size())
	}
	return n
}

// isWide reports whether s has too many arguments for a script to unpack.
func (s step) isWide() bool { return len(s.args) > 4001 }

// check refuses what the cluster would, so that a bad file writes nothing.
func (r *record) check() error {
	switch {
	case r.key == "":
		return errors.New("the key is empty")
	case len(r.key) > command.MaxKey:
		return errors.New("the key is over 1 KiB")
	case effect.Reserved([]byte(r.key)):
		return errors.New("the key begins with the prefix that is reserved for pools")
	case len(r.steps) == 0:
		return errors.New("the collection is empty")
	}
	isLarge := false
	for _, s := range r.steps {
		switch {
		case slices.ContainsFunc(s.args, func(arg string) bool { return len(arg) > command.MaxValue }):
			return errors.New("a value is over 1 MiB")
		case s.isWide() && s.name != "XADD":
			return fmt.Errorf("an %s has over 4,000 arguments; divide it", s.name)
		}
		isLarge = isLarge || !s.size().within(oneWrite)
	}
	if isLarge || slices.Contains(streamSteps, r.steps[0].name) { // the steps of any other cannot fail
		return r.rehearse()
	}
	return nil
}

func (r *record) setTTL(text string) (err error) {
	if text == "" {
		return nil
	}
	r.ttl, err = time.ParseDuration(strings.ReplaceAll(text, " ", ""))
	if err != nil || r.ttl < time.Millisecond {
		return fmt.Errorf("the ttl is %q; give at least 1ms, with its unit, as in 90s, 10m or 24h", text)
	}
	return nil
}

// poolSteps sells the units while the limit is out of the way, since a limit may have been lowered beneath them.
func poolSteps(limit, sold string) ([]step, error) {
	for _, text := range []string{limit, sold} {
		if n, err := strconv.ParseInt(text, 10, 64); err != nil || n < 0 || strconv.FormatInt(n, 10) != text {
			return nil, fmt.Errorf("a pool's units are %q; write a whole number in digits alone, such as 1500", text)
		}
	}
	last := step{"POOLLIMIT", []string{limit}}
	if sold == "0" {
		return []step{last}, nil
	}
	const token = "verdict/load"
	return []step{{"POOLLIMIT", []string{strconv.Itoa(math.MaxInt)}}, {"RESERVE", []string{token, sold, "PX", "1000"}}, {"CLAIM", []string{token}}, last}, nil
}
