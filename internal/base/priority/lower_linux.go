package priority

import (
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// niceness gives a thread about a tenth of a core that an ordinary thread also wants.
const niceness = 10

// longSlice is longer than Linux's own time slice, of up to 3 ms. From 6.12 on, a thread that wakes takes the core at once from
// one with a longer slice. Otherwise it waits until that slice is over, however low the other's priority is.
const longSlice = 4 * time.Millisecond

func lowerThread() {
	runtime.LockOSThread()
	thread := syscall.Gettid()
	if priority, err := syscall.Getpriority(syscall.PRIO_PROCESS, thread); err == nil {
		_ = syscall.Setpriority(syscall.PRIO_PROCESS, thread, 20-priority+niceness) // the system call reports 20 − nice
	}
	now, err := unix.SchedGetAttr(0, 0)
	if err == nil && now.Policy == unix.SCHED_NORMAL { // a batch thread takes the core from no other when it wakes
		_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: now.Nice, Runtime: uint64(longSlice)}, 0)
	}
}
