package spool

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	bolt "go.etcd.io/bbolt"
	"golang.org/x/sys/unix"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
)

// The stamp is a file that is never written twice. The database remembers the time of its last
// change of status, which no program that copies files can preserve. So a spool that came back from
// a backup is recognised even if the archive never heard of the readings that were taken since.
const stampName = "stamp"

func (s *Spool) readStamp() ([]byte, error) {
	var info unix.Stat_t
	err := unix.Stat(filepath.Join(s.cfg.Dir, stampName), &info)
	return fmt.Append(nil, info.Ino, info.Ctim.Nano()), err
}

// checkStamp gives up the numbering of every source unless the stamp is the one remembered.
func (s *Spool) checkStamp(tx *bolt.Tx) error {
	meta := tx.Bucket(metaBucket)
	if stamp, err := s.readStamp(); err == nil && bytes.Equal(stamp, meta.Get([]byte(stampName))) {
		return nil
	}
	if len(s.sources) > 0 {
		s.cfg.Log.Warn("the spool is a copy, or missed a write: every source begins a new epoch")
	}
	for _, source := range s.sources {
		source.Broken = true
		if err := putSource(tx, source); err != nil {
			return err
		}
	}
	if err := vfs.WriteFile(vfs.OS, filepath.Join(s.cfg.Dir, stampName), nil); err != nil {
		return err
	}
	stamp, err := s.readStamp()
	return errors.Join(err, meta.Put([]byte(stampName), stamp))
}

// breakStamp records that readings were taken and not spooled, in a way that a full disk allows.
func (s *Spool) breakStamp() error {
	return errors.Join(os.RemoveAll(filepath.Join(s.cfg.Dir, stampName)), vfs.OS.SyncDir(s.cfg.Dir))
}
