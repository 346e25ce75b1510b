package catalog

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// Where a [wire.Substitute] is taken in, it and each other source of its machine that could give the same metric are rivals, and
// one of the two yields that metric. So whatever is declared or restored later, nothing counts twice. See journal/substitutes.md.

// substitute is such a source, in one term.
type substitute struct {
	wire.Substitute
	*Stream
}

// substituteIn returns a stream as a substitute, if it is one.
func (s *Catalog) substituteIn(in *Stream) (_ substitute, is bool) {
	named, is := wire.ParseSubstitute(s.MetricName(in.Metric))
	return substitute{named, in}, is && (in.Target == nil || in.Target.Aside)
}

// asCounted returns a substitute's stream as questions see it.
func (s *Catalog) asCounted(sub substitute) Stream {
	counted := *sub.Stream
	if sub.Target == nil {
		counted.Metric = cmp.Or(s.metricIDs[sub.For], sub.Metric)
		return counted
	}
	counted.Target = new(*sub.Target)
	counted.Target.Aside = false
	return counted
}

// rivalry is which of a substitute and another source gives the metrics that both have.
type rivalry int

const (
	noRival rivalry = iota
	rivalStays
	rivalYields
)

// against returns the rivalry with a source of the same machine, which has some name.
func (s substitute) against(name string, other *Stream) rivalry {
	switch {
	case other.Target != nil && other.Target.Aside:
	case s.Target == nil && (name == s.For || other.gives(s.For)), other.Target == nil && slices.Contains(s.Streams, name):
		return rivalYields
	case s.Target == nil, wire.IsReplacement(name):
	case other.Target == nil:
		if _, allowed := s.Target.Profile.Limits(name); allowed {
			return rivalStays
		}
	case wire.SeriesOf(name) != wire.SeriesOf(s.For):
		if isEarlier(name) && slices.Equal(s.Target.Labels, other.Target.Labels) { // a copy has the same scrapes there
			return rivalStays
		}
	case wire.AddedTo(name) != "", name == s.For && s.Target.addsTo(other.Target):
		return rivalStays // a producer stores there what the target allows of each scrape
	default:
		return rivalYields
	}
	return noRival
}

// addsTo tells whether a target has the labels of another, and more metrics.
func (t *Target) addsTo(other *Target) bool {
	return slices.Equal(t.Labels, other.Labels) && t.allowsAllOf(other) && !other.allowsAllOf(t)
}

func (t *Target) allowsAllOf(other *Target) bool {
	own := t.Profile.Compiled()
	return !slices.ContainsFunc(other.Profile.Compiled().Rules(), func(r wire.Rule) bool {
		_, allowed := own.Limits(r.Metric)
		return !slices.ContainsFunc(own.Rules(), r.AllowsAs) && (r.Metric == "" || !allowed)
	})
}

// yielding returns the target without the metrics of another source, which has some name.
func (t *Target) yielding(name string, other *Stream) *Target {
	yielded := *t
	if other.Target != nil {
		yielded.yieldsTo = append(slices.Clip(t.yieldsTo), other.Target)
	} else {
		yielded.LeftOut = slices.Sorted(slices.Values(append(slices.Clip(t.LeftOut), name)))
	}
	return &yielded
}

// takenIn returns, in order, the time in which a list has the substitute with some name count.
func takenIn(list []Correction, name string) (spans []model.Span) {
	for _, c := range list {
		if c.Kind == wire.TakenIn && c.Metric == name {
			spans = append(spans, c.Span)
		}
	}
	return model.Union(spans, math.MaxInt)
}

// isAtTakeIn tells whether a source, or a part of one, begins within or just after time that is taken in, so that it cannot see what was held.
func (s *Catalog) isAtTakeIn(source *Source) bool {
	return slices.ContainsFunc(s.Uncounted().Corrections(source.Machine.Name), func(c Correction) bool {
		return c.Kind == wire.TakenIn && c.From <= source.Start && source.Start <= c.To
	})
}

