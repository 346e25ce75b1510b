// Package knowntest lets a test show an open bug without failing. docs/known-issues.md names each such test.
package knowntest

import (
	"regexp"
	"testing"
)

// Open takes what a test found wrong, or nil if all was right. It fails the test unless that matches the reason, a
// regular expression. So the test fails once the bug is fixed, and if something else goes wrong.
func Open(t testing.TB, reason string, found error) {
	t.Helper()
	switch {
	case found == nil:
		t.Errorf("UNEXPECTED PASS; if the bug is fixed, make this an ordinary test, and take it out of the known issues")
	case !regexp.MustCompile(reason).MatchString(found.Error()):
		t.Errorf("UNEXPECTED FAILURE, not for the reason %q: %v", reason, found)
	default:
		t.Logf("fails as expected: %v", found)
	}
}
