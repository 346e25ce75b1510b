package catalog

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// SwitchOn returns what changes when the cluster's features are raised. With [placement.CheckedFeatures], it gives the terms that were
// declared without them their former holds. No fact so far has been checked against its hold, so where that was
// shortened, all the time that facts can have reached by now is unaware. Spans that a seam has passed move to the term of
// their time.
func (s *Catalog) SwitchOn(features placement.Features, now int64) *Change {
	c := s.Next()
	if s.cluster.Features >= placement.CheckedFeatures || features < placement.CheckedFeatures {
		return c
	}
	for m := range s.Machines() {
		if m.Term() > 1 && m == s.Machine(m.Name) {
			c.Machines = append(c.Machines, s.upgraded(s.Terms(m.Name), now+MaxAhead.Milliseconds())...)
		}
	}
	if len(c.Machines) > 0 {
		c.Version++
		slices.SortFunc(c.Machines, byName)
	}
	return c
}

// upgraded returns amended copies of those terms of a machine that change. Their facts lie no later than reach.
func (s *Catalog) upgraded(terms []*Machine, reach int64) (changed []*Machine) {
	e := s.Draft(0).entry(terms, nil, true)
	latest := map[uint32]*Stream{}
	for at := range terms {
		m := e.edit(at)
		m.Amended = s.Version + 1
		for i := range m.Streams {
			in := &m.Streams[i]
			if before := latest[in.Metric]; before != nil && before.longestHold() > max(in.Hold, in.Period) {
				in.FormerHold = before.longestHold()
			}
			written := model.Span{From: in.Start, To: min(in.End, model.Floor(reach, in.Period)+in.Period)}
			if in.HoldShortened() && !written.Empty() && written.To > s.Horizon {
				e.correct(Correction{Kind: wire.Doubted, Metric: s.MetricName(in.Metric), Span: written})
			}
			latest[in.Metric] = in
		}
	}
	e.applyCorrections()
	for at, m := range e.terms {
		if !sameTerm(m, terms[at]) {
			changed = append(changed, m)
		}
	}
	return changed
}
