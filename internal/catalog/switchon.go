package catalog

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// SwitchOn returns what changes when the cluster's features are raised at some time. Where nothing says whether a hold
// was shortened, it goes by the administrator's word, and refuses without one.
func (s *Catalog) SwitchOn(features placement.Features, now int64, told wire.Pauses) (*Change, error) {
	c := s.Next()
	crosses := func(set placement.Features) bool { return s.cluster.Features < set && features >= set }
	if crosses(placement.ToldFeatures) && told == "" {
		if err := s.CheckPausesKnown(); err != nil {
			return nil, err
		}
	}
	shortened := func(m *Machine) bool {
		return m.Term() > 1 || slices.ContainsFunc(m.Streams, func(s Stream) bool { return s.HoldShortened() })
	}
	for latest := range s.Machines() {
		if latest != s.Machine(latest.Name) || !shortened(latest) {
			continue
		}
		terms := s.Terms(latest.Name)
		e := s.Draft(now).entry(terms, nil, true)
		if crosses(placement.CheckedFeatures) {
			e.findFormerHolds()
		}
		if crosses(placement.ToldFeatures) {
			e.decideOpenTerms(told)
		}
		for at, m := range e.terms {
			if !sameTerm(m, terms[at]) {
				m.Amended = s.Version + 1
				c.Machines = append(c.Machines, m)
			}
		}
	}
	if len(c.Machines) > 0 {
		c.Version++
		slices.SortFunc(c.Machines, byName)
	}
	return c, nil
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
func (e *entry) decideOpenTerms(told wire.Pauses) {
	unknown := ofUnknownPace(e.terms)
	for at := range e.terms {
		m := e.edit(at)
		for i := range m.Streams {
			s := Source{Machine: m, Stream: &m.Streams[i]}
			spans := s.Doubted()
			unstated := !s.hasStatingProducer() || len(spans) > 0 && spans[len(spans)-1].To > e.now
			if told == wire.DoubtPauses && unknown[s.Metric] {
				s.FormerHold = int64(wire.AnyFormerHold)
				e.doubtWritten(s.Stream)
			}
			if unstated && s.HoldShortened() {
				e.doubt(s.Stream, s.onward(e.now))
			}
		}
	}
	e.applyCorrections()
}

// ofUnknownPace returns the metrics that a machine had in a term that has expired. Before there were former holds, a
// longer hold left no trace once its term was gone.
func ofUnknownPace(terms []*Machine) (metrics map[uint32]bool) {
	first := terms[0]
	for i := 0; first.Term() > 1 && i < len(first.Streams); i++ {
		if s := &first.Streams[i]; s.FirstEpoch < first.Seam(s.Period) {
			if metrics == nil {
				metrics = map[uint32]bool{}
			}
			metrics[s.Metric] = true
		}
	}
	return metrics
}

// CheckPausesKnown says why an upgrade to [placement.ToldFeatures] needs an administrator's word, if it does.
func (s *Catalog) CheckPausesKnown() error {
	var names []string
	for latest := range s.Machines() {
		if latest.Term() == 1 || latest != s.Machine(latest.Name) {
			continue
		}
		terms := s.Terms(latest.Name)
		unknown := ofUnknownPace(terms)
		held := func(s Stream) bool { return s.Hold != 0 && unknown[s.Metric] }
		if slices.ContainsFunc(terms, func(m *Machine) bool { return slices.ContainsFunc(m.Streams, held) }) {
			names = append(names, latest.Name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	return conflictf("the upgrade cannot end yet. Earlier terms of some machines have expired (%d in all, such as %q), so "+
		"nothing says whether a hold was shortened under a producer that kept its pace. If none was, run "+
		"lacuna upgrade --trust-pauses. Otherwise run lacuna upgrade --doubt-pauses, which makes their pauses unknown",
		len(names), slices.Min(names))
}
