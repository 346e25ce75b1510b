package catalog

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
)

// SwitchOn returns what changes when the cluster's features are raised at some time.
func (s *Catalog) SwitchOn(features placement.Features, now int64) *Change {
	crosses := func(set placement.Features) bool { return s.cluster.Features < set && features >= set }
	c := s.migrate(now, func(e *entry) {
		if crosses(placement.CheckedFeatures) {
			e.findFormerHolds()
		}
		if crosses(placement.ToldFeatures) {
			e.decideOpenTerms()
		}
		if crosses(placement.DatedFeatures) {
			e.cutHoldsAcrossTerms()
			e.retractSharedSlots()
			e.splitStoredVoids()
		}
	})
	if crosses(placement.DatedFeatures) && s.hasTargets { // the hour is for nodes that learn of it late
		c.Own = &OwnNotes{From: now + MaxAhead.Milliseconds() + model.Hour}
	}
	return c
}

// migrate returns the change that edits each machine that has a later term or a shortened hold.
func (s *Catalog) migrate(now int64, edit func(*entry)) *Change {
	c := s.Next()
	shortened := func(m *Machine) bool {
		return m.Term() > 1 || slices.ContainsFunc(m.Streams, func(s Stream) bool { return s.HoldShortened() })
	}
	for latest := range s.Machines() {
		if latest != s.Machine(latest.Name) || !shortened(latest) {
			continue
		}
		terms := s.Terms(latest.Name)
		e := s.Draft(now).entry(terms, nil, true)
		edit(e)
		for at, m := range e.terms {
			if !sameTerm(m, terms[at]) || !slices.Equal(m.Corrections, terms[at].Corrections) {
				m.Amended = s.Version + 1
				c.Machines = append(c.Machines, m)
			}
		}
	}
	if len(c.Machines) > 0 {
		c.Version++
		slices.SortFunc(c.Machines, byName)
	}
	return c
}

// findFormerHolds gives them to terms that were declared before there were any.
func (e *entry) findFormerHolds() {
	latest := map[uint32]*Stream{}
	for at := range e.terms {
		m := e.edit(at)
		for i := range m.Streams {
			s := &m.Streams[i]
			if before := latest[s.Metric]; before != nil && before.longestHold() > max(s.Hold, s.Period) {
				s.FormerHold = before.longestHold()
			}
			e.doubtWritten(s)
			latest[s.Metric] = s
		}
	}
	e.applyCorrections()
}

// doubtWritten doubts all the time that a stream's facts can have reached by now, if its hold is shortened.
func (e *entry) doubtWritten(s *Stream) {
	if s.HoldShortened() {
		e.doubt(s, model.Span{To: model.Floor(e.now+MaxAhead.Milliseconds(), s.Period) + s.Period})
	}
}

// decideOpenTerms settles the kind of each stream under a shortened hold. So far, each write without a hold has had
// its own time doubted. From now on all time is, unless the producer states its hold.
func (e *entry) decideOpenTerms() {
	unknown := unknownFormerHolds(e.terms)
	for at := range e.terms {
		m := e.edit(at)
		for i := range m.Streams {
			s := Source{Machine: m, Stream: &m.Streams[i]}
			spans := s.Doubted()
			unstated := !s.hasStatingProducer() || len(spans) > 0 && spans[len(spans)-1].To > e.now
			if former := unknown[s.Metric]; former != 0 {
				s.FormerHold = former
				e.doubtWritten(s.Stream)
			}
			if unstated && s.HoldShortened() {
				e.doubt(s.Stream, s.onward(e.now))
			}
		}
	}
	e.applyCorrections()
}
