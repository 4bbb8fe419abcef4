// Package docs checks that the manual points to things that exist. Package e2e runs its commands.
package docs

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	code        = regexp.MustCompile("(?s)```.*?```|`[^`\n]*`")
	localLink   = regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]*))?\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuation = regexp.MustCompile(`[^\pL\pN _-]`)
	codePlace   = regexp.MustCompile("`([\\w/]+\\.go)`: (`\\w+`(?:, `\\w+`)*)")
)

func read(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	if err != nil {
		t.Error(err)
	}
	return string(text)
}

// anchors returns the names that GitHub gives to a page's headings.
func anchors(page string) (names []string) {
	for _, h := range heading.FindAllStringSubmatch(page, -1) {
		names = append(names, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(h[1]), ""), " ", "-"))
	}
	return names
}

func TestLinksLeadSomewhere(t *testing.T) {
	top, _ := filepath.Glob("../*.md")
	below, _ := filepath.Glob("../*/*.md")
	for _, page := range slices.Concat(top, below) {
		for _, link := range localLink.FindAllStringSubmatch(code.ReplaceAllString(read(t, page), ""), -1) {
			target, anchor := page, link[2]
			if link[1] != "" {
				target = filepath.Join(filepath.Dir(page), link[1])
			}
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s: %v", page, err)
			} else if anchor != "" && strings.HasSuffix(target, ".md") && !slices.Contains(anchors(read(t, target)), anchor) {
				t.Errorf("%s: %s has no heading #%s", page, target, anchor)
			}
		}
	}
}

func TestTheStepsOfAWriteNameRealFunctions(t *testing.T) {
	places := codePlace.FindAllStringSubmatch(read(t, "architecture.md"), -1)
	if len(places) == 0 {
		t.Fatal("the architecture names no functions")
	}
	for _, place := range places {
		source := read(t, filepath.Join("../internal", place[1]))
		for name := range strings.SplitSeq(strings.ReplaceAll(place[2], "`", ""), ", ") {
			if !regexp.MustCompile(`(?m)^func (\(.*?\) )?` + name + `\(`).MatchString(source) {
				t.Errorf("%s has no function %s", place[1], name)
			}
		}
	}
}
