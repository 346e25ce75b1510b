package sched

import (
	"runtime"
	"syscall"
)

// niceness gives a heavy worker about a tenth of a core that an ordinary thread also wants.
const niceness = 10

// lowerPriority binds the calling goroutine to its thread, which ends with it, and lowers that
// thread's priority. If the system refuses, heavy work merely competes on equal terms.
func lowerPriority() {
	runtime.LockOSThread()
	thread := syscall.Gettid()
	if priority, err := syscall.Getpriority(syscall.PRIO_PROCESS, thread); err == nil {
		_ = syscall.Setpriority(syscall.PRIO_PROCESS, thread, 20-priority+niceness) // the system call reports 20 − nice
	}
}
