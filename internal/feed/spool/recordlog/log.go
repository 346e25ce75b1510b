// Package recordlog keeps values by key in files that are only appended to.
//
// Every byte lies under a checksum, and no record points at another, so damage costs the records
// that it touches and no more. The keys are in memory.
package recordlog

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// Key names a value. Kind 0 is the log's own.
type Key struct {
	Kind byte
	ID   uint64
}

// Change gives a key a value, or deletes it if the value is nil.
type Change struct {
	Key
	Value []byte
}

// ErrDamaged means that a value is no longer as it was written.
var ErrDamaged = errors.New("a record is damaged")

// ErrRemoved means that the head is no longer the file of its name, so that no commit would outlast the process.
var ErrRemoved = errors.New("its files have been removed or replaced")

// Log is not safe for concurrent use, and only one may be open on a folder.
type Log struct {
	dir string
	// segments holds the files, oldest first. The last is the head, which is appended to.
	segments []*segment
	head     *os.File
	index    map[Key]place
	// spareIsClear is set while the spare file is known to hold only zeros.
	spareIsClear bool
	// headIsDamaged keeps the head from being written to, until it is sealed.
	headIsDamaged bool
	// lostCommits says that the damage found at the opening was more than a last commit that was cut short.
	lostCommits bool
	// crampedAt is when cleaning last failed to make room on a full disk.
	crampedAt time.Time
	// reserve is how many files that should have, and reserved how many it has.
	reserve, reserved int
}

type place struct {
	segment      *segment
	offset, size int32
}

// Open opens the log in a folder, or begins one. It passes every change that the files hold to
// replay, oldest first; the value is valid only during the call.
//
// If it reports damage, which a commit that was cut short is too, then a key may have gone back to
// an earlier value. The caller records what follows from that, and then calls [Log.Rewrite].
func Open(dir string, replay func(Change)) (l *Log, damaged bool, err error) {
	l = &Log{dir: dir, index: map[Key]place{}}
	numbers, err := sealedNumbers(dir)
	if err != nil {
		return nil, false, err
	}
	next := uint64(1)
	for i, number := range numbers {
		sound, err := l.load(&segment{number: number, path: l.sealedPath(number)}, replay)
		if err != nil {
			return nil, false, err
		}
		damaged = damaged || !sound || i > 0 && number != next
		next = number + 1
	}
	l.lostCommits = damaged
	head := &segment{path: filepath.Join(dir, HeadName)}
	sound, err := l.load(head, replay)
	if errors.Is(err, fs.ErrNotExist) {
		l.lostCommits = len(numbers) > 0
		return l, l.lostCommits, l.prepare(l.beginHead(next))
	} else if err != nil {
		return nil, false, err
	}
	if head.number == 0 || len(numbers) > 0 && head.number != next {
		head.number, sound, l.lostCommits = next, false, true
	}
	if l.head, err = os.OpenFile(head.path, os.O_RDWR, 0); err == nil && !sound {
		l.headIsDamaged = true // nothing is written over the evidence
		_ = l.rotate()         // on a full disk, the next write tries again
	}
	return l, damaged || !sound, l.prepare(err)
}

// prepare finishes Open, and takes the room for the next head while there is some.
func (l *Log) prepare(err error) error {
	if err != nil {
		return errors.Join(err, l.Close())
	}
	_ = l.ensureSpare() // it is tried again when it is needed
	return nil
}

// load reads one file into the index. A segment without a number takes the one in the file.
func (l *Log) load(s *segment, replay func(Change)) (sound bool, err error) {
	data, err := readSegment(s.path)
	if err != nil {
		return false, err
	}
	records, damaged := parseFile(data)
	numbered := len(records) > 0 && records[0].Kind == 0
	if numbered && s.number == 0 {
		s.number = records[0].ID
	}
	l.segments = append(l.segments, s)
	end := 0
	for _, r := range records {
		l.lostCommits, end = l.lostCommits || r.offset != end, r.offset+r.size
		if r.format < firstFormat || r.format > format {
			return false, fmt.Errorf("%s has format %d: %w", s.path, r.format, ErrNewer)
		}
		if l.apply(s, r); r.Kind != 0 {
			replay(r.Change)
		}
	}
	return !damaged && numbered && records[0].ID == s.number, nil
}

