package store

import (
	"iter"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
)

const (
	// Newer files are merged into an older one once they hold a 1/mergeRatio of its size.
	mergeRatio = 4
	// A day to which nothing has come for this long becomes one file, however small the newer ones are.
	quietTime = model.Hour
)

// Compact merges some files of one day, if that is worth its cost, and tells whether it did. Call it until it
// does not. It leaves files of format 1 to their conversion. Now is the time, in Unix milliseconds.
func (s *Shard) Compact(now int64) (bool, error) {
	s.work.Lock()
	defer s.work.Unlock()
	if err := s.usable(); err != nil {
		return false, err
	}
	var best []*part
	for parts := range byDay(slices.DeleteFunc(slices.Clone(s.parts), isOld)) {
		if due := dueForMerge(parts, now); len(due) > max(1, len(best)) {
			best = due
		}
	}
	if best == nil {
		return false, nil
	}
	content, err := merge(best, always)
	if err != nil {
		return false, s.note(err)
	}
	err = s.commit(change{add: []draft{{best[0].day, content}}, remove: best})
	return err == nil, err
}

// byDay yields the parts of each day.
func byDay(parts []*part) iter.Seq[[]*part] {
	return func(yield func([]*part) bool) {
		for from, to := 0, 0; from < len(parts); from = to {
			for to < len(parts) && parts[to].day == parts[from].day {
				to++
			}
			if !yield(parts[from:to]) {
				return
			}
		}
	}
}

// dueForMerge returns the newest of one day's parts, as many as should become one.
func dueForMerge(parts []*part, now int64) []*part {
	first := len(parts) - 1
	newest := parts[first]
	if newest.seen == 0 {
		newest.seen = now
	}
	if now-newest.seen >= quietTime {
		return parts
	}
	newer := newest.size
	for i := first - 1; i >= 0; i-- {
		if newer*mergeRatio >= parts[i].size {
			first = i
		}
		newer += parts[i].size
	}
	return parts[first:]
}

// merge joins parts of one day. A page that no other overlaps is copied without decoding.
func merge(parts []*part, goOn func() error) ([]byte, error) {
	w := newPartWriter(parts[0].day, sizeOf(parts))
	var copied model.SourceID // every source below this
	err := eachSource(parts, func(id model.SourceID, at []*cursor) error {
		if err := goOn(); err != nil || id < copied {
			return err
		}
		if c := at[0]; c.lane == 0 && c.part.format > 1 && !slices.ContainsFunc(parts, func(p *part) bool {
			i := p.pageFor(id)
			return p != c.part && i < len(p.pages) && p.pages[i].First <= c.part.pages[c.open].Last
		}) {
			copied = c.part.pages[c.open].Last + 1
			return w.copyPage(c)
		}
		return w.addJoined(id, at, marksNeededBeside)
	})
	return w.finish(), err
}

// marksNeededBeside drops the marks that a source's other facts in the same file make pointless. Going by the
// shard's timeline would drop more, for facts that a power cut can lose, and a merge must lose nothing.
func marksNeededBeside(runs, marks []model.Fact) []model.Fact {
	if len(marks) == 0 {
		return marks
	}
	var t model.Timeline
	for _, facts := range [][]model.Fact{runs, marks} {
		for i := range facts {
			t.Add(&facts[i], func(model.Fact, model.Span) {})
		}
	}
	return neededMarks(marks, &t)
}

func (s *Shard) timeline(id model.SourceID) model.Timeline {
	s.mu.RLock()
	defer s.mu.RUnlock()
	sources := s.sources.Cursor()
	if src := sources.Get(id); src != nil {
		return src.timeline
	}
	return model.Timeline{}
}
