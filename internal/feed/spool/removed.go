package spool

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/feed/spool/recordlog"
)

// recreate makes the folder again after it was removed, and commits some changes there. The numbering is in memory,
// and the newest file is still open. Only the readings in older files are lost.
func (s *Spool) recreate(changes []recordlog.Change) error {
	err := errors.Join(vfs.OS.MkdirAll(s.cfg.Dir), s.lock.Close())
	if err == nil {
		err = s.takeLock()
	}
	if err == nil {
		err = s.log.Recreate()
	}
	if err != nil {
		return fmt.Errorf("%w: restart this program", err)
	}
	s.cfg.Log.Error("the spool's files were removed, and are made again: any readings that were lost will show as a hole")
	for _, id := range s.bundles {
		if s.log.Size(bundleKey(id)) == 0 {
			s.noteDamage()
			break
		}
	}
	stamp, err := s.renewStamp()
	if err != nil {
		return err
	}
	all := []recordlog.Change{{Key: stampKey, Value: stamp}, {Key: stateKey, Value: s.state.encode()}}
	for _, source := range s.sources {
		all = append(all, sourceChange(source))
	}
	s.displacedChanged, s.reviewed = len(s.displaced) > 0, false
	return s.log.Commit(slices.Concat(all, s.displacedChanges(), changes))
}
