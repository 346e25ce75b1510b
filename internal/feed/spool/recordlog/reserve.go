package recordlog

import (
	"fmt"
	"os"
	"path/filepath"
)

// The reserve is files that only hold room on the disk. When that is full they become the spare, so the log can still grow by
// their size. Files that it empties take their place again.

func (l *Log) reservePath(n int) string { return filepath.Join(l.dir, fmt.Sprint("reserve-", n)) }

// Reserve takes room for some bytes. A disk that lacks it gives what it has.
func (l *Log) Reserve(bytes int64) {
	zeros := make([]byte, segmentSize)
	for l.reserve = int(bytes / segmentSize); l.reserved < l.reserve; l.reserved++ {
		path := l.reservePath(l.reserved)
		if info, err := os.Stat(path); (err != nil || info.Size() < segmentSize) && os.WriteFile(path, zeros, 0o600) != nil {
			_ = os.Remove(path) // it may not have been made
			return
		}
	}
}

// drawSpare makes a file of the reserve the spare, and tells whether it could.
func (l *Log) drawSpare() bool {
	if l.reserved == 0 {
		return false
	}
	l.reserved--
	return os.Rename(l.reservePath(l.reserved), filepath.Join(l.dir, spareName)) == nil
}

// release gives the disk some files of the reserve back, and tells whether it had any.
func (l *Log) release(files int) (had bool) {
	for had = l.reserved > 0; files > 0 && l.reserved > 0; files-- {
		l.reserved--
		_ = os.Remove(l.reservePath(l.reserved)) // the next write shows whether there is room
	}
	return had
}
