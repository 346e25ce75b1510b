// Package wal is a write-ahead log: opaque records, made durable in groups, in checksummed
// segment files. It has no goroutines and no clock.
//
// A failed write or sync loses nothing and makes nothing durable. The file is given up, since the
// system may have thrown its unsynced pages away, and the next Sync writes the same records to a
// new one.
package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/internal/base/invariant"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
)

const (
	manifestName  = "MANIFEST"
	segmentSuffix = ".log"
	damagedFolder = "damaged"
	// maxSpare is the size of the largest buffer that is kept for the next group.
	maxSpare = 8 << 20
	// A segment is padded by as much as it holds, within these limits, unless a group is larger than the least: for
	// those, writing each byte twice would cost more than it saves.
	leastPadding, mostPadding = 64 << 10, 1 << 20
)

// Position counts the records that were appended since Open.
type Position uint64

// Log is safe for concurrent use. Append never waits for the disk.
type Log struct {
	fs     vfs.FS
	dir    string
	damage error
	size   atomic.Int64
	reach  atomic.Uint64

	appending sync.Mutex
	buffer    []byte // room for a frame's header, then the records of the next group
	appended  Position

	writing sync.Mutex
	file    vfs.File // of the last segment; nil until the first Sync, and after a failure
	offset  int64
	padded  int64 // where the file's padding ends
	spare   []byte
	synced  Position
	// unproven is records that Open read from the end of the log, where they may be only in memory:
	// their sync may have failed, or never come. The first new segment begins with them.
	unproven []byte

	listing    sync.Mutex // held while the manifest is being saved; after writing
	lastNumber uint64
	noted      segment // the last segment, as the saved manifest has it

	lengths  sync.Mutex // never held during I/O
	manifest manifest
}

func segmentName(number uint64) string { return fmt.Sprintf("%016d%s", number, segmentSuffix) }

func (l *Log) path(name string) string { return filepath.Join(l.dir, name) }

// Append adds one record, made of the parts, to the next group.
func (l *Log) Append(parts ...[]byte) Position {
	length := 0
	for _, p := range parts {
		length += len(p)
	}
	l.size.Add(int64(length))
	l.appending.Lock()
	defer l.appending.Unlock()
	l.buffer = binary.AppendUvarint(l.buffer, uint64(length))
	for _, p := range parts {
		l.buffer = append(l.buffer, p...)
	}
	l.appended++
	return l.appended
}

// Size returns roughly how many bytes the log has gained since the last Rotate, or Open found.
func (l *Log) Size() int64 { return l.size.Load() }

// Reach says where the last durable group ends, or what Open found. It grows from one process to the next, so an
// earlier copy of the folder has a lower one.
func (l *Log) Reach() uint64 { return l.reach.Load() }

// place orders the ends of segments, which stay far below the 64 GiB that it has room for.
func (s segment) place() uint64 { return s.number<<36 | uint64(s.length) }

// Sync makes every appended record durable, and returns the position of the last durable one.
func (l *Log) Sync() (Position, error) {
	l.writing.Lock()
	defer l.writing.Unlock()
	l.appending.Lock()
	group, last := l.buffer, l.appended
	if last == l.synced {
		l.appending.Unlock()
		return last, nil
	}
	l.buffer, l.spare = append(l.spare[:0], make([]byte, frameHeader)...), nil
	l.appending.Unlock()

	if err := l.write(group); err != nil {
		l.appending.Lock()
		l.buffer = append(group, l.buffer[frameHeader:]...)
		l.appending.Unlock()
		return l.synced, err
	}
	invariant.Check(last > l.synced, "the log's durable position only grows")
	if cap(group) <= maxSpare {
		l.spare = group
	}
	l.synced = last
	return last, nil
}

// write syncs one frame. An empty frame then follows it, as proof to Open that the sync happened.
func (l *Log) write(frame []byte) error {
	if l.file == nil {
		if err := l.begin(); err != nil {
			return err
		}
	}
	if err := l.put(frame); err != nil {
		return errors.Join(err, l.giveUpFile())
	}
	if l.padded == 0 { // the first group may be the only one, as at a stop
		l.padded = l.offset
	} else if l.offset+frameHeader > l.padded && len(frame) <= leastPadding {
		size := min(max(l.offset, leastPadding), mostPadding)
		l.file.Pad(size)
		l.padded = max(l.offset, l.padded) + size
	}
	if err := l.file.Sync(); err != nil {
		return errors.Join(err, l.giveUpFile())
	}
	l.lengths.Lock()
	l.manifest.segments[len(l.manifest.segments)-1].length = l.offset
	l.lengths.Unlock()
	l.reach.Store(l.last().place())
	if l.put(frame[:frameHeader]) != nil {
		_ = l.giveUpFile() // the group is durable; the next one meets the trouble
	}
	return nil
}

func (l *Log) put(frame []byte) error {
	last := l.last()
	invariant.Check(last.length <= l.offset, "a frame never claims that bytes after it were synced")
	finishFrame(frame, last, l.offset)
	l.offset += int64(len(frame))
	_, err := l.file.Write(frame)
	return err
}

