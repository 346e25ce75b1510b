package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
)

// unreadableError is a read that the disk refused.
type unreadableError struct {
	path  string
	cause error
}

func (e *unreadableError) Error() string {
	return fmt.Sprintf("%v: %s: %v", ErrUnreadable, e.path, e.cause)
}

func (e *unreadableError) Unwrap() []error { return []error{ErrUnreadable, e.cause} }

// readError judges the failure to read a file that must exist. Only one that is absent or short is damaged.
func readError(path string, err error) error {
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return damaged(path, "%v", err)
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		return damaged(path, "the file is cut short")
	}
	return &unreadableError{path, err}
}

// Unreadable returns the error of a read that has failed, until Reread finds that it works.
func (s *Shard) Unreadable() error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	switch {
	case s.unreadable != nil:
		return s.unreadable
	case s.failedVolume != nil:
		return s.failedVolume
	}
	return nil
}

// LacksVolume tells whether some sealed holes cannot be read. Reread mends that, unless a part of their days cannot be read either.
func (s *Shard) LacksVolume() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.failedVolume != nil
}

// Reread tries again the file that could not be read. With giveUp, one that still fails counts as damaged, unless
// the whole disk or the process is at fault. The caller must know that both peers can supply its facts.
func (s *Shard) Reread(giveUp bool) error {
	if s.Unopened() {
		return s.reopen(giveUp)
	}
	s.mu.RLock()
	failed, parts, volume := s.unreadable, s.parts, s.failedVolume
	s.mu.RUnlock()
	var err error
	if volume != nil {
		err = s.dropVolume(volume)
	}
	if failed != nil {
		err = errors.Join(err, s.reread(failed, parts, giveUp))
	}
	return err
}

func (s *Shard) reread(failed *unreadableError, parts []*part, giveUp bool) (err error) {
	if failed.path == s.manifestPath() {
		err = s.mendManifest()
	} else if i := slices.IndexFunc(parts, func(p *part) bool { return p.path() == failed.path }); i >= 0 {
		if err = s.verify(parts[i].partName); !s.holds(parts[i]) {
			err = nil // merged or expired meanwhile
		}
		if giveUp && errors.Is(err, ErrUnreadable) && !errors.Is(err, vfs.ErrNoDescriptor) && s.mendManifest() == nil {
			s.mu.Lock()
			s.givenUp[failed.path] = true
			s.mu.Unlock()
			err = damaged(failed.path, "it stays unreadable: %v", failed.cause)
		}
	}
	if !errors.Is(err, ErrUnreadable) {
		s.mu.Lock()
		s.unreadable = nil
		s.mu.Unlock()
	}
	return s.note(err)
}

// mendManifest returns nil if the manifest can be read. One that cannot is first written anew, from memory.
func (s *Shard) mendManifest() error {
	s.work.Lock()
	defer s.work.Unlock()
	_, err := s.readManifest()
	if errors.Is(err, ErrUnreadable) && s.usable() == nil && s.commit(change{}) == nil {
		_, err = s.readManifest()
	}
	return err
}

// isLost tells whether an error of reading a part means that what was read is gone.
func (s *Shard) isLost(p *part, err error) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return errors.Is(err, ErrDamaged) || err != nil && s.givenUp[p.path()]
}
