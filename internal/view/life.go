package view

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/model"
)

// A saved fact cannot be taken back, so a source may have some beyond its end: those of a wrong clock, before a reset,
// or of a node that had missed the end. It has some before its start if its history has moved back since the question
// was planned, and their holes would not be counted. They stay in the files, and no reader shows them.

// confine gives source i its timeline, and hides what it has outside its life. A pause up to vouched is known to rest on
// no hidden fact.
func (r *Reader) confine(i int, vouched int64) error {
	f := &r.Sources[i]
	f.Timeline, f.hidden = r.store.Timeline(i), model.Span{}
	if f.Timeline.Tail().From > f.life.To {
		if err := r.hideLate(i, vouched); err != nil {
			return err
		}
	}
	if f.borrows {
		f.hidden = model.Always
	} else if f.life.From > r.Span().From {
		return r.hideEarly(i)
	}
	return nil
}

func (r *Reader) hideLate(i int, vouched int64) error {
	f := &r.Sources[i]
	end := f.life.To
	if err := r.store.Widen(i, model.Span{From: end, To: end}); err != nil {
		return err
	}
	f.Timeline = r.store.Timeline(i)
	cut, beyond := end, int64(0)
	if known := f.Timeline.KnownAround(end); known.To > end {
		// Between two holes nothing changes, so a later snapshot counts the same.
		other, err := r.store.Reopen(i, known)
		if err != nil {
			return err
		}
		defer other.Close()
		if beyond, err = other.Count(0, model.Span{From: end, To: known.To}); err != nil {
			return err
		}
		// A pause that runs over the end may rest on a hidden fact alone.
		before := model.Span{From: min(max(known.From, r.store.Horizon()), end), To: end}
		if cut, err = readTo(other, 0, before); err != nil {
			return err
		}
		cut = max(cut, min(vouched, end))
	}
	f.hidden = model.Span{From: end, To: f.Timeline.Tail().From}
	r.store.Narrow(i, model.Span{To: end}, f.hidden)
	f.Timeline = new(f.Timeline.CutAt(cut, beyond))
	return nil
}

func (r *Reader) hideEarly(i int) error {
	f := &r.Sources[i]
	early := r.Span().Intersect(model.Span{To: f.life.From})
	for !early.Empty() {
		h := f.Timeline.After(early.From)
		if h.From > early.From {
			break
		}
		early.From = h.To
	}
	n, err := r.Count(i, early)
	if n > 0 {
		f.hidden = model.Span{From: early.From, To: max(early.To, f.hidden.To)}
		r.store.Narrow(i, model.Span{From: f.life.From, To: model.Forever}, early)
	}
	return err
}

// doubtWaiting makes a tail of the gap that begins before readings are admitted.
func (f *Facts) doubtWaiting(admitted int64) {
	if timeline, differs := f.Timeline.DoubtedBefore(admitted); differs {
		f.Timeline = new(timeline)
	}
}

// ReadTo returns the end of the slot of source i's last reading in a span, or else where the span's first slot begins.
func (r *Reader) ReadTo(i int, span model.Span) (int64, error) { return readTo(r.store, i, span) }

func readTo(r *store.Reader, i int, span model.Span) (int64, error) {
	period := r.Timeline(i).Period()
	last := model.Span{From: model.Floor(max(span.To-1, 0), period), To: span.To}.Intersect(span)
	if n, err := r.Count(i, last); n > 0 || err != nil {
		return model.Ceil(span.To, period), err
	}
	for _, day := range slices.Backward(r.Days()) {
		runs, err := r.BareRuns(i, span.Intersect(model.Span{From: day, To: day + model.Day}))
		if err != nil {
			return 0, err
		} else if len(runs) > 0 {
			return model.Floor(runs[len(runs)-1].Last(), period) + period, nil
		}
	}
	return model.Floor(span.From, period), nil
}
