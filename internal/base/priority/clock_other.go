//go:build !linux

package priority

import "time"

// ThreadClock returns a function that knows no time. No thread has a lower priority here, so none is starved.
func ThreadClock() func() (time.Duration, bool) {
	return func() (time.Duration, bool) { return 0, false }
}

// ProcessClock knows no time either.
func ProcessClock() (time.Duration, bool) { return 0, false }
