package protocol

import (
	"slices"
	"sort"

	"github.com/lacuna-archive/lacuna/internal/base/invariant"
	"github.com/lacuna-archive/lacuna/internal/base/sourcemap"
	"github.com/lacuna-archive/lacuna/model"
)

// openFact is a fact that is pending here, or settled and not yet in the store.
type openFact struct {
	batch *batch
	i     int
}

func (c openFact) fact() *model.Fact { return &c.batch.facts[c.i] }

// openFacts finds the rivals of a fact. No two facts in it are rivals, unless one is an End.
type openFacts struct{ bySource sourcemap.Map[openOfSource] }

// openOfSource is the open facts of one source: usually one, or else many, in the order of time.
type openOfSource struct {
	only openFact
	many *openByTime
}

// openByTime is the open facts of one source. Since they agree with each other, a fact that agrees
// with those that it overlaps, and with its neighbours, agrees with all.
type openByTime struct {
	sorted []openFact
	reach  int64 // none of them goes on for longer
	ended  bool  // an End has been among them, so they may not all agree
}

// add adds a fact, unless it has a rival.
func (all *openFacts) add(c openFact) bool { return all.addUnless(c, model.Rivals) }

// addSettled is add for a fact that has two votes. That may stand beside an End fact that is its
// rival, since the End may have been lifted in between.
func (all *openFacts) addSettled(c openFact) bool {
	return all.addUnless(c, func(a, b *model.Fact) bool {
		return a.Kind != model.End && b.Kind != model.End && model.Rivals(a, b)
	})
}

// addBesideEnds is add for a vote that was given before, which no End fact takes away.
func (all *openFacts) addBesideEnds(c openFact) bool {
	return all.addUnless(c, func(a, b *model.Fact) bool { return b.Kind != model.End && model.Rivals(a, b) })
}

func (all *openFacts) addUnless(c openFact, rivals func(a, b *model.Fact) bool) bool {
	f := c.fact()
	of := all.bySource.Find(f.Source)
	switch {
	case of == openOfSource{}:
		all.bySource.Set(f.Source, openOfSource{only: c})
		return true
	case of.many == nil:
		if rivals(f, of.only.fact()) {
			return false
		}
		of.many = &openByTime{}
		of.many.insert(of.only)
		all.bySource.Set(f.Source, openOfSource{many: of.many})
	case of.many.hasRival(f, rivals):
		return false
	}
	of.many.insert(c)
	return true
}

// rivals returns every rival of a fact.
func (all *openFacts) rivals(f *model.Fact) (found []openFact) {
	of := all.bySource.Find(f.Source)
	if of == (openOfSource{}) {
		return nil
	}
	facts := []openFact{of.only}
	if of.many != nil {
		facts = of.many.sorted
	}
	for _, o := range facts {
		if model.Rivals(f, o.fact()) {
			found = append(found, o)
		}
	}
	return found
}

// remove removes a fact that was added.
func (all *openFacts) remove(c openFact) {
	f := c.fact()
	many := all.bySource.Find(f.Source).many
	if many == nil || len(many.sorted) == 1 {
		all.bySource.Delete(f.Source)
		return
	}
	i := many.from(f.Time)
	found := slices.Index(many.sorted[i:], c)
	invariant.Check(found >= 0, "only an open fact is closed")
	i += found
	if i < len(many.sorted)/2 { // facts tend to leave in time order, so move the shorter side
		copy(many.sorted[1:], many.sorted[:i])
		many.sorted[0], many.sorted = openFact{}, many.sorted[1:]
	} else {
		many.sorted = slices.Delete(many.sorted, i, i+1)
	}
}

// from returns the index of the first fact that begins at or after t.
func (many *openByTime) from(t int64) int {
	return sort.Search(len(many.sorted), func(i int) bool { return many.sorted[i].fact().Time >= t })
}

func (many *openByTime) insert(c openFact) {
	f := c.fact()
	many.sorted = slices.Insert(many.sorted, many.from(f.Time+1), c)
	many.reach = max(many.reach, f.Last()-f.Time+f.Period)
	if f.Kind == model.End { // it is no anchor, so it shields nothing behind it
		many.reach, many.ended = 2*model.MaxTime, true
	}
}

// hasRival tells whether an open fact is a rival of f. Where f agrees with a run that begins no later, it agrees with
// all that lie before that run's last reading too. So the copies of a fact are not compared with each other.
func (many *openByTime) hasRival(f *model.Fact, rivals func(a, b *model.Fact) bool) bool {
	near := many.near(f)
	if f.Kind != model.Run || many.ended {
		return slices.ContainsFunc(near, func(o openFact) bool { return rivals(f, o.fact()) })
	}
	later := sort.Search(len(near), func(i int) bool { return near[i].fact().Time > f.Time })
	agreed := int64(-1)
	for _, c := range slices.Backward(near[:later]) {
		switch o := c.fact(); {
		case o.Last() <= agreed:
		case rivals(f, o):
			return true
		case o.Kind == model.Run:
			if agreed = o.Last(); agreed >= f.Last() {
				return false
			}
		}
	}
	return slices.ContainsFunc(near[later:], func(o openFact) bool { return rivals(f, o.fact()) })
}

// near returns the open facts that a fact must be compared with.
func (many *openByTime) near(f *model.Fact) []openFact {
	if f.Kind == model.End {
		return many.sorted
	}
	from, to := many.from(f.Time-f.Period), many.from(f.Last()+2*f.Period)
	if from > 0 {
		from = many.from(many.sorted[from-1].fact().Time - many.reach)
	}
	if to < len(many.sorted) {
		to = many.from(many.sorted[to].fact().Time + many.reach + 1)
	}
	return many.sorted[from:to]
}

// OpenSources returns the source of each fact that is pending, or settled and not confirmed.
func (r *Replica) OpenSources() (ids []model.SourceID) {
	for b := range r.batches() {
		for i := range b.open().all() {
			ids = append(ids, b.facts[i].Source)
		}
	}
	return ids
}
