package priority

import (
	"time"

	"golang.org/x/sys/unix"
)

// ProcessClock tells how much processor time all threads have had, and whether that is known.
func ProcessClock() (time.Duration, bool) {
	var t unix.Timespec
	err := unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &t)
	return time.Duration(t.Nano()), err == nil
}
