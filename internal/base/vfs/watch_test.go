package vfs_test

import (
	"sync"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
	"github.com/lacuna-archive/lacuna/internal/base/vfs/vfstest"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
)

func TestOneHungReadStopsTheRoundsWhateverTheOthersDo(t *testing.T) {
	var hang sync.RWMutex
	w := &vfs.Watched{FS: vfstest.HangingReads{FS: memfs.New(), Hang: &hang}}
	for _, name := range []string{"1.part", "other"} {
		if err := vfs.WriteSynced(w, name, []byte("x")); err != nil {
			t.Fatal(err)
		}
	}
	hang.Lock()
	done := make(chan error)
	go func() { _, err := vfs.ReadFile(w, "1.part"); done <- err }()
	stuck := func() bool {
		for range 100 {
			if _, err := vfs.ReadFile(w, "other"); err != nil || w.Advance() {
				return false
			}
		}
		return true
	}
	waittest.Eventually(t, "the rounds to stop", stuck)
	hang.Unlock()
	if err := <-done; err != nil || !w.Advance() || !w.Advance() {
		t.Errorf("the rounds do not go on after the read: %v", err)
	}
}
