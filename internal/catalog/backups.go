package catalog

import (
	"slices"

	"github.com/lacuna-archive/lacuna/wire"
)

// BeyondEarlierBackups returns what a source has that a backup without [wire.ToldListings] would leave out, or "".
func (s *Catalog) BeyondEarlierBackups(source Source) string {
	lost := func(c Correction) bool { return c.Kind == wire.ResetAway || c.Kind == wire.TakenBack }
	switch {
	case slices.ContainsFunc(s.Machine(source.Machine.Name).Corrections, lost):
		return "a reset or a take-back"
	case s.Machine(source.Machine.Name).hasVoids():
		return "a void"
	case source.Target != nil:
		return "a target"
	case source.Summed.isSum():
		return "a stream that has summed labels away"
	}
	return ""
}
