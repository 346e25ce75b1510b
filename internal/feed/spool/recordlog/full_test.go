package recordlog

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

// fillDisk lets no new file be made in a folder.
func fillDisk(t *testing.T, dir string) {
	openSpare = func(path string, flags int, mode fs.FileMode) (*os.File, error) {
		if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) && filepath.Dir(path) == dir {
			return nil, errors.New("no space left on device")
		}
		return os.OpenFile(path, flags, mode)
	}
	t.Cleanup(func() { openSpare = os.OpenFile })
}

// A relay keeps the requests of a round of scrapes until the last has come.
func TestALogGrowsByItsReserveOnAFullDisk(t *testing.T) {
	dir := t.TempDir()
	l, _, _ := reopen(t, dir)
	l.Reserve(8 * segmentSize)
	fillDisk(t, dir)
	for round := range 4 {
		var all []Change
		for id := range uint64(20) {
			must(t, l.Commit([]Change{{Key{1, id}, make([]byte, 200_000)}}))
			all = append(all, Change{Key: Key{1, id}})
		}
		if must(t, l.Commit(all)); round == 1 {
			must(t, l.Close())
			l, _, _ = reopen(t, dir)
			l.Reserve(8 * segmentSize)
		}
	}
	must(t, l.Close())
	if _, values, damaged := reopen(t, dir); damaged || len(values) != 0 {
		t.Errorf("%d values came back; damaged is %v", len(values), damaged)
	}
}

// The values of a large relay are written over in turn. After the first round, no new file can be made.
func TestALargeLogGoesOnWhenItsDiskIsFull(t *testing.T) {
	dir := t.TempDir()
	l, _, _ := reopen(t, dir)
	const keys = 40
	value := func(step uint64) []byte { return bytes.Repeat([]byte{byte(step)}, 100_000) }
	for step := range uint64(6 * keys) {
		if step == keys {
			fillDisk(t, dir)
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
