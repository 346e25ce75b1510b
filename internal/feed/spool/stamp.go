package spool

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
)

// The stamp is a file that is never written twice. The spool remembers the time of its last
// change of status, which no program that copies files can preserve. So a spool that came back from
// a backup is recognised even if the archive never heard of the readings that were taken since.
const stampName = "stamp"

func (s *Spool) readStamp() ([]byte, error) {
	var info unix.Stat_t
	err := unix.Stat(filepath.Join(s.cfg.Dir, stampName), &info)
	return fmt.Append(nil, info.Ino, info.Ctim.Nano()), err
}

// renewStamp makes another stamp, and returns what to remember of it.
func (s *Spool) renewStamp() ([]byte, error) {
	if err := vfs.WriteFile(vfs.OS, filepath.Join(s.cfg.Dir, stampName), nil); err != nil {
		return nil, err
	}
	return s.readStamp()
}

// breakStamp records that readings were taken and not spooled, in a way that a full disk allows.
func (s *Spool) breakStamp() error {
	s.stampIsBroken = true
	return errors.Join(os.RemoveAll(filepath.Join(s.cfg.Dir, stampName)), vfs.OS.SyncDir(s.cfg.Dir))
}

// isSameStamp tells whether the stamp is still the file that was remembered, whatever its status. An inode's number may be
// given again, so it must be as old too.
func (s *Spool) isSameStamp(remembered []byte) bool {
	var inode uint64
	var changed int64
	var info unix.Statx_t
	if _, err := fmt.Sscan(string(remembered), &inode, &changed); err != nil {
		return false
	}
	err := unix.Statx(unix.AT_FDCWD, filepath.Join(s.cfg.Dir, stampName), 0, unix.STATX_INO|unix.STATX_BTIME, &info)
	return err == nil && info.Ino == inode && info.Btime.Sec*1e9+int64(info.Btime.Nsec) <= changed
}

// mendStamp stores all that the spool knows after a missed write, so that the next start can trust it.
func (s *Spool) mendStamp() error {
	var err error
	for some := range slices.Chunk(slices.Collect(maps.Values(s.sources)), 500) { // a full disk cannot reuse a larger file
		if err == nil {
			err = s.commit(some, nil)
		}
	}
	if err == nil {
		err = s.storeDistrust(nil, true)
	}
	if err != nil {
		s.mendStampAt = time.Now().Add(time.Minute)
		return errors.Join(err, s.breakStamp())
	}
	s.stampIsBroken = false
	return nil
}
