package api

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/refusal"
)

func TestEveryErrorInTheSourceHasItsCodeInTheTable(t *testing.T) {
	text := regexp.MustCompile(`(?:[fF]ailure(?: += |\()|Failf\(|appendFailure\(dst\S*, )"([^"]+)`)
	found := 0
	for _, dir := range []string{".", "../proxy", "../../front", "../../front/wording", "../../model/syntax"} {
		paths, _ := filepath.Glob(dir + "/*.go")
		for _, path := range paths {
			source, err := os.ReadFile(path)
			must(t, err)
			for _, m := range text.FindAllStringSubmatch(string(source), -1) {
				found++
				if _, listed := refusal.Of(m[1]); !listed && !strings.HasSuffix(path, "_test.go") {
					t.Errorf("%s has %q", path, m[1])
				}
			}
		}
	}
	if found < 100 {
		t.Errorf("only %d errors were found", found)
	}
}
