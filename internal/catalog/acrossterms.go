package catalog

import (
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// A source's last slot, and its last hold, can outlast the next term. This file keeps them apart from a still later term, in which
// the metric has gone from a stream to a target or back. Neighbouring terms are the business of [entry.keepTargetApart].

// eachHandoverAcross visits the sources, by their term and index, that count beyond the start of such a successor.
func (e *entry) eachHandoverAcross(terms []*Machine, visit func(at, i int, next *Stream)) {
	// Only a target can succeed a stream, and only a stream a target. Machines have few targets, and most have none.
	targets, hasTarget := make([][]*Stream, len(terms)), false
	for at := range terms {
		for i := range terms[at].Streams {
			if terms[at].Streams[i].Target != nil {
				targets[at], hasTarget = append(targets[at], &terms[at].Streams[i]), true
			}
		}
	}
	for at := 0; hasTarget && at < len(terms); at++ {
		for i := range terms[at].Streams {
			s := &terms[at].Streams[i]
			mayOutlast := at+2 < len(terms) && s.counts().To > min(s.End, terms[at+1].Since)
			for later := at + 2; mayOutlast && later < len(terms) && (s.Ended || terms[later-1].Since < s.HeldTo()); later++ {
				try := func(next *Stream) {
					if s.Start <= next.Start && next.Start < s.HeldTo() && e.takesOver(next, s) {
						visit(at, i, next)
					}
				}
				for k := 0; s.Target == nil && k < len(targets[later]); k++ {
					try(targets[later][k])
				}
				for k := 0; s.Target != nil && k < len(terms[later].Streams); k++ {
					try(&terms[later].Streams[k])
				}
			}
		}
	}
}

// takesOver tells whether one source is a stream, and the other a target that gives its metric. One that can take no reading takes nothing over.
func (e *entry) takesOver(later, earlier *Stream) bool {
	if later.End <= max(later.Start, later.Origin()) || (later.Target == nil) == (earlier.Target == nil) {
		return false
	}
	stream, target := later, earlier
	if later.Target != nil {
		stream, target = earlier, later
	}
	metric := e.metricName(stream.Metric)
	return target.gives(metric) && !wire.IsReplacement(metric) && wire.SeriesOf(e.metricName(target.Metric)) != wire.SilentTarget
}

// cutHoldsAcrossTerms stops each hold where its successor begins.
func (e *entry) cutHoldsAcrossTerms() {
	e.eachHandoverAcross(e.terms, func(at, i int, next *Stream) {
		if e.terms[at].Streams[i].End <= next.Start {
			s := &e.edit(at).Streams[i]
			s.Resumes = min(s.Until(), next.Start)
		}
	})
}

// checkSlotsAcrossTerms refuses a successor that begins within a source's last slot, unless the archive has that already.
func (e *entry) checkSlotsAcrossTerms() (err error) {
	known := map[[2]int64]bool{}
	e.eachHandoverAcross(e.old, func(_, _ int, next *Stream) { known[[2]int64{int64(next.Metric), next.Start}] = true })
	e.eachHandoverAcross(e.terms, func(at, i int, next *Stream) {
		s := &e.terms[at].Streams[i]
		if s.End > next.Start && !known[[2]int64{int64(next.Metric), next.Start}] {
			err = conflictf("machine %q would count a metric twice from %s, in %s and in %s; begin the second at %s or later",
				e.terms[at].Name, spell(next.Start), e.metricName(s.Metric), e.metricName(next.Metric), spell(s.End))
		}
	})
	return err
}

// retractSharedSlots makes a hole of the time in which a successor counts within a source's last slot, as earlier versions have allowed.
// Either reading may be the machine's level then, so both sources lose that time. No take-back brings it back.
func (e *entry) retractSharedSlots() {
	e.eachHandoverAcross(e.terms, func(at, i int, next *Stream) {
		s := &e.terms[at].Streams[i]
		shared := model.Span{From: max(next.Start, e.base.Horizon), To: min(s.End, next.End)}
		for _, source := range []*Stream{s, next} {
			if !shared.Empty() && len(model.Subtract([]model.Span{shared}, source.retracted())) > 0 {
				e.correct(Correction{Kind: wire.Retracted, Metric: e.metricName(source.Metric), Span: shared, Made: e.date()})
			}
		}
	})
	if len(e.added) > 0 {
		e.applyCorrections()
	}
}
