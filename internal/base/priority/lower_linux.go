package priority

import (
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// niceness gives a thread about a tenth of a core that an ordinary thread also wants.
const niceness = 10

// Lower binds the calling goroutine to its thread, which ends with it, and lowers that
// thread's priority. If the system refuses, its work merely competes on equal terms.
func Lower() {
	runtime.LockOSThread()
	thread := syscall.Gettid()
	if priority, err := syscall.Getpriority(syscall.PRIO_PROCESS, thread); err == nil {
		_ = syscall.Setpriority(syscall.PRIO_PROCESS, thread, 20-priority+niceness) // the system call reports 20 − nice
	}
	setSlice(unix.SCHED_BATCH, 0) // such a thread takes the core from no other when it wakes
}
