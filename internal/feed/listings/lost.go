// Package listings compares what a feeder has seen of a machine, or what was once declared of it, with what an archive lists now.
package listings

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// Known is the time of which both listings speak.
type Known struct {
	// From returns the later listing's horizon for a metric, or for "" that of all.
	From func(metric string) int64
	// To is when the earlier one was made. Terms that lay ahead then were only plans.
	To int64
}

// Lost describes what a machine's terms had, and that is not listed now under any of its names, has not expired, and was
// not undone by a later correction.
func Lost(was []wire.Machine, now [][]wire.Machine, known Known) (lost []string) {
	var corrections []wire.Correction
	for _, term := range slices.Concat(now...) {
		corrections = append(corrections, term.Corrections...)
	}
	for i := range was {
		lost = append(lost, lostOfTerm(&was[i], now, corrections, known)...)
		for _, c := range was[i].Corrections {
			if c.Kind == wire.Doubted { // it may reach ahead, into what became another term
				c.To = min(c.To, known.To, endOf(was[i].End), endOfTermAt(now, sinceOf(&was[i])))
			}
			if c.To > known.From(c.Metric) && len(now) > 0 && !stands(c, corrections, now, known) {
				lost = append(lost, fmt.Sprintf("the %s of %s from %s", cmp.Or(kindNames[c.Kind], string(c.Kind)), was[i].Name, spell(c.From)))
			}
		}
	}
	return slices.Compact(lost)
}

var kindNames = map[wire.CorrectionKind]string{wire.Retracted: "retraction", wire.Doubted: "doubt"}

func spell(t int64) string { return time.UnixMilli(t).UTC().Format(time.RFC3339) }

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

func lostOfTerm(term *wire.Machine, now [][]wire.Machine, corrections []wire.Correction, known Known) (lost []string) {
	began := max(sinceOf(term), *cmp.Or(term.Start, new(int64)))
	if began > known.To && len(now) > 0 || endOf(term.End) <= max(began, known.From("")) {
		return nil
	}
	then := termsAt(now, sinceOf(term))
	if len(then) == 0 && began < known.From("") { // it may have been given an end since, and have expired
		return nil
	}
	then = slices.DeleteFunc(then, func(t *wire.Machine) bool {
		endedBefore := sinceOf(t) < sinceOf(term) && endOf(t.End) <= sinceOf(term)
		return endedBefore || t.Site != term.Site || !maps.Equal(t.Labels, term.Labels)
	})
	if len(now) == 0 {
		return []string{"the machine " + term.Name}
	} else if len(then) == 0 {
		return []string{fmt.Sprintf("the term of %s from %s", term.Name, spell(began))}
	}
	for _, metric := range slices.Sorted(maps.Keys(term.Streams)) {
		s := term.Streams[metric]
		takenBack := slices.ContainsFunc(corrections, func(c wire.Correction) bool { return c.Of == wire.Figures && c.Metric == metric })
		lacks := "the stream"
		for _, t := range then {
			switch other, has := t.Streams[metric]; {
			case endOf(other.End, t.End) <= known.From(metric):
				lacks = ""
			case has && lacks != "":
				lacks = lostOfStream(s, other, takenBack, known.From(metric))
			}
		}
		if lacks != "" && endOf(s.End, term.End) > known.From(metric) {
			lost = append(lost, fmt.Sprintf("%s %s of %s", lacks, metric, term.Name))
		}
	}
	return lost
}

// lostOfStream names the first thing by which a stream now gives surer answers than it did, or returns "".
func lostOfStream(was, now wire.Stream, takenBack bool, horizon int64) string {
	switch origin := min(endOf(now.Waiting), endOf(now.History, now.Start)); {
	case now.Period != was.Period:
		return "the period of"
	case now.Hold != was.Hold && min(now.Hold, was.Hold) > 0:
		return "the hold of"
	case !now.Target.SelectsAs(was.Target):
		return "the profile of"
	case lacksSummed(was.Summed, now.Summed):
		return "the summed labels of"
	case origin > max(horizon, endOf(was.History, was.Start)):
		return "the history of"
	case takenBack:
	case limit(now.Min, -1) > limit(was.Min, -1), limit(now.Max, 1) < limit(was.Max, 1),
		was.Target != nil && !slices.EqualFunc(was.Target.Profile, now.Target.Profile, isWithin):
		return "the limits of"
	case was.Interval > 0 && now.Interval > was.Interval:
		return "the interval of"
	}
	return ""
}

func lacksSummed(was, now *wire.Summed) bool {
	if was == nil {
		return false
	}
	_, more := now.With(&wire.Summed{Labels: was.Labels, Mixed: was.Mixed})
	return more
}

func limit[F ~float64](l *F, sign int) F { return *cmp.Or(l, new(F(math.Inf(sign)))) }

func isWithin(a, b wire.Rule) bool {
	return limit(b.Min, -1) <= limit(a.Min, -1) && limit(a.Max, 1) <= limit(b.Max, 1) && limit(a.TotalMax, 1) <= limit(b.TotalMax, 1) &&
		(b.MaxSeries == 0 || 0 < a.MaxSeries && a.MaxSeries <= b.MaxSeries)
}

// stands tells whether some corrections say what an earlier one did, or have taken it back.
func stands(c wire.Correction, corrections []wire.Correction, now [][]wire.Machine, known Known) bool {
	switch c.Kind {
	case wire.Voided, wire.Reversed, wire.ResetAway:
		return slices.ContainsFunc(corrections, func(has wire.Correction) bool { return has.Kind == c.Kind && has.ID == c.ID })
	case wire.Retracted, wire.Doubted:
		// An archive joins retractions, and cuts them to the lives of its sources.
		var settled, lives []model.Span
		for _, has := range corrections {
			if has.Metric == c.Metric && (has.Kind == c.Kind || has.Of == c.Kind && has.Made > c.Made) {
				settled = append(settled, model.Span{From: has.From, To: has.To})
			}
		}
		for _, term := range slices.Concat(now...) {
			if s, has := term.Streams[c.Metric]; has {
				from := max(c.From, known.From(c.Metric), model.Ceil(sinceOf(&term), int64(s.Period)), *cmp.Or(s.History, s.Start, term.Start))
				if life := (model.Span{From: from, To: min(c.To, endOf(s.End, term.End))}); !life.Empty() {
					lives = append(lives, life)
				}
			}
		}
		return len(model.Subtract(model.Union(lives, len(lives)), model.Union(settled, len(settled)))) == 0
	}
	return true
}