func (l *Log) giveUpFile() error {
	f := l.file
	if l.file = nil; f == nil {
		return nil
	}
	return f.Close()
}

func (l *Log) last() segment {
	l.lengths.Lock()
	defer l.lengths.Unlock()
	return l.manifest.segments[len(l.manifest.segments)-1]
}

// begin starts a segment, and so ends the one before at its synced length.
func (l *Log) begin() error {
	l.listing.Lock()
	defer l.listing.Unlock()
	l.lastNumber++
	name := l.path(segmentName(l.lastNumber))
	f, err := l.fs.Create(name)
	if err != nil {
		return err
	}
	content := wrap(segmentMagic, le.AppendUint64(nil, l.lastNumber))
	if len(l.unproven) > 0 {
		content = append(append(content, make([]byte, frameHeader)...), l.unproven...)
		finishFrame(content[segmentHeader:], segment{l.lastNumber, segmentHeader}, segmentHeader)
	}
	if _, err = f.Write(content); err == nil {
		err = f.Sync()
	}
	if err == nil {
		err = l.fs.SyncDir(l.dir)
	}
	if err != nil {
		return errors.Join(err, f.Close(), l.fs.RemoveAll(name))
	}
	if err = l.save(func(m *manifest) {
		m.segments = slices.DeleteFunc(m.segments, func(s segment) bool { return s.length == segmentHeader })
		m.segments = append(m.segments, segment{l.lastNumber, int64(len(content))})
	}); err != nil {
		return errors.Join(err, f.Close())
	}
	l.file, l.offset, l.padded, l.unproven = f, int64(len(content)), 0, nil
	_ = l.sweep() // DropBefore tries again, and reports it
	return nil
}

// save changes the manifest, on disk and then in memory. The caller holds listing.
func (l *Log) save(change func(*manifest)) error {
	l.lengths.Lock()
	m := manifest{l.manifest.damaged, slices.Clone(l.manifest.segments)}
	l.lengths.Unlock()
	change(&m)
	invariant.Check(len(m.segments) > 0 && m.sound(), "the log's manifest lists its segments in order")
	if err := vfs.WriteFile(l.fs, l.path(manifestName), m.encode()); err != nil {
		return err
	}
	l.noted = m.segments[len(m.segments)-1]
	l.lengths.Lock()
	change(&l.manifest) // the last segment may have grown meanwhile
	l.lengths.Unlock()
	return nil
}

// unlisted returns the names of the segment files that the manifest does not list.
func (l *Log) unlisted() ([]string, error) {
	present, err := l.present()
	l.lengths.Lock()
	defer l.lengths.Unlock()
	var names []string
	for _, p := range present {
		if !slices.ContainsFunc(l.manifest.segments, func(s segment) bool { return s.number == p.number }) {
			names = append(names, segmentName(p.number))
		}
	}
	return names, err
}

func (l *Log) sweep() error {
	names, err := l.unlisted()
	for _, name := range names {
		err = errors.Join(err, l.fs.RemoveAll(l.path(name)))
	}
	return err
}

// Rotate starts a segment and returns its number. It takes every record that is not yet durable.
func (l *Log) Rotate() (uint64, error) {
	l.writing.Lock()
	defer l.writing.Unlock()
	if err := errors.Join(l.giveUpFile(), l.begin()); err != nil {
		return 0, err
	}
	l.size.Store(0)
	return l.last().number, nil
}

// DropBefore removes the segments before one that Rotate returned. If the log was damaged, it sets
// them aside instead, until DiscardDamaged.
func (l *Log) DropBefore(number uint64) error {
	l.listing.Lock()
	defer l.listing.Unlock()
	damaged := l.manifest.damaged
	if err := l.save(func(m *manifest) {
		m.damaged = false
		m.segments = slices.DeleteFunc(m.segments, func(s segment) bool { return s.number < number })
	}); err != nil {
		return err
	}
	if !damaged {
		return l.sweep()
	}
	names, err := l.unlisted()
	err = errors.Join(err, l.fs.MkdirAll(l.path(damagedFolder)))
	for _, name := range names {
		err = errors.Join(err, l.fs.Rename(l.path(name), l.path(filepath.Join(damagedFolder, name))))
	}
	return err
}

// DiscardDamaged removes the segments that DropBefore set aside.
func (l *Log) DiscardDamaged() error { return l.fs.RemoveAll(l.path(damagedFolder)) }

// NoteLength records in the manifest how long the last segment is, so that Open notices if the
// file is cut shorter. It does not hold up Sync.
func (l *Log) NoteLength() error {
	l.listing.Lock()
	defer l.listing.Unlock()
	if l.noted.number == 0 || l.noted == l.last() {
		return nil
	}
	return l.save(func(*manifest) {})
}

// Close syncs the log and closes its file.
func (l *Log) Close() error {
	_, err := l.Sync()
	l.writing.Lock()
	defer l.writing.Unlock()
	return errors.Join(err, l.NoteLength(), l.giveUpFile())
}
