package vfs_test

import (
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
)

const mib = 1 << 20

// fullDisk returns a full disk with a file of 2 MiB, and the reserve of 1 MiB that an earlier process held there.
func fullDisk(t *testing.T) (*memfs.FS, *vfs.Reserve) {
	disk := memfs.New()
	expect(t, "holding", vfs.NewReserve(disk, "reserve").Hold(mib), false)
	expect(t, "writing", vfs.WriteSynced(disk, "old", make([]byte, 2*mib)), false)
	disk.Fill()
	return disk, vfs.NewReserve(disk, "reserve")
}

func expect(t *testing.T, what string, err error, full bool) {
	t.Helper()
	if vfs.IsFull(err) != full || err != nil && !full {
		t.Fatalf("%s: %v", what, err)
	}
}

func expectHeld(t *testing.T, disk *memfs.FS, bytes, files int) {
	t.Helper()
	held, names := 0, disk.Files("reserve")
	for _, name := range names {
		content, _ := vfs.ReadFile(disk, name)
		held += len(content)
	}
	if held != bytes || len(names) != files {
		t.Fatalf("the reserve is %d bytes in %v, want %d in %d files", held, names, bytes, files)
	}
}

func TestTheReserveIsLentOnlyToTheChangeAndThenTakenBack(t *testing.T) {
	disk, reserve := fullDisk(t)
	expect(t, "the change", reserve.Do(func(fs vfs.FS) error {
		expect(t, "another write", vfs.WriteFile(reserve, "log", []byte{1}), true)
		if err := vfs.WriteFile(fs, "floor", make([]byte, mib)); err != nil {
			return err
		}
		return fs.RemoveAll("old")
	}), false)
	expectHeld(t, disk, mib, 4)
	expect(t, "a write afterwards", vfs.WriteFile(reserve, "log", make([]byte, mib)), false)
}

func TestChangesThatFreeNothingLeaveHalfOfTheReserve(t *testing.T) {
	disk, reserve := fullDisk(t)
	grow := func(name string, size int) error {
		return reserve.DoSparingly(func() error { return vfs.WriteFile(disk, name, make([]byte, size)) })
	}
	expect(t, "too much", grow("a", mib/2+1), true)
	expectHeld(t, disk, mib, 4)
	expect(t, "a little", grow("a", 1000), false)
	expectHeld(t, disk, mib-1000, 4)
	expect(t, "the rest of the half", grow("b", mib/2-1000), false)
	expect(t, "more", grow("c", 1), true)
	for range 3 {
		expect(t, "holding", reserve.Hold(mib), true)
	}
	expectHeld(t, disk, mib/2, 3) // the last attempt left an empty file, and the earlier ones none
}

func TestTheReserveFollowsItsSize(t *testing.T) {
	disk := memfs.New()
	reserve := vfs.NewReserve(disk, "reserve")
	for _, size := range []int{1, 4, 2} {
		expect(t, "holding", reserve.Hold(int64(size*mib+1000)), false)
		expectHeld(t, disk, size*mib, 4*size)
	}
}
