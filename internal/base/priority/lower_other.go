//go:build !linux

package priority

// lowerThread does nothing here: only Linux gives each thread a priority of its own.
func lowerThread() {}
