package protocol

import (
	"slices"
	"sort"

	"github.com/lacuna-archive/lacuna/internal/base/sourcemap"
	"github.com/lacuna-archive/lacuna/model"
)

// claim is a fact that is pending here, or settled and not yet in the store.
type claim struct {
	batch *batch
	i     int
}

func (c claim) fact() *model.Fact { return &c.batch.facts[c.i] }

// claims finds the rivals of a fact. No two facts in it are rivals, unless one is an End.
type claims struct{ bySource sourcemap.Map[sourceClaims] }

// sourceClaims is one claim, which is usual, or else a crowd.
type sourceClaims struct {
	only  claim
	crowd *crowd
}

// crowd is the claims of one source, by time. Since they agree with each other, a fact that agrees
// with those that it overlaps, and with its neighbours, agrees with all.
type crowd struct {
	sorted []claim
	reach  int64 // no claim goes on for longer
}

// add adds a claim, unless it has a rival.
func (cs *claims) add(c claim) bool { return cs.addUnless(c, model.Rivals) }

// addSettled is add for a fact that has two votes. That may stand beside an End fact that is its
// rival, since the End may have been lifted in between.
func (cs *claims) addSettled(c claim) bool {
	return cs.addUnless(c, func(a, b *model.Fact) bool {
		return a.Kind != model.End && b.Kind != model.End && model.Rivals(a, b)
	})
}

// addBesideEnds is add for a vote that was given before, which no End fact takes away.
func (cs *claims) addBesideEnds(c claim) bool {
	return cs.addUnless(c, func(a, b *model.Fact) bool { return b.Kind != model.End && model.Rivals(a, b) })
}

func (cs *claims) addUnless(c claim, rivals func(a, b *model.Fact) bool) bool {
	f := c.fact()
	of := cs.bySource.Find(f.Source)
	switch {
	case of == sourceClaims{}:
		cs.bySource.Set(f.Source, sourceClaims{only: c})
		return true
	case of.crowd == nil:
		if rivals(f, of.only.fact()) {
			return false
		}
		of.crowd = &crowd{}
		of.crowd.insert(of.only)
		cs.bySource.Set(f.Source, sourceClaims{crowd: of.crowd})
	case slices.ContainsFunc(of.crowd.near(f), func(o claim) bool { return rivals(f, o.fact()) }):
		return false
	}
	of.crowd.insert(c)
	return true
}

// rivals returns every rival of a fact.
func (cs *claims) rivals(f *model.Fact) (found []claim) {
	of := cs.bySource.Find(f.Source)
	if of == (sourceClaims{}) {
		return nil
	}
	all := []claim{of.only}
	if of.crowd != nil {
		all = of.crowd.sorted
	}
	for _, o := range all {
		if model.Rivals(f, o.fact()) {
			found = append(found, o)
		}
	}
	return found
}

// remove removes a claim that was added.
func (cs *claims) remove(c claim) {
	f := c.fact()
	cr := cs.bySource.Find(f.Source).crowd
	if cr == nil || len(cr.sorted) == 1 {
		cs.bySource.Delete(f.Source)
		return
	}
	i := cr.from(f.Time)
	i += slices.Index(cr.sorted[i:], c)
	if i < len(cr.sorted)/2 { // facts tend to leave in time order, so move the shorter side
		copy(cr.sorted[1:], cr.sorted[:i])
		cr.sorted[0], cr.sorted = claim{}, cr.sorted[1:]
	} else {
		cr.sorted = slices.Delete(cr.sorted, i, i+1)
	}
}

// from returns the index of the first claim that begins at or after t.
func (cr *crowd) from(t int64) int {
	return sort.Search(len(cr.sorted), func(i int) bool { return cr.sorted[i].fact().Time >= t })
}

func (cr *crowd) insert(c claim) {
	f := c.fact()
	cr.sorted = slices.Insert(cr.sorted, cr.from(f.Time+1), c)
	cr.reach = max(cr.reach, f.Last()-f.Time+f.Period)
	if f.Kind == model.End { // it is no anchor, so it shields nothing behind it
		cr.reach = 2 * model.MaxTime
	}
}

// near returns the claims that a fact must be compared with.
func (cr *crowd) near(f *model.Fact) []claim {
	if f.Kind == model.End {
		return cr.sorted
	}
	from, to := cr.from(f.Time-f.Period), cr.from(f.Last()+2*f.Period)
	if from > 0 {
		from = cr.from(cr.sorted[from-1].fact().Time - cr.reach)
	}
	if to < len(cr.sorted) {
		to = cr.from(cr.sorted[to].fact().Time + cr.reach + 1)
	}
	return cr.sorted[from:to]
}
