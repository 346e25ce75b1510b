package expr

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query"
	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
	"github.com/lacuna-archive/lacuna/internal/query/gist"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

const (
	// gistPoints is how many points take an operator as long as a function of a gist.
	gistPoints = 4
	// mostGists is for one source, since they come in one reply. Only a fine subquery has more windows.
	mostGists = 1 << 16
)

// ofGists is ofReadings for a function that needs only the gist of each window, which the replicas make.
func (e *evaluation) ofGists(p *plan, w *windows) (v vector, _ error) {
	ends := w.ends.distinct()
	from, to := p.span(ends)
	if to <= 0 { // nothing was taken before 1970
		return nil, nil
	}
	span := wire.Selection{Metric: p.Metric(), Match: p.Machines.String(), From: max(from, 0), To: to}
	wanted := gist.Windows{Kind: w.function.Gist, Grid: model.Grid{
		Span: model.Span{From: from, To: to}, Step: ends.Step, Width: p.window, Buckets: ends.Count,
	}}
	err := e.Archive.Gists(e.ctx, e.Asker, span, wanted, func(sources []query.SourceGists) error {
		series := bySeries(sources)
		if err := e.reserve(0, len(series), w.ends.Count); err != nil {
			return err
		}
		v = make(vector, len(series))
		return e.inRuns(len(v), w.ends.Count*gistPoints+labelPoints, func(first, end int) (err error) {
			d := gistReader{windows: w, wanted: &wanted, caller: bounds.NewCaller()}
			var builder labels.ScratchBuilder
			for i := first; i < end && err == nil; i++ {
				v[i].Labels = p.labelsOf(&builder, series[i][0].Source.Machine, nil)
				v[i].Points, err = d.points(series[i])
			}
			return err
		})
	})
	return v, e.excuseNoMatch(p, err)
}

// bySeries puts together the terms of a machine that have the same labels. It leaves out those with nothing to tell.
func bySeries(sources []query.SourceGists) [][]query.SourceGists {
	series, machineFrom := make([][]query.SourceGists, 0, len(sources)), 0
	for i := range sources {
		if len(sources[i].Gists) == 0 && sources[i].Counts.Missing() == 0 {
			continue
		}
		m := sources[i].Source.Machine
		if machineFrom < len(series) && series[machineFrom][0].Source.Machine.Name != m.Name {
			machineFrom = len(series)
		}
		own := series[machineFrom:]
		j := slices.IndexFunc(own, func(s []query.SourceGists) bool { return alike(s[0].Source.Machine, m) })
		if j >= 0 {
			own[j] = append(own[j], sources[i])
		} else {
			series = append(series, sources[i:i+1:i+1])
		}
	}
	return series
}

// alike tells whether two terms of a machine make one series.
func alike(a, b *catalog.Machine) bool {
	same := true
	compare := func(name, _ string) { same = same && a.Label(name) == b.Label(name) }
	EachLabel(a, compare)
	EachLabel(b, compare)
	return same
}

// gistReader has the memory for turning gists into points.
type gistReader struct {
	*windows
	wanted *gist.Windows
	caller *bounds.Caller

	history history
	terms   []codec.Reader
	window  bounds.Window
}

// points returns the function of each window of a series, given its terms in order.
func (d *gistReader) points(terms []query.SourceGists) ([]bounds.Point, error) {
	d.history.Reset()
	d.terms = d.terms[:0]
	for i := range terms {
		t := &terms[i]
		if d.history.addHoles(t.Holes, t.Source.Stream, t.LimitsBroken, d.wanted.To); len(t.Gists) > 0 {
			d.terms = append(d.terms, codec.Reader{B: t.Gists})
		}
	}
	points := make([]bounds.Point, d.ends.Count)
	for i := range d.wanted.Buckets {
		var whole, part gist.Gist
		for j := range d.terms {
			d.wanted.Read(&d.terms[j], i, &part)
			d.wanted.Join(&whole, &part)
		}
		d.history.CutHoles(&d.window, d.ends.At(i)-d.length, d.ends.At(i))
		d.window.SetGist(&whole)
		points[i] = d.call(d.caller, &d.window, i)
	}
	for i := d.wanted.Buckets; i < len(points); i++ { // under @, all windows are one
		points[i] = points[0]
	}
	var err error
	for i := range d.terms {
		err = cmp.Or(err, d.terms[i].Err())
	}
	return points, err
}
