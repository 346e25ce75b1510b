package vfstest

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
)

// Mapped returns a real file whose mapping gives all its bytes, and a descriptor through which to damage them.
func Mapped(t testing.TB, content []byte) (vfs.File, *os.File) {
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	writable, err := os.Create(filepath.Join(t.TempDir(), "mapped"))
	must(err)
	_, err = writable.Write(content)
	must(err)
	file, err := vfs.OS.Open(writable.Name())
	must(err)
	t.Cleanup(func() { must(file.Close()); must(writable.Close()) })
	file.Load(func(int64) bool { return true })
	return file, writable
}
