package raftgroup

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime/debug"
	"time"

	"go.etcd.io/bbolt"
)

// bbolt has checksums on its two meta pages alone, and believes all others. It answers most damage with
// a panic or a memory fault, which guarded catches. A wrong link between pages is worse: it can send
// bbolt round a loop until the memory is gone, so checkPages follows the links first.

// The parts of bbolt's file format that link pages.
const (
	pageHeader     = 16 // id (8), flags (2), count (2) and overflow (4)
	branchFlags    = 1
	branchElement  = 16 // the child's id is the second half
	freelistInMeta = 48
	longFreelist   = 0xffff // as a count: the real one comes first among the ids
)

var errDamaged = errors.New("it is damaged")

// guarded runs a call into bbolt or Raft, and returns its panic or memory fault as errDamaged.
func guarded(call func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("%w: %v", errDamaged, p)
		}
	}()
	return call()
}

// checkPages verifies that no page of a bbolt file is used twice, or lies beyond its end. It must be guarded.
func checkPages(path string) error {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(data) == 0 {
		return nil
	} else if err != nil {
		return err
	}
	db, err := bbolt.Open(path, 0, &bbolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return err
	}
	defer db.Close()
	return db.View(func(tx *bbolt.Tx) error {
		size := uint64(db.Info().PageSize)
		w := pageWalk{data: data[:tx.Size():len(data)], size: size, used: make([]bool, uint64(tx.Size())/size)}
		w.used[0], w.used[1] = true, true
		meta := data[uint64(tx.ID()%2)*size:]
		if err := w.freelist(binary.NativeEndian.Uint64(meta[freelistInMeta:])); err != nil {
			return err
		}
		if err := w.tree(uint64(tx.Cursor().Bucket().Root())); err != nil {
			return err
		}
		return tx.ForEach(func(_ []byte, b *bbolt.Bucket) error {
			if b.Root() == 0 { // a small bucket lies inside its parent's page
				return nil
			}
			return w.tree(uint64(b.Root()))
		})
	})
}

type pageWalk struct {
	data []byte
	size uint64 // of a page
	used []bool
}

// claim marks a run of pages as used.
func (w *pageWalk) claim(first, count uint64) error {
	for i := range count {
		if id := first + i; id >= uint64(len(w.used)) || w.used[id] {
			return fmt.Errorf("%w: page %d is used twice, or is beyond the end", errDamaged, id)
		}
		w.used[first+i] = true
	}
	return nil
}

// enter claims a page and those into which it overflows, and returns its content.
func (w *pageWalk) enter(id uint64) (flags, count uint16, body []byte, err error) {
	page := w.data[id*w.size:]
	err = w.claim(id, 1+uint64(binary.NativeEndian.Uint32(page[12:])))
	return binary.NativeEndian.Uint16(page[8:]), binary.NativeEndian.Uint16(page[10:]), page[pageHeader:], err
}

func (w *pageWalk) tree(id uint64) error {
	flags, count, body, err := w.enter(id)
	for i := 0; flags == branchFlags && i < int(count) && err == nil; i++ {
		err = w.tree(binary.NativeEndian.Uint64(body[i*branchElement+8:]))
	}
	return err
}

func (w *pageWalk) freelist(id uint64) error {
	_, short, ids, err := w.enter(id)
	count := uint64(short)
	if short == longFreelist {
		count, ids = binary.NativeEndian.Uint64(ids), ids[8:]
	}
	for i := uint64(0); i < count && err == nil; i++ {
		err = w.claim(binary.NativeEndian.Uint64(ids[8*i:]), 1)
	}
	return err
}
