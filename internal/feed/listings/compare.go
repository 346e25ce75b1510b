package listings

import (
	"cmp"
	"maps"
	"math"
	"reflect"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// Part is what a [Loss] is of.
type Part int

// The parts of a listing.
const (
	Term Part = iota + 1
	End
	Stream
	Fields
	Correction
)

// Loss is something that an earlier listing of a machine has, and a later one lacks.
type Loss struct {
	Part Part
	// Was is the term that had it. Now is the one in its place, unless a term or a correction is lost.
	Was, Now *wire.Machine
	// IsOfKnownTime is false if it was only planned, may have expired, or corrects time in which no source lives now.
	IsOfKnownTime bool

	// Lacks has those fields of the stream Metric that a declaration can give back. IsTakenBack says that an administrator has
	// replaced its figures at some time.
	Metric      string
	Lacks       wire.Stream
	IsTakenBack bool

	// Spans are the parts of a retraction or a doubt that no longer stand.
	Correction wire.Correction
	Spans      []model.Span
}

// comparison has the later listing: a machine's terms under each of its names.
type comparison struct {
	Known
	now         [][]wire.Machine
	corrections []wire.Correction
}

// Compare returns what a machine's terms had, and that is not listed now under any of its names, has not expired, and was
// not undone by a later correction. Every recovery ends with it.
func Compare(was []wire.Machine, now [][]wire.Machine, known Known) (lost []Loss) {
	c := comparison{Known: known, now: now}
	for _, term := range slices.Concat(now...) {
		c.corrections = append(c.corrections, term.Corrections...)
	}
	if len(was) > 0 && endOf(was[len(was)-1].End) <= known.From("") { // any machine of that name is another
		return nil
	}
	for i := range was {
		lost = append(lost, c.compareTerm(&was[i])...)
		for _, made := range was[i].Corrections {
			if made.Kind == wire.Doubted { // it may reach ahead, into what became another term
				made.To = min(made.To, known.To, endOf(was[i].End), endOfTermAt(now, sinceOf(&was[i])))
			}
			if l := (Loss{Part: Correction, Was: &was[i], Correction: made}); made.To > known.From(made.Metric) && c.lacksCorrection(&l) {
				lost = append(lost, l)
			}
		}
	}
	return lost
}

func beginningOf(term *wire.Machine) int64 {
	return max(sinceOf(term), *cmp.Or(term.Start, new(int64)))
}

func (c *comparison) compareTerm(was *wire.Machine) (lost []Loss) {
	began, ended := beginningOf(was), endOf(was.End)
	if ended <= c.From("") {
		return nil
	}
	then := termsAt(c.now, sinceOf(was))
	// One that began before the horizon may have been given an end since, and have expired.
	isKnown := (began <= c.To || len(c.now) == 0) && ended > began && (len(then) > 0 || began >= c.From(""))
	differs := func(t *wire.Machine) bool {
		endedBefore := sinceOf(t) < sinceOf(was) && endOf(t.End) <= sinceOf(was)
		return endedBefore || t.Site != was.Site || !maps.Equal(t.Labels, was.Labels)
	}
	if then = slices.DeleteFunc(then, differs); len(then) == 0 {
		lost, isKnown = append(lost, Loss{Part: Term, Was: was, IsOfKnownTime: isKnown}), false
		for _, t := range slices.Concat(c.now...) { // a write token can give a term back only from a later time
			if t.Term == was.Term && TimeOf(was).Contains(sinceOf(&t)) && !differs(&t) {
				then = append(then, &t)
			}
		}
	}
	if len(then) == 0 {
		return lost
	}
	if was.End != nil && !slices.ContainsFunc(then, func(t *wire.Machine) bool { return t.End != nil }) {
		lost = append(lost, Loss{Part: End, Was: was, Now: then[0], IsOfKnownTime: isKnown})
	}
	for _, metric := range slices.Sorted(maps.Keys(was.Streams)) {
		var each []Loss
		for _, t := range then {
			each = append(each, c.compareStream(was, t, metric))
		}
		if l := slices.MinFunc(each, func(a, b Loss) int { return a.weight() - b.weight() }); l.weight() > 0 {
			l.IsOfKnownTime = l.IsOfKnownTime && isKnown
			lost = append(lost, l)
		}
	}
	return lost
}

func (c *comparison) compareStream(was, now *wire.Machine, metric string) Loss {
	had, horizon := was.Streams[metric], c.From(metric)
	s, has := now.Streams[metric]
	l := Loss{Part: Stream, Was: was, Now: now, Metric: metric, IsOfKnownTime: min(endOf(had.End, was.End), endOf(s.End, now.End)) > horizon}
	if has {
		l.Part, l.Lacks = Fields, compareStreams(had, s, horizon)
		if had.Since != nil && max(*had.Since, horizon) < now.SinceOf(s) {
			l.Lacks.Since = had.Since
		}
		l.IsTakenBack = slices.ContainsFunc(c.corrections, func(c wire.Correction) bool { return c.Of == wire.Figures && c.Metric == metric })
	}
	return l
}

// weight orders the losses of a stream, and is zero for none.
func (l *Loss) weight() int {
	switch isSurer := l.Part == Stream || l.surerBy() != ""; {
	case isSurer && l.IsOfKnownTime:
		return 2
	case isSurer || l.Lacks != wire.Stream{}:
		return 1
	}
	return 0
}

// compareStreams returns what a stream was listed with, and is no more.
func compareStreams(was, now wire.Stream, horizon int64) (lacks wire.Stream) {
	from := func(times ...*int64) int64 { return max(endOf(times...), horizon) }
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
	if least := limit(was.Min, -1); least < limit(now.Min, -1) {
		lacks.Min = new(least)
	}
	if most := limit(was.Max, +1); most > limit(now.Max, +1) {
		lacks.Max = new(most)
	}
	if limit(was.Lowest, +1) < limit(now.Lowest, +1) {
		lacks.Lowest = was.Lowest
	}
	if limit(was.Highest, -1) > limit(now.Highest, -1) {
		lacks.Highest = was.Highest
	}
	if _, more := now.Summed.With(was.Summed); more {
		lacks.Summed = was.Summed
	}
	if was.Target != nil && now.Target != nil {
		widest := scrape.Widest(now.Target.Profile, was.Target.Profile)
		if !reflect.DeepEqual(widest, now.Target.Profile) || len(was.Target.Broken) > len(now.Target.Broken) {
			lacks.Target = &wire.Target{Profile: widest, Broken: was.Target.Broken}
		}
	}
	return lacks
}

// lacksCorrection tells whether no correction says what that of a loss did, or has taken it back, and fills in the rest of the loss.
func (c *comparison) lacksCorrection(l *Loss) bool {
	made := l.Correction
	if made.Kind == wire.Voided || made.Kind == wire.Reversed || made.Kind == wire.ResetAway {
		l.IsOfKnownTime = len(c.now) > 0
		return !slices.ContainsFunc(c.corrections, func(has wire.Correction) bool { return has.Kind == made.Kind && has.ID == made.ID })
	} else if made.Kind == wire.TakenBack {
		l.IsOfKnownTime = slices.ContainsFunc(termsAt(c.now, sinceOf(l.Was)), func(t *wire.Machine) bool { return t.Streams[made.Metric].Period != 0 })
		return !slices.ContainsFunc(c.corrections, func(has wire.Correction) bool {
			return has.Of == made.Of && has.Metric == made.Metric && has.Made >= made.Made
		})
	} else if made.Kind != wire.Retracted && made.Kind != wire.Doubted {
		return false
	}
	// An archive joins retractions, and cuts them to the lives of its sources.
	settled := []model.Span{{To: c.From(made.Metric)}}
	for _, has := range c.corrections {
		if has.Metric == made.Metric && (has.Kind == made.Kind || has.Of == made.Kind && has.Made > made.Made) {
			settled = append(settled, model.Span{From: has.From, To: has.To})
		}
	}
	l.Spans = model.Subtract([]model.Span{{From: made.From, To: made.To}}, model.Union(settled, len(settled)))
	for _, term := range slices.Concat(c.now...) {
		if s, has := term.Streams[made.Metric]; has {
			life := model.Span{From: max(model.Ceil(term.SinceOf(s), int64(s.Period)), *cmp.Or(s.History, s.Start, term.Start)), To: endOf(s.End, term.End)}
			l.IsOfKnownTime = l.IsOfKnownTime || slices.ContainsFunc(l.Spans, func(lost model.Span) bool { return !lost.Intersect(life).Empty() })
		}
	}
	return len(l.Spans) > 0
}

// Known is the time of which both listings speak.
type Known struct {
	// From returns the later listing's horizon for a metric, or for "" that of all.
	From func(metric string) int64
	// To is when the earlier one was made. Terms that lay ahead then were only plans.
	To int64
}

func sinceOf(term *wire.Machine) int64 { return *cmp.Or(term.Since, new(int64)) }

func endOf(ends ...*int64) int64 { return *cmp.Or(cmp.Or(ends...), new(int64(model.Forever))) }

// termsAt returns, for each name of a machine, the last term that has begun by some time.
func termsAt(names [][]wire.Machine, when int64) (found []*wire.Machine) {
	for _, terms := range names {
		for i := range slices.Backward(terms) {
			if sinceOf(&terms[i]) <= when {
				found = append(found, &terms[i])
				break
			}
		}
	}
	return found
}

func endOfTermAt(names [][]wire.Machine, when int64) int64 {
	end := endOf()
	for _, term := range termsAt(names, when) {
		end = min(end, endOf(term.End))
	}
	return end
}

func limit[F ~float64](l *F, sign int) F { return *cmp.Or(l, new(F(math.Inf(sign)))) }