// countSubstitutes adds the substitutes that are taken in to the parts of a machine. The substitutes of streams come last, and so have the last word.
func (s *Catalog) countSubstitutes(machine string, voids []Correction, byMetric map[uint32][]part) {
	list := s.Corrections(machine)
	var names []string
	for _, c := range slices.Backward(list) {
		if c.Kind == wire.TakenIn && !slices.Contains(names, c.Metric) {
			names = append(names, c.Metric)
		}
	}
	var ofStreams []part
	for _, name := range names {
		for _, m := range s.Terms(machine) {
			source, has := m.Source(s.metricIDs[name])
			if !has {
				continue
			}
			if sub, is := s.substituteIn(source.Stream); is {
				for _, span := range s.piecesOf(sub, machine, takenIn(list, name), voids, byMetric) {
					s.countPiece(sub, part{*sub.Stream, m, source.ID}, span, byMetric)
				}
				if sub.Target == nil {
					ofStreams = append(ofStreams, part{*sub.Stream, m, source.ID})
				}
			}
		}
	}
	withoutTails := maps.Clone(byMetric)
	for _, whole := range ofStreams {
		s.addTailsOf(whole, s.breaksOf(whole, takenIn(list, s.MetricName(whole.Metric)), withoutTails), voids, byMetric)
	}
}

// breaksOf returns the time after each span in which a stream's substitute is taken in, up to the next source of its metric.
// A break lasts at least a hold, and no longer if no source follows, as the stream was then dropped.
func (s *Catalog) breaksOf(whole part, taken []model.Span, byMetric map[uint32][]part) (breaks []model.Span) {
	sub, _ := s.substituteIn(&whole.Stream)
	givers := s.partsLike(sub, byMetric)
	slices.SortFunc(givers, func(a, b *part) int { return cmp.Compare(a.Start, b.Start) })
	for _, span := range taken {
		end := span.To + sub.Reach()
		if next := slices.IndexFunc(givers, func(p *part) bool { return p.End > max(p.Start, span.To) }); next >= 0 {
			end = max(end, model.Floor(givers[next].Start, sub.Period))
		}
		breaks = append(breaks, model.Span{From: span.To, To: end})
	}
	return breaks
}

// partsLike returns the parts that give the metric of a stream's substitute.
func (s *Catalog) partsLike(sub substitute, byMetric map[uint32][]part) (like []*part) {
	for metric, parts := range byMetric {
		for i := range parts {
			if sub.against(s.MetricName(metric), &parts[i].Stream) == rivalYields {
				like = append(like, &parts[i])
			}
		}
	}
	return like
}

// addTailsOf has the metric of a stream's substitute unknown in the substitute's breaks, wherever nothing gives it.
// A stream that had yet to get a term has no holes of its own to show there.
func (s *Catalog) addTailsOf(whole part, breaks []model.Span, voids []Correction, byMetric map[uint32][]part) {
	sub, _ := s.substituteIn(new(whole.Stream))
	whole.Stream = s.asCounted(sub)
	if whole.Metric == sub.Metric {
		return
	}
	var held, given []model.Span
	for _, span := range breaks {
		held = append(held, unvoided(span.Intersect(sub.life()), voids, sub.For, sub.Period)...)
	}
	for _, p := range s.partsLike(sub, byMetric) {
		given = append(given, model.Span{From: model.Floor(p.Start, sub.Period), To: model.Ceil(min(p.HeldTo(), model.MaxTime), sub.Period)})
	}
	for _, span := range model.Subtract(model.Union(held, math.MaxInt), model.Union(given, math.MaxInt)) {
		if !span.Empty() {
			tail := whole.around(span)[1][0]
			tail.makeTail()
			byMetric[tail.Metric] = append(byMetric[tail.Metric], tail)
		}
	}
}

// piecesOf cuts the time in which a substitute counts, so that each rival has all of a piece or none of it, in whole slots.
// What is said against the time of the source for which it stands holds for the substitute too.
func (s *Catalog) piecesOf(sub substitute, machine string, taken []model.Span, voids []Correction, byMetric map[uint32][]part) (pieces []model.Span) {
	retracted := lostVoidsOf(s.Corrections(machine), sub.For)
	for _, original := range timesOf(s.Terms(machine), s.metricIDs[sub.For]) {
		retracted = append(retracted, original.retracted()...)
	}
	for _, span := range model.Subtract(taken, model.Union(retracted, math.MaxInt)) {
		span = span.Intersect(sub.life())
		if span.Empty() {
			continue
		}
		grid, edges := sub.Period, []int64{span.From, span.To}
		for metric, parts := range byMetric {
			for i := range parts {
				if p := &parts[i]; !p.life().Intersect(span).Empty() && sub.against(s.MetricName(metric), &p.Stream) != noRival {
					grid, edges = model.CommonMultiple(grid, p.Period), append(edges, max(p.Start, span.From), min(p.End, span.To))
				}
			}
		}
		slices.Sort(edges)
		for i := range edges[1:] {
			if piece := (model.Span{From: model.Ceil(edges[i], grid), To: model.Floor(edges[i+1], grid)}); !piece.Empty() {
				for _, left := range unvoided(piece, voids, sub.For, grid) {
					pieces = append(pieces, unvoided(left, voids, s.MetricName(sub.Metric), grid)...)
				}
			}
		}
	}
	return pieces
}

