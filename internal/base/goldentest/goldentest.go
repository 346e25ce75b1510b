// Package goldentest keeps a format's bytes from changing while its version stays the same.
package goldentest

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

// Compare checks some bytes against the sample that is kept for a version of a format, and returns
// that. For a new version it writes the sample, and fails once. It never replaces one.
func Compare(t testing.TB, format, version string, encoded []byte) []byte {
	t.Helper()
	path := filepath.Join("testdata", format+"-"+version+".golden")
	golden, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		if err = errors.Join(os.MkdirAll("testdata", 0o750), os.WriteFile(path, encoded, 0o600)); err == nil {
			t.Fatalf("%s is new: commit it, and keep the older samples", path)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(encoded, golden) {
		t.Errorf("the bytes differ from %s, which other programs rely on: undo the change, or give the format a new version\n got %x\nwant %x", path, encoded, golden)
	}
	return golden
}
