package vfs

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lacuna-archive/lacuna/internal/base/knowntest"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
)

func TestNothingIsReadFromAMappingWhileTheDiskHangs(t *testing.T) {
	fs, pipe, b := newOS(10), filepath.Join(t.TempDir(), "pipe"), make([]byte, 10)
	f, m, _ := mappedFile(t, fs, 2)
	isTrusted := func() bool {
		f.Load(func(int64) bool { return true })
		return m.Fill(b, 0)
	}
	errPipe := unix.Mkfifo(pipe, 0o600)
	hung, err := fs.Create(pipe)
	if err := errors.Join(errPipe, err); err != nil {
		t.Fatal(err)
	}
	waittest.Eventually(t, "the page is trusted", isTrusted)
	go hung.Write(make([]byte, 4<<20)) //nolint:errcheck // Close ends it
	waittest.Eventually(t, "the page is not trusted", func() bool { return !isTrusted() })
	hung.Close()
	waittest.Eventually(t, "the page is trusted again", isTrusted)
}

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
