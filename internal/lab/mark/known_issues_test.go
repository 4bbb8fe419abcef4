package mark

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

const root = "../../.."

var (
	testName  = regexp.MustCompile(`\bTest[A-Z]\w*`)
	bugMark   = regexp.MustCompile(`mark\.OpenBug(?:AtTimes)?\(\w+, "([\w-]+)"`)
	issueLink = regexp.MustCompile(`\[Details\]\(\.\./(journal/bugs/([a-z]+\d*-\d+|\w+)[-.][^)]*)\)`)
	openTests = regexp.MustCompile(`(?m)^\*\*Expected to fail:\*\* .*$`)
)

func read(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// markedTests returns the bug of each test that is expected to fail.
func markedTests(t *testing.T) map[string]string {
	marked := map[string]string{}
	err := filepath.WalkDir(root, func(path string, d fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		for function := range strings.SplitSeq(read(t, path), "\nfunc ") {
			if m := bugMark.FindStringSubmatch(function); m != nil {
				name, _, _ := strings.Cut(function, "(")
				marked[name] = m[1]
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return marked
}

// A known issue links to its journal entry, which names the tests.
func TestEachOpenBugHasItsTestItsLineAndItsJournalEntry(t *testing.T) {
	page := read(t, filepath.Join(root, "docs", "known-issues.md"))
	listed := map[string]string{}
	for _, link := range issueLink.FindAllStringSubmatch(page, -1) {
		entry, bug := link[1], link[2]
		tests := testName.FindAllString(openTests.FindString(read(t, filepath.Join(root, entry))), -1)
		if len(tests) == 0 {
			t.Errorf("%s names no test that is expected to fail", entry)
		}
		for _, test := range tests {
			listed[test] = bug
		}
	}
	if marked := markedTests(t); !maps.Equal(marked, listed) {
		t.Errorf("these tests are expected to fail:\n%v\nbut the known issues' journal entries list:\n%v", marked, listed)
	}
}
