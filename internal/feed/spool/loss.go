package spool

import (
	"cmp"
	"math"
	"reflect"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// loss is what the listing of a machine had, and has no more.
type loss struct {
	// terms are those after the last that is still listed.
	terms []client.Machine
	// amendments has an entry for each term that is listed with less than it had.
	amendments entries
	retracted  map[string][]model.Span
	// tails has the targets of metrics that were scraped before their term.
	tails map[string]client.Stream
	// overtaken says that other terms are listed in the time of lost ones.
	overtaken bool
}

func (l loss) isEmpty() bool {
	return len(l.terms)+len(l.amendments)+len(l.retracted)+len(l.tails) == 0 && !l.overtaken
}

// amendment returns that of a listed term, which may say nothing.
func (l loss) amendment(listed *client.Machine) client.Machine {
	return *cmp.Or(l.amendments[termOf{listed.Name, listed.Term}], &client.Machine{Name: listed.Name, Term: listed.Term})
}

// splitEnds returns the ends that some amendments give, and all the rest.
func (e entries) splitEnds() (ends, rest entries) {
	ends, rest = entries{}, entries{}
	for _, m := range e {
		if m.End != nil {
			ends.of(m.Name, m.Term).End = m.End
		}
		for metric, s := range m.Streams {
			if s.End != nil {
				ends.of(m.Name, m.Term).Streams[metric] = client.Stream{End: s.End}
			}
			if s.End = nil; s != (client.Stream{}) {
				rest.of(m.Name, m.Term).Streams[metric] = s
			}
		}
	}
	return ends, rest
}

// continues tells// continues tells whether some listed terms are those of a remembered machine, and not a namesake's.
func continues(listed, remembered []client.Machine) bool {
	return len(listed) > 0 && len(remembered) > 0 && *cmp.Or(listed[0].Start, new(int64)) == *cmp.Or(remembered[0].Start, new(int64))
}

// lostOf compares a machine's remembered listing with its present one.
func (d *declarer) lostOf(machine string) (l loss) {
	was, beforeSetback := d.storedListing(machine)
	listed := d.known[machine]
	if len(was) == 0 || len(listed) > 0 && !continues(listed, was) {
		return l
	}
	l.amendments, l.retracted, l.overtaken = entries{}, map[string][]model.Span{}, len(d.overtaken(was, listed)) > 0
	l.tails = d.lostTails(was, listed)
	latest, known := d.latest(machine)
	for i := range was {
		m := &was[i]
		if m.Term > latest.Term && timeOf(m).To > d.expired && (!known || timeOf(m).From > timeOf(&latest).From) {
			l.terms = append(l.terms, *m)
		}
		for metric, spans := range m.Retracted {
			undone := undoneOf(was, listed, metric)
			for _, span := range spans {
				if lost := without(model.Span{From: max(span.From, d.expired), To: span.To}, undone); len(lost) > 0 {
					l.retracted[metric] = append(l.retracted[metric], lost...)
				}
			}
		}
	}
	for k := range listed {
		now := &listed[k]
		i := slices.IndexFunc(was, func(m client.Machine) bool {
			return timeOf(&m).From <= timeOf(now).From && timeOf(now).From < timeOf(&m).To && m.Term == now.Term && fits(&m, now)
		})
		if i >= 0 && timeOf(&was[i]).To > d.expired {
			d.compareTerms(l, &was[i], now, beforeSetback || len(l.terms) > 0)
		}
	}
	// An archive that gives no receipts lists no take-backs either, and is not known to have lost anything.
	if d.state.Receipt == "" && d.state.Archive == d.answering {
		l.retracted = nil
	}
	return l
}

// compareTerms adds to a loss what a term is no longer listed with. Unless the archive has gone back, only a whole stream can be
// lost: any other difference is an administrator's doing.
func (d *declarer) compareTerms(l loss, was, now *client.Machine, wentBack bool) {
	corrected := map[string]bool{}
	for _, c := range now.Corrections {
		if takesAway(c) && !slices.Contains(was.Corrections, c) {
			corrected[c.Metric] = true
		}
	}
	if wentBack && now.End == nil && was.End != nil && (len(l.terms) > 0 || len(corrected) == 0) {
		l.amendments.of(now.Name, now.Term).End = was.End
	}
	for metric, s := range was.Streams {
		var lacks client.Stream
		switch listed, has := now.Streams[metric]; {
		case slotsOf(was, s).To <= max(d.expired, d.horizons[metric]) && !has:
		case !has && !isUncounted(metric, s): // see restateTails
			lacks = d.streamAsListed(was, s, true)
		case has && wentBack && !corrected[metric]:
			lacks = d.compareStreams(s, listed)
		case has && len(l.terms) > 0 && listed.End == nil: // or it would carry over
			lacks.End = s.End
		}
		if lacks != (client.Stream{}) {
			l.amendments.of(now.Name, now.Term).Streams[metric] = lacks
		}
	}
}

// takesAway tells whether a correction may leave a listing with less than it had.
func takesAway(c wire.Correction) bool { return c.Kind == wire.TakenBack || c.Kind == wire.ResetAway }

// compareStreams returns what a stream was listed with, and is no more.
func (d *declarer) compareStreams(was, now client.Stream) (lacks client.Stream) {
	from := func(times ...*int64) int64 { return max(*cmp.Or(times...), d.expired) }
	if origin := from(was.History, was.Start); origin < from(now.History, now.Start) {
		lacks.History = &origin
	}
	if was.Waiting != nil && from(was.Waiting) < from(now.Waiting, now.History, now.Start) {
		lacks.Waiting = new(from(was.Waiting))
	}
	if now.End == nil {
		lacks.End = was.End
	}
	if now.Hold == 0 {
		lacks.Hold = was.Hold
	}
	if interval := cmp.Or(was.Interval, was.Period); interval < now.Interval {
		lacks.Interval = interval
	}
	if least := figure(was.Min, -1); least < figure(now.Min, -1) {
		lacks.Min = new(client.Float(least))
	}
	if most := figure(was.Max, +1); most > figure(now.Max, +1) {
		lacks.Max = new(client.Float(most))
	}
	if figure(was.Lowest, +1) < figure(now.Lowest, +1) {
		lacks.Lowest = was.Lowest
	}
	if figure(was.Highest, -1) > figure(now.Highest, -1) {
		lacks.Highest = was.Highest
	}
	if _, more := now.Summed.With(was.Summed); more {
		lacks.Summed = was.Summed
	}
	if was.Target != nil && now.Target != nil {
		widest := scrape.Widest(now.Target.Profile, was.Target.Profile)
		if !reflect.DeepEqual(widest, now.Target.Profile) || len(was.Target.Broken) > len(now.Target.Broken) {
			lacks.Target = &client.Target{Profile: widest, Broken: was.Target.Broken}
		}
	}
	return lacks
}

// undoneOf returns the time of a metric that need not be retracted again: it is listed as retracted, or has been taken back since an earlier listing.
func undoneOf(was, listed []client.Machine, metric string) (spans []model.Span) {
	for i := range listed {
		for _, span := range listed[i].Retracted[metric] {
			spans = append(spans, model.Span(span))
		}
		for _, c := range listed[i].Corrections {
			knew := func(m client.Machine) bool { return slices.Contains(m.Corrections, c) }
			if c.Kind == wire.TakenBack && c.Of == wire.Retracted && c.Metric == metric && !slices.ContainsFunc(was, knew) {
				spans = append(spans, model.Span{From: c.From, To: c.To})
			}
		}
	}
	return model.Union(spans, math.MaxInt)
}

// without returns what is left of a span beside some others, which are in order and apart.
func without(span model.Span, others []model.Span) (left []model.Span) {
	for _, other := range append(slices.Clip(others), model.Span{From: model.Forever, To: model.Forever}) {
		if part := span.Intersect(model.Span{From: span.From, To: other.From}); !part.Empty() {
			left = append(left, part)
		}
		span.From = max(span.From, other.To)
	}
	return left
}
