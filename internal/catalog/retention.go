package catalog

import (
	"cmp"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/wire"
)

// Retention is that of all streams with one name, which may be a target's. It can only make them expire sooner than others.
type Retention struct {
	Name string
	// KeptFor is [placement.KeepForever] once they follow the cluster again.
	KeptFor int64
	// Horizon only grows, but for RecallHorizon. It counts while it is after the cluster's.
	Horizon int64
}

// Retentions is a list of them, by name. It is replaced, never changed.
type Retentions []Retention

func (all Retentions) find(name string) (int, bool) {
	return slices.BinarySearchFunc(all, name, func(r Retention, name string) int { return cmp.Compare(r.Name, name) })
}

// Retentions returns those of single names.
func (s *Catalog) Retentions() Retentions { return s.retentions }

// RetentionOf returns that of a name, whether or not one was set.
func (s *Catalog) RetentionOf(name string) Retention {
	if i, found := s.retentions.find(name); found {
		return s.retentions[i]
	}
	return Retention{name, placement.KeepForever, placement.NoHorizon}
}

// HorizonOf returns the start of the oldest kept day of a metric.
func (s *Catalog) HorizonOf(metric uint32) int64 {
	if len(s.retentions) == 0 {
		return s.Horizon
	}
	return max(s.Horizon, s.RetentionOf(s.MetricName(metric)).Horizon)
}

// HorizonOfAll returns the time from which all of some sources are kept.
func (s *Catalog) HorizonOfAll(selections ...[]Selected) int64 {
	horizon, latest := s.Horizon, s.LatestHorizon()
	var seen uint32
	for _, selection := range selections {
		for i := 0; i < len(selection) && horizon < latest; i++ {
			for _, source := range selection[i].Sources {
				if metric := source.ID.Metric(); metric != seen {
					horizon, seen = max(horizon, s.HorizonOf(metric)), metric
				}
			}
		}
	}
	return horizon
}

// LatestHorizon returns the time from which nothing has expired.
func (s *Catalog) LatestHorizon() int64 {
	latest := s.Horizon
	for _, r := range s.retentions {
		latest = max(latest, r.Horizon)
	}
	return latest
}

// Horizons returns those that are after the cluster's.
func (s *Catalog) Horizons() wire.Horizons {
	all := wire.Horizons{}
	for _, r := range s.retentions {
		if r.Horizon > s.Horizon {
			all[r.Name] = r.Horizon
		}
	}
	return all
}

// Retain returns the change that sets the retention of a name. It moves no horizon.
func (s *Catalog) Retain(name string, keptFor int64) *Change {
	all := slices.Clone(s.retentions)
	i, found := all.find(name)
	if !found {
		all = slices.Insert(all, i, s.RetentionOf(name))
	}
	all[i].KeptFor = keptFor
	c := s.Next()
	c.Retentions = new(slices.DeleteFunc(all, func(r Retention) bool { return r.KeptFor == placement.KeepForever && r.Horizon <= s.Horizon }))
	return c
}

// ExpireAt returns the change that advances every horizon as far as the members' times allow, or nil.
func (s *Catalog) ExpireAt(clocks []int64) *Change {
	return s.moveHorizons(s.Expire(s.cluster.AgreedHorizon(clocks)), func(r Retention) int64 {
		return max(r.Horizon, s.cluster.AgreedHorizonFor(r.KeptFor, clocks))
	})
}

// moveHorizons adds those of single names to a change, which may be nil, if any differs.
func (s *Catalog) moveHorizons(c *Change, to func(Retention) int64) *Change {
	all := slices.Clone(s.retentions)
	for i := range all {
		all[i].Horizon = to(all[i])
	}
	if slices.Equal(all, s.retentions) {
		return c
	}
	c = cmp.Or(c, s.Next())
	c.Retentions = &all
	return c
}
