package catalog

import (
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// An earlier version's restore could put a machine's first term under NAME@START and leave no record that the two are one.
// Its only trace is that NAME's streams are retracted from where the alias's overlap them. Somebody may have done the same
// to a second machine, so what both names still give is a tail.

// namesakeOf returns the machine beside which a restore has put a term under an alias, or nil.
func (s *Catalog) namesakeOf(m *Machine) *Machine {
	name := m.Name[:max(strings.LastIndex(m.Name, "@"), 0)]
	if m.Identities == "" || m.Name != wire.Alias(name, m.Start) || m.Label(wire.HistoryOf) != "" || m.Label(wire.LostTerm) != "" {
		return nil
	}
	return s.Machine(name)
}

// mayBeSplitOf returns the name of the machine that shows that trace of an alias, or "".
func (s *Catalog) mayBeSplitOf(alias string) string {
	first := s.Terms(alias)[0]
	namesake := s.namesakeOf(first)
	if namesake == nil {
		return ""
	}
	for _, m := range s.Terms(namesake.Name) {
		for i := range first.Streams {
			source, has := m.Source(first.Streams[i].Metric)
			if !has {
				continue
			}
			both := source.life().Intersect(first.Streams[i].life())
			if !both.Empty() && slices.ContainsFunc(source.retracted(), func(r model.Span) bool { return r.From <= both.From && both.From < r.To }) {
				return namesake.Name
			}
		}
	}
	return ""
}
