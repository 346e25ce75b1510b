//go:build !linux

package node

// preferHugePages does nothing here: only Linux waits to be asked.
func (Resources) preferHugePages() {}
