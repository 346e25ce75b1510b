package catalog

import (
	"cmp"
	"slices"
	"strings"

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
