package spool

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"os"
	"runtime/debug"
	"syscall"
	"time"

	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"github.com/lacuna-archive/lacuna/internal/feed/spool/recordlog"
)

// database reads a file of bbolt. That library only finds the root: its cursors never return from a damaged page
// that points at itself.
type database struct {
	file           *os.File
	root           uint64
	size, pageSize int64
	// damaged is set once a page has been left out.
	damaged bool
	seen    map[uint64]bool
}

// A page has a header, and then its elements. A bucket is the id of its root, 8 more bytes, and, if that id is
// zero, the page itself.
const (
	pageHeader, pageElement, bucketHeader = 16, 16, 16
	branchPage, leafPage                  = 1, 2
)

// openDatabase returns nil if there is no file that bbolt can open.
func openDatabase(path string) (*database, error) {
	d := &database{seen: map[uint64]bool{}}
	err := d.findRoot(path)
	_, system := errors.AsType[syscall.Errno](err)
	switch {
	case errors.Is(err, bolterrors.ErrTimeout):
		return nil, errInUse
	case system && !errors.Is(err, fs.ErrNotExist):
		return nil, err
	case err == nil:
		d.file, err = os.Open(path)
		return d, err
	}
	return nil, nil
}

func (d *database) findRoot(path string) (err error) {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if d.size = info.Size(); d.size == 0 {
		return recordlog.ErrDamaged // bbolt would try to fill it
	}
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if recover() != nil {
			err = recordlog.ErrDamaged
		}
	}()
	db, err := bolt.Open(path, 0, &bolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return err
	}
	defer db.Close()
	return db.View(func(tx *bolt.Tx) error {
		d.root, d.pageSize = uint64(tx.Cursor().Bucket().Root()), int64(db.Info().PageSize)
		return nil
	})
}

type visitor func(key, value []byte) error

// each visits what is sound of a bucket, in order.
func (d *database) each(bucket string, visit visitor) error {
	clear(d.seen)
	found := false
	err := d.walk(d.root, func(key, value []byte) error {
		if string(key) != bucket || len(value) < bucketHeader {
			return nil
		}
		found = true
		if root := binary.LittleEndian.Uint64(value); root != 0 {
			return d.walk(root, visit)
		}
		return d.walkPage(value[bucketHeader:], visit)
	})
	d.damaged = d.damaged || !found
	return err
}

// walk visits what lies under a page. It enters no page twice.
func (d *database) walk(id uint64, visit visitor) error {
	if d.seen[id] || id >= uint64(d.size/d.pageSize) {
		d.damaged = true
		return nil
	}
	d.seen[id] = true
	at, page := int64(id)*d.pageSize, make([]byte, pageHeader)
	_, err := d.file.ReadAt(page, at)
	if err == nil {
		overflow := int64(binary.LittleEndian.Uint32(page[12:]))
		page = make([]byte, min((1+overflow)*d.pageSize, d.size-at))
		_, err = d.file.ReadAt(page, at)
	}
	if errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO) || err == nil && binary.LittleEndian.Uint64(page) != id {
		d.damaged = true
		return nil
	} else if err != nil {
		return err
	}
	return d.walkPage(page, visit)
}

func (d *database) walkPage(page []byte, visit visitor) (err error) {
	if len(page) < pageHeader {
		d.damaged = true
		return nil
	}
	kind, count := binary.LittleEndian.Uint16(page[8:]), int(binary.LittleEndian.Uint16(page[10:]))
	if kind != branchPage && kind != leafPage || pageHeader+count*pageElement > len(page) {
		d.damaged = true
		return nil
	}
	for i := 0; i < count && err == nil; i++ {
		element := page[pageHeader+i*pageElement:]
		field := func(n int) int { return int(binary.LittleEndian.Uint32(element[4*n:])) }
		switch key, value, end := field(1), field(1)+field(2), field(1)+field(2)+field(3); {
		case kind == branchPage:
			err = d.walk(binary.LittleEndian.Uint64(element[8:]), visit)
		case end > len(element):
			d.damaged = true
		default:
			err = visit(element[key:value], element[value:end])
		}
	}
	return err
}
