package node

import (
	"os"
	"runtime"
	"runtime/debug"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// preferHugePages asks for huge pages under most of the memory that the heap will grow into.
//
// Each live reading is of another source, so with small pages a write mostly waits for address translation, and a
// backlog for page faults. Many systems give huge pages only to memory that asks, and Go does not ask. The advice
// stays with the addresses, so it is given on blocks that are then freed untouched. journal/backlog-memory.md has the
// gain.
func (r Resources) preferHugePages() {
	// The runtime clears a block if any of it was used before, which only the first can have been.
	const block, most = 64 << 20, 8 << 30
	size := int(min(r.Memory/4*3, most))
	if strings.Contains(os.Getenv("GODEBUG"), "disablethp=1") || !mayMap(size+size/4) {
		return
	}
	go gatherProgram() // it reads the whole file
	percent := debug.SetGCPercent(-1)
	var blocks [][]byte
	for range size / block {
		blocks = append(blocks, make([]byte, block))
		_ = unix.Madvise(blocks[len(blocks)-1], unix.MADV_HUGEPAGE) // a kernel without them refuses
	}
	runtime.KeepAlive(blocks)
	debug.FreeOSMemory()
	debug.SetGCPercent(percent)
}

// gatherProgram has the kernel put the program's code and constants on huge pages, if it can. A question runs a little of
// very many functions, each time from cold caches. journal/fixed-cost.md has the gain.
func gatherProgram() {
	self, _ := procfs.Self() // without /proc there are no mappings, and nothing is done
	program, _ := self.Executable()
	mappings, _ := self.ProcMaps()
	for _, m := range mappings {
		if m.Pathname == program && m.Perms.Read && !m.Perms.Write {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, m.StartAddr, m.EndAddr-m.StartAddr, unix.MADV_COLLAPSE)
		}
	}
}

// mayMap tells whether the system lets the process have so many more bytes of addresses. The runtime dies of a refusal.
func mayMap(size int) bool {
	trial, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	return err == nil && unix.Munmap(trial) == nil
}
