package vfs

import "sync/atomic"

// Watched is a file system that can tell whether a read hangs. It reads no clock, and takes no lock.
type Watched struct {
	FS
	// Waiting, if set, is called with 1 when a read begins to wait for the disk, and with -1 when it has ended.
	Waiting func(change int)
	round   atomic.Uint32
	running [2]atomic.Int64 // reads, by the parity of the round in which they began
}

// Advance begins a new round, unless a read from before the present one is still under way. One goroutine calls it at a time.
func (w *Watched) Advance() bool {
	next := w.round.Load() + 1
	if w.running[next%2].Load() > 0 {
		return false
	}
	w.round.Store(next)
	return true
}

func (w *Watched) begin() *atomic.Int64 {
	running := &w.running[w.round.Load()%2]
	running.Add(1)
	return running
}

// Open implements FS. It counts as a read.
func (w *Watched) Open(name string) (File, error) {
	defer w.begin().Add(-1)
	f, err := w.FS.Open(name)
	if err != nil {
		return nil, err
	}
	return watchedFile{f, w}, nil
}

type watchedFile struct {
	File
	watch *Watched
}

func (f watchedFile) ReadAt(p []byte, offset int64) (int, error) {
	defer f.watch.begin().Add(-1)
	if f.watch.Waiting != nil {
		filled, waits := f.ReadCached(p, offset)
		if filled {
			return len(p), nil
		}
		if waits {
			f.watch.Waiting(1)
			defer f.watch.Waiting(-1)
		}
	}
	return f.File.ReadAt(p, offset)
}

// Load counts as many reads.
func (f watchedFile) Load(goOn func(int64) bool) {
	running := f.watch.begin()
	f.File.Load(func(bytes int64) bool {
		running.Add(-1)
		running = f.watch.begin()
		return goOn(bytes)
	})
	running.Add(-1)
}
