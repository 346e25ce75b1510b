package totals

import (
	"cmp"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
)

// readings is what a record needs to know of one lane's stored readings, apart from the levels of their chains.
type readings struct {
	chains []model.Chain // of those that stand
	rows   []model.Span  // that have any; only an intricate lane needs them
	phases
}

func (r *readings) reset() { r.chains, r.rows, r.phases = r.chains[:0], r.rows[:0], noPhases }

// tracer turns the facts of lanes in a window, which is whole rows of one day, into pieces and sure levels. It reuses its memory.
type tracer struct {
	pace
	midnight int64
	window   model.Span
	// sums has the sum of each family's sure levels in each slot of the window. Levels is the one that a lane is added to.
	sums   []vector.Sums
	levels *vector.Sums
	pieces [dayHours][]piece
	held   [dayHours][]heldValue
	// sparse tells that a lane has had a hole that neither its pieces nor its silences count.
	sparse bool

	holes     []model.Hole
	stretches []model.Stretch
}

// heldValue is a [heldLevel] that has no scale yet.
type heldValue struct {
	piece
	value float64
}

func (t *tracer) begin(p pace, window model.Span, families int) {
	t.pace, t.midnight, t.window = p, model.Floor(window.From, model.Day), window
	t.sums = buffers.Sized(t.sums, families)
	for i := range t.sums {
		t.sums[i].Reset(zeroed(t.sums[i].Units, int(window.Length()/p.period)))
	}
	t.levels = &t.sums[0]
	for h := range t.pieces {
		t.pieces[h], t.held[h] = t.pieces[h][:0], t.held[h][:0]
	}
}

// stepOf returns the place among the levels of a slot that begins in the window, or at its end.
func (t *tracer) stepOf(time int64) int { return int(uint32(time-t.window.From) / uint32(t.period)) }

// addStanding takes a run whose readings give figures. It may lie before the window, and must end in it.
func (t *tracer) addStanding(to *readings, run *model.Fact) {
	for from, values := range run.InSlots(t.period) {
		span := model.Span{From: from, To: from + int64(len(values))*t.period}
		to.chains = append(to.chains, model.Chain{Span: span, Last: values[len(values)-1]})
		in := span.Intersect(t.window)
		if !in.Empty() {
			t.levels.AddEach(t.stepOf(in.From), values[(in.From-from)/t.period:])
		}
	}
}

// addTimes takes the times of a run, whether or not its readings stand.
func (t *tracer) addTimes(to *readings, whole *model.Fact) {
	run, ok := whole.Within(t.window)
	if !ok {
		return
	}
	n, rows := run.Len(), int64(1)
	if run.Times == nil && run.Step == t.width {
		n, rows = 1, int64(n)
	}
	for i := range n {
		at := run.At(i)
		phase := int32(uint32(at-t.midnight) % uint32(t.width))
		to.add(phase, phase)
		to.addRows(model.Span{From: at - int64(phase), To: at - int64(phase) + rows*t.width})
	}
}

func (r *readings) addRows(rows model.Span) {
	last := len(r.rows) - 1
	if last >= 0 && r.rows[last].To == rows.From {
		r.rows[last].To = rows.To
	} else {
		r.rows = append(r.rows, rows)
	}
}

// addRuns takes all the runs of a lane that reach into the window or stand there.
func (t *tracer) addRuns(to *readings, f *view.Facts, runs []model.Fact) {
	for i := range runs {
		t.addTimes(to, &runs[i])
	}
	standing := f.Standing(runs)
	for i := range standing {
		t.addStanding(to, &standing[i])
	}
}

// put adds the pieces of a lane for the part of a span that lies in the window.
func (t *tracer) put(rank int, k kind, span model.Span, held *float64) {
	if span.From < t.window.From {
		k = k.continued()
	}
	span = span.Intersect(t.window)
	if span.Empty() {
		return
	}
	period, hourSlots := uint32(t.period), uint32(model.Hour)/uint32(t.period)
	from, to := uint32(span.From-t.midnight)/period, uint32(span.To-t.midnight)/period
	for h := from / hourSlots; from < to; h, from, k = h+1, (h+1)*hourSlots, k.continued() {
		p := newPiece(int(from-h*hourSlots), int(min(to-h*hourSlots, hourSlots)), rank, k)
		t.pieces[h] = append(t.pieces[h], p)
		if held != nil {
			t.held[h] = append(t.held[h], heldValue{p, *held})
		}
	}
}

