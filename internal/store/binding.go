package store

import (
	"errors"
	"slices"
)

// binding is the making of the volumes that some parts lack, and of their summary.
type binding struct {
	shard *Shard
	set   volumeSet // with those that are made so far
	stale [][]*part // the parts of each volume that is to be made
	// All have one serial, and cover the parts before it.
	serial     uint64
	sealBefore int64
	// made has the names of the files that it may make. The sweep leaves them alone until it has ended.
	made []volumeName
}

// beginBinding takes all the shard's parts. The caller holds s.work, and must call end.
func (s *Shard) beginBinding(set volumeSet, parts []*part) *binding {
	s.serial++
	b := &binding{shard: s, set: set, serial: s.serial, sealBefore: s.options.sealBefore()}
	for _, p := range set.uncovered(parts) {
		if _, covered := set.covering(p.partName); !covered && p.day != floorDay {
			name := volumeName{days: s.options.volumeDays(p.day), indexName: indexName{serial: b.serial, covers: b.serial}}
			from, to := overlapping(parts, name.span())
			set, b.made, b.stale = set.with(name), append(b.made, name), append(b.stale, parts[from:to])
		}
	}
	if names := b.toSummarise(set); names != nil {
		b.made = append(b.made, volumeName{days: summaryOf(names).days, indexName: indexName{serial: b.serial}})
	}
	for _, name := range b.made {
		s.writing[name.fileName()] = true
	}
	return b
}

// toSummarise returns the sealed volumes, if there are enough, but for the oldest. Expiry changes that one every day.
func (b *binding) toSummarise(set volumeSet) []volumeName {
	if sealed := set.before(b.sealBefore); len(sealed) > 2 {
		return sealed[1:]
	}
	return nil
}

// write needs no lock. After a failure the set has what was made until then.
func (b *binding) write(goOn func() error) error {
	for i, parts := range b.stale {
		index, err := buildIndex(savedIndex{}, parts, goOn)
		if err != nil {
			return err
		}
		name := b.made[i]
		name.format = NewestFormat
		for _, p := range parts {
			name.format = min(name.format, p.format)
		}
		if err := encodeVolume(&index).save(b.shard.folder, &name); err != nil {
			return err
		}
		b.set = b.set.with(name)
	}
	return b.summarise(goOn)
}

func (b *binding) summarise(goOn func() error) error {
	names := b.toSummarise(b.set)
	if names == nil {
		b.set.summary = volumeName{}
		return nil
	}
	name, w := summaryOf(names), newVolumeWriter()
	if name.covers == b.set.summary.covers {
		return nil
	}
	name.serial = b.serial
	j := joiner{folder: b.shard.folder, emit: w.add}
	if err := j.run(volumeSet{list: names}, len(names), goOn); err != nil {
		return err
	}
	if err := w.save(b.shard.folder, &name); err != nil {
		return err
	}
	b.set.summary = name
	return nil
}

// end removes the files that no commit has taken, since a full disk needs the room. A manifest may name a volume that
// is gone. The caller holds s.work.
func (b *binding) end() {
	s := b.shard
	for _, made := range b.made {
		delete(s.writing, made.fileName())
		taken := slices.ContainsFunc(s.volumes.files(), func(name volumeName) bool { return name.days == made.days && name.serial == b.serial })
		if !taken && !errors.Is(s.usable(), ErrClosed) { // or else the folder may be another's by now
			_ = s.fs.RemoveAll(s.pathOf(made.fileName())) // or else the next sweep does
		}
	}
}

// bindingIsDue tells whether a start would read more of the parts than four days have, and over least bytes, or as much
// memory could be freed. The caller holds s.work.
func (s *Shard) bindingIsDue(least int64) bool {
	const newerDays, thawedWeight = 4, 4
	var all, days, newer int64
	for parts := range byDay(s.parts) {
		days++
		for _, p := range parts {
			all += p.directoryBytes
			if _, covered := s.volumes.covering(p.partName); !covered && p.day != floorDay {
				newer += p.directoryBytes
			}
		}
	}
	s.mu.RLock()
	thawed := s.thawed
	s.mu.RUnlock()
	return s.shelfIsDue() || newer > 0 && newer+thawedWeight*thawed > max(min(all/24, newerDays*all/days), least)
}

// shelfIsDue tells whether other volumes should be sealed than are. The caller holds s.work.
func (s *Shard) shelfIsDue() bool {
	return !slices.Equal(s.shelf.names(), s.volumes.before(s.options.sealBefore()))
}

// bindingChore brings the volumes up to date, and seals the old ones. The caller holds s.work.
func (s *Shard) bindingChore() *Chore {
	before, b := s.volumes, s.beginBinding(s.volumes, s.parts)
	c := s.newChore(slices.Concat(b.stale...))
	c.prepare, c.tidy = b.write, b.end
	c.commit = func() error {
		if !s.volumes.equal(before) {
			return errOvertaken
		}
		if err := s.commit(change{index: &indexName{}, volumes: &b.set}); err != nil {
			return err
		}
		s.mu.RLock()
		thawed := s.thawed
		s.mu.RUnlock()
		if thawed == 0 && !s.shelfIsDue() {
			return nil
		}
		if err := s.reseal(); err != nil || s.volumes.equal(b.set) {
			return err
		}
		return errVolumeLost // so that the owner rests before it has that made again
	}
	return c
}

var errVolumeLost = errors.New("a volume of the index cannot be read")

// reseal works the sources out again from the same files. The caller holds s.work.
func (s *Shard) reseal() error {
	k, err := s.join(&s.volumes, s.parts)
	if err == nil {
		s.replaceSources(&k, func() {})
	}
	return s.note(err)
}

// dropVolume does without one that cannot be read. Its holes stay in memory until a chore has made it again.
func (s *Shard) dropVolume(failed *volumeError) error {
	s.work.Lock()
	defer s.work.Unlock()
	if err := s.usable(); err != nil {
		return err
	}
	s.volumes = s.volumes.without(func(name volumeName) bool { return name == failed.name && failed.isLoss() })
	return s.reseal()
}
