package store

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/model"
)

// load reads the manifest, the saved index, and the anchors in newer files. It keeps damage in s.failure.
func (s *Shard) load() error {
	if err := s.fs.MkdirAll(s.dir); err != nil {
		return err
	}
	// A process that was killed may have left a manifest that is visible but not yet durable.
	if err := s.fs.SyncDir(s.dir); err != nil {
		return err
	}
	names, err := s.fs.List(s.dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		var day, serial uint64
		if _, err := fmt.Sscanf(name, "%d-%d", &day, &serial); err == nil {
			s.serial = max(s.serial, serial)
		}
	}
	isPart := func(name string) bool { return strings.HasSuffix(name, ".part") }
	if !slices.Contains(names, manifestFile) && !slices.ContainsFunc(names, isPart) {
		return s.commit(change{})
	}
	err = s.openParts(names)
	var k knowledge
	switch {
	case err != nil:
	case len(s.volumes.list) > 0:
		k, err = s.join(&s.volumes, s.parts)
	default:
		k.sources, err = buildIndex(s.readIndex(), s.parts, always)
	}
	if err = s.judge(err); errors.Is(s.note(err), ErrDamaged) {
		return nil
	}
	if err == nil {
		s.replaceSources(&k, func() {})
		s.sweep()
	}
	return err
}

// openParts opens every part that it can, and returns what was wrong with the others. For one whose facts are in a sealed
// volume, it is enough to be among the folder's files.
func (s *Shard) openParts(files []string) error {
	m, err := s.readManifest()
	s.horizon, s.savedHorizon, s.index = m.horizon, m.horizon, m.index
	s.setThinned(m.thinned)
	s.serial = max(s.serial, m.index.serial, m.thinned.covers) // even if that file is gone, or new ones would count as covered
	for _, name := range m.volumes.files() {
		s.serial = max(s.serial, name.serial)
	}
	if !slices.ContainsFunc(m.volumes.list, func(name volumeName) bool { return name.days != s.options.volumeDays(name.first) }) {
		s.volumes = m.volumes
	}
	sealed := volumeSet{list: s.volumes.before(s.options.sealBefore())}
	for _, name := range m.parts {
		s.serial = max(s.serial, name.serial)
		_, exists := slices.BinarySearch(files, name.fileName())
		if volume, covered := sealed.covering(name); exists && covered && volume.format == NewestFormat {
			s.parts = append(s.parts, s.closedPart(name))
			continue
		}
		p, failure := s.openPart(name)
		switch failure = s.judge(failure); {
		case failure == nil:
			s.parts = append(s.parts, p)
		case errors.Is(failure, ErrDamaged):
			err = failure
		default:
			return failure
		}
	}
	return err
}

// anchors is what some parts say of one source's numbering.
type anchors struct {
	period int64
	ending model.Ending
	known  []model.Known
	marks  []model.Fact
}

// read gathers the anchors at some cursors, and widens src's extremes to cover their values.
func (a *anchors) read(at []*cursor, src *source) error {
	a.ending, a.known, a.marks = model.Ending{}, a.known[:0], a.marks[:0]
	for _, c := range at {
		n, err := c.number()
		if err != nil {
			return err
		}
		a.known, a.marks = n.AppendKnown(a.known), append(a.marks, n.Marks...)
		least, top, err := c.lanes.extremes()
		if err != nil {
			return c.part.damage(err)
		}
		a.period, src.least, src.top = c.lanes.period(), min(src.least, least), max(src.top, top)
	}
	for i := range a.marks {
		if m := &a.marks[i]; m.Kind != model.End {
			a.known = append(a.known, m.Known())
		} else if m.Ending().Supersedes(a.ending) {
			a.ending = m.Ending()
		}
	}
	return nil
}
