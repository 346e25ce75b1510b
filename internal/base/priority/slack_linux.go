package priority

import (
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late the kernel may end a thread's sleep. Go's own timers have only whole milliseconds.
const timerSlack = 500 * time.Microsecond

// CoarsenTimers may begin the program again, in the same process, so it must be the first thing that the program does.
//
// Each time that a process wakes, Go's monitor thread goes back to looking around every 20 µs. That was half of a node's
// thread switches, and a tenth of its processor time; see journal/serving-questions.md. A thread can set only its own slack,
// and the monitor has inherited its before any Go code runs. If the system refuses, the node merely pays that tenth.
func CoarsenTimers() {
	slack := func() time.Duration {
		n, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
		return time.Duration(n)
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	before := slack()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(max(before, timerSlack)), 0, 0, 0)
	program, err := os.Executable()
	if err == nil && slack() > before {
		_ = unix.Exec(program, os.Args, os.Environ())
	}
}
