package importer

import (
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/model"
)

// accountedFor returns the stretches in which a chunk's rows and the stored readings are all that
// the source took. It says nothing of a step between two stored readings that the files lack.
func (p *placer) accountedFor(c *chunk, gaps, tails []model.Span) []model.Span {
	s := p.source
	times, inFiles := merge(withoutBlanks(c.rows), p.times)
	series := &cadence.Series{Times: times, Usual: s.interval, Stated: p.Interval != 0, History: s.paces}
	own := model.Span{To: model.Forever}
	if c.from > 0 && !c.isFirst {
		own.From = s.slot(c.rows[c.from].time).From
	}
	if c.to < len(c.rows) {
		own.To = s.slot(c.rows[c.to].time).From
	}
	blanks := slices.DeleteFunc(slices.Clone(c.rows), func(r row) bool { return !r.blank() })
	var known []model.Span
	add := func(from, to int64) {
		switch last := len(known) - 1; {
		case from >= to:
		case last >= 0 && known[last].To >= from:
			known[last].To = max(known[last].To, to)
		default:
			known = append(known, model.Span{From: from, To: to})
		}
	}
	pace := s.interval
	for i, t := range times {
		slot := s.slot(t)
		if i+1 == len(times) {
			if inFiles[i] && t < own.To {
				add(slot.From, max(slot.To, p.wholeAfterLast(series, pace, blanks)))
				s.fastest = min(s.fastest, series.LastPace())
			}
			break
		}
		if !inFiles[i] && !inFiles[i+1] || t < own.From || t >= own.To || times[i+1] < s.own.From {
			continue
		}
		between := model.Span{From: slot.To, To: s.slot(times[i+1]).From}
		complete := len(p.times) > 0 && !touches(gaps, between) && !touches(tails, between)
		if complete {
			s.holdNeeded = max(s.holdNeeded, between.To-slot.From)
		}
		var unknown model.Span
		silences := s.silences
		pace, unknown = p.unknownAfter(series, i, within(blanks, model.Span{From: t + 1, To: times[i+1]}))
		if complete && s.stream != nil && s.silences > silences && inFiles[i] && inFiles[i+1] {
			p.reveal(unknown.Intersect(s.own), series.MayBeSlower(i) || cadence.Silent(int64(s.stream.Interval), series.Due(i, pace)))
		}
		if t < s.own.From { // the term before counts it
			s.silences = silences
		}
		from := slot.From
		if !unknown.Empty() {
			add(from, max(unknown.From, between.From))
			from = max(from, min(unknown.To, between.To))
		}
		add(from, between.To)
	}
	return subtract(intersect(known, []model.Span{own}), p.crowdedSlots(blanks))
}

// wholeAfterLast returns up to when the last reading of a series is known to be the last. Only [Options.Through] tells that of
// the time after its slot: the next file may begin at any moment. If another row was due before then, that is a silence.
func (p *placer) wholeAfterLast(series *cadence.Series, pace int64, blanks []row) int64 {
	s, last := p.source, len(series.Times)-1
	t, end := series.Times[last], p.Through
	if due := t + pace; end > due+cadence.Leeway(pace) || len(within(blanks, model.Span{From: min(due-pace/4, end), To: end})) > 0 {
		end = min(end, series.Soonest(last, pace))
	}
	return min(model.Floor(end, s.period), s.standsUntil(t))
}

// unknownAfter returns the pace after reading i, and the slots before the next reading in which
// another may have been taken.
func (p *placer) unknownAfter(series *cadence.Series, i int, blanks []row) (pace int64, unknown model.Span) {
	s, t, next := p.source, series.Times[i], series.Times[i+1]
	pace, silent := series.Judge(i)
	if step := evenStep(t, blanks, next); step > 0 && !series.Stated && cadence.Silent(pace, step) {
		pace, silent = step, true
	}
	if !silent {
		s.holdNeeded = max(s.holdNeeded, cadence.Hold(pace), next-t)
		// A pause that outlasted the hold would say that the machine was off.
		if rest := (model.Span{From: s.standsUntil(t), To: s.slot(next).From}); !rest.Empty() {
			s.outlasted++
			return pace, rest
		}
		return pace, model.Span{}
	}
	s.silences, s.fastest = s.silences+1, min(s.fastest, series.Due(i, pace))
	if series.MayBeSlower(i) {
		s.regular, s.holdNeeded = s.regular+1, max(s.holdNeeded, cadence.Hold(next-t))
	}
	// All of it stays open, and not only the times at which rows were due: any later rows then fit, and
	// coverage counts the silent time. See journal/unnumbered-data.md.
	whole := series.Unknown(i, pace, s.period)
	whole.From = min(whole.From, s.standsUntil(t))
	s.holdNeeded = max(s.holdNeeded, whole.From-s.slot(t).From)
	return pace, whole
}

