package store

import (
	"iter"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
)

// A source may have 86 million readings in a day, which take 1.4 GB with their times. So the day of one that has over
// denseReadings is never unpacked whole, but a window at a time.
const (
	denseReadings = 1 << 20
	denseWindow   = model.Hour / 12
)

// sourceDay is one source's facts in one day.
type sourceDay struct {
	runs  []model.Fact // in time order, unless it is dense
	dense runsIn
	marks []model.Fact // and ends
}

// runsIn returns the readings of one source in a span, in time order. Their values last until the next call.
type runsIn func(model.Span) ([]model.Fact, error)

// windows yields the spans in which the readings are to be read.
func (d *sourceDay) windows(day int64) iter.Seq[model.Span] {
	return func(yield func(model.Span) bool) {
		if d.dense == nil {
			yield(model.Always)
			return
		}
		for from := day * model.Day; from < (day+1)*model.Day; from += denseWindow {
			if !yield(model.Span{From: from, To: from + denseWindow}) {
				return
			}
		}
	}
}

// in is a runsIn for those spans.
func (d *sourceDay) in(window model.Span) ([]model.Fact, error) {
	if d.dense == nil {
		return d.runs, nil
	}
	return d.dense(window)
}

// eachFact visits the runs in time order, and then the marks, until visit returns false.
func (d *sourceDay) eachFact(day int64, visit func(*model.Fact) bool) error {
	for window := range d.windows(day) {
		runs, err := d.in(window)
		if err != nil {
			return err
		}
		for i := range runs {
			if !visit(&runs[i]) {
				return nil
			}
		}
	}
	for i := range d.marks {
		if !visit(&d.marks[i]) {
			break
		}
	}
	return nil
}

// inHead returns the runs among some facts of the head.
func inHead(facts []*keptFact) runsIn {
	return func(span model.Span) (runs []model.Fact, _ error) {
		for _, k := range facts {
			if k.fact.Kind != model.Run || k.fact.Time >= span.To || k.last < span.From {
				continue
			}
			k.show(span, func(shown *model.Fact) {
				if f, ok := shown.Within(span); ok {
					f.Values = slices.Clone(f.Values)
					runs = append(runs, f)
				}
			})
		}
		return runs, nil
	}
}

// atCursors returns the runs of the source that some cursors are at.
func atCursors(at []*cursor) runsIn {
	return func(span model.Span) (runs []model.Fact, err error) {
		for _, c := range at {
			if runs, err = c.runs(runs, span); err != nil {
				return nil, err
			}
		}
		for i := range runs {
			runs[i], _ = runs[i].Within(span)
		}
		runs = slices.DeleteFunc(runs, func(f model.Fact) bool { return f.Len() == 0 })
		sortByTime(runs)
		return runs, nil
	}
}

// joined returns all that the parts of one day have of a source. It lasts until the cursors are used again.
func (all cursors) joined(id model.SourceID) (d sourceDay, _ error) {
	at, err := all.find(nil, id)
	if err != nil {
		return d, err
	}
	var readings int64
	for _, c := range at {
		n, err := c.number()
		if err != nil {
			return d, err
		}
		d.marks, readings = append(d.marks, n.Marks...), readings+n.Len()
	}
	if readings > denseReadings {
		d.dense = atCursors(at)
	} else {
		d.runs, err = atCursors(at)(model.Always)
	}
	return d, err
}

// needed is joined without the marks that the source's other facts make pointless. Going by the shard's
// timeline would drop more, for facts that a power cut can lose, and a merge must lose nothing.
func (all cursors) needed(id model.SourceID) (sourceDay, error) {
	d, err := all.joined(id)
	if err != nil || len(d.marks) == 0 {
		return d, err
	}
	var t model.Timeline
	err = d.eachFact(all[0].part.day, func(f *model.Fact) bool {
		t.Add(f, func(model.Fact, model.Span) {})
		return true
	})
	d.marks = slices.DeleteFunc(d.marks, func(m model.Fact) bool { return isPointless(&m, &t) })
	return d, err
}
