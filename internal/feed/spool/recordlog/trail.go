package recordlog

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
)

// Trail is values that are worth keeping for a while, in the order in which they came. It has the records and the
// file names of a log, but syncs nothing, copies nothing and has no index: the oldest file is deleted whole.
// It is not safe for concurrent use, apart from what [Trail.From] returns.
type Trail struct {
	dir   string
	files []trailFile
	size  int64
	// begun is when this process began the last file, which it never does with one that it found.
	begun time.Time
	last  Place
	// trimmedTo is the time of the newest value that this process has deleted.
	trimmedTo time.Time
}

type trailFile struct {
	number  uint64
	size    int64
	written time.Time
}

// Place is that of a value in a trail: its file's number, and below that its own. Places only grow.
type Place uint64

const placeBits = 32

// longestFile is for how long a file is appended to.
const longestFile = 4 * time.Hour

// OpenTrail returns the trail in a folder, which need not exist.
func OpenTrail(dir string) (*Trail, error) {
	t := &Trail{dir: dir}
	numbers, err := sealedNumbers(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, number := range numbers {
		info, err := os.Stat(t.path(number))
		if err != nil {
			return nil, err
		}
		t.files, t.size = append(t.files, trailFile{number, info.Size(), info.ModTime()}), t.size+info.Size()
		t.last = Place(number << placeBits)
	}
	return t, nil
}

func (t *Trail) path(number uint64) string {
	return filepath.Join(t.dir, fmt.Sprintf(sealedName, number))
}

// Size returns that of the files.
func (t *Trail) Size() int64 { return t.size }

// Last returns a place no later than that of the newest value.
func (t *Trail) Last() Place { return t.last }

// TrimmedTo returns a time before which no value is left, if they were added in order.
func (t *Trail) TrimmedTo() time.Time { return t.trimmedTo }

// Append adds a value of some time, which becomes that of its file. It begins another file if the last has reached a size.
func (t *Trail) Append(value []byte, at time.Time, fileSize int64) error {
	if n := len(t.files); n == 0 || time.Since(t.begun) >= longestFile || t.files[n-1].size >= min(fileSize, segmentSize) {
		if err := vfs.OS.MkdirAll(t.dir); err != nil {
			return err
		}
		number := uint64(t.last>>placeBits) + 1
		t.files, t.begun, t.last = append(t.files, trailFile{number: number}), time.Now(), Place(number<<placeBits)
	}
	head := &t.files[len(t.files)-1]
	file, err := os.OpenFile(t.path(head.number), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		t.begun = time.Time{} // its folder may be gone
		if head.size == 0 {
			t.files = t.files[:len(t.files)-1]
		}
		return err
	}
	t.last++
	n, err := file.Write(appendRecord(nil, Change{Key{1, uint64(t.last)}, value}, true))
	head.size, head.written, t.size = head.size+int64(n), at, t.size+int64(n)
	return errors.Join(err, file.Close(), os.Chtimes(file.Name(), at, at))
}

// Trim deletes the oldest files, until the rest fit a size and none is from before a time.
func (t *Trail) Trim(size int64, before time.Time) error {
	for len(t.files) > 0 && (t.size > size || t.files[0].written.Before(before)) {
		if err := os.Remove(t.path(t.files[0].number)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		t.files, t.size, t.trimmedTo = t.files[1:], t.size-t.files[0].size, t.files[0].written
	}
	return nil
}

// From returns a function that visits the sound values from a place up to the present end, a file at a time. It leaves out those that
// have been deleted since.
func (t *Trail) From(from Place) func(visit func(value []byte) error) error {
	files := slices.DeleteFunc(slices.Clone(t.files), func(f trailFile) bool { return f.number < uint64(from>>placeBits) })
	return func(visit func([]byte) error) error {
		for _, f := range files {
			data, err := readSegment(t.path(f.number))
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			records, _ := parseFile(data[:min(int64(len(data)), f.size)])
			for _, r := range records {
				if Place(r.ID) < from || r.format != format {
					continue
				}
				if err := visit(r.Value); err != nil {
					return err
				}
			}
		}
		return nil
	}
}
