package vfs

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lacuna-archive/lacuna/internal/base/knowntest"
)

// A fault on such a page freezes the whole process for as long as the disk hangs. No test can make a disk hang without
// a device of its own, so this one shows the fault alone.
func TestKnownIssueOfPagesThatHaveLeftTheCache(t *testing.T) {
	path, page := filepath.Join(t.TempDir(), "file"), make([]byte, os.Getpagesize())
	if err := WriteFile(OS, path, page); err != nil {
		t.Fatal(err)
	}
	f, err := OS.Open(path)
	plain, errPlain := os.Open(path)
	if err := errors.Join(err, errPlain); err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	defer plain.Close()
	m := f.Mapping()
	f.Load(func(int64) bool { return true })
	err = errors.Join(unix.Madvise(m.bytes, unix.MADV_DONTNEED), unix.Fadvise(int(plain.Fd()), 0, 0, unix.FADV_DONTNEED))
	if err == nil && m.Fill(page, 0) {
		err = errors.New("a page that has left the cache is read through the mapping")
	}
	knowntest.Open(t, "read through the mapping", err)
}
