package spool

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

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
	return errors.Join(os.RemoveAll(filepath.Join(s.cfg.Dir, stampName)), vfs.OS.SyncDir(s.cfg.Dir))
}
