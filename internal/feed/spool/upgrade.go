package spool

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/feed/spool/recordlog"
)

// A spool of format 1 is a bbolt database in the file that is now the log's head. Its buckets "meta",
// "sources" and "batches" hold the stamp, and values that end in their CRC-32C under 8-byte ids.

// setAsideName holds that database while it is copied. If it is there at a start, the copy begins again.
const setAsideName = "format-1.db"

// upgrade turns a spool of format 1 into a log.
func (s *Spool) upgrade() error {
	head, old := filepath.Join(s.cfg.Dir, recordlog.HeadName), filepath.Join(s.cfg.Dir, setAsideName)
	if _, err := os.Stat(old); errors.Is(err, fs.ErrNotExist) {
		if found, err := isDatabase(head); err != nil || !found {
			return err
		}
		if err := errors.Join(os.Rename(head, old), vfs.OS.SyncDir(s.cfg.Dir)); err != nil {
			return err
		}
	}
	if err := recordlog.Remove(s.cfg.Dir); err != nil {
		return err
	}
	log, _, err := recordlog.Open(s.cfg.Dir, func(recordlog.Change) {})
	if err != nil {
		return err
	}
	defer log.Close()
	c := converter{log: log, site: s.cfg.Site}
	if err := c.convert(old); err != nil {
		return fmt.Errorf("converting it from format 1: %w", err)
	}
	if c.damaged {
		s.cfg.Log.Error("the spool of format 1 is damaged: what it lost will show as a hole")
	}
	return errors.Join(os.Remove(old), vfs.OS.SyncDir(s.cfg.Dir))
}

// isDatabase tells whether bbolt can open a file.
func isDatabase(path string) (bool, error) {
	err := viewDatabase(path, func(*bolt.Tx) error { return nil })
	if errors.Is(err, bolterrors.ErrTimeout) {
		return false, errInUse
	}
	if _, system := errors.AsType[syscall.Errno](err); system && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	return err == nil, nil
}

// viewDatabase returns [recordlog.ErrDamaged] where bbolt answers a damaged page with a panic or a fault.
func viewDatabase(path string, view func(*bolt.Tx) error) (err error) {
	if info, err := os.Stat(path); err == nil && info.Size() == 0 {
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
	return db.View(view)
}

// converter copies the sound values of a database into a log.
type converter struct {
	log     *recordlog.Log
	site    string
	pending []recordlog.Change
	size    int
	damaged bool
}

func (c *converter) convert(path string) error {
	var sources, bundles uint64
	steps := []struct {
		bucket string
		take   func(key, value []byte)
	}{
		{"sources", func(key, value []byte) { c.takeSource(sources, key, value); sources++ }},
		{"batches", func(_, value []byte) { c.takeBundle(bundles, value); bundles++ }},
		{"meta", c.takeStamp},
	}
	for _, step := range steps {
		err := viewDatabase(path, func(tx *bolt.Tx) error {
			return tx.Bucket([]byte(step.bucket)).ForEach(func(key, value []byte) error {
				if step.take(key, value); c.size < 256<<10 {
					return nil
				}
				return c.flush()
			})
		})
		if errors.Is(err, recordlog.ErrDamaged) {
			c.damaged = true
		} else if err != nil {
			return err
		}
	}
	return c.flush()
}

func (c *converter) add(key recordlog.Key, value []byte) {
	c.pending, c.size = append(c.pending, recordlog.Change{Key: key, Value: slices.Clone(value)}), c.size+len(value)
}

func (c *converter) flush() error {
	pending := c.pending
	c.pending, c.size = nil, 0
	return c.log.Copy(pending)
}

// unseal checks the checksum at the end of a value, and returns the rest or nil.
func unseal(value []byte) []byte {
	end := len(value) - 4
	if end < 0 || binary.LittleEndian.Uint32(value[end:]) != codec.Checksum(value[:end]) {
		return nil
	}
	return value[:end]
}

// takeSource believes an id only where the key and the position agree, since no checksum covers either.
func (c *converter) takeSource(position uint64, key, value []byte) {
	r := &codec.Reader{B: unseal(value)}
	source := readNumbering(position, r)
	if r.Err() != nil || len(key) != 8 || binary.BigEndian.Uint64(key) != position {
		c.damaged = true
		return
	}
	source.local, source.site, source.applied.site = source.Machine, c.site, c.site
	// The agent of format 1 claimed a pause whenever it had not been running. What it has not sent of
	// those claims becomes the beginning of an epoch, so that the time before stays unknown.
	source.shifts, source.claims = append(source.shifts, source.claims...), nil
	source.unheld = true
	c.add(sourceKey(position), encodeSource(source))
}

func (c *converter) takeBundle(id uint64, value []byte) {
	value = unseal(value)
	if _, err := decodeBundle(value); err != nil {
		c.damaged = true
		return
	}
	c.add(bundleKey(id), value)
}

// takeStamp leaves the stamp behind after damage, so that every source begins a new epoch.
func (c *converter) takeStamp(key, value []byte) {
	if string(key) == stampName && !c.damaged && len(value) < 100 {
		c.add(stampKey, value)
	}
}
