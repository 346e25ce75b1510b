package store

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/model"
)

// Salvage makes a damaged shard usable, with the groups or pages that are still sound. It then lacks facts,
// and must not vote or answer until it has pulled them from its peers. Damaged files are set aside
// until DropDamaged. It returns the days, counted from 1970, to which the loss is confined, which may
// be none, or nil if it cannot tell. If a read fails, it changes nothing.
func (s *Shard) Salvage() (days []int64, err error) {
	s.work.Lock()
	defer s.work.Unlock()
	if err := s.usable(); errors.Is(err, ErrClosed) {
		return nil, err
	}
	m, manifestErr := s.readManifest()
	s.mu.RLock()
	givenUp := s.givenUp[s.manifestPath()]
	s.mu.RUnlock()
	if errors.Is(manifestErr, ErrUnreadable) && !givenUp {
		return nil, s.note(manifestErr)
	}
	c := change{reindex: &savedIndex{}, volumes: &volumeSet{}, atomic: func() {
		s.failure = nil
		delete(s.givenUp, s.manifestPath())
	}}
	sound := map[string]bool{}
	for _, p := range s.parts {
		err := s.verify(p.partName)
		if sound[p.fileName()] = err == nil; s.isLost(p, err) {
			var rescued []model.SourceID
			rescued, err = p.soundSources(func(err error) bool { return s.isLost(p, err) })
			if len(rescued) > 0 {
				c.add = append(c.add, s.draft(contentOf([]*part{p}, rescued, always)))
			}
			c.remove = append(c.remove, p)
		}
		if err != nil {
			return nil, s.note(err)
		}
	}
	names, err := s.fs.List(s.dir)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if path := filepath.Join(s.dir, name); strings.HasSuffix(name, ".part") && !sound[name] && !s.writing[name] {
			if err := s.fs.Rename(path, path+asideSuffix); err != nil {
				return nil, err
			}
		}
	}
	days = []int64{}
	for _, name := range append(m.parts, manifestOf(0, s.parts).parts...) {
		if !sound[name.fileName()] {
			days = append(days, name.day)
		}
	}
	if manifestErr != nil || slices.Contains(days, floorDay) {
		days = nil
	}
	return days, s.commit(c)
}

// setAside returns the names of the files that Salvage has set aside.
func (s *Shard) setAside() ([]string, error) {
	names, err := s.fs.List(s.dir)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, asideSuffix) }), err
}

// eachLacking visits the facts that a file which was set aside still yields, and that the shard lacks.
func (s *Shard) eachLacking(file string, visit func(model.Fact)) error {
	var name partName
	if _, err := fmt.Sscanf(file, "%d-%d", &name.day, &name.serial); err != nil {
		return nil //nolint:nilerr // it is no part, and has no facts
	}
	if name.day--; name.day*model.Day < s.keptFrom() {
		return nil
	}
	f, err := s.fs.Open(s.pathOf(file))
	if err != nil {
		return err
	}
	if name.size, err = f.Size(); err != nil {
		return errors.Join(err, f.Close())
	}
	p, err := partIn(f, name, s.pathOf(file))
	if err != nil {
		return errors.Join(unlessDamage(err), s.usable())
	}
	defer release([]*part{p})
	var failure error
	ids, _ := p.soundSources(func(err error) bool {
		failure = cmp.Or(failure, unlessDamage(err))
		return true
	})
	whole := wholeFacts{memory: s.options.Room.Turn()}
	defer whole.scrapes.Close()
	from := walk([]*part{p})
	defer from.rest()
	for _, id := range ids {
		failure = cmp.Or(failure, unlessDamage(s.eachNews(from, &whole, id, visit)))
	}
	return errors.Join(failure, s.usable())
}

// eachNews visits those facts of a source in a part that say something new, and conflict with nothing.
func (s *Shard) eachNews(from cursors, whole *wholeFacts, id model.SourceID, visit func(model.Fact)) (failure error) {
	d, err := from.joined(id)
	if err != nil {
		return err
	}
	err = d.eachFact(from[0].part.day, func(f *model.Fact) bool {
		f.Source = id
		news, err := s.Check(f)
		if _, conflict := errors.AsType[*model.Conflict](err); err != nil && !conflict {
			failure = err
		} else if news && !conflict {
			failure = whole.each(from, f, visit)
		}
		return failure == nil
	})
	return cmp.Or(err, failure)
}

func unlessDamage(err error) error {
	if errors.Is(err, ErrDamaged) {
		return nil
	}
	return err
}

// takeBack restores what the files that were set aside still hold. It comes before every start, and so before an
// operator can accept a loss. After a failure the files stay, and the next start tries again.
func (s *Shard) takeBack() {
	names, _ := s.setAside()
	for _, name := range names {
		_ = s.eachLacking(name, func(f model.Fact) { s.Apply([]model.Fact{f}) })
		if s.usable() != nil || s.Flush() != nil {
			return
		}
	}
}

// DropDamaged deletes the files that Salvage set aside. Call it once the shard is whole again. It keeps, and
// returns, those that may be the last copy of a fact: they have one that the shard lacks, or cannot be read.
func (s *Shard) DropDamaged() (kept []string, err error) {
	names, err := s.setAside()
	for _, name := range names {
		path, lacks := filepath.Join(s.dir, name), false
		if s.eachLacking(name, func(model.Fact) { lacks = true }) != nil || lacks {
			kept = append(kept, path)
		} else {
			err = errors.Join(err, s.fs.RemoveAll(path))
		}
	}
	return kept, err
}
