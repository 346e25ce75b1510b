package node

import (
	"runtime/debug"
	"syscall"
)

// preferHugePages asks for huge pages under the next size bytes of the heap.
//
// Writes touch a different source's memory for every reading, so with small
// pages they mostly wait for address translation. Many systems give huge pages
// only to memory that asks, and Go does not ask. The advice stays with the
// addresses, so it is given on a block that is then freed, untouched, for the
// heap to grow into.
func preferHugePages(size int64) {
	_ = syscall.Madvise(make([]byte, size), syscall.MADV_HUGEPAGE) // a kernel without them refuses
	debug.FreeOSMemory()
}
