package spool

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/listings"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// loss is what the listing of a machine had, and has no more.
type loss struct {
	// terms are those after the last that is still listed.
	terms []client.Machine
	// amendments has an entry for each term that is listed with less than it had.
	amendments entries
	retracted  map[string][]model.Span
	// voids has a correction of the kind [wire.LostVoid] for each stretch that the archive is to be told of.
	voids []wire.Correction
	// tails has the targets of metrics that were scraped before their term.
	tails map[string]client.Stream
	// overtaken says that other terms are listed in the time of lost ones.
	overtaken bool
}

func (l loss) isEmpty() bool {
	return len(l.terms)+len(l.amendments)+len(l.retracted)+len(l.voids)+len(l.tails) == 0 && !l.overtaken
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

// continues tells whether some listed terms have the start of a remembered machine. At another site, only that tells it from a namesake.
func continues(listed, remembered []client.Machine) bool {
	return len(listed) > 0 && len(remembered) > 0 && *cmp.Or(listed[0].Start, new(int64)) == *cmp.Or(remembered[0].Start, new(int64))
}

// lostOf compares a machine's remembered listing with its present one.
func (d *declarer) lostOf(machine string) (l loss) {
	was, beforeSetback := d.storedListing(machine)
	listed := d.known[machine]
	if len(was) == 0 {
		return l
	}
	l.amendments, l.retracted, l.overtaken = entries{}, map[string][]model.Span{}, len(d.overtaken(was, listed)) > 0
	l.tails = d.lostTails(was, listed)
	latest, known := d.latest(machine)
	isAnew := isDeclaredOtherwise(listed, was)
	for i := 0; i < len(was) && !isAnew; i++ { // also one that changed nothing, since the readings name its number
		if m := &was[i]; m.Term > latest.Term && timeOf(m).To > d.expired && (!known || timeOf(m).From > timeOf(&latest).From) {
			l.terms = append(l.terms, *m)
		}
	}
	all := listings.Known{From: func(string) int64 { return d.expired }, To: model.Forever}
	for _, lost := range listings.Compare(withRetractions(was), [][]client.Machine{withRetractions(listed)}, all) {
		switch c := lost.Correction; {
		case c.Kind == wire.Retracted:
			l.retracted[c.Metric] = append(l.retracted[c.Metric], lost.Spans...)
		case c.Kind == wire.Voided:
			d.doubtVoided(&l, c, was, listed)
		case isAnew:
		case lost.Now != nil && lost.Now.Term == lost.Was.Term && beginsIn(lost.Now, lost.Was) && fits(lost.Was, lost.Now):
			d.addAmendment(l, &lost, beforeSetback || len(l.terms) > 0)
		}
	}
	for _, c := range correctionsOf(was) {
		if c.Kind != wire.LostVoid || slices.ContainsFunc(correctionsOf(listed), func(has wire.Correction) bool { return has == c }) {
			continue
		}
		for _, span := range wire.StillLost(c, correctionsOf(was)) {
			c.From, c.To = span.From, span.To
			d.doubtVoided(&l, c, was, listed)
		}
	}
	// An archive that gives no receipts lists no take-backs either, and is not known to have lost anything.
	if d.state.Receipt == "" && d.state.Archive == d.answering {
		l.retracted, l.voids = nil, nil
	}
	return l
}

// doubtVoided adds the time of a lost void to a loss. The void itself is not declared again: it may have been
// reversed since it was listed, and would then hide true readings.
func (d *declarer) doubtVoided(l *loss, void wire.Correction, was, listed []client.Machine) {
	reversed := map[string]bool{}
	for _, c := range slices.Concat(correctionsOf(was), correctionsOf(listed)) {
		reversed[c.ID] = reversed[c.ID] || c.Kind == wire.Reversed
	}
	for i := 0; i < len(was) && !reversed[void.ID]; i++ {
		for metric, s := range was[i].Streams {
			if cmp.Or(void.Metric, metric) != metric || wire.IsReplacement(metric) || wire.IsSubstitute(metric) {
				continue
			}
			settled := undoneOf(was, listed, metric)
			for _, c := range correctionsOf(listed) {
				if (c.Kind == wire.Voided || c.Kind == wire.LostVoid && c.ID == void.ID) && cmp.Or(c.Metric, metric) == metric && !reversed[c.ID] {
					settled = append(settled, model.Span{From: c.From, To: c.To})
				}
			}
			voided := model.Span{From: max(void.From, d.expired), To: min(void.To, d.now)}.Intersect(slotsOf(&was[i], s))
			for _, span := range without(voided, model.Union(settled, math.MaxInt)) {
				if d.isDated() {
					l.voids = append(l.voids, wire.Correction{ID: void.ID, Kind: wire.LostVoid, Metric: metric, From: span.From, To: span.To, Reason: void.Reason})
				} else {
					l.retracted[metric] = append(l.retracted[metric], span)
				}
				d.warnRetracted.Do(func() {
					d.cfg.Log.Error("the archive has lost a void, whose time is unknown until you repeat it with lacuna machines void, "+
						"or end it with lacuna corrections reverse "+void.ID,
						"machine", was[i].Name, "from", time.UnixMilli(void.From).UTC(), "reason", void.Reason)
				})
			}
		}
	}
}

// tellLostVoids tells the archive of those of some losses, as far as it has their machines.
func (d *declarer) tellLostVoids(ctx context.Context, losses map[string]loss) error {
	var machines []client.Machine
	for _, machine := range slices.Sorted(maps.Keys(losses)) {
		if voids := losses[machine].voids; len(voids) > 0 && len(d.known[machine]) > 0 {
			machines = append(machines, client.Machine{Name: machine, Corrections: voids})
		}
	}
	if len(machines) == 0 {
		return nil
	}
	if err := d.tell(ctx, d.archive, client.Declaration{Machines: machines}); err != nil {
		return err
	}
	return d.list(ctx)
}

func correctionsOf(terms []client.Machine) (all []wire.Correction) {
	for i := range terms {
		all = append(all, terms[i].Corrections...)
	}
	return all
}

// withRetractions returns a listing with a correction for each retracted span, as a stored one has none. They have outlasted its take-backs.
func withRetractions(terms []client.Machine) []client.Machine {
	terms, made := slices.Clone(terms), int64(0)
	for i := range terms {
		for _, c := range terms[i].Corrections {
			made = max(made, c.Made)
		}
	}
	for i := range terms {
		terms[i].Corrections = slices.Clip(terms[i].Corrections)
		for metric, spans := range terms[i].Retracted {
			for _, s := range spans {
				terms[i].Corrections = append(terms[i].Corrections, wire.Correction{Kind: wire.Retracted, Metric: metric, From: s.From, To: s.To, Made: made})
			}
		}
	}
	return terms
}

// addAmendment adds to a loss what a term is no longer listed with. Unless the archive has gone back, only a whole stream can be
// lost: any other difference is an administrator's doing.
func (d *declarer) addAmendment(l loss, lost *listings.Loss, wentBack bool) {
	was, now, metric := lost.Was, lost.Now, lost.Metric
	corrected := slices.ContainsFunc(now.Corrections, func(c wire.Correction) bool {
		return takesAway(c) && cmp.Or(metric, c.Metric) == c.Metric && !slices.Contains(was.Corrections, c)
	})
	var lacks client.Stream
	switch s := was.Streams[metric]; {
	case lost.Part == listings.End:
		if wentBack && (len(l.terms) > 0 || !corrected) {
			l.amendments.of(now.Name, now.Term).End = was.End
		}
	case lost.Part == listings.Stream:
		if slotsOf(was, s).To > max(d.expired, d.horizons[metric]) && !isUncounted(metric, s) { // see restateTails
			lacks = d.streamAsListed(was, s, true)
		}
	case wentBack && !corrected:
		lacks = lost.Lacks
	case len(l.terms) > 0: // or it would carry over
		lacks.End = lost.Lacks.End
	}
	if lacks != (client.Stream{}) {
		l.amendments.of(now.Name, now.Term).Streams[metric] = lacks
	}
}

// takesAway tells whether a correction may leave a listing with less than it had.
func takesAway(c wire.Correction) bool { return c.Kind == wire.TakenBack || c.Kind == wire.ResetAway }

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
