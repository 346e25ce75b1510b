package level

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

// eachSwept visits some sources in order. For each, the worker's stretches are those of the whole slots that
// overlap a window, and its holes and the runs are those that they rest on.
func (w *Worker) eachSwept(picks []pick, window model.Span, visit func(p pick, runs []model.Fact)) error {
	defer w.series.Forget()
	for len(picks) > 0 {
		batch := w.batch(picks, window)
		picks = picks[len(batch):]
		first, like := batch[0].source, &w.Sources[batch[0].source]
		whole, seen := window.Whole(like.Period), like.Around(window)
		seen.From = max(seen.From, w.Reader.Span().From)
		if err := w.decode(batch, seen); err != nil {
			return err
		}
		for _, p := range batch {
			var runs []model.Fact
			if len(batch) > 1 {
				runs = w.series.Runs(p.source - first)
			}
			if len(batch) > 1 && apart(runs) {
				w.setStretches(p.source, runs, seen, whole)
			} else if err := w.sweep(&runs, p.source, whole); err != nil {
				return err
			}
			visit(p, runs)
		}
	}
	return nil
}

// decode gives the series the readings of a batch in a span, unless it has only one source.
func (w *Worker) decode(batch []pick, span model.Span) error {
	if len(batch) == 1 {
		return nil
	}
	var wanted tile.Set
	for _, p := range batch {
		wanted.Flip(p.source - batch[0].source)
	}
	w.series.Reset(span, wanted)
	return w.Reader.AddSeries(&w.series, batch[0].source, batch[len(batch)-1].source+1)
}

// eachDecoded visits some sources with their readings in a span, in time order. A run may pass over a hole.
func (w *Worker) eachDecoded(picks []pick, span model.Span, visit func(p pick, runs []model.Fact)) (err error) {
	defer w.series.Forget()
	for len(picks) > 0 && err == nil {
		batch := w.batch(picks, span)
		picks, err = picks[len(batch):], w.decode(batch, span)
		for i := 0; i < len(batch) && err == nil; i++ {
			runs := w.series.Runs(batch[i].source - batch[0].source)
			if len(batch) == 1 || !apart(runs) {
				runs, err = w.Reader.BareRuns(batch[i].source, span)
			}
			visit(batch[i], runs)
		}
	}
	return err
}

// batch returns the first of some sources, and those after it that are best decoded together with it.
func (w *Worker) batch(picks []pick, window model.Span) []pick {
	first := &w.Sources[picks[0].source]
	if first.Reach() > model.Hour { // it would cost more to decode all of that than to search it
		return picks[:1]
	}
	most, n := tile.Lanes, 1
	if slots := first.Around(window).Length() / first.Period; slots <= maxSlots { // else the window is cut to fit
		most = min(most, int(maxWindowReadings/slots))
	} else if window.Length() > model.Day || first.Reach()/first.Period > maxSlots {
		return picks[:1]
	}
	end := w.Reader.Batch(picks[0].source, len(w.Sources), most)
	for ; n < len(picks) && picks[n].source < end; n++ {
		if s := &w.Sources[picks[n].source]; s.Period != first.Period || s.Hold != first.Hold {
			break
		}
	}
	return picks[:n]
}

// apart tells whether each run ends before the next begins.
func apart(runs []model.Fact) bool {
	for i := 1; i < len(runs); i++ {
		if runs[i-1].Last() > runs[i].Time {
			return false
		}
	}
	return true
}

// sweep is eachSwept for one source, and a window of whole slots.
func (w *Worker) sweep(runs *[]model.Fact, source int, window model.Span) (err error) {
	s := &w.Sources[source]
	// Only the last reading before the window matters, so a long hold is searched in growing strides.
	around, seen := s.Around(window), window
	for stride := min(s.Reach(), 16*s.Period); ; stride *= 16 {
		seen.From = max(window.From-stride, around.From, w.Reader.Span().From)
		if *runs, err = w.Reader.BareRuns(source, seen); err != nil {
			return err
		}
		standing := s.Standing(*runs)
		found := len(standing) > 0 && standing[0].Time < window.From
		if found || seen.From <= max(around.From, s.Life.From, w.Reader.Span().From) {
			w.setStretches(source, *runs, seen, window)
			return nil
		}
	}
}

// setStretches sets the worker's holes and stretches, given a source's runs in a span that a window rests on.
func (w *Worker) setStretches(source int, runs []model.Fact, seen, window model.Span) {
	s, holes := &w.Sources[source], w.holesOf(source, seen)
	w.evenStanding(source, runs, holes)
	w.stretches = s.Rules.Stretches(w.stretches[:0], &s.LevelSource, w.even.runs, holes, window)
	clear(w.even.runs)
}

// evenStanding gives the evener those readings of some runs that count, cut at the source's holes.
func (w *Worker) evenStanding(source int, runs []model.Fact, holes []model.Hole) {
	s := &w.Sources[source]
	w.even.reset(s)
	for i, standing, next := 0, s.Standing(runs), holes; i < len(standing); i++ {
		run := standing[i]
		for ; len(next) > 0 && next[0].From < run.Last(); next = next[1:] {
			if n := run.Before(next[0].From); n > 0 {
				w.even.add(run.Slice(0, n))
				run = run.Slice(n, run.Len())
			}
		}
		w.even.add(run)
	}
}

// maxFilled is the most slots from one reading to the next that are filled in.
const maxFilled = 16

// evener gathers runs that have no hole inside. A source with a fine period skips most slots, and would have
// two stretches for each reading. Where its hold bridges a skip, it is given the held value in each slot.
type evener struct {
	period int64
	bridge int // the most slots from one reading to the next that are filled
	runs   []model.Fact
	values []float64
}

func (e *evener) reset(s *Source) {
	e.period, e.bridge, e.runs, e.values = s.Period, int(min(s.Hold/s.Period, maxFilled)), e.runs[:0], e.values[:0]
}

func (e *evener) add(run model.Fact) {
	origin, n := model.Floor(run.Time, e.period), int64(run.Len())
	if length := run.Last() - origin; e.bridge < 2 || length < n*e.period || length >= n*int64(e.bridge)*e.period {
		e.runs = append(e.runs, run)
		return
	}
	// Earlier runs keep the memory that they have, should this grow.
	first := len(e.values)
	values := slices.Grow(e.values, int((run.Last()-origin)/e.period)+maxFilled+1)
	values = values[:cap(values)]
	at, begin, perPeriod := first, origin, 1/float64(e.period) // at is the index of the last reading
	var slot int64
	for i, v := range run.Values {
		next := int64((float64(run.At(i)-origin) + 0.5) * perPeriod)
		if skip := int(next - slot); skip <= e.bridge {
			at += skip
		} else {
			e.runs = append(e.runs, model.Fact{Time: begin, Step: e.period, Values: values[first : at+1]})
			at, first, begin = at+1, at+1, origin+next*e.period
		}
		slot = next
		room := (*[maxFilled]float64)(values[at:])
		room[0], room[1], room[2], room[3], room[4], room[5], room[6], room[7] = v, v, v, v, v, v, v, v
		if e.bridge > maxFilled/2 {
			room[8], room[9], room[10], room[11], room[12], room[13], room[14], room[15] = v, v, v, v, v, v, v, v
		}
	}
	e.runs = append(e.runs, model.Fact{Time: begin, Step: e.period, Values: values[first : at+1]})
	e.values = values[:at+1]
}
