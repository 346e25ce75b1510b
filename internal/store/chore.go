package store

import (
	"errors"
	"slices"
)

// Chore is a long change to a shard's files that holds up nothing else. It is worked out from the files as they
// were when it began, with no lock held, and takes effect only if no other change has taken facts from them since.
type Chore struct {
	shard     *Shard
	parts     []*part // retained
	reindexed int
	prepare   func(goOn func() error) error
	commit    func() error // runs under shard.work
	tidy      func()       // if set, runs last, also under shard.work
	err       error
}

// errOvertaken ends a chore whose files have changed.
var errOvertaken = errors.New("the files changed meanwhile")

// newChore begins a chore that reads some parts. The caller holds s.work.
func (s *Shard) newChore(parts []*part) *Chore {
	retain(parts)
	return &Chore{shard: s, parts: parts, reindexed: s.reindexed}
}

// NextChore begins to save the index, if a start would have to read over indexAfter bytes of directories without
// that, or else to convert a day of an older format. It returns nil if neither is due. Call Prepare and then Finish.
func (s *Shard) NextChore(indexAfter int64) *Chore {
	s.work.Lock()
	defer s.work.Unlock()
	switch inVolumes := s.format() == NewestFormat; {
	case s.usable() != nil:
		return nil
	case inVolumes && s.bindingIsDue(indexAfter):
		return s.bindingChore()
	case !inVolumes && s.indexIsDue(indexAfter):
		return s.indexing()
	}
	return s.conversion()
}

func (s *Shard) indexing() *Chore {
	c, saved, covers := s.newChore(s.parts), s.readIndex(), s.serial
	c.prepare = func(goOn func() error) error {
		index, err := buildIndex(saved, c.parts, goOn)
		if err == nil {
			saved = encodeIndex(&index, covers)
		}
		return err
	}
	c.commit = func() error { return s.saveIndex(saved) }
	return c
}

// Prepare does the chore's computing. It calls goOn often, and gives up if that fails.
func (c *Chore) Prepare(goOn func() error) { c.err = c.prepare(goOn) }

// Finish makes the chore's result durable and visible. One that was overtaken is dropped, and comes up again.
func (c *Chore) Finish() error {
	if err := c.finish(); !errors.Is(err, errOvertaken) {
		return err
	}
	return nil
}

func (c *Chore) finish() error {
	s := c.shard
	s.work.Lock()
	defer s.work.Unlock()
	defer release(c.parts)
	if c.tidy != nil {
		defer c.tidy()
	}
	if err := s.usable(); err != nil {
		return err
	}
	// A file that was merged away may have failed to read for that reason alone.
	if s.reindexed != c.reindexed || c.err != nil && !s.holdsAll(c.parts) {
		return errOvertaken
	}
	if c.err != nil {
		return s.note(c.err)
	}
	return c.commit()
}

// holdsAll tells whether some parts still belong to the shard. The caller holds s.work.
func (s *Shard) holdsAll(parts []*part) bool {
	return !slices.ContainsFunc(parts, func(p *part) bool { return !slices.Contains(s.parts, p) })
}
