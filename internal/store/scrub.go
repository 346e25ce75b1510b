package store

import (
	"cmp"
	"errors"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/store/dayfile"
	"github.com/lacuna-archive/lacuna/model"
)

// Scrub reads every file afresh and verifies it. After each it calls pace, which may wait, or stop
// the scrub with an error.
func (s *Shard) Scrub(pace func(bytes int) error) error {
	s.work.Lock()
	parts, volumes, err := s.parts, s.volumes, s.usable()
	if err == nil {
		_, err = s.readManifest()
		s.readIndex() // drops it if it is damaged, and a chore then saves another
	}
	s.work.Unlock()
	for _, p := range parts {
		if err != nil {
			break
		}
		if err = s.verify(p.partName); err != nil && !s.holds(p) {
			err = nil // merged or expired meanwhile
		}
		if err == nil {
			err = pace(int(p.size))
		}
	}
	for _, name := range volumes.files() {
		if err == nil {
			err = cmp.Or(s.scrubVolume(name), pace(int(name.size)))
		}
	}
	return s.note(err)
}

func (s *Shard) scrubVolume(name volumeName) error {
	failed, bad := errors.AsType[*volumeError](s.verifyVolume(name))
	if !bad {
		return nil
	}
	s.work.Lock()
	named := slices.Contains(s.volumes.files(), name)
	s.work.Unlock()
	if !named {
		return nil // replaced meanwhile
	}
	return s.dropVolume(failed)
}

func (s *Shard) holds(p *part) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.Contains(s.parts, p)
}

func (s *Shard) verify(name partName) error {
	p, err := s.openPart(name)
	if err != nil {
		return err
	}
	defer release([]*part{p})
	return p.verify()
}

func (p *part) verify() error {
	_, err := p.soundSources(func(error) bool { return false })
	return err
}

// soundSources verifies a part, and returns, in order, the sources of the groups or pages that are sound. It stops at
// an error that does not mean that one is lost.
func (p *part) soundSources(isLoss func(error) bool) (ids []model.SourceID, _ error) {
	failed := func(err error) error {
		if isLoss(p.damage(err)) {
			return nil
		}
		return p.damage(err)
	}
	file, err := p.open()
	if err != nil {
		return nil, failed(err)
	}
	if file.groups != nil {
		err := eachGroup(file.groups, func(g *dayfile.Group) error {
			err := g.Verify()
			if err == nil {
				ids = appendSources(ids, g.Entry())
			}
			return err
		}, failed)
		slices.Sort(ids)
		if err == nil && file.annex != nil {
			return file.annex.Sound(ids, failed)
		}
		return ids, err
	}
	r := pageReader{part: p, walking: true, open: -1}
	defer r.rest()
	for i := range file.pages {
		err := r.openPage(i)
		if err == nil {
			err = r.page.verify()
		}
		for lane := 0; err == nil && lane < r.page.Len(); lane++ {
			ids = append(ids, r.page.Source(lane))
		}
		if err != nil && failed(err) != nil {
			return nil, p.damage(err)
		}
	}
	return ids, nil
}
