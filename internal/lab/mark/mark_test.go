package mark

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

var cases = map[string]struct {
	want string
	test func(t *testing.T)
}{
	"fatal":       {"SKIP", func(t *testing.T) { OpenBug(t, "Z1", "late").Fatalf("too %s", "late") }},
	"error":       {"SKIP", func(t *testing.T) { OpenBug(t, "Z1", "late").Error("too late") }},
	"other-fatal": {"FAIL", func(t *testing.T) { OpenBug(t, "Z1", "late").Fatal("lost") }},
	"other-error": {"FAIL", func(t *testing.T) { OpenBugAtTimes(t, "Z1", "late").Errorf("lost") }},
	"mended":      {"FAIL", func(t *testing.T) { OpenBug(t, "Z1", "late") }},
	"lucky":       {"PASS", func(t *testing.T) { OpenBugAtTimes(t, "Z1", "late") }},
	"other-first": {"FAIL", func(t *testing.T) {
		marked := OpenBug(t, "Z1", "late")
		marked.Error("lost")
		marked.Fatal("too late")
	}},
	"other-in-cleanup": {"FAIL", func(t *testing.T) {
		marked := OpenBug(t, "Z1", "late")
		marked.Cleanup(func() { marked.Error("lost") })
		marked.Fatal("too late")
	}},
}

// Each case runs in a process of its own, since most of them must fail.
func TestOnlyTheStatedFailureIsExcused(t *testing.T) {
	if name := os.Getenv("MARK_CASE"); name != "" {
		cases[name].test(t)
		return
	}
	for name, c := range cases {
		child := exec.Command(os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), "MARK_CASE="+name, "GORACE=atexit_sleep_ms=0")
		out, err := child.CombinedOutput()
		if !strings.Contains(string(out), "--- "+c.want+": ") || (err != nil) != (c.want == "FAIL") {
			t.Errorf("%s: want %s, got %v and:\n%s", name, c.want, err, out)
		}
	}
}
