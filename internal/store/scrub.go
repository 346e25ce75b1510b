package store

import (
	"bytes"
	"slices"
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
