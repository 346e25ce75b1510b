package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
)

// Open reads the log in a folder, which it makes if need be, and returns its records in order.
// The last few may not be durable until a later record is. If synced bytes were damaged, Damage
// says so and some records are missing.
func Open(fsys vfs.FS, dir string) (*Log, [][]byte, error) {
	if err := fsys.MkdirAll(dir); err != nil {
		return nil, nil, err
	}
	l := &Log{fs: fsys, dir: dir, buffer: make([]byte, frameHeader)}
	present, err := l.present()
	if err != nil {
		return nil, nil, err
	}
	if len(present) > 0 {
		l.lastNumber = present[len(present)-1].number
	}
	listed, err := l.readManifest(present)
	if err != nil {
		return nil, nil, err
	}
	var records [][]byte
	for i := range l.manifest.segments {
		s := &l.manifest.segments[i]
		l.lastNumber = max(l.lastNumber, s.number)
		found, err := l.readSegment(s, !listed || i == len(l.manifest.segments)-1)
		if err != nil {
			return nil, nil, err
		}
		records = append(records, found...)
	}
	if !listed && len(records) > 0 {
		l.damaged(manifestName, errors.New("it is missing"))
	}
	return l, records, nil
}

// present lists the segment files in the folder.
func (l *Log) present() ([]segment, error) {
	names, err := l.fs.List(l.dir)
	var segments []segment
	for _, name := range names {
		if digits, ok := strings.CutSuffix(name, segmentSuffix); ok {
			if number, err := strconv.ParseUint(digits, 10, 64); err == nil {
				segments = append(segments, segment{number: number})
			}
		}
	}
	return segments, err
}

// readManifest tells whether there is a sound manifest. If not, the files present stand in for it.
func (l *Log) readManifest(present []segment) (bool, error) {
	// A process that was killed may have renamed the manifest and not synced the folder.
	if err := l.fs.SyncDir(l.dir); err != nil {
		return false, err
	}
	data, err := vfs.ReadFile(l.fs, l.path(manifestName))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return false, l.adopt(present)
	case err != nil:
		return false, err
	}
	l.manifest, err = decodeManifest(data)
	switch {
	case errors.Is(err, ErrVersion):
		return false, fmt.Errorf("%s: %w", l.path(manifestName), err)
	case err != nil:
		l.damaged(manifestName, err)
		return false, l.adopt(present)
	case l.manifest.damaged:
		l.damaged(manifestName, errors.New("an earlier start found damage"))
	}
	return true, nil
}

// adopt lists the files that hold more than a header. A crash in the first start can leave others.
func (l *Log) adopt(present []segment) error {
	for _, s := range present {
		data, err := vfs.ReadFile(l.fs, l.path(segmentName(s.number)))
		if err != nil {
			return err
		}
		if len(data) > segmentHeader {
			l.manifest.segments = append(l.manifest.segments, s)
		}
	}
	return nil
}

// readSegment returns a segment's records and, if it may go on beyond its length, finds its end.
func (l *Log) readSegment(s *segment, open bool) ([][]byte, error) {
	name := segmentName(s.number)
	data, err := vfs.ReadFile(l.fs, l.path(name))
	if errors.Is(err, fs.ErrNotExist) {
		l.damaged(name, errors.New("it is missing"))
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	if !open {
		data = data[:min(int64(len(data)), s.length)]
	}
	found, damage := scan(data, *s)
	if errors.Is(damage, ErrVersion) {
		return nil, fmt.Errorf("%s: %w", l.path(name), damage)
	}
	if damage != nil {
		l.damaged(name, damage)
	}
	s.length, l.unproven = found.synced, append(l.unproven, found.beyond...)
	l.reach.Store(segment{s.number, found.whole}.place())
	l.size.Add(found.synced + int64(len(found.beyond)))
	return found.records, nil
}

func (l *Log) damaged(name string, why error) {
	l.manifest.damaged = true
	if l.damage == nil {
		l.damage = fmt.Errorf("%s is damaged: %w", l.path(name), why)
	}
}

// Damage returns what Open found wrong with bytes that had been synced, or nil. Every later Open
// reports damage too, until DropBefore has removed the segments that this one read.
func (l *Log) Damage() error { return l.damage }
