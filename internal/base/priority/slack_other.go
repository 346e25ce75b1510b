//go:build !linux

package priority

// CoarsenTimers does nothing here: only Linux lets a process say how exact its sleeps must be.
func CoarsenTimers() {}
