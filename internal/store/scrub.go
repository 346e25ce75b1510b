package store

import (
	"bytes"
	"errors"
	"path/filepath"
	"slices"
	"strings"
)

// Scrub reads every file afresh and verifies it. After each it calls pace, which may wait, or stop
// the scrub with an error.
func (s *Shard) Scrub(pace func(bytes int) error) error {
	s.work.Lock()
	parts, err := s.parts, s.usable()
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
	return s.note(err)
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

func (p *part) verify() (err error) {
	var c cursor
	c.reset(p, false)
	for i := 0; i < len(p.pages) && err == nil; i++ {
		if err = c.openPage(i); err == nil {
			_, err = c.page.verify()
		}
	}
	return c.damage(err)
}

// open returns the draft as a part, without a file.
func (d draft) open() (*part, error) {
	p := &part{partName: partName{day: d.day, size: int64(len(d.content))}, file: memoryFile{bytes.NewReader(d.content)}}
	return p, p.readIndex()
}

// verify checks a file that has come from a peer.
func (d draft) verify() error {
	p, err := d.open()
	if err != nil {
		return err
	}
	return p.verify()
}

type memoryFile struct{ *bytes.Reader }

func (memoryFile) Close() error      { return nil }
func (memoryFile) Expect(_, _ int64) {}

// Salvage makes a damaged shard usable, with the pages that are still sound. It then lacks facts,
// and must not vote or answer until it has pulled them from its peers. Damaged files are set aside
// until DropDamaged. It returns the days, counted from 1970, to which the loss is confined, or nil
// if it cannot tell.
func (s *Shard) Salvage() (days []int64, err error) {
	s.work.Lock()
	defer s.work.Unlock()
	if err := s.usable(); errors.Is(err, ErrClosed) {
		return nil, err
	}
	c := change{reindex: &savedIndex{}, atomic: func() { s.failure = nil }}
	sound := map[string]bool{}
	for _, p := range s.parts {
		if err := s.verify(p.partName); errors.Is(err, ErrDamaged) {
			c.add, c.remove = append(c.add, draft{p.day, p.rescue()}), append(c.remove, p)
		} else if err != nil {
			return nil, err
		} else {
			sound[p.fileName()] = true
		}
	}
	names, err := s.fs.List(s.dir)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if path := filepath.Join(s.dir, name); strings.HasSuffix(name, ".part") && !sound[name] {
			if err := s.fs.Rename(path, path+asideSuffix); err != nil {
				return nil, err
			}
		}
	}
	days = s.daysOfUnsound(sound)
	return days, s.commit(c)
}

func (s *Shard) daysOfUnsound(sound map[string]bool) (days []int64) {
	m, err := s.readManifest()
	for _, name := range append(m.parts, manifestOf(0, s.parts).parts...) {
		if !sound[name.fileName()] {
			days = append(days, name.day)
		}
	}
	if err != nil || slices.Contains(days, floorDay) {
		return nil
	}
	return days
}

// rescue returns a part of the pages that pass their checksums.
func (p *part) rescue() []byte {
	w := newPartWriter(p.day, p.size)
	var c cursor
	c.reset(p, false)
	for i := range p.pages {
		if c.openPage(i) == nil {
			_ = w.copyPage(&c) // a damaged page is left out
		}
	}
	return w.finish()
}

// DropDamaged deletes the files that Salvage set aside. Call it once the shard is whole again.
func (s *Shard) DropDamaged() error {
	names, err := s.fs.List(s.dir)
	for _, name := range names {
		if strings.HasSuffix(name, asideSuffix) {
			err = errors.Join(err, s.fs.RemoveAll(filepath.Join(s.dir, name)))
		}
	}
	return err
}
