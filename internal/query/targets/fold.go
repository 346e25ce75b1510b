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
	if len(w.twinsAmong(w.over.terms, len(folded.Rows), func(i int) int32 { return folded.Rows[i].Name })) > 0 {
		return false, nil
	}
	if w.stretches() == 1 {
		w.Stored[source] = folded.Stored
	}
	counts := w.row(w.task.entries[source]).(*overRow).allCounts()
	for i, n := range folded.Scrapes {
		counts[i].stored += n
	}
	return true, w.addRows(folded.Rows, func(row *series.Row) error { return w.addRow(source, row) })
}

// addRows adds each of a target's series, and packs the groups' rows if they are many.
func (w *Worker) addRows(rows []series.Row, add func(*series.Row) error) (err error) {
	atOnce := max(liveCells/w.grid.Buckets, 1)
	if len(rows) > atOnce { // so that no group is packed twice
		slices.SortFunc(rows, func(a, b series.Row) int { return cmp.Compare(w.names.of(a.Name).key, w.names.of(b.Name).key) })
	}
	for i := 0; i < len(rows) && err == nil; i++ {
		err = cmp.Or(add(&rows[i]), w.makeRoom(atOnce))
	}
	return err
}

func (w *Worker) addRow(source int, row *series.Row) error {
	if !slices.ContainsFunc(row.Counts, func(n int64) bool { return n > 0 }) {
		return nil
	}
	o := &w.over
	own, err := w.rowOf(source, w.names.of(row.Name))
	r, absent, limits := own.(*overRow), o.absent[0], model.SampleLimits(w.limits[source])
	addSum := func(i int) {
		b := model.SeriesBucket{Known: row.Counts[i], Value: exact.Decimal(row.Units[i], row.Places), Missing: absent[i].scrapes}
		o.AddSeries(r.cell(i), &b, limits)
	}
	if o.Over == model.OverAvg && o.Across.Sums() {
		adder, means := model.NewMeanAdder(row.Places, limits, w.CellsOnly), r.allMeans()
		for i, n := range row.Counts {
			if n > 0 && !adder.Add(&means[i], row.Units[i], n, absent[i].scrapes) {
				addSum(i)
			}
		}
		return err
	}
	for i, n := range row.Counts {
		switch {
		case n == 0:
		case o.Over == model.OverCount:
			o.AddSeries(r.cell(i), &model.SeriesBucket{Known: n, Missing: absent[i].scrapes}, limits)
		case o.Over == model.OverSum && absent[i].scrapes == 0:
			o.Across.AddComplete(r.cell(i), exact.Decimal(row.Units[i], row.Places), n, 1)
		case o.Over.Sums():
			addSum(i)
		case absent[i].scrapes == 0:
			o.Across.AddComplete(r.cell(i), exact.Of(row.Values[i]), n, 1)
		default:
			b := model.SeriesBucket{Known: n, Value: exact.Of(row.Values[i]), Missing: absent[i].scrapes, OpenEnd: absent[i].lastHole > row.Times[i]}
			o.AddSeries(r.cell(i), &b, limits)
		}
	}
	return err
}
