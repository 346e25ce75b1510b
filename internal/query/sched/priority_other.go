//go:build !linux

package sched

// lowerPriority does nothing here: only Linux gives each thread a priority of its own.
func lowerPriority() {}
