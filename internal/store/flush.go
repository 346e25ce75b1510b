package store

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/arena"
	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/invariant"
	"github.com/lacuna-archive/lacuna/model"
)

// frozenHead is one source's share of a flush.
type frozenHead struct {
	id       model.SourceID
	timeline model.Timeline
	facts    []keptFact
}

// Flush makes every fact that was applied before the call durable, in one new file for each day
// that they touch. Reads and writes carry on meanwhile. After an error the facts stay in the head.
func (s *Shard) Flush() error {
	s.work.Lock()
	defer s.work.Unlock()
	if s.Unopened() && s.HeadBytes() == 0 {
		return nil
	}
	if err := s.usable(); err != nil {
		return err
	}
	s.mu.Lock()
	heads := make([]frozenHead, len(s.dirty))
	for i, id := range s.dirty {
		src := s.toChange(id)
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

// dayShare is one source's facts of one day, in time order.
type dayShare struct {
	head  *frozenHead
	facts []*keptFact
}

// encodeHeads writes one day after another, so that one writer's memory serves all, and stays in the processor's cache.
func encodeHeads(heads []frozenHead) (drafts []draft) {
	days := sharesByDay(heads)
	var runs, marks []model.Fact
	var values []float64
	for _, d := range slices.Sorted(maps.Keys(days)) {
		w := newPartWriter(d, 0)
		for _, share := range days[d] {
			packed, plain := 0, 0
			runs, marks = runs[:0], marks[:0]
			for _, f := range share.facts {
				if packed, plain = packed+f.packed.Len(), plain+f.fact.Len(); f.fact.Kind != model.Run {
					marks = append(marks, f.fact)
				}
			}
			if marks = neededMarks(marks, &share.head.timeline); packed+plain > denseReadings {
				read := inHead(share.facts)
				outline, err := read.outline(d)
				invariant.Check(err == nil && w.addDense(share.head.id, outline, marks, read) == nil, "the head can be read")
				continue
			}
			values = buffers.Sized(values, packed)
			room := values
			for _, f := range share.facts {
				if f.fact.Kind == model.Run {
					runs, room = append(runs, f.whole(room)), room[f.packed.Len():]
				}
			}
			w.add(share.head.id, runs, marks)
		}
		drafts = append(drafts, draft{d, w.finish()})
	}
	return drafts
}

// sharesByDay returns what each source has in each day, in the order of the sources.
func sharesByDay(heads []frozenHead) map[int64][]dayShare {
	slices.SortFunc(heads, func(a, b frozenHead) int { return cmp.Compare(a.id, b.id) })
	days := map[int64][]dayShare{}
	var room arena.Of[*keptFact]
	for h := range heads {
		head := &heads[h]
		facts := room.Take(len(head.facts))
		for i := range facts {
			facts[i] = &head.facts[i]
		}
		slices.SortFunc(facts, func(a, b *keptFact) int { return cmp.Compare(a.fact.Time, b.fact.Time) })
		for from, to := 0, 0; from < len(facts); from = to {
			d := day(facts[from].fact.Time)
			for to < len(facts) && day(facts[to].fact.Time) == d {
				to++
			}
			days[d] = append(days[d], dayShare{head, facts[from:to]})
		}
	}
	return days
}

// neededMarks drops the marks that later facts have made pointless.
func neededMarks(marks []model.Fact, t *model.Timeline) []model.Fact {
	return slices.DeleteFunc(marks, func(m model.Fact) bool { return m.Kind == model.Mark && !t.Needs(&m) })
}

func (s *Shard) dropFrozen(bytes int64) {
	s.headBytes -= bytes
	clear(s.headDays)
	s.dirty = slices.DeleteFunc(s.dirty, func(id model.SourceID) bool {
		src := s.toChange(id)
		src.frozen, src.dirty, src.headDays = pile{}, false, daySet{}
		for f := range src.head() {
			src.dirty, s.headDays[day(f.fact.Time)] = true, true
			src.headDays.add(day(f.fact.Time))
		}
		return !src.dirty
	})
}
