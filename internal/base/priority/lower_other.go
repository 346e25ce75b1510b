//go:build !linux

package priority

// Lower does nothing here: only Linux gives each thread a priority of its own.
func Lower() {}
