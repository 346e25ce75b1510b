package gist

import (
	"cmp"
	"context"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
)

// ofOutlines sets the gists of some sources without laying out the readings that files have in rows. It gives up if any is
// retracted, or if late ones lie between others.
func (m *Maker) ofOutlines(ctx context.Context, reader *view.Reader, w *Windows, first, end int, period int64) (done bool, _ error) {
	var wanted tile.Set
	done = w.Kind != LastTwo && w.Kind != Line && w.Width >= w.Step && model.Day/period*int64(end-first) <= 2*mostSlots
	for i := first; i < end && done; i++ {
		done = reader.Sources[i].AllStandIn(reader.Span())
		wanted.Flip(i - first)
	}
	if !done {
		return false, nil
	}
	windows := m.setEdges(w)
	m.outliner.Take = func(column, edges int, o *tile.Outline) {
		for i := windows[edges][0]; i < windows[edges][1]; i++ {
			done = w.insert(&m.gists[column*w.Buckets+i], w.ofOutline(&m.piece, o)) && done
		}
	}
	for _, day := range reader.Days() {
		m.series.Reset(reader.Span().Intersect(model.Span{From: day, To: day + model.Day}), wanted)
		if m.series.Outliner = &m.outliner; !done || m.series.Span().Empty() {
			continue
		}
		if err := cmp.Or(ctx.Err(), reader.AddSeries(&m.series, first, end)); err != nil {
			return false, err
		}
		for column := range end - first {
			done = done && m.insertRuns(w, m.gists[column*w.Buckets:], m.series.Runs(column))
		}
	}
	return done, nil
}

// setEdges gives the outliner those of the windows. It returns the windows that hold the time after so many edges.
func (m *Maker) setEdges(w *Windows) [][2]int {
	edges := m.outliner.Edges[:0]
	for i := range w.Buckets {
		edges = append(edges, w.Bucket(i).From, w.Bucket(i).To)
	}
	slices.Sort(edges)
	m.outliner.Edges = slices.Compact(edges)
	windows := make([][2]int, len(m.outliner.Edges)+1)
	for i, edge := range m.outliner.Edges {
		windows[i+1][0], windows[i+1][1] = w.Overlapping(model.Span{From: edge, To: edge + 1})
	}
	return windows
}

func (w *Windows) ofOutline(d *Gist, o *tile.Outline) *Gist {
	*d = Gist{Count: o.Count, FirstAt: o.FirstAt, LastAt: o.LastAt, First: o.First, Last: o.Last}
	switch w.Kind {
	case Counter:
		d.Steps, d.Rounded = o.Fallen, o.Rounded
	case Resets:
		d.Steps = float64(o.Falls)
	case Changes:
		d.Steps = float64(o.Falls + o.Rises)
	default:
		return d
	}
	d.Least, d.Greatest = o.Least, o.Greatest
	return d
}

// insert is Join for readings that may come before d's instead. It tells whether they do either.
func (w *Windows) insert(d, more *Gist) bool {
	if d.Count > 0 && more.FirstAt < d.FirstAt {
		*d, *more = *more, *d
	}
	inOrder := d.Count == 0 || d.LastAt < more.FirstAt
	w.Join(d, more)
	return inOrder
}

func (m *Maker) insertRuns(w *Windows, gists []Gist, runs []model.Fact) bool {
	if len(runs) == 0 || Interleaved(runs) {
		return len(runs) == 0
	}
	m.late = append(m.late[:0], make([]Gist, w.Buckets)...)
	w.add(m.late, runs)
	for i := range m.late {
		if m.late[i].Count > 0 && !w.insert(&gists[i], &m.late[i]) {
			return false
		}
	}
	return true
}
