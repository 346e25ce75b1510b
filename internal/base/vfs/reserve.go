package vfs

import (
	"errors"
	"io/fs"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
)

// reservePiece is the size of the largest file of a reserve.
const reservePiece = 256 << 10

// IsFull tells whether an error says that the disk, or the user's quota, has no room.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// Reserve is room that is held back on a disk, in files of noise, for the few writes that must come
// before anything can be deleted. It is also the file system for all other writes, which it refuses
// while the room is lent: they would take it at once. It is safe for concurrent use.
type Reserve struct {
	FS
	dir  string
	lent atomic.Bool

	mu   sync.Mutex // held while the files change, and during a loan
	size int64
}

// NewReserve returns a reserve in a folder of its own. What an earlier process held there is kept.
func NewReserve(disk FS, dir string) *Reserve { return &Reserve{FS: disk, dir: dir} }

// Create implements FS.
func (r *Reserve) Create(name string) (File, error) {
	f, err := r.FS.Create(name)
	if err != nil {
		return nil, err
	}
	return &yieldingFile{f, name, r}, nil
}

// yieldingFile finds the disk full while the reserve is lent.
type yieldingFile struct {
	File
	name    string
	reserve *Reserve
}

func (f *yieldingFile) Write(p []byte) (int, error) {
	if f.reserve.lent.Load() {
		return 0, &fs.PathError{Op: "write", Path: f.name, Err: syscall.ENOSPC}
	}
	return f.File.Write(p)
}

func (f *yieldingFile) Pad(size int64) {
	if !f.reserve.lent.Load() {
		f.File.Pad(size)
	}
}

// Hold makes the reserve about so many bytes, or as many as there is room for.
func (r *Reserve) Hold(size int64) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.size = size / reservePiece * reservePiece
	return r.refill()
}

// Do runs a change on the disk. If that is full, it runs it again with all the reserve's room, and
// then takes back what it can. The change must be safe to repeat, and write only to the FS that it
// is given or to files of its own.
func (r *Reserve) Do(change func(FS) error) error { return r.do(change, 0) }

// DoSparingly is Do for a change that frees nothing. It always leaves half of the reserve, which may be nil.
func (r *Reserve) DoSparingly(change func() error) error {
	if r == nil {
		return change()
	}
	return r.do(func(FS) error { return change() }, 0.5)
}

func (r *Reserve) do(change func(FS) error, keep float64) error {
	err := change(r.FS)
	if !IsFull(err) {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.size == 0 { // before the first Hold, the size is what the last process held
		r.size, _, _ = r.shrink(math.MaxInt64) // the next call reports any failure
	}
	r.lent.Store(true)
	defer r.lent.Store(false)
	if _, _, failure := r.shrink(int64(keep * float64(r.size))); failure != nil {
		return errors.Join(err, failure)
	}
	err = change(r.FS)
	_ = r.refill() // the next Hold tries again, and reports it
	return err
}

// shrink removes files as long as at least some bytes stay. It returns how many
// bytes do, and a number that no file has.
func (r *Reserve) shrink(least int64) (held int64, next int, _ error) {
	if err := r.MkdirAll(r.dir); err != nil {
		return 0, 0, err
	}
	names, err := r.List(r.dir)
	if err != nil {
		return 0, 0, err
	}
	sizes := make([]int64, len(names))
	for i, name := range names {
		if sizes[i], err = r.sizeOf(name); err != nil {
			return 0, 0, err
		}
		held += sizes[i]
	}
	for i, name := range slices.Backward(names) {
		if held-sizes[i] >= least || sizes[i] == 0 {
			if err := r.RemoveAll(filepath.Join(r.dir, name)); err != nil {
				return 0, 0, err
			}
			held -= sizes[i]
		} else if number, err := strconv.Atoi(name); err == nil {
			next = max(next, number+1)
		}
	}
	return held, next, nil
}

func (r *Reserve) sizeOf(name string) (int64, error) {
	f, err := r.Open(filepath.Join(r.dir, name))
	if err != nil {
		return 0, err
	}
	defer f.Close()
	return f.Size()
}

// refill keeps a file that it could write only in part. It syncs none: room is taken by the write,
// and what a power cut loses is written again.
func (r *Reserve) refill() error {
	held, next, err := r.shrink(r.size)
	if err != nil || held >= r.size {
		return err
	}
	// Zeros would take no room on a file system that compresses, nor would equal files on one that shares blocks.
	var seed [32]byte
	for i := range seed {
		seed[i] = byte(rand.Uint32())
	}
	noise, piece := rand.NewChaCha8(seed), make([]byte, reservePiece)
	for ; held < r.size; held, next = held+reservePiece, next+1 {
		f, err := r.FS.Create(filepath.Join(r.dir, strconv.Itoa(next)))
		if err != nil {
			return err
		}
		_, _ = noise.Read(piece) // it never fails
		_, err = f.Write(piece[:min(reservePiece, r.size-held)])
		if err = errors.Join(err, f.Close()); err != nil {
			return err
		}
	}
	return nil
}
