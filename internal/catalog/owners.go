package catalog

import (
	"cmp"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// Owners is about the machines of which a term lies under another name. It maps all their names to their own. It is mostly
// empty, and must not be changed.
func (s *Catalog) Owners() map[string]string { return cmp.Or(s.declared, s).correctedIndex().owners }

// ownerOf returns the name of the machine whose term m is, if a spool or a restore has had to give it another. An earlier
// machine of that name has an alias too, but a start and identities of its own.
func (s *Catalog) ownerOf(m *Machine) string {
	if m.Label(wire.LostTerm) != "" {
		return m.Label(wire.StandsFor)
	}
	owner := s.Machine(m.Name[:strings.LastIndex(m.Name, "@")])
	if owner == nil {
		return ""
	}
	shared := func(id string) bool { return slices.Contains(strings.Fields(owner.Identities), id) }
	if slices.ContainsFunc(strings.Fields(m.Identities), shared) || m.Start == owner.Start && s.Terms(m.Name)[0].Term() > 1 {
		return owner.Name
	}
	return ""
}

// IsVacated tells whether all of a span is retracted, as when its readings have gone to another name of the machine.
func (s *Stream) IsVacated(span model.Span) bool { return covers(s.retracted(), span) }

// MissedHistory returns the terms with [wire.HistoryOf] that a question lacks only because it lists their machine's name, and not theirs.
func (s *Catalog) MissedHistory(metric string, matchers Matchers, span wire.Span) (missed []*Machine) {
	histories := cmp.Or(s.declared, s).correctedIndex().histories
	if len(histories) == 0 {
		return nil
	}
	asked := map[string]bool{}
	for _, name := range matchers.only(MachineLabel) {
		asked[name] = true
	}
	for owner := range asked {
		for _, name := range histories[owner] {
			for _, m := range s.Terms(name) {
				own := *m
				if own.Name = owner; !asked[name] && s.mayGive(m, metric, span) && mayMatch(matchers, &own) {
					missed = append(missed, m)
				}
			}
		}
	}
	slices.SortFunc(missed, byName)
	return missed
}

// mayMatch tells whether some matchers pass a term, or could pass a series of one of its targets.
func mayMatch(matchers Matchers, m *Machine) bool {
	hasSeries := slices.ContainsFunc(m.Streams, func(s Stream) bool { return s.Target != nil })
	return !slices.ContainsFunc(matchers, func(t *Matcher) bool { return !t.Matches(m.Label(t.Name)) && (m.Label(t.Name) != "" || !hasSeries) })
}
