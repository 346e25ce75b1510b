package recordlog

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

// The values of a large relay are written over in turn. After the first round, no new file can be made.
func TestALargeLogGoesOnWhenItsDiskIsFull(t *testing.T) {
	dir := t.TempDir()
	l, _, _ := reopen(t, dir)
	const keys = 40
	value := func(step uint64) []byte { return bytes.Repeat([]byte{byte(step)}, 100_000) }
	for step := range uint64(6 * keys) {
		if step == keys {
			openSpare = func(path string, flags int, mode fs.FileMode) (*os.File, error) {
				if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) && filepath.Dir(path) == dir {
					return nil, errors.New("no space left on device")
				}
				return os.OpenFile(path, flags, mode)
			}
			defer func() { openSpare = os.OpenFile }()
		}
		if err := l.Commit([]Change{{Key{1, step % keys}, value(step)}}); err != nil {
			t.Fatalf("step %d: %v", step, err)
		}
	}
	must(t, l.Close())
	if _, values, damaged := reopen(t, dir); damaged || len(values) != keys || values[Key{1, 0}] != string(value(5*keys)) {
		t.Errorf("%d values came back; damaged is %v", len(values), damaged)
	}
}
