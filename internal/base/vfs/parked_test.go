package vfs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestParkedFilesOutliveTheirNames(t *testing.T) {
	fs, dir := newOS(1), filepath.Join(t.TempDir(), "d")
	path := func(i int) string { return filepath.Join(dir, fmt.Sprint(i)) }
	must(t, fs.MkdirAll(dir))
	files := make([]File, 6)
	for i := range files {
		must(t, WriteSynced(fs, path(i), []byte{byte(i)}))
		var err error
		files[i], err = fs.Open(path(i))
		must(t, err)
	}
	if len(fs.parked) != 5 {
		t.Fatalf("%d files are parked, want 5", len(fs.parked))
	}
	for step, change := range []func() error{
		files[1].Sync,
		func() error { return fs.RemoveAll(path(1)) },
		func() error { return fs.Rename(path(2), path(3)) },
		func() error { return fs.RemoveAll(dir) },
	} {
		must(t, change())
		for i, f := range files {
			var b [1]byte
			if _, err := f.ReadAt(b[:], 0); err != nil || int(b[0]) != i {
				t.Errorf("after step %d, file %d reads as %v, %v", step, i, b, err)
			}
		}
	}
	for _, f := range files {
		must(t, f.Close())
		if _, err := f.Size(); !errors.Is(err, os.ErrClosed) {
			t.Errorf("a closed file gives %v", err)
		}
	}
	if fs.room.Load() != 1 || len(fs.parked) != 0 {
		t.Errorf("room for %d, and %d parked", fs.room.Load(), len(fs.parked))
	}
}
