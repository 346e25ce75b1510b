package ingest

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/model"
)

// routeByTerm gives a fact to the term in which it lies, and a mark through a seam to the earlier term.
// A run over a seam becomes one run for each term. It tells whether any term has the metric.
func (r *resolver) routeByTerm(i int, latest *catalog.Machine, metric uint32, f *model.Fact) (found bool) {
	terms := r.snapshot.Terms(latest.Name)
	has := func(m *catalog.Machine) bool { _, ok := m.Source(metric); return ok }
	for at, m := range terms {
		source, ok := m.Source(metric)
		if !ok {
			continue
		}
		found = true
		seam := source.Until()
		if source.Ended && !slices.ContainsFunc(terms[at+1:], has) { // a target has taken over, and no source would refuse the rest
			seam = model.Forever
		}
		if f.Time > seam || f.Time == seam && f.Kind == model.Run {
			continue
		}
		shardWrite, before := *f, f.Len()
		if f.Kind == model.Run && f.Times == nil {
			f.Step = cmp.Or(f.Step, source.Period)
		}
		if canCut(f) && f.Last() >= seam {
			before = max(f.Before(seam), 1)
			shardWrite = f.Slice(0, before)
		}
		if r.complete(i, source, &shardWrite) {
			r.file(i, source, &shardWrite)
		}
		if before == f.Len() {
			break
		}
		*f = f.Slice(before, f.Len())
	}
	return found
}

// canCut tells whether a fact is a run whose readings all have a number and a time. Any other run is refused whole.
func canCut(f *model.Fact) bool {
	n := int64(f.Len())
	switch {
	case n < 2 || f.Seq < 1 || f.Seq > model.MaxTime || f.Time < 0:
		return false
	case f.Times != nil:
		return len(f.Times) == f.Len()
	}
	return f.Step > 0 && f.Step <= (model.MaxTime-f.Time)/(n-1)
}

func betweenTerms(f *model.Fact, first catalog.Source) string {
	return fmt.Sprintf("time %s lies before term %d, which begins at %s, and in no earlier one: "+
		"send only what lies from then on, or have an administrator backdate the term",
		stamp(f.Time), first.Machine.Term(), stamp(first.TakesFrom(f)))
}
