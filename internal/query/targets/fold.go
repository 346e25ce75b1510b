package targets

import (
	"cmp"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/store/series"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// fold adds a target with one term to a question with an over, if the store can reduce its series. If not, it adds
// nothing, and over.go walks them.
func (w *Worker) fold(source int) (done bool, _ error) {
	w.names.turnTo(w.task.Sources[source])
	folded, err := w.reader.FoldSamples(&w.window.Samples, source, &w.grid, overStats[w.over.Over], w.names.wants)
	if err = cmp.Or(err, w.ctx.Err(), w.claim()); err != nil || folded == nil {
		return false, err
	}
	if w.stretches() == 1 {
		w.Stored[source] = folded.Stored
	}
	counts := w.row(w.task.entries[source]).(*overRow).counts
	for i, n := range folded.Scrapes {
		counts[i].stored += n
	}
	atOnce := max(liveCells/w.grid.Buckets, 1)
	if len(folded.Rows) > atOnce { // so that no group is packed twice
		slices.SortFunc(folded.Rows, func(a, b series.Row) int { return cmp.Compare(w.names.of(a.Name).key, w.names.of(b.Name).key) })
	}
	for i := 0; i < len(folded.Rows) && err == nil; i++ {
		err = cmp.Or(w.addRow(source, &folded.Rows[i]), w.makeRoom(atOnce))
	}
	return true, err
}

func (w *Worker) addRow(source int, row *series.Row) (err error) {
	if !slices.ContainsFunc(row.Counts, func(n int64) bool { return n > 0 }) {
		return nil
	}
	g, o := w.names.of(row.Name), &w.over
	if g.entry == nil {
		g.entry, err = w.entry(w.task.entries[source].block, g.key)
	}
	cells, absent, limits := w.row(g.entry).(*overRow).cells, o.absent[0], model.SampleLimits(w.limits[source])
	if o.Over.Sums() {
		adder := o.UnitAdder(row.Places, limits)
		for i, n := range row.Counts {
			if n > 0 {
				adder.Add(&cells[i], row.Units[i], n, absent[i].scrapes)
			}
		}
		return err
	}
	for i, n := range row.Counts {
		switch {
		case n == 0:
		case o.Over == model.OverCount:
			o.AddSeries(&cells[i], &model.SeriesBucket{Known: n, Missing: absent[i].scrapes}, limits)
		case absent[i].scrapes == 0:
			o.Across.AddComplete(&cells[i], exact.Of(row.Values[i]), n, 1)
		default:
			b := model.SeriesBucket{Known: n, Value: exact.Of(row.Values[i]), Missing: absent[i].scrapes, OpenEnd: absent[i].lastHole > row.Times[i]}
			o.AddSeries(&cells[i], &b, limits)
		}
	}
	return err
}
