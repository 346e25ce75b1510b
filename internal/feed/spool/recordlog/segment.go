package recordlog

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
)

// Files are filled with zeros before use, and an emptied one is kept as the spare, which becomes the
// next head. So a log that does not grow needs no new blocks, and goes on when the disk is full.
const (
	// HeadName is the file that is appended to.
	HeadName   = "spool.db"
	sealedName = "spool-%d.db"
	spareName  = "spare"

	segmentSize = 1 << 20
	// cleaningRoom is left free in the head, so that on a full disk the oldest file can be emptied.
	cleaningRoom = 64 << 10
	// mostTurns is how many files one commit may have copied, in search of room.
	mostTurns = 16
)

// segment is one file.
type segment struct {
	number uint64
	path   string
	// used counts the bytes of its records, and live those that hold a key's present value.
	used, live int
}

func (l *Log) sealedPath(number uint64) string {
	return filepath.Join(l.dir, fmt.Sprintf(sealedName, number))
}

func sealedNumbers(dir string) (numbers []uint64, err error) {
	names, err := vfs.OS.List(dir)
	for _, name := range names {
		var number uint64
		if _, err := fmt.Sscanf(name, sealedName, &number); err == nil && name == fmt.Sprintf(sealedName, number) {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

// Move replaces the log in a folder by that in another. The head goes last, so that whatever has its name is
// replaced only by a whole log.
func Move(from, to string) error {
	numbers, err := sealedNumbers(from)
	if err := errors.Join(err, RemoveSealed(to)); err != nil {
		return err
	}
	move := func(name string) error { return os.Rename(filepath.Join(from, name), filepath.Join(to, name)) }
	for _, number := range numbers {
		if err := move(fmt.Sprintf(sealedName, number)); err != nil {
			return err
		}
	}
	if err := vfs.OS.SyncDir(to); err != nil {
		return err
	}
	return errors.Join(move(HeadName), vfs.OS.SyncDir(to))
}

// RemoveSealed deletes the files of the log in a folder, all but its head.
func RemoveSealed(dir string) error {
	numbers, err := sealedNumbers(dir)
	for _, number := range numbers {
		err = errors.Join(err, os.Remove(filepath.Join(dir, fmt.Sprintf(sealedName, number))))
	}
	return err
}

// readSegment returns as much of a file as the disk can still read.
func readSegment(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, syscall.EIO) {
		return append(data, magic...), nil // a record that breaks off, so that the loss is seen
	}
	return data, err
}

// asDamage tells a loss from trouble that may pass, such as a lack of descriptors.
func asDamage(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) {
		return errors.Join(ErrDamaged, err)
	}
	return err
}

func writeSynced(file *os.File, data []byte, offset int) error {
	if _, err := file.WriteAt(data, int64(offset)); err != nil {
		return err
	}
	return file.Sync()
}

// makeRoom gives a commit a head that takes it. The next head must have a file too. On a full disk that is the
// oldest, whose values fit into a head that is still empty, so the log goes on for as long as any of it is dead.
func (l *Log) makeRoom(size int) error {
	if l.fits(size, segmentSize-cleaningRoom) {
		return nil
	}
	if time.Since(l.crampedAt) < time.Second && !l.hasSlack() {
		return syscall.ENOSPC
	}
	for turn := range mostTurns {
		if err := l.rotate(); err != nil {
			return err
		}
		if turn > 0 && l.ensureSpare() == nil { // the disk has room, and cleaning might fill every head
			return nil
		}
		// If either fails to leave a spare, the next rotation says so.
		_ = l.clean(segmentSize)
		if l.ensureSpare() != nil && len(l.segments) > 1 {
			_ = l.emptyOldest()
		}
		if l.fits(size, segmentSize-cleaningRoom) {
			return nil
		}
	}
	l.crampedAt = time.Now()
	return syscall.ENOSPC
}

// hasSlack tells whether cleaning would free a good part of a file.
func (l *Log) hasSlack() bool {
	dead := 0
	for _, s := range l.segments {
		dead += s.used - s.live
	}
	return dead > segmentSize/2
}

// rotate seals the head, and begins another.
func (l *Log) rotate() error {
	old := l.last()
	if l.head != nil {
		// Fail before the head is gone, if there is no room for the next.
		if err := errors.Join(l.checkHead(), l.ensureSpare()); err != nil {
			return err
		}
		if err := os.Rename(old.path, l.sealedPath(old.number)); err != nil {
			return err
		}
		l.head.Close()
		l.head, l.headIsDamaged, old.path = nil, false, l.sealedPath(old.number)
	}
	return l.beginHead(old.number + 1)
}

func (l *Log) beginHead(number uint64) error {
	if err := l.ensureSpare(); err != nil {
		return err
	}
	spare, path := filepath.Join(l.dir, spareName), filepath.Join(l.dir, HeadName)
	file, err := os.OpenFile(spare, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	l.spareIsClear = false
	err = writeSynced(file, appendRecord(nil, Change{Key{0, number}, []byte{}}, true), 0)
	if err == nil {
		err = os.Rename(spare, path)
	}
	if err == nil {
		err = vfs.OS.SyncDir(l.dir)
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	l.head, l.segments = file, append(l.segments, &segment{number: number, path: path, used: headerSize})
	return nil
}

// openSpare is the only call that makes a file. A test has it fail, as on a full disk.
var openSpare = os.OpenFile

// ensureSpare makes the spare a file of zeros. It writes over the old blocks, and does not free them.
func (l *Log) ensureSpare() error {
	if l.spareIsClear {
		return nil
	}
	err := l.clearSpare()
	if err != nil && l.drawSpare() {
		return l.clearSpare()
	}
	return err
}

func (l *Log) clearSpare() error {
	file, err := openSpare(filepath.Join(l.dir, spareName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := file.Truncate(segmentSize); err != nil {
		return err
	}
	err = writeSynced(file, make([]byte, segmentSize), 0)
	l.spareIsClear = err == nil
	return err
}

// clean empties the oldest files while over a third of the sealed ones is dead, and until it has
// copied a number of bytes. Going from the oldest, it never drops a deletion before what that deleted.
func (l *Log) clean(budget int) error {
	used, live := 0, 0
	for _, s := range l.segments[:len(l.segments)-1] {
		used, live = used+s.used, live+s.live
	}
	for budget > 0 && 2*used > 3*live {
		oldest := l.segments[0]
		used, live, budget = used-oldest.used, live-oldest.live, budget-oldest.live
		if err := l.emptyOldest(); err != nil {
			return err
		}
	}
	return nil
}

// Rewrite copies all values out of the sealed files, which leaves any damage behind.
func (l *Log) Rewrite() error {
	for range len(l.segments) - 1 {
		if err := l.emptyOldest(); err != nil {
			return err
		}
	}
	return nil
}

// emptyOldest moves the live values of the oldest file to the head, and gives the file up.
func (l *Log) emptyOldest() error {
	oldest := l.segments[0]
	if err := l.moveLive(oldest); err != nil {
		return err
	}
	var err error
	switch {
	case !l.spareIsClear:
		err = os.Rename(oldest.path, filepath.Join(l.dir, spareName))
	case l.reserved < l.reserve:
		err = os.Rename(oldest.path, l.reservePath(l.reserved))
		l.reserved++
	default:
		err = os.Remove(oldest.path)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	l.segments = l.segments[1:]
	return vfs.OS.SyncDir(l.dir)
}

func (l *Log) moveLive(from *segment) error {
	if from.live == 0 {
		return nil
	}
	data, err := readSegment(from.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	records, _ := parseFile(data)
	var live []Change
	for _, r := range records {
		if l.index[r.Key] == (place{from, int32(r.offset), int32(r.size)}) {
			live = append(live, r.Change)
		}
	}
	if err := l.Copy(live); err != nil {
		return err
	}
	if from.live > 0 { // the rest is damaged
		maps.DeleteFunc(l.index, func(_ Key, p place) bool { return p.segment == from })
	}
	return nil
}
