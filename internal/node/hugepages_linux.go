package node

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// preferHugePages asks for huge pages in the first so many bytes of the heap. A scan jumps through
// gigabytes of cache, and with small pages nearly every jump also misses the TLB. Many systems give huge
// pages only where they are asked for, and Go does not ask. The advice stays with the addresses, which Go
// uses again once the slice is gone. No memory is touched.
func preferHugePages(bytes int64) {
	_ = unix.Madvise(make([]byte, bytes), unix.MADV_HUGEPAGE) // it is only advice
	debug.FreeOSMemory()
}
