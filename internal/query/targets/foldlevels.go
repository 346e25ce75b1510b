package targets

import (
	"cmp"

	"github.com/lacuna-archive/lacuna/internal/store/series"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// heldSample is one of a chain's last scrape, and a stretch in which it stands beyond that.
type heldSample struct {
	*model.Stretch
	value float64
}

// foldLevel is fold for a span of an additive level question. Where it adds nothing, levels.go walks the target.
func (w *Worker) foldLevel(source int, span model.Span) (done bool, _ error) {
	s, seen := &w.counter.Sources[source], w.seen(source, span)
	w.names.turnTo(w.task.Sources[source])
	w.levels.standing = series.Standing{Span: span, Period: s.Period, Hold: s.Period + s.Reach(), Ones: w.Across == model.AcrossCount}
	folded, err := w.reader.FoldLevels(&w.window.Samples, source, seen, &w.grid, &w.levels.standing, w.names.wants)
	if err = cmp.Or(err, w.ctx.Err(), w.claim()); err != nil || folded == nil {
		return false, err
	}
	if chains := w.window.Chains; len(chains) > 0 {
		w.holes = s.Holes(w.holes[:0], seen)
		if !areWhole(chains, w.holes) {
			return false, nil
		}
		w.findHeld(source, span)
	}
	return true, w.addRows(folded.Rows, func(row *series.Row) error { return w.addAreasOf(source, span, row) })
}

// findHeld gives each group its samples that stand beyond their chains.
func (w *Worker) findHeld(source int, span model.Span) {
	l, s, win := &w.levels, &w.counter.Sources[source], &w.window
	l.chains = l.chains[:0]
	for i, c := range win.Chains {
		l.chains = append(l.chains, model.Chain{Span: c.Span, Last: float64(i)})
	}
	l.stretches = s.Rules.Between(l.stretches[:0], &s.LevelSource, l.chains, w.holes, span.Whole(s.Period))
	for i := range l.stretches {
		st := &l.stretches[i]
		if !st.Held {
			continue
		}
		of := win.Chains[int(st.Value)].Ends
		for _, end := range win.Ends[of.From:of.To] {
			g := w.names.of(end.Name)
			g.held = append(g.held, heldSample{st, end.Value})
		}
	}
}

// addAreasOf adds a series, and with the first of a group what that has beyond the chains.
func (w *Worker) addAreasOf(source int, span model.Span, row *series.Row) error {
	g, t := w.names.of(row.Name), &w.levels.totals
	if !row.Stands && len(g.held) == 0 {
		return nil
	}
	own, err := w.rowOf(source, g)
	r := own.(*levelRow)
	for i := range row.Areas {
		if area, sum := &row.Areas[i], &r.Areas[i].Exact; *area != (exact.Sum{}) && !sum.Grow(area) {
			*sum = sum.Add(*area)
		}
	}
	for held := g.held; len(held) > 0; {
		st := held[0].Stretch
		for t.values = t.values[:0]; len(held) > 0 && held[0].Stretch == st; held = held[1:] {
			t.values = append(t.values, held[0].value)
		}
		w.addHeldValues(r, source, st, span)
	}
	g.held = g.held[:0]
	return err
}
