package store

import (
	"slices"

	"github.com/lacuna-archive/lacuna/model"
)

// A saved fact cannot be taken back, so a source may have some beyond its end: those of a wrong clock, before a
// reset, or of a node that had missed the end. They stay in the files until they expire, and no reader shows them.

// overrun is a source of a reader that has hidden facts in a span, on one side of those that are shown.
type overrun struct {
	source int
	model.Span
	shown model.Span
}

// Confine is EndAt for a source's whole life. It has readings before its start if its history has moved back since the
// question was planned, and their holes would not be counted. A pause up to vouched is known to rest on no hidden fact.
func (r *Reader) Confine(i int, life model.Span, vouched int64) error {
	if err := r.hideFrom(i, life.To, vouched); err != nil || life.From <= r.span.From {
		return err
	}
	early, timeline := r.span.Intersect(model.Span{To: life.From}), r.Timeline(i)
	for !early.Empty() {
		h := timeline.After(early.From)
		if h.From > early.From {
			break
		}
		early.From = h.To
	}
	n, err := r.Count(i, early)
	if r.counted.to = 0; n > 0 {
		r.overruns = append(r.overruns, overrun{i, early, model.Span{From: life.From, To: model.Forever}})
	}
	return err
}

// EndAt hides all that source i has from a slot boundary on. It comes before any other use of the reader.
func (r *Reader) EndAt(i int, end int64) error { return r.hideFrom(i, end, 0) }

func (r *Reader) hideFrom(i int, end, vouched int64) error {
	if r.sources[i].timeline.Tail().From <= end {
		return nil
	}
	src := *r.sources[i]
	cut, beyond := end, int64(0)
	if known := src.timeline.KnownAround(end); known.To > end {
		// Between two holes nothing changes, so a later snapshot counts the same.
		other, err := r.shard.snapshot([]model.SourceID{src.id}, known)
		if err != nil {
			return err
		}
		defer other.Close()
		if beyond, err = other.Count(0, model.Span{From: end, To: known.To}); err != nil {
			return err
		}
		// A pause that runs over the end may rest on a hidden fact alone.
		if cut, err = other.ReadTo(0, model.Span{From: min(max(known.From, r.horizon), end), To: end}); err != nil {
			return err
		}
		cut = max(cut, min(vouched, end))
	}
	r.overruns = append(r.overruns, overrun{i, model.Span{From: end, To: src.timeline.Tail().From}, model.Span{To: end}})
	src.timeline = src.timeline.CutAt(cut, beyond)
	r.sources[i] = &src
	return nil
}

// ReadTo returns the end of the slot of source i's last reading in a span, or else where the span's first slot begins.
func (r *Reader) ReadTo(i int, span model.Span) (int64, error) {
	period := r.Timeline(i).Period()
	last := model.Span{From: model.Floor(max(span.To-1, 0), period), To: span.To}.Intersect(span)
	if n, err := r.Count(i, last); n > 0 || err != nil {
		return model.Ceil(span.To, period), err
	}
	for _, day := range slices.Backward(r.Days()) {
		runs, err := r.Runs(i, span.Intersect(model.Span{From: day, To: day + model.Day}))
		if err != nil {
			return 0, err
		} else if len(runs) > 0 {
			return model.Floor(runs[len(runs)-1].Last(), period) + period, nil
		}
	}
	return model.Floor(span.From, period), nil
}

// shown returns the part of a span in which the readings of source i are not hidden.
func (r *Reader) shown(i int, span model.Span) model.Span {
	for _, o := range r.overruns {
		if o.source == i {
			span = span.Intersect(o.shown)
		}
	}
	return span
}

// hides tells whether any of the sources from i to j-1 may have hidden readings in a span.
func (r *Reader) hides(i, j int, span model.Span) bool {
	return slices.ContainsFunc(r.overruns, func(o overrun) bool { return i <= o.source && o.source < j && !o.Intersect(span).Empty() })
}

// scanShown adds what a part shows of the sources from i to j-1. It goes source by source, since a page is read whole.
func (r *Reader) scanShown(p *part, i, j int, to scanner) error {
	var c cursor
	var runs []model.Fact
	c.reset(p, true)
	for column, id := range r.ids[i:j] {
		err := c.seek(id)
		if runs = runs[:0]; c.id == id {
			runs, err = c.runs(runs, to.Span())
		}
		if err != nil {
			return err
		}
		for k := range runs {
			r.addShown(i+column, column, &runs[k], to)
		}
	}
	return nil
}

// addShown adds what a run of source i shows.
func (r *Reader) addShown(i, column int, run *model.Fact, to scanner) {
	if len(r.overruns) == 0 {
		to.AddRun(column, run)
	} else if shown, ok := run.Within(r.shown(i, model.Always)); ok {
		to.AddRun(column, &shown)
	}
}