// countPiece has one piece of a substitute count, and settles each rivalry in it.
func (s *Catalog) countPiece(sub substitute, whole part, span model.Span, byMetric map[uint32][]part) {
	stored := whole.Metric
	whole.Stream = s.asCounted(sub)
	if sub.Target == nil && whole.Metric == stored {
		return
	}
	piece := whole.around(span)[1][0]
	metrics := slices.Sorted(maps.Keys(byMetric))
	for _, metric := range metrics {
		for _, p := range byMetric[metric] {
			if name := s.MetricName(metric); !p.life().Intersect(span).Empty() && sub.against(name, &p.Stream) == rivalStays {
				piece.Target = piece.Target.yielding(name, &p.Stream)
			}
		}
	}
	for _, metric := range metrics {
		var parts []part
		for _, p := range byMetric[metric] {
			rivalry := sub.against(s.MetricName(metric), &p.Stream)
			switch {
			case p.life().Intersect(span).Empty():
				if rivalry != noRival && p.End <= span.From && span.From < p.HeldTo() {
					p.Resumes = span.From
				}
				parts = append(parts, p)
			case metric == stored || rivalry == rivalYields:
				cut := p.around(span)
				parts = slices.Concat(parts, cut[0], cut[2])
				if rivalry == rivalYields && p.Target != nil && !piece.covers(p.Target) {
					cut[1][0].Target = p.Target.yielding(sub.For, &piece.Stream)
					parts = append(parts, cut[1]...)
				}
				if rivalry == rivalYields && p.End <= span.To && p.End < p.HeldTo() {
					parts = append(parts, p.heldAsTail())
				}
			default:
				parts = append(parts, p)
			}
		}
		byMetric[metric] = parts
	}
	byMetric[piece.Metric] = withPiece(byMetric[piece.Metric], piece)
}

// withPiece adds a piece to the parts of its metric. It joins one that it only continues, since no reading is held over a cut.
func withPiece(parts []part, piece part) []part {
	at := slices.IndexFunc(parts, func(p part) bool {
		return p.storedAs == piece.storedAs && p.End == piece.Start && p.Target.equals(piece.Target)
	})
	if at < 0 {
		return append(parts, piece)
	}
	before := &parts[at]
	before.End, before.Resumes, before.Ended, before.Vouched = piece.End, piece.Resumes, piece.Ended, piece.Vouched
	return parts
}

// heldAsTail returns a tail for the time after a part's end into which its holes reach. That stays unknown when they yield.
func (p *part) heldAsTail() part {
	tail := *p
	tail.Start, tail.End, tail.Resumes, tail.Age, tail.Ended = p.End, p.HeldTo(), p.HeldTo(), p.End-p.Origin(), true
	tail.makeTail()
	return tail
}

// covers tells whether the stream is a target that allows all the metrics of another.
func (s *Stream) covers(other *Target) bool { return s.Target != nil && s.Target.allowsAllOf(other) }

// around cuts a part into what lies before a span, within it, and after it. No reading is held over a cut.
func (p *part) around(span model.Span) (cut [3][]part) {
	for i, side := range [...]model.Span{{To: span.From}, span, {From: span.To, To: model.Forever}} {
		side = side.Intersect(p.life())
		if side.Empty() {
			continue
		}
		cut[i] = p.within([]model.Span{side})
		own := &cut[i][0]
		own.isPart, own.Carried = true, own.Carried || side.From > p.Start
		if i < 2 {
			own.Resumes = side.To
		}
	}
	return cut
}

// addTakeIns adds the entry's corrections that take substitutes in.
func (e *entry) addTakeIns() error {
	for _, in := range e.in.Corrections {
		c := correctionFrom(in)
		if c.Kind != wire.TakenIn || covers(takenIn(e.corrections(), c.Metric), c.Span) {
			continue
		}
		if !e.backdate {
			return backdatedf("machine %q: to take readings in changes answers already given; run lacuna machines admit", e.in.Name)
		}
		if err := e.base.cluster.Require(placement.DatedFeatures, "taking readings in"); err != nil {
			return err
		}
		if named, _ := wire.ParseSubstitute(c.Metric); !wire.IsTarget(named.For) {
			e.metricID(named.For) // under which the replacement counts
		}
		if c.Made == 0 {
			c.Made = e.date()
		}
		e.correct(c)
	}
	return nil
}

