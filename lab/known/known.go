// Package known marks the tests of open bugs, which are expected to fail.
package known

import (
	"os"
	"strings"
	"testing"
)

// prefix starts the name of every such test. `.ci/run known` finds them by it, and reports any that passes.
const prefix = "TestKnownIssue"

// Issue skips a test that shows one of the bugs in README.md, unless LARKSPUR_KNOWN_ISSUES is set.
// The fix of the bug deletes the call, and the prefix of the test's name.
func Issue(t *testing.T, what string) {
	t.Helper()
	if !strings.HasPrefix(t.Name(), prefix) {
		t.Fatalf("the name of a known issue's test must start with %s", prefix)
	}
	if os.Getenv("LARKSPUR_KNOWN_ISSUES") == "" {
		t.Skipf("expected to fail: %s", what)
	}
}
