//go:build !linux

package priority

import "time"

// ProcessClock knows no time here.
func ProcessClock() (time.Duration, bool) { return 0, false }
