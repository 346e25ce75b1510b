// Package vfstest has faulty disks for tests.
package vfstest

import (
	"strings"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
)

// HangingLog holds up the syncs of new log files while Hang is locked.
type HangingLog struct {
	vfs.FS
	Hang *sync.RWMutex
}

type hangingFile struct {
	vfs.File
	hang *sync.RWMutex
}

// Create makes a file, which can hang if it is a log.
func (h HangingLog) Create(name string) (vfs.File, error) {
	f, err := h.FS.Create(name)
	if err != nil || !strings.HasSuffix(name, ".log") {
		return f, err
	}
	return hangingFile{f, h.Hang}, nil
}

func (h hangingFile) Sync() error {
	h.hang.RLock()
	defer h.hang.RUnlock()
	return h.File.Sync()
}

// HangingReads holds up the reads of day files while Hang is locked.
type HangingReads struct {
	vfs.FS
	Hang *sync.RWMutex
}

type hangingDay hangingFile

// Open opens a file, which can hang if it is a day's.
func (h HangingReads) Open(name string) (vfs.File, error) {
	f, err := h.FS.Open(name)
	if err != nil || !strings.HasSuffix(name, ".part") {
		return f, err
	}
	return hangingDay{f, h.Hang}, nil
}

func (h hangingDay) ReadAt(p []byte, offset int64) (int, error) {
	h.hang.RLock()
	defer h.hang.RUnlock()
	return h.File.ReadAt(p, offset)
}

func (hangingDay) Mapping() *vfs.Mapping { return nil }

func (hangingDay) ReadCached([]byte, int64) (filled, waits bool) { return false, true }
