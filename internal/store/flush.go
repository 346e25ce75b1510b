package store

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
)

// frozenHead is one source's share of a flush.
type frozenHead struct {
	id       model.SourceID
	timeline model.Timeline
	facts    []model.Fact
}

// Flush makes every fact that was applied before the call durable, in one new file for each day
// that they touch. Reads and writes carry on meanwhile. After an error the facts stay in the head.
func (s *Shard) Flush() error {
	s.work.Lock()
	defer s.work.Unlock()
	if err := s.usable(); err != nil {
		return err
	}
	s.mu.Lock()
	heads := make([]frozenHead, len(s.dirty))
	for i, src := range s.dirty {
		src.freeze()
		heads[i] = frozenHead{src.id, src.timeline, src.frozen.facts}
	}
	frozenBytes := s.headBytes
	s.mu.Unlock()
	if len(heads) == 0 {
		return nil
	}
	return s.commit(change{add: encodeHeads(heads), atomic: func() { s.dropFrozen(frozenBytes) }})
}

func encodeHeads(heads []frozenHead) (drafts []draft) {
	slices.SortFunc(heads, func(a, b frozenHead) int { return cmp.Compare(a.id, b.id) })
	writers := map[int64]*partWriter{}
	var facts, runs, marks []model.Fact
	for _, head := range heads {
		facts = append(facts[:0], head.facts...)
		sortByTime(facts)
		for i, f := range facts {
			if f.Kind == model.Run {
				runs = append(runs, f)
			} else {
				marks = append(marks, f)
			}
			if d := day(f.Time); i+1 == len(facts) || day(facts[i+1].Time) != d {
				if writers[d] == nil {
					writers[d] = newPartWriter(d, 0)
				}
				writers[d].add(head.id, runs, neededMarks(marks, &head.timeline))
				runs, marks = runs[:0], marks[:0]
			}
		}
	}
	for _, d := range slices.Sorted(maps.Keys(writers)) {
		drafts = append(drafts, draft{d, writers[d].finish()})
	}
	return drafts
}

// neededMarks drops the marks that later facts have made pointless.
func neededMarks(marks []model.Fact, t *model.Timeline) []model.Fact {
	return slices.DeleteFunc(marks, func(m model.Fact) bool { return m.Kind == model.Mark && !t.Needs(&m) })
}

func (s *Shard) dropFrozen(bytes int64) {
	s.headBytes -= bytes
	clear(s.headDays)
	s.dirty = slices.DeleteFunc(s.dirty, func(src *source) bool {
		src.frozen, src.dirty = pile{}, false
		for f := range src.head() {
			src.dirty, s.headDays[day(f.Time)] = true, true
		}
		return !src.dirty
	})
}
