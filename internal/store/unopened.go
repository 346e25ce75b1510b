package store

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"strings"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
)

// A shard whose files could not be read when it was opened knows nothing of its sources. It refuses all use, apart
// from Apply, until Reread has opened it. Its owner can meanwhile serve its other shards.

// Unopened tells whether that is so.
func (s *Shard) Unopened() bool { return errors.Is(s.usable(), ErrUnreadable) }

// loadOrWait is load, but keeps the failure of a read in s.failure.
func (s *Shard) loadOrWait() error {
	err := s.load()
	if errors.Is(s.failure, ErrDamaged) && len(s.givenUp) > 0 {
		err = s.otherUnreadable()
	}
	failed, ok := errors.AsType[*unreadableError](err)
	if !ok || errors.Is(err, fs.ErrPermission) || errors.Is(err, vfs.ErrNoDescriptor) { // those are no fault of the disk
		return err
	}
	release(s.parts)
	s.parts, s.failure, s.unreadable = nil, failed, failed
	return nil
}

// otherUnreadable finds a file that would make Salvage fail.
func (s *Shard) otherUnreadable() error {
	for _, p := range s.parts {
		if err := s.judge(p.verify()); errors.Is(err, ErrUnreadable) {
			return err
		}
	}
	return nil
}

// judge takes the failed read of a file that has been given up for damage. Nothing else may be using the shard.
func (s *Shard) judge(err error) error {
	if failed, ok := errors.AsType[*unreadableError](err); ok && s.givenUp[failed.path] {
		return damaged(failed.path, "it stays unreadable: %v", failed.cause)
	}
	return err
}

// reopen tries again, after giving up one file if asked to. That has no effect until all the others can be read.
func (s *Shard) reopen(giveUp bool) error {
	if err := s.reload(giveUp); err != nil {
		return err
	}
	s.takeBack()
	return s.usable()
}

// readsDayFiles tells whether all day files in the folder can be read. If not, a failing manifest may mean a failing
// disk, on which nothing should be rebuilt.
func (s *Shard) readsDayFiles() bool {
	names, err := s.fs.List(s.dir)
	for _, name := range names {
		if err == nil && strings.HasSuffix(name, ".part") {
			_, err = vfs.ReadFile(s.fs, filepath.Join(s.dir, name))
		}
	}
	return err == nil
}

func (s *Shard) reload(giveUp bool) error {
	s.work.Lock()
	defer s.work.Unlock()
	if !s.Unopened() {
		return s.usable()
	}
	next := newShard(s.fs, s.dir, s.options)
	s.mu.RLock()
	maps.Copy(next.givenUp, s.givenUp)
	path := s.unreadable.path
	s.mu.RUnlock()
	if giveUp && (path != s.manifestPath() || s.readsDayFiles()) {
		next.givenUp[path] = true
	}
	if err := next.loadOrWait(); err != nil {
		next.Close()
		return err
	}
	if !giveUp && len(next.givenUp) > 0 && next.Damage() != nil { // the caller's earlier word may no longer hold
		next.Close()
		return s.usable()
	}
	takeFailures := func() { s.failure, s.unreadable, s.givenUp = next.failure, next.unreadable, next.givenUp }
	if next.Unopened() {
		s.mu.Lock()
		defer s.mu.Unlock()
		takeFailures()
		return s.failure
	}
	if next.failure == nil {
		clear(next.givenUp)
	}
	s.replaceSources(&next.knowledge, func() {
		takeFailures()
		s.parts, s.serial, s.index, s.volumes = next.parts, next.serial, next.index, next.volumes
		s.horizon, s.savedHorizon = next.horizon, next.savedHorizon
		s.setThinned(next.thinned)
	})
	return nil
}

// UnreadableDay returns the day of the file that keeps the shard unopened, unless others are known to do so too.
func (s *Shard) UnreadableDay() (day int64, ok bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.unreadable == nil || len(s.givenUp) > 0 {
		return 0, false
	}
	_, err := fmt.Sscanf(filepath.Base(s.unreadable.path), "%d-", &day)
	return day - 1, err == nil && day-1 != floorDay
}
