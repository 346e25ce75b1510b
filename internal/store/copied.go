package store

import (
	"bytes"
	"io"
	"math"
	"path/filepath"
)

// copied is a part that comes from a peer. One of over smallCopy bytes waits on the disk, and any other in memory.
type copied struct {
	day     int64
	size    int64 // so far
	content []byte
	spool   *pending
}

func (s *Shard) newCopy(name partName) (_ *copied, err error) {
	c := &copied{day: name.day}
	if name.size <= smallCopy {
		c.content = make([]byte, 0, max(name.size, 0))
		return c, nil
	}
	s.work.Lock()
	defer s.work.Unlock()
	if err := s.usable(); err != nil {
		return nil, err
	}
	c.spool, err = s.begin(name.day)
	return c, err
}

// add takes the next piece of a file of some size. It verifies the file after the last, while that is still cached.
func (c *copied) add(piece []byte, size int64) (err error) {
	c.size += int64(len(piece))
	if c.spool == nil {
		c.content = append(c.content, piece...)
	} else {
		_, err = c.spool.Write(piece)
		if c.size >= size {
			err = c.spool.end(err)
		}
	}
	if err == nil && c.size >= size && !c.isSound() {
		return errBadCopy
	}
	return err
}

func (c *copied) isSound() bool {
	p, err := c.open()
	if err != nil {
		return false
	}
	defer release([]*part{p})
	return p.verify() == nil
}

// open returns it as a part that belongs to no shard. No index covers its serial.
func (c *copied) open() (_ *part, err error) {
	var file partFile = memoryFile{bytes.NewReader(c.content)}
	if c.spool != nil {
		if file, err = c.spool.shard.fs.Open(c.spool.path); err != nil {
			return nil, err
		}
	}
	return partIn(file, partName{day: c.day, serial: math.MaxUint64, size: c.size}, "")
}

// addTo makes it part of a change. The caller holds s.work.
func (c *copied) addTo(to *change) error {
	if c.spool == nil {
		to.add = append(to.add, draft{c.day, func(w io.Writer) error {
			_, err := w.Write(c.content)
			return err
		}})
		return nil
	}
	// It needs a new serial, since an index that has been saved meanwhile would seem to cover it.
	s := c.spool.shard
	s.serial++
	name := partName{c.day, s.serial, c.size}
	if err := s.fs.Rename(c.spool.path, filepath.Join(s.dir, name.fileName())); err != nil {
		return err
	}
	p, err := s.openNew(name)
	if err == nil {
		to.written = append(to.written, p)
	}
	return err
}

// discard removes what is left on the disk of some copies.
func (s *Shard) discard(copies []*copied) {
	for _, c := range copies {
		if c.spool != nil {
			s.work.Lock()
			c.spool.drop()
			s.work.Unlock()
		}
	}
}

type memoryFile struct{ *bytes.Reader }

func (memoryFile) Close() error          { return nil }
func (memoryFile) Expect(_, _ int64)     {}
func (memoryFile) Load(func(int64) bool) {}

func (memoryFile) ReadCached([]byte, int64) (filled, waits bool) { return false, false }
