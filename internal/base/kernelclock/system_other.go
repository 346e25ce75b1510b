//go:build !linux

package kernelclock

// System is the [Reader] of the machine on which the program runs. Only Linux is asked.
func System() State { return State{} }
