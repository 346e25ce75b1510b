// Package waittest lets a test wait for a condition instead of sleeping.
package waittest

import (
	"testing"
	"time"
)

// Within waits until a condition holds, and fails the test if that takes longer than limit.
func Within(t testing.TB, limit time.Duration, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(limit); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up after %v: %s", limit, what)
		}
	}
}

// Eventually is [Within] a minute, which allows for a busy machine.
func Eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	Within(t, time.Minute, what, holds)
}
