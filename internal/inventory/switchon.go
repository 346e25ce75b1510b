package inventory

import "slices"

// SwitchOn returns the change that raises the cluster's features. With [CheckedFeatures], it gives the terms that were
// declared without them their former holds.
func (s *Snapshot) SwitchOn(features Features) *Change {
	c := s.Next()
	c.Cluster = s.Clone()
	c.Cluster.Features = features
	if s.Features >= CheckedFeatures || features < CheckedFeatures {
		return c
	}
	for m := range s.Machines() {
		if m.Term() > 1 && m == s.Machine(m.Name) {
			c.Machines = append(c.Machines, withFormerHolds(s.Terms(m.Name), s.Version+1)...)
		}
	}
	if len(c.Machines) > 0 {
		c.Version++
		slices.SortFunc(c.Machines, byName)
	}
	return c
}

// withFormerHolds returns amended copies of those terms of a machine that shorten a hold, or follow one that did.
func withFormerHolds(terms []*Machine, version uint64) (changed []*Machine) {
	latest := map[uint32]*Stream{}
	for _, old := range terms {
		m := *old
		m.Streams, m.Amended = slices.Clone(old.Streams), version
		for i := range m.Streams {
			s := &m.Streams[i]
			if before := latest[s.Metric]; before != nil && before.longestHold() > max(s.Hold, s.Period) {
				s.FormerHold = before.longestHold()
			}
			latest[s.Metric] = s
		}
		if !slices.EqualFunc(m.Streams, old.Streams, sameStream) {
			changed = append(changed, &m)
		}
	}
	return changed
}
