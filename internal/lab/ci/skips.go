//go:build linux

package main

import (
	"os"
	"regexp"
	"strings"
)

// skipsFile has the reasons for which a test may skip itself, as one regular expression a line.
const skipsFile = ".ci/skips"

func readSkips(path string) (*regexp.Regexp, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var reasons []string
	for line := range strings.SplitSeq(string(text), "\n") {
		if line != "" && line[0] != '#' {
			reasons = append(reasons, line)
		}
	}
	return regexp.Compile(strings.Join(reasons, "|"))
}

var (
	speaker  = regexp.MustCompile(`^=== (?:RUN|CONT|NAME) +(\S+)`)
	skipLine = regexp.MustCompile(`^( *)--- SKIP: (\S+)`)
)

// unlistedSkips returns the tests and subtests that have skipped themselves, and printed no allowed reason.
func unlistedSkips(output []byte, allowed *regexp.Regexp) (tests []string) {
	hasReason, current := map[string]bool{}, ""
	for line := range strings.Lines(string(output)) {
		if m := speaker.FindStringSubmatch(line); m != nil {
			current = m[1]
			if _, begun := hasReason[current]; !begun {
				hasReason[current] = false
			}
		} else if m := skipLine.FindStringSubmatch(line); m != nil {
			reasoned, begun := hasReason[m[2]]
			quoted := !begun && m[1] != "" // from another program's output
			if !reasoned && !quoted && !allowed.MatchString(line) {
				tests = append(tests, m[2])
			}
		} else if allowed.MatchString(line) {
			hasReason[current] = true
		}
	}
	return tests
}
