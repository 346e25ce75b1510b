package bench

import (
	"os"
	"strings"
	"testing"
	"unsafe"

	"github.com/shirou/gopsutil/v4/disk"
	"golang.org/x/sys/unix"
)

// cached reports whether the first page of a file is in the file cache.
func cached(t *testing.T, path string) bool {
	t.Helper()
	f, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	page, err := unix.Mmap(int(f.Fd()), 0, 1, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Munmap(page) //nolint:errcheck // the test is over
	var resident byte
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&page[0])), 1, uintptr(unsafe.Pointer(&resident))); errno != 0 {
		t.Fatal(errno)
	}
	return resident&1 == 1
}

func TestEvictingANodeLeavesTheOthersCached(t *testing.T) {
	t.Setenv("TMPDIR", "/var/tmp") // other tests' files are in memory
	dir := t.TempDir()
	if volume, err := disk.Usage(dir); err != nil || volume.Fstype == "tmpfs" {
		t.Skip("the temporary folder is not on a disk")
	}
	for _, node := range []string{"/n1", "/n2"} {
		write(t, dir+node+"/shards/1-1.part", strings.Repeat("x", 1<<20))
	}
	if err := evict(dir + "/n2"); err != nil {
		t.Fatal(err)
	}
	if n1, n2 := cached(t, dir+"/n1/shards/1-1.part"), cached(t, dir+"/n2/shards/1-1.part"); !n1 || n2 {
		t.Errorf("cached: n1 %t, n2 %t", n1, n2)
	}
}