// tracePlain adds the pieces of a lane that is not intricate. It is off wherever it has neither a chain nor a hole.
func (t *tracer) tracePlain(rank int, f *view.Facts, own *readings) {
	chains, at := inOrder(own.chains), t.window.From
	offUntil := func(end int64) {
		for ; len(chains) > 0 && chains[0].From < end; chains = chains[1:] {
			if at < chains[0].From {
				t.put(rank, isOff, model.Span{From: at, To: chains[0].From}, nil)
			}
			at = chains[0].To
		}
		if at < end {
			t.put(rank, isOff, model.Span{From: at, To: end}, nil)
		}
	}
	t.holes = f.Holes(t.holes[:0], t.window)
	for i := range t.holes {
		h, k := &t.holes[i], inSparseGap
		switch {
		case h.IsTail():
			k = beginsTail
		case h.Full(t.period):
			k = beginsGap
		default:
			t.sparse = true
		}
		offUntil(h.From)
		t.put(rank, k, h.Span(), nil)
		at = h.To
	}
	offUntil(t.window.To)
}

// traceIntricate adds the pieces of any lane, and its sure levels between its chains. It fails if a row has two readings.
func (t *tracer) traceIntricate(rank int, f *view.Facts, s *model.LevelSource, own *readings) (ok bool) {
	slices.SortFunc(own.rows, func(a, b model.Span) int { return cmp.Compare(a.From, b.From) })
	at := t.window.From
	for _, rows := range own.rows {
		if rows.From < at {
			return false
		}
		t.put(rank, noReading, model.Span{From: at, To: rows.From}, nil)
		at = rows.To
	}
	t.put(rank, noReading, model.Span{From: at, To: t.window.To}, nil)

	chains := inOrder(own.chains)
	t.holes = f.Holes(t.holes[:0], model.Span{From: max(t.window.From-s.Reach(), 0), To: t.window.To})
	for i, h := range t.holes {
		t.sparse = t.sparse || !h.IsTail() || i > 0 && t.holes[i-1].To == h.From
	}
	t.stretches = f.Between(t.stretches[:0], s, chains, t.holes, t.window)
	at, holes := t.window.From, t.holes
	offUntil := func(end int64) {
		for ; len(chains) > 0 && chains[0].From < end; chains = chains[1:] {
			t.put(rank, noLevel, model.Span{From: at, To: chains[0].From}, nil)
			at = max(at, chains[0].To)
		}
		t.put(rank, noLevel, model.Span{From: at, To: end}, nil)
	}
	for i := range t.stretches {
		st := &t.stretches[i]
		offUntil(st.From)
		at = st.To
		if st.Doubtful {
			holes = t.putDoubt(rank, st, holes)
		} else {
			t.levels.Raise(t.stepOf(st.From), t.stepOf(st.To), st.Value)
		}
	}
	offUntil(t.window.To)
	return true
}

// putDoubt adds a stretch in doubt, cut where some holes begin and end. It returns the holes that it has not passed.
func (t *tracer) putDoubt(rank int, st *model.Stretch, holes []model.Hole) []model.Hole {
	k, held := mayBeOff, (*float64)(nil)
	if st.Held {
		k, held = isHeld, &st.Value
	} else if st.Certain {
		k = isOn
	}
	rest := st.Span
	for ; len(holes) > 0 && holes[0].From < rest.To; holes = holes[1:] {
		in := holes[0].Span().Intersect(rest)
		if !in.Empty() {
			t.put(rank, k, model.Span{From: rest.From, To: in.From}, held)
			t.put(rank, k+holed, in, held)
			rest.From = in.To
		}
		if holes[0].To > rest.To {
			break
		}
	}
	t.put(rank, k, rest, held)
	return holes
}

// inOrder sorts chains that have come from several places.
func inOrder(chains []model.Chain) []model.Chain {
	for k := 1; k < len(chains); k++ {
		if chains[k].From < chains[k-1].From {
			slices.SortFunc(chains, func(a, b model.Chain) int { return cmp.Compare(a.From, b.From) })
		}
	}
	return chains
}

func zeroed[T any](s []T, n int) []T {
	s = slices.Grow(s[:0], n)[:n]
	clear(s)
	return s
}
