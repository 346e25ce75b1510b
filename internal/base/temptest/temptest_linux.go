package temptest

import (
	"os"

	"golang.org/x/sys/unix"
)

const (
	inMemory = "/dev/shm"
	// leastRoom rules out a container's, which is tiny.
	leastRoom = 2 << 30
)

func init() {
	var fs unix.Statfs_t
	if os.Getenv("TMPDIR") == "" && unix.Access(inMemory, unix.W_OK) == nil && unix.Statfs(inMemory, &fs) == nil &&
		fs.Flags&unix.ST_NOEXEC == 0 && fs.Bavail*uint64(fs.Bsize) >= leastRoom {
		_ = os.Setenv("TMPDIR", inMemory) // the disk will do too
	}
}