// reveal deals with a silence that the archive has as complete. These rows know better than an earlier
// import if --period states their pace, if they show a faster one than it went by, or if it did not
// follow paces, and so declared no hold.
func (p *placer) reveal(silence model.Span, showsFaster bool) {
	s := p.source
	listed := func(r model.Span) bool { return r.From <= silence.From && silence.To <= r.To }
	knowsBetter := s.stream.Hold == 0 || (p.Interval != 0 || showsFaster) && s.stream.Interval != 0
	if silence.Empty() || !knowsBetter || slices.ContainsFunc(s.retractedBefore, listed) {
		return
	}
	s.hidden.add(func() string {
		return fmt.Sprintf("%s from %s to %s", s.machine, formatTime(silence.From), formatTime(silence.To))
	})
	if p.OnConflict == Skip {
		s.retract(silence)
	}
}

// standsUntil returns when the hold of a reading at time t runs out.
func (s *source) standsUntil(t int64) int64 {
	if s.hold == 0 {
		return model.Forever
	}
	return s.slot(t).From + s.hold
}

// evenStep returns the step between blank rows that divide the time between two readings evenly, or
// zero. A reading was due at each of those. Other blank rows are there for the sake of another
// column, as in a table of several series joined by time.
func evenStep(from int64, blanks []row, to int64) int64 {
	if len(blanks) == 0 {
		return 0
	}
	even := (to - from) / int64(len(blanks)+1)
	for i, r := range blanks {
		if off := r.time - from - int64(i+1)*even; max(off, -off) > even/8 {
			return 0
		}
	}
	return even
}

// crowdedSlots returns the slots that have more rows than the one that they can hold. Such a slot
// stays unknown, as one of its rows would pass for all.
func (p *placer) crowdedSlots(rows []row) (slots []model.Span) {
	for _, r := range rows {
		if math.Float64bits(r.value) == crowded {
			slots = append(slots, p.source.slot(r.time))
		}
	}
	return slices.Compact(slots)
}

// merge returns the times of rows and stored readings in order, each once, and which the rows have.
func merge(rows []row, stored []int64) (times []int64, inFiles []bool) {
	times, inFiles = make([]int64, 0, len(rows)), make([]bool, 0, len(rows))
	for _, r := range rows {
		for ; len(stored) > 0 && stored[0] <= r.time; stored = stored[1:] {
			if stored[0] < r.time {
				times, inFiles = append(times, stored[0]), append(inFiles, false)
			}
		}
		times, inFiles = append(times, r.time), append(inFiles, true)
	}
	return append(times, stored...), append(inFiles, make([]bool, len(stored))...)
}

// The lists of spans below are in order, and do not overlap.

func touches(spans []model.Span, other model.Span) bool {
	i := sort.Search(len(spans), func(i int) bool { return spans[i].To > other.From })
	return i < len(spans) && spans[i].From < other.To
}

func intersect(a, b []model.Span) (both []model.Span) {
	for len(a) > 0 && len(b) > 0 {
		if common := a[0].Intersect(b[0]); !common.Empty() {
			both = append(both, common)
		}
		if a[0].To < b[0].To {
			a = a[1:]
		} else {
			b = b[1:]
		}
	}
	return both
}

func subtract(a, b []model.Span) []model.Span {
	rest := []model.Span{{To: model.Forever}}
	for _, span := range b {
		rest[len(rest)-1].To = span.From
		rest = append(rest, model.Span{From: span.To, To: model.Forever})
	}
	return intersect(a, rest)
}