func (l *Log) apply(s *segment, r record) {
	l.unindex(r.Key)
	s.used = r.offset + r.size
	if r.Value != nil && r.Kind != 0 {
		l.index[r.Key] = place{s, int32(r.offset), int32(r.size)}
		s.live += r.size
	}
}

func (l *Log) unindex(key Key) {
	if old, ok := l.index[key]; ok {
		old.segment.live -= int(old.size)
		delete(l.index, key)
	}
}

// LostCommits tells whether the log was opened with any other damage than at its very end, where a crash cuts a commit short.
func (l *Log) LostCommits() bool { return l.lostCommits }

// Get returns a key's value, or [ErrDamaged] if that is lost.
func (l *Log) Get(key Key) ([]byte, error) {
	p, ok := l.index[key]
	if !ok {
		return nil, ErrDamaged
	}
	file := l.head
	if file == nil || p.segment != l.last() {
		var err error
		if file, err = os.Open(p.segment.path); err != nil {
			return nil, asDamage(err)
		}
		defer file.Close()
	}
	data := make([]byte, p.size)
	if _, err := file.ReadAt(data, int64(p.offset)); err != nil {
		return nil, asDamage(err)
	}
	if r, ok := parseRecord(data); ok && r.Key == key {
		return r.Value, nil
	}
	return nil, ErrDamaged
}

// Size returns the length of a key's value.
func (l *Log) Size(key Key) int { return max(int(l.index[key].size)-headerSize, 0) }

// Commit makes changes durable, all or none.
func (l *Log) Commit(changes []Change) error {
	if len(changes) == 0 {
		return nil
	}
	data := encode(changes, true)
	if err := l.makeRoom(len(data)); err != nil {
		return errors.Join(l.checkHead(), err)
	}
	err := l.write(changes, data)
	if errors.Is(err, syscall.ENOSPC) && l.release(1+len(data)/segmentSize) { // it is larger than a file
		err = l.write(changes, data)
	}
	if err != nil {
		return err
	}
	// The changes are safe. If cleaning fails, the next commit tries again.
	_ = l.clean(segmentSize + 2*len(data))
	return nil
}

// Abandon deletes keys without recording that, so they may be back after the next Open. It frees
// room when the disk is too full for a commit.
func (l *Log) Abandon(keys []Key) {
	for _, key := range keys {
		l.unindex(key)
	}
	_ = l.clean(segmentSize) // as in Commit
}

// NoteRoom says that the caller has freed some of a full disk, so that the next commit tries again at once.
func (l *Log) NoteRoom() { l.crampedAt = time.Time{} }

// Copy makes changes durable, each as a commit of its own, so that damage to one never costs another.
func (l *Log) Copy(changes []Change) error {
	if len(changes) == 0 {
		return nil
	}
	data := encode(changes, false)
	if !l.fits(len(data), segmentSize) {
		if err := l.rotate(); err != nil {
			return err
		}
	}
	return l.write(changes, data)
}

// encode returns the records of some changes, as one commit or as one for each.
func encode(changes []Change, together bool) (data []byte) {
	for i, c := range changes {
		data = appendRecord(data, c, !together || i == len(changes)-1)
	}
	return data
}

// fits tells whether the head takes some bytes without growing beyond limit. An empty one takes any number.
func (l *Log) fits(size, limit int) bool {
	return l.head != nil && !l.headIsDamaged && (l.last().used <= headerSize || l.last().used+size <= limit)
}

// write appends the records of some changes to the head.
func (l *Log) write(changes []Change, data []byte) error {
	head := l.last()
	if err := errors.Join(writeSynced(l.head, data, head.used), l.checkHead()); err != nil {
		// Whatever reached the file must not come back. If it does all the same, it is whole or damage.
		_ = writeSynced(l.head, make([]byte, len(data)), head.used)
		return err
	}
	for _, c := range changes {
		l.apply(head, record{Change: c, offset: head.used, size: headerSize + len(c.Value)})
	}
	return nil
}

func (l *Log) last() *segment { return l.segments[len(l.segments)-1] }

// Close releases the log.
func (l *Log) Close() error {
	if l.head == nil {
		return nil
	}
	return l.head.Close()
}
