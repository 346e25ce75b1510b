package query

import (
	"cmp"
	"fmt"
	"math"
	"reflect"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// twinSource is a source as a plain list of readings and a plain list of holes.
type twinSource struct {
	catalog.Source
	readings []facttest.Reading
	holes    []model.Hole
	limits   model.Limits
	broken   bool
	instants map[int64]model.Bucket // by slot, for level questions
	// heldInto tells that an earlier term may have a reading that stands at the start, by its own hold or this one.
	heldInto bool
	periods  map[model.Hole]int64 // if it joins terms
}

// twin answers the slow way: one source and one bucket at a time, straight from the saved facts.
// The arithmetic of a cell, which it shares with the service, has tests of its own.
type twin struct {
	version uint64
	sources []*twinSource // by name
}

func (c *testCluster) twin() *twin {
	snapshot := c.latest().Counted()
	tw := &twin{version: snapshot.Version}
	for _, m := range snapshot.SelectMachines(nil) {
		s := new(twinSource)
		s.Source, _ = m.Source(c.source(m.Name).Metric)
		facts := c.facts[s.StoredAs()]
		s.readings = facttest.Readings(facts, model.Always)
		values := facttest.ValuesOf(s.readings, model.Always)
		if s.IsPart() {
			s.cutToLife(facts)
		} else {
			s.holes, _ = facttest.Holes(facts, s.Period, model.Span{To: s.End})
		}
		s.holes = slices.DeleteFunc(s.holes, func(h model.Hole) bool { return h.To <= s.Start })
		if len(s.holes) > 0 && s.holes[0].From < s.Start { // a gap from before the seam is a tail too
			s.holes[0] = model.Hole{Epoch: s.Start, From: s.Start, To: s.holes[0].To}
		}
		s.retract()
		s.limits = model.Limits{Min: s.Min, Max: s.Max}
		if len(values) > 0 {
			s.limits, s.broken = s.limits.Effective(slices.Min(values), slices.Max(values))
		}
		for _, before := range tw.sources {
			w := model.Span{From: max(s.Start-max(before.Reach(), s.Reach()), before.Start), To: before.End}
			if before.Machine.Name == m.Name && !w.Empty() {
				s.heldInto = s.heldInto || before.Hold == 0 || len(before.within(w)) > 0 || before.report(w).Missing > 0
			}
		}
		tw.sources = append(tw.sources, s)
	}
	return tw
}

func (tw *twin) matching(match string) []*twinSource {
	matchers, _ := catalog.ParseMatchers(match)
	return slices.DeleteFunc(slices.Clone(tw.sources), func(s *twinSource) bool { return !matchers.Match(s.Machine) })
}

func (s *twinSource) within(w model.Span) []facttest.Reading {
	at := func(t int64) int {
		i, _ := slices.BinarySearchFunc(s.readings, t, func(r facttest.Reading, t int64) int { return cmp.Compare(r.Time, t) })
		return i
	}
	return s.readings[at(w.From):at(w.To)]
}

func (s *twinSource) report(w model.Span) wire.Report {
	r := wire.Report{Machine: s.Machine.Name, LimitsBroken: s.broken}
	if s.Machine.Term() > 1 {
		r.Term = s.Machine.Term()
	}
	r.Stored = int64(len(s.within(w)))
	for _, h := range s.holes {
		if h.To <= w.From || h.From >= w.To {
			continue
		}
		c := h.Counts(s.Period, w)
		addCounts(&r.Counts, wire.Counts{Missing: c.Missing(), AtLeast: c.AtLeast, InGaps: c.InGaps, InTail: c.InTail})
		last := len(r.Tails) - 1
		if h.Epoch == model.NoEpoch && last >= 0 && r.Tails[last].Retracted() && r.Tails[last].To == h.From {
			r.Tails[last].To = h.To
		} else if h.IsTail() {
			r.Tails = append(r.Tails, wire.Tail{Epoch: h.Epoch, Seq: h.Before, From: h.From, To: h.To % model.Forever})
		} else {
			r.Gaps = append(r.Gaps, wire.Gap{Epoch: h.Epoch, First: h.Before + 1, Last: h.Before + h.Count, From: h.From, To: h.To})
		}
	}
	c := s.correction(w)
	addCounts(&r.Counts, wire.Counts{Missing: c.Missing(), AtLeast: c.AtLeast, InGaps: c.InGaps, InTail: c.InTail})
	r.GapCount, r.TailCount = int64(len(r.Gaps)), int64(len(r.Tails))
	return r
}

func addCounts(sum *wire.Counts, c wire.Counts) {
	*sum = wire.Counts{
		Stored: sum.Stored + c.Stored, Missing: sum.Missing + c.Missing, AtLeast: sum.AtLeast + c.AtLeast,
		InGaps: sum.InGaps + c.InGaps, InTail: sum.InTail + c.InTail,
	}
}

func (s *twinSource) bucket(w model.Span, over model.Over, readings []facttest.Reading) *model.Bucket {
	b := &model.Bucket{Stored: int64(len(readings))}
	b.Value = facttest.BucketValue(over, facttest.ValuesOf(readings, w))
	for _, h := range s.holes {
		if h.To > w.From && h.From < w.To {
			b.AddCounts(h.Counts(cmp.Or(s.periods[h], s.Period), w))
			b.OpenEnd = len(readings) == 0 || h.From > readings[len(readings)-1].Time
		}
	}
	return b
}

func (tw *twin) answer(r Request) *wire.Answer {
	var reduction model.Reduction
	reduction.Over, _ = model.ParseOver(r.Over)
	reduction.Across, _ = model.ParseAcross(r.Across)
	a := &wire.Answer{
		Metric: r.Metric, From: r.From, To: r.To, Step: cmp.Or(r.Step, wire.Duration(r.To-r.From)),
		Over: reduction.Over.String(), Across: reduction.Across.String(), Inventory: tw.version,
	}
	then, _ := model.ParseThen(r.Then)
	if r.Over == "" {
		a.Then, a.Over = then.String(), ""
	}
	var windows []model.Span
	for from := r.From; from < r.To && from+int64(r.Window) <= r.To; from += int64(a.Step) {
		windows = append(windows, model.Span{From: from, To: min(r.To, from+int64(cmp.Or(r.Window, a.Step)))})
	}
	sources := tw.matching(r.Match)
	var holes int64
	for i, s := range sources {
		if r.Over == "" {
			s = s.inLevels()
			sources[i] = s
		}
		whole := model.Span{From: r.From, To: windows[len(windows)-1].To}
		report := s.report(whole)
		if r.Over == "" {
			report = s.levelReport(whole)
		}
		addCounts(&a.Counts, report.Counts)
		holes += report.GapCount + report.TailCount
		if r.Detail != wire.DetailSummary && (report.Missing > 0 || s.broken) {
			a.Sources = append(a.Sources, report)
		}
	}
	a.SourceCount, a.Complete = int64(len(sources)), a.Missing == 0
	a.HolesListed = r.Detail == wire.DetailHoles || r.Detail != wire.DetailSummary && holes <= 10_000
	for i := range a.Sources {
		if !a.HolesListed {
			a.Sources[i].Gaps, a.Sources[i].Tails = nil, nil
		}
	}
	labels := func(s *twinSource) (values []string) {
		for _, name := range r.By {
			values = append(values, s.Machine.Label(name))
		}
		return values
	}
	slices.SortStableFunc(sources, func(a, b *twinSource) int { return slices.Compare(labels(a), labels(b)) })
	for len(sources) > 0 {
		n := 1
		for n < len(sources) && slices.Equal(labels(sources[0]), labels(sources[n])) {
			n++
		}
		var series wire.Series
		if r.Over == "" {
			series = twinLevels(sources[:n], windows, model.LevelReduction{Across: reduction.Across, Then: then})
		} else {
			series = twinSeries(sources[:n], windows, reduction)
		}
		for i, value := range labels(sources[0]) {
			series.Labels[r.By[i]] = value
		}
		a.Series, sources = append(a.Series, series), sources[n:]
	}
	return a
}

// joinTerms returns a machine's terms as one source, for a bucket.
func joinTerms(terms []*twinSource, w model.Span) *twinSource {
	if len(terms) == 1 {
		return terms[0]
	}
	one := &twinSource{Source: catalog.Source{Stream: new(catalog.Stream)}, periods: map[model.Hole]int64{}}
	one.limits = model.Limits{Min: math.Inf(1), Max: math.Inf(-1)}
	for _, s := range terms {
		one.readings, one.holes = append(one.readings, s.standing(w)...), append(one.holes, s.holes...)
		for _, h := range s.holes {
			one.periods[h] = s.Period
		}
		if max(s.Start, w.From) < min(s.End, w.To) {
			one.limits = model.Limits{Min: min(one.limits.Min, s.limits.Min), Max: max(one.limits.Max, s.limits.Max)}
		}
	}
	return one
}

func twinSeries(sources []*twinSource, windows []model.Span, r model.Reduction) wire.Series {
	s := wire.Series{Labels: map[string]string{}}
	for _, w := range windows {
		var cell model.Cell
		for i, n := 0, 0; i < len(sources); i += n {
			for n = 1; i+n < len(sources) && sources[i+n].Machine.Name == sources[i].Machine.Name; {
				n++
			}
			one := joinTerms(sources[i:i+n], w)
			b := one.bucket(w, r.Over, one.standing(w))
			for _, term := range sources[i : i+n] {
				b.AddCounts(term.correction(w))
				b.Uncounted += term.correctionBy(0, w).Missing() - term.correction(w).Missing()
				b.Retracted += int64(len(term.within(w)) - len(term.standing(w)))
			}
			r.Add(&cell, b, one.limits)
		}
		f := r.Figures(&cell)
		s.Observed, s.Lower, s.Upper = append(s.Observed, f.Observed), append(s.Lower, f.Lower), append(s.Upper, f.Upper)
		s.Stored, s.Missing, s.InTail = append(s.Stored, cell.Stored), append(s.Missing, cell.Missing), append(s.InTail, cell.InTail)
	}
	return s
}

func sameReport(a, b wire.Report) bool {
	lists := slices.Equal(a.Gaps, b.Gaps) && slices.Equal(a.Tails, b.Tails)
	a.Gaps, a.Tails, b.Gaps, b.Tails = nil, nil, nil, nil
	return lists && reflect.DeepEqual(a, b)
}

// difference describes the first way in which two answers differ. Figures must have the same bits.
func difference(got, want *wire.Answer) string {
	head := func(a wire.Answer) string {
		series, reports := len(a.Series), len(a.Sources)
		a.Series, a.Sources, a.Corrections = nil, nil, nil
		return fmt.Sprintf("%+v with %d series and %d reports", a, series, reports)
	}
	if head(*got) != head(*want) {
		return fmt.Sprintf("got\n%s, want\n%s", head(*got), head(*want))
	}
	near := func(a, b float64) bool { return math.Abs(a-b) <= 1e-9 }
	for i, w := range want.Series {
		g := got.Series[i]
		if !reflect.DeepEqual([]any{g.Labels, g.Stored, g.Missing, g.InTail}, []any{w.Labels, w.Stored, w.Missing, w.InTail}) ||
			!slices.EqualFunc(slices.Concat(g.Observed, g.Lower, g.Upper), slices.Concat(w.Observed, w.Lower, w.Upper), sameBits) ||
			!slices.EqualFunc(g.Coverage, w.Coverage, near) {
			return fmt.Sprintf("series %d is\n%.2000s, want\n%.2000s", i, fmt.Sprint(g), fmt.Sprint(w))
		}
	}
	for i, w := range want.Sources {
		if !sameReport(got.Sources[i], w) {
			return fmt.Sprintf("report %d is\n%+v, want\n%+v", i, got.Sources[i], w)
		}
	}
	return ""
}

func sameBits(a, b float64) bool {
	return math.Float64bits(a) == math.Float64bits(b) || math.IsNaN(a) && math.IsNaN(b)
}
