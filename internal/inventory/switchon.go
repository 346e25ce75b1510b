package inventory

import (
	"slices"

	"github.com/lacuna-archive/lacuna/model"
)

// SwitchOn returns the change that raises the cluster's features. With [CheckedFeatures], it gives the terms that were
// declared without them their former holds. No fact so far has been checked against its hold, so where that was
// shortened, all the time that facts can have reached by now is unaware.
func (s *Snapshot) SwitchOn(features Features, now int64) *Change {
	c := s.Next()
	c.Cluster = s.Clone()
	c.Cluster.Features = features
	if s.Features >= CheckedFeatures || features < CheckedFeatures {
		return c
	}
	for m := range s.Machines() {
		if m.Term() > 1 && m == s.Machine(m.Name) {
			c.Machines = append(c.Machines, s.withFormerHolds(s.Terms(m.Name), now+MaxAhead.Milliseconds())...)
		}
	}
	if len(c.Machines) > 0 {
		c.Version++
		slices.SortFunc(c.Machines, byName)
	}
	return c
}

// withFormerHolds returns amended copies of those terms of a machine that shorten a hold, or follow one that did.
// Their facts lie no later than reach.
func (s *Snapshot) withFormerHolds(terms []*Machine, reach int64) (changed []*Machine) {
	latest := map[uint32]*Stream{}
	for _, old := range terms {
		m := *old
		m.Streams, m.Amended = slices.Clone(old.Streams), s.Version+1
		for i := range m.Streams {
			in := &m.Streams[i]
			if before := latest[in.Metric]; before != nil && before.longestHold() > max(in.Hold, in.Period) {
				in.FormerHold = before.longestHold()
			}
			written := model.Span{From: in.Start, To: min(in.End, model.Floor(reach, in.Period)+in.Period)}
			if in.HoldShortened() && !written.Empty() && written.To > s.Horizon {
				unawareness.set(in, []model.Span{written})
			}
			latest[in.Metric] = in
		}
		if !slices.EqualFunc(m.Streams, old.Streams, sameStream) {
			changed = append(changed, &m)
		}
	}
	return changed
}
