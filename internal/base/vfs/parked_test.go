package vfs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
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
	if n := descriptorsOf(files); n != 1 {
		t.Fatalf("%d files have a descriptor, want 1", n)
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
	if descriptorsOf(files)+len(fs.parkable)+len(fs.named) != 0 {
		t.Errorf("%d descriptors stay, %d files to park, and %d names", descriptorsOf(files), len(fs.parkable), len(fs.named))
	}
}

func descriptorsOf(files []File) (n int) {
	for _, f := range files {
		if f.(*readFile).held.Load() != nil {
			n++
		}
	}
	return n
}

func TestFilesAreReadRightWhileOthersParkAndReplaceThem(t *testing.T) {
	fs, dir := newOS(2), t.TempDir()
	path := func(i int) string { return filepath.Join(dir, fmt.Sprint(i)) }
	files := make([]File, 200)
	for i := range files {
		must(t, os.WriteFile(path(i), []byte{byte(i)}, 0o600))
		var err error
		files[i], err = fs.Open(path(i))
		must(t, err)
		defer files[i].Close()
	}
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			for n := range 100 * len(files) {
				var b [1]byte
				if _, err := files[n%len(files)].ReadAt(b[:], 0); err != nil || int(b[0]) != n%len(files) {
					t.Errorf("file %d reads as %v, %v", n%len(files), b, err)
					return
				}
				for range 20 {
					filled, _ := files[n%len(files)].ReadCached(b[:], 0)
					if filled && int(b[0]) != n%len(files) {
						t.Errorf("file %d reads as %v from the cache", n%len(files), b)
						return
					}
				}
			}
		})
	}
	for i := 0; i < len(files)/2; i += 2 {
		must(t, fs.Rename(path(i), path(i+1)))
	}
	readers.Wait()
	if n := descriptorsOf(files[len(files)/2:]); n > 2 {
		t.Errorf("%d files have a descriptor, and there is room for 2", n)
	}
}

func TestLoadingTellsOfEveryByteAndCanBeEnded(t *testing.T) {
	const size = 2*hugePage + 300_001
	fs, name := &Watched{FS: newOS(1)}, filepath.Join(t.TempDir(), "f")
	must(t, os.WriteFile(name, make([]byte, size), 0o600))
	f, err := fs.Open(name)
	must(t, err)
	defer f.Close()
	var all, some int64
	f.Load(func(n int64) bool { all += n; return fs.Advance() })
	f.Load(func(n int64) bool { some += n; return some == 0 })
	if all != size || some == 0 || some > size/2 {
		t.Errorf("it loaded %d of %d bytes, and %d when it was ended", all, size, some)
	}
	for range 2 {
		if !fs.Advance() {
			t.Fatal("a read seems to be under way")
		}
	}
}
