// Package kernelclock tells what the kernel knows of the machine's clock.
package kernelclock

// State is what the kernel says at one moment. The zero value says nothing.
type State struct {
	// Boot is another at each start of the kernel, and empty if it is not known.
	Boot string
	// BootedAt is when that was, in Unix milliseconds by the clock as it is set now. It changes only if the clock is set.
	BootedAt int64
	// Synchronised says that a time service keeps the clock within a second of its source. Setting the clock by hand ends that.
	Synchronised bool
}

// Reader returns the present state. A nil Reader knows nothing.
type Reader func() State

// Read calls the reader, if there is one.
func (r Reader) Read() State {
	if r == nil {
		return State{}
	}
	return r()
}
