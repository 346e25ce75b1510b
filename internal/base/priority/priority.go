// Package priority has work take only the processor time that the rest of the process leaves.
package priority

import "sync/atomic"

// hasSpareThreads is set once the process runs more of Go's threads at a time than it has cores.
var hasSpareThreads atomic.Bool

// AllowLowering says that the process has threads to spare. Until then no priority is lowered:
// a lowered thread that waits for a core keeps its place in Go's scheduler, and ordinary work would find no place left.
func AllowLowering() { hasSpareThreads.Store(true) }

// Lower binds the calling goroutine to its thread, which ends with it, and lowers that thread's priority.
// Without [AllowLowering], or if the system refuses, its work merely competes on equal terms.
func Lower() {
	if hasSpareThreads.Load() {
		lowerThread()
	}
}

// Low runs a job at a lower priority, and waits for it. The job should take no lock that others wait for.
func Low(job func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		Lower()
		job()
	}()
	<-done
}
