package store

import (
	"errors"
	"iter"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
)

// Confirmed facts cannot be refused. So those whose sealed holes cannot be read wait, until the volume has been dropped.
// Meanwhile the shard gives no answer and no vote, and its Flush fails, so that the log keeps them.

// bySource yields each run of facts that have one source.
func bySource(facts []model.Fact) iter.Seq[[]model.Fact] {
	return func(yield func([]model.Fact) bool) {
		for from, to := 0, 0; from < len(facts); from = to {
			for to < len(facts) && facts[to].Source == facts[from].Source {
				to++
			}
			if !yield(facts[from:to]) {
				return
			}
		}
	}
}

// lateFacts are facts of one source, with a copy of it.
type lateFacts struct {
	src   source
	facts []model.Fact
}

// late returns those of some facts on which sealed holes may bear.
func (k *knowledge) late(facts []model.Fact) (late []lateFacts) {
	sources := k.sources.Cursor()
	for own := range bySource(facts) {
		src := sources.Get(own[0].Source)
		if src != nil && slices.ContainsFunc(own, func(f model.Fact) bool { return src.mayNeed(&f) }) {
			late = append(late, lateFacts{*src, own})
		}
	}
	return late
}

// prepare reads what some facts will need, so that nobody waits for the disk while the shard is locked.
func (l *loader) prepare(late []lateFacts) {
	l.loaded = map[innerName]loadedInner{}
	for i := range late {
		_, _ = l.loadFor(&late[i].src, late[i].facts) // applying them meets the error again
	}
}

// loaderFor returns one that is prepared for some facts. It has no shelf if none of them is old.
func (s *Shard) loaderFor(facts []model.Fact) loader {
	end, old := s.sealedTo.Load(), false
	for i := 0; i < len(facts) && end > 0; i++ {
		old = old || facts[i].Time < end
	}
	if !old {
		return loader{}
	}
	s.mu.RLock()
	l, late := s.shelf.loader(), s.late(facts)
	s.mu.RUnlock()
	l.prepare(late)
	return l
}

// applyLate is apply for facts on which sealed holes may bear. Those stay in memory only if the facts are news.
func (s *Shard) applyLate(src *source, facts []model.Fact, l *loader) {
	if l.shelf != s.shelf { // it has been replaced just now
		l.close()
		*l = s.shelf.loader()
	}
	thawed := *src
	bytes, err := l.loadFor(&thawed, facts)
	if err != nil {
		s.postpone(src, facts, err)
		return
	}
	news := false
	thawed.timeline.AddAll(facts, func(part model.Fact, changed model.Span) {
		news = true
		s.take(src, &part)
		s.noteChange(src.id, changed)
	})
	if news {
		src.timeline, src.sealed, s.thawed = thawed.timeline, thawed.sealed, s.thawed+bytes
		src.limit()
	}
}

// limit keeps a source's timeline from being asked about sealed time.
func (src *source) limit() {
	whole := model.Always
	if src.sealed != nil {
		whole.From = src.sealed.span.To
	}
	src.timeline.Limit(whole)
	src.endsWhole = src.sealed == nil || src.sealed.keepsLast
}

func (s *Shard) postpone(src *source, facts []model.Fact, why error) {
	s.failedVolume, _ = errors.AsType[*volumeError](why)
	for _, f := range facts {
		f.Times, f.Values = slices.Clone(f.Times), slices.Clone(f.Values)
		for _, v := range f.Values {
			src.least, src.top = min(src.least, v), max(src.top, v)
		}
		s.postponed, s.headBytes = append(s.postponed, f), s.headBytes+int64(factBytes+8*f.Weight())
	}
}

// refusal returns why the shard cannot be read, if so. The caller holds mu.
func (s *Shard) refusal() error {
	if s.failure == nil && len(s.postponed) > 0 {
		return s.failedVolume
	}
	return s.failure
}

// replaceSources puts those of the files in the place of the shard's. Atomic runs under the same lock. The caller holds s.work.
func (s *Shard) replaceSources(k *knowledge, atomic func()) {
	l := k.shelf.loader()
	defer l.close()
	if k.shelf != nil {
		l.prepare(k.late(s.unflushedBefore(k.shelf.end())))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	atomic()
	s.adopt(k, &l)
}

// unflushedBefore returns, without their scrapes, the facts before a time that are in no file.
func (s *Shard) unflushedBefore(end int64) []model.Fact {
	s.mu.RLock()
	defer s.mu.RUnlock()
	facts, sources := slices.Clone(s.postponed), s.sources.Cursor()
	for _, id := range s.dirty {
		for k := range sources.Get(id).head() {
			if k.fact.Time < end {
				facts = append(facts, k.whole(make([]float64, k.packed.Len())))
			}
		}
	}
	return facts
}

// adopt replaces the sources, and applies the facts that are in no file to them again.
func (s *Shard) adopt(k *knowledge, l *loader) {
	old, head, postponed := s.sources, s.dirty, s.postponed
	if s.shelf != nil {
		s.formerShelves = append(s.formerShelves, s.shelf)
	}
	s.knowledge, s.dirty, s.headBytes, s.postponed, s.failedVolume = *k, nil, 0, nil, nil
	s.sealedTo.Store(k.shelf.end())
	s.followers.lose()
	clear(s.headDays)
	s.relist()
	for _, id := range head {
		src := old.Find(id)
		restore := src.scrapes.Restorer()
		for kept := range src.head() {
			f := kept.whole(make([]float64, kept.packed.Len()))
			restore(&f)
			s.apply([]model.Fact{f}, l)
		}
	}
	for facts := range bySource(postponed) {
		s.apply(facts, l)
	}
	s.watches.wake()
}