// Stored is what the archive has of one metric of a machine, in some time.
type Stored struct {
	// Retracted time may have readings, and is not among the Holes.
	Holes, Retracted []model.Span
	Times            []int64
}

// PlanTakeIn returns the entries that take in the substitutes of a term, from a time on. Each counts from a reading up to its
// next hole, wherever the rivals that yield have holes, or a pause that is cut. So no stored reading ceases to count.
func (s *Catalog) PlanTakeIn(m *Machine, from int64, read func(metric string, in model.Span) (Stored, error)) (entries []wire.Correction, _ error) {
	for i := range m.Streams {
		sub, is := s.substituteIn(&m.Streams[i])
		if !is {
			continue
		}
		name, allowed := s.MetricName(sub.Metric), model.Span{From: max(from, s.HorizonOf(sub.Metric)), To: model.MaxTime}
		spans, err := s.freeTimeOf(sub, m.Name, sub.life().Intersect(allowed), read)
		if err != nil {
			return nil, err
		}
		for _, span := range spans {
			if !covers(takenIn(s.Corrections(m.Name), name), span) {
				entries = append(entries, wire.Correction{Kind: wire.TakenIn, Machine: m.Name, Metric: name, From: span.From, To: span.To})
			}
		}
	}
	return entries, nil
}

// freeTimeOf returns the stretches of a span in which a substitute can count.
func (s *Catalog) freeTimeOf(sub substitute, machine string, span model.Span, read func(string, model.Span) (Stored, error)) (free []model.Span, _ error) {
	if span.Empty() {
		return nil, nil
	}
	own, err := read(s.MetricName(sub.Metric), span)
	if err != nil || len(own.Times) == 0 {
		return nil, err
	}
	span = model.Span{From: model.Floor(slices.Min(own.Times), sub.Period), To: slices.Max(own.Times) + sub.Period + sub.Reach()}.Intersect(span)
	taken := takenIn(s.Corrections(machine), s.MetricName(sub.Metric))
	barred := slices.Concat(own.Holes, own.Retracted, s.copiedTimeOf(sub, machine))
	for _, m := range s.Terms(machine) {
		for i := range m.Streams {
			rival, name := &m.Streams[i], s.MetricName(m.Streams[i].Metric)
			shared := rival.life().Intersect(span)
			if shared.Empty() || sub.against(name, rival) != rivalYields {
				continue
			}
			theirs, err := read(name, shared)
			if err != nil {
				return nil, err
			}
			open := slices.Concat(theirs.Holes, cutOffBy(taken, rival, theirs))
			barred = append(barred, model.Subtract([]model.Span{shared}, model.Union(open, math.MaxInt))...)
		}
	}
	slices.Sort(own.Times)
	for _, stretch := range model.Subtract([]model.Span{span}, model.Union(barred, math.MaxInt)) {
		first, _ := slices.BinarySearch(own.Times, model.Ceil(stretch.From, sub.Period))
		if first == len(own.Times) {
			break
		}
		stretch = model.Span{From: model.Floor(own.Times[first], sub.Period), To: model.Floor(stretch.To, sub.Period)}
		if !stretch.Empty() {
			free = append(free, stretch)
		}
	}
	return free, nil
}

// cutOffBy returns the spans that are taken in and end in a pause of a rival, each up to the slot of the rival's next reading.
// No reading is held over a cut, so the rival cannot answer for the rest of that pause.
func cutOffBy(taken []model.Span, rival *Stream, theirs Stored) (spans []model.Span) {
	times := slices.Sorted(slices.Values(theirs.Times))
	for _, span := range taken {
		next, _ := slices.BinarySearch(times, span.To)
		if next == len(times) {
			break
		}
		if slot := model.Floor(times[next], rival.Period); span.To < slot && slot <= span.To+rival.Reach() {
			spans = append(spans, model.Span{From: span.From, To: slot})
		}
	}
	return model.Subtract(model.Union(spans, math.MaxInt), model.Union(theirs.Retracted, math.MaxInt))
}

// copiedTimeOf returns the time in which a machine's history under another name has what a substitute would give.
func (s *Catalog) copiedTimeOf(sub substitute, machine string) (copied []model.Span) {
	counted := s.asCounted(sub)
	own := share{Stream: &counted, metric: sub.For}
	for _, name := range s.correctedIndex().histories[machine] {
		for _, other := range s.Draft(0).sharesOf(s.Terms(name), s.Corrections(name)) {
			if own.isLike(&other) {
				copied = append(copied, other.span)
			}
		}
	}
	return copied
}
