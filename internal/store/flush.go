package store

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/arena"
	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/store/series"
	"github.com/lacuna-archive/lacuna/model"
)

// frozenHead is one source's share of a flush.
type frozenHead struct {
	id       model.SourceID
	timeline model.Timeline
	facts    []keptFact
	scrapes  *series.Head
}

// Flush makes every fact that was applied before the call durable, in one new file for each day
// that they touch. Reads and writes carry on meanwhile. After an error the facts stay in the head.
func (s *Shard) Flush() error {
	s.work.Lock()
	defer s.work.Unlock()
	if s.Unopened() && s.HeadBytes() == 0 {
		return nil
	}
	s.mu.RLock()
	err := s.refusal()
	s.mu.RUnlock()
	if err != nil {
		return err
	}
	heads, frozenBytes := s.freezeHeads()
	if len(heads) > 0 {
		err = s.commit(change{add: s.draftsOf(heads), atomic: func() { s.dropFrozen(heads, frozenBytes) }})
	}
	if err == nil {
		s.closeFlushed()
	}
	return err
}

func (s *Shard) closeFlushed() {
	for _, d := range s.flushed {
		d.Close()
	}
	s.flushed = nil
}

// freezeHeads returns them in the order of their sources.
func (s *Shard) freezeHeads() (_ []frozenHead, bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	heads := make([]frozenHead, len(s.dirty))
	slices.Sort(s.dirty)
	for i, id := range s.dirty {
		src := s.toChange(id)
		src.freeze()
		heads[i] = frozenHead{src.id, src.timeline, src.frozen.facts, src.scrapes}
	}
	names := s.dictionary.Swap(&series.Dictionary{Room: s.options.Room})
	s.flushed = append(s.flushed, names)
	if len(heads) > 0 {
		s.headBytes += names.Bytes()
	}
	return heads, s.headBytes
}

// dayShares is the facts that some sources have in one day, each one's in time order.
type dayShares struct {
	ids     []model.SourceID
	facts   [][]*keptFact
	scrapes []*series.Head
}

// draftsOf returns a part for each day of some heads. They share their memory, so they are written one after another.
func (s *Shard) draftsOf(heads []frozenHead) (drafts []draft) {
	days := sharesByDay(heads)
	var u unpacker
	for _, d := range slices.Sorted(maps.Keys(days)) {
		shares := days[d]
		facts := func(i int) (sourceDay, error) { return u.unpack(shares.facts[i]), nil }
		drafts = append(drafts, s.draft(&content{day: d, ids: shares.ids, facts: facts, heads: shares.scrapes}))
	}
	return drafts
}

// unpacker is the memory in which one source's day of the head is unpacked.
type unpacker struct {
	runs, marks []model.Fact
	values      []float64
}

func (u *unpacker) unpack(facts []*keptFact) sourceDay {
	packed, plain := 0, 0
	u.runs, u.marks = u.runs[:0], u.marks[:0]
	for _, f := range facts {
		packed, plain = packed+f.packed.Len(), plain+f.fact.Len()
		if f.fact.Kind != model.Run {
			u.marks = append(u.marks, f.fact)
		}
	}
	if packed+plain > denseReadings {
		return sourceDay{dense: inHead(facts), marks: u.marks}
	}
	u.values = buffers.Sized(u.values, packed)
	room := u.values
	for _, f := range facts {
		if f.fact.Kind == model.Run {
			u.runs, room = append(u.runs, f.whole(room)), room[f.packed.Len():]
		}
	}
	return sourceDay{runs: u.runs, marks: u.marks}
}

// sharesByDay returns what each source has in each day, in the order of the sources, but for pointless marks.
func sharesByDay(heads []frozenHead) map[int64]*dayShares {
	days := map[int64]*dayShares{}
	var room arena.Of[*keptFact]
	for h := range heads {
		head := &heads[h]
		facts := room.Take(len(head.facts))[:0]
		for i := range head.facts {
			if f := &head.facts[i]; !isPointless(&f.fact, &head.timeline) {
				facts = append(facts, f)
			}
		}
		slices.SortFunc(facts, func(a, b *keptFact) int { return cmp.Compare(a.fact.Time, b.fact.Time) })
		for from, to := 0, 0; from < len(facts); from = to {
			d := day(facts[from].fact.Time)
			for to < len(facts) && day(facts[to].fact.Time) == d {
				to++
			}
			shares := days[d]
			if shares == nil {
				n := 0
				if len(days) == 0 { // it is mostly the only one
					n = len(heads)
				}
				shares = &dayShares{make([]model.SourceID, 0, n), make([][]*keptFact, 0, n), make([]*series.Head, 0, n)}
				days[d] = shares
			}
			shares.ids, shares.facts = append(shares.ids, head.id), append(shares.facts, facts[from:to])
			shares.scrapes = append(shares.scrapes, head.scrapes)
		}
	}
	return days
}

// isPointless tells whether a fact is a mark that says nothing beside the others of a timeline.
func isPointless(f *model.Fact, t *model.Timeline) bool { return f.Kind == model.Mark && !t.Needs(f) }

func (s *Shard) dropFrozen(heads []frozenHead, bytes int64) {
	for i := range heads {
		if h := &heads[i]; h.scrapes != nil {
			src := s.toChange(h.id)
			src.scrapes = src.scrapes.After(h.scrapes)
		}
	}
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
