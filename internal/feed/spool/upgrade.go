package spool

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/feed/spool/recordlog"
)

// A spool of format 1 is a bbolt database in the file that is now the log's head. Its buckets "meta",
// "sources" and "batches" hold the stamp, and values that end in their CRC-32C under 8-byte ids.
// It stays in place until one rename puts a whole log there, so the earlier program can always go on with it.

const (
	// convertingName is the folder in which the log is made.
	convertingName = "converting"
	// setAsideName is where the first release with a log kept the database while it copied it.
	setAsideName = "format-1.db"
	// earlierName is such a database, beside which the earlier program has begun another. Both are converted.
	earlierName = "format-1-earlier.db"
)

// upgrade turns a spool of format 1 into a log.
func (s *Spool) upgrade() error {
	path := func(name string) string { return filepath.Join(s.cfg.Dir, name) }
	if err := s.takeUpSetAside(); err != nil {
		return err
	}
	db, err := openDatabase(path(recordlog.HeadName))
	if err != nil {
		return err
	}
	if db != nil {
		defer db.file.Close()
		err = s.convert(db, path(earlierName), path(convertingName))
	}
	if err = errors.Join(err, os.RemoveAll(path(convertingName))); err != nil {
		return fmt.Errorf("converting it from format 1: %w", err)
	}
	return os.RemoveAll(path(earlierName))
}

// takeUpSetAside puts back a database whose conversion failed, in place of the half-made log.
func (s *Spool) takeUpSetAside() error {
	aside, head := filepath.Join(s.cfg.Dir, setAsideName), filepath.Join(s.cfg.Dir, recordlog.HeadName)
	if _, err := os.Stat(aside); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	second, err := openDatabase(head)
	if err == nil && second != nil {
		head, err = filepath.Join(s.cfg.Dir, earlierName), second.file.Close()
	}
	if err := errors.Join(err, recordlog.RemoveSealed(s.cfg.Dir)); err != nil {
		return err
	}
	return errors.Join(os.Rename(aside, head), vfs.OS.SyncDir(s.cfg.Dir))
}

// convert makes a log in a folder, of a database and any earlier one, and moves it into the spool.
func (s *Spool) convert(db *database, earlierPath, dir string) error {
	earlier, err := openDatabase(earlierPath)
	if err != nil {
		return err
	}
	databases := []*database{db}
	if earlier != nil {
		defer earlier.file.Close()
		databases = []*database{earlier, db}
	}
	if err := errors.Join(os.RemoveAll(dir), vfs.OS.MkdirAll(dir)); err != nil {
		return err
	}
	c := converter{site: s.cfg.Site}
	if c.log, _, err = recordlog.Open(dir, func(recordlog.Change) {}); err != nil {
		return err
	}
	defer c.log.Close()
	for _, db := range databases {
		if err := c.copy(db); err != nil {
			return err
		}
	}
	if c.damaged {
		s.cfg.Log.Error("the spool of format 1 is damaged: what it lost will show as a hole")
	}
	return recordlog.Move(dir, s.cfg.Dir)
}

// converter copies the sound values of databases into a log.
type converter struct {
	log     *recordlog.Log
	site    string
	pending []recordlog.Change
	size    int
	damaged bool
	// The ids of the present database's sources count from base, and those of the next from nextBase.
	base, nextBase, bundles uint64
}

func (c *converter) copy(db *database) error {
	var sources uint64
	c.base = c.nextBase
	steps := []struct {
		bucket string
		take   func(key, value []byte)
	}{
		{"sources", func(key, value []byte) { c.takeSource(sources, key, value); sources++ }},
		{"batches", func(_, value []byte) { c.takeBundle(value) }},
		{"meta", c.takeStamp},
	}
	for _, step := range steps {
		err := db.each(step.bucket, func(key, value []byte) error {
			if step.take(key, value); c.size < 256<<10 {
				return nil
			}
			return c.flush()
		})
		if c.damaged = c.damaged || db.damaged; err != nil {
			return err
		}
	}
	c.nextBase = max(c.nextBase, c.base+sources)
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
	source.unheld, source.siteUnknown = true, true
	c.add(sourceKey(c.base+position), encodeSource(source))
}

func (c *converter) takeBundle(value []byte) {
	entries, err := decodeBundle(unseal(value))
	if err != nil {
		c.damaged = true
		return
	}
	for i := range entries {
		entries[i].source += c.base
		c.nextBase = max(c.nextBase, entries[i].source+1)
	}
	c.add(bundleKey(c.bundles), encodeBundle(entries))
	c.bundles++
}

// takeStamp leaves the stamp behind after damage, so that every source begins a new epoch.
func (c *converter) takeStamp(key, value []byte) {
	if string(key) == stampName && !c.damaged && len(value) < 100 {
		c.add(stampKey, value)
	}
}
