package priority

import (
	"time"

	"golang.org/x/sys/unix"
)

// ThreadClock returns a function that tells, on any thread, how much processor time the calling thread has had, and
// whether that is known. The calling goroutine must be bound to its thread.
func ThreadClock() func() (time.Duration, bool) {
	const perThreadScheduled = 6
	id := int32(^unix.Gettid()<<3 | perThreadScheduled) // as pthread_getcpuclockid makes it
	return func() (time.Duration, bool) { return readClock(id) }
}

// ProcessClock tells how much processor time all threads have had, and whether that is known.
func ProcessClock() (time.Duration, bool) { return readClock(unix.CLOCK_PROCESS_CPUTIME_ID) }

func readClock(id int32) (time.Duration, bool) {
	var t unix.Timespec
	err := unix.ClockGettime(id, &t)
	return time.Duration(t.Nano()), err == nil
}
