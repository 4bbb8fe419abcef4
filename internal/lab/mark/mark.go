// Package mark labels tests: those that show a bug that is still open, and
// those that are too slow or too large for 'go test ./...'.
package mark

import (
	"fmt"
	"os"
	"regexp"
	"sync/atomic"
	"testing"
)

// Large skips the test unless VERDICT_LARGE is set. The test itself must call it,
// and not through a helper, because .ci/run finds the large tests by that call.
//
// The variable adds the tests that need much time, much memory or a quiet machine (no gain to measure). It is
// off so that `go test ./...` passes on a laptop. '.ci/run large' sets it. See
// journal/bugs/F8-tests-that-failed-on-a-starved-machine.md.
func Large(t testing.TB) {
	t.Helper()
	if os.Getenv("VERDICT_LARGE") == "" {
		t.Skip("slow or large: set VERDICT_LARGE=1, or run '.ci/run large'")
	}
}

// Test is the part of *testing.T that a marked test can use.
type Test interface {
	testing.TB
	Parallel()
}

// OpenBug marks a test as expected to fail, because it shows the named bug. The
// test must report its failures to the result. It is skipped if every failure
// matches the regular expression reason. Any other failure fails it, and so does
// a pass. docs/known-issues.md must name the test.
func OpenBug(t Test, bug, reason string) Test {
	t.Helper()
	return expectFailure(t, bug, reason, true)
}

// OpenBugAtTimes is OpenBug for a bug that does not show in every run, so the test may pass.
func OpenBugAtTimes(t Test, bug, reason string) Test {
	t.Helper()
	return expectFailure(t, bug, reason, false)
}

func expectFailure(t Test, bug, reason string, always bool) Test {
	t.Helper()
	f := &failing{Test: t, bug: bug, reason: regexp.MustCompile(reason)}
	t.Cleanup(func() {
		switch {
		case t.Failed() || t.Skipped():
		case f.shown.Load():
			t.SkipNow()
		case always:
			t.Errorf("bug %s did not show. If it is mended, remove this test's mark and its line in docs/known-issues.md", bug)
		}
	})
	return f
}

// A failing test keeps the failures that are expected from the test that it wraps.
type failing struct {
	Test
	bug    string
	reason *regexp.Regexp
	shown  atomic.Bool
}

func (f *failing) report(message string, fatal bool) {
	f.Test.Helper()
	if !f.reason.MatchString(message) {
		f.Test.Error(message)
		if fatal {
			f.Test.FailNow()
		}
		return
	}
	f.shown.Store(true)
	f.Logf("expected failure, of open bug %s: %s", f.bug, message)
	if fatal {
		f.SkipNow()
	}
}

func (f *failing) Error(args ...any) {
	f.Test.Helper()
	f.report(fmt.Sprint(args...), false)
}

func (f *failing) Errorf(format string, args ...any) {
	f.Test.Helper()
	f.report(fmt.Sprintf(format, args...), false)
}

func (f *failing) Fatal(args ...any) {
	f.Test.Helper()
	f.report(fmt.Sprint(args...), true)
}

func (f *failing) Fatalf(format string, args ...any) {
	f.Test.Helper()
	f.report(fmt.Sprintf(format, args...), true)
}
