package spool

import (
	"cmp"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
)

// A relay may have had other flags for a while, and taken no sample of a machine under them. The backlog of that time must
// still count under those flags. So the spool remembers its last few, and a source catches up on them when it is next used.

// maxDatedFlags is how many it remembers.
const maxDatedFlags = 64

// datedFlags is the site and the labels that a spool has had from a time on.
type datedFlags struct {
	Since  int64             `json:"since"`
	Site   string            `json:"site"`
	Labels map[string]string `json:"labels,omitempty"`
}

// rememberFlags adds the present flags to those of the state, unless they are the last.
func (s *Spool) rememberFlags() {
	dated := s.state.DatedFlags
	if n := len(dated); !s.cfg.OwnMachine && (n == 0 || !s.isPresent(dated[n-1].describe(""))) {
		s.state.DatedFlags = append(dated[max(n+1-maxDatedFlags, 0):], datedFlags{s.flagsSince, s.cfg.Site, s.cfg.Labels})
	}
}

func (f datedFlags) describe(own string) description {
	return description{f.Site, ownFlag(f.Labels), own}
}

// RememberFlags has the present flags stored, for a later [Tx.KnownSince].
func (tx *Tx) RememberFlags() { tx.spool.rememberFlags() }

// KnownSince says that the caller learnt at time noted that a new source was due from time t on, and could not name it then.
// The source gets the spells that it would have got, had it been made at that time. A noted of zero changes nothing.
func (tx *Tx) KnownSince(source *Source, t, noted int64) {
	s := tx.spool
	dated := s.state.DatedFlags
	for len(dated) > 1 && dated[1].Since <= max(noted, t) {
		dated = dated[1:]
	}
	if noted == 0 || len(dated) < 2 || source.term != 0 || len(source.spells) > 0 || dated[0].Site == s.state.ForbiddenSite {
		return
	}
	// An older source has described the machine in that time.
	oldest := tx.oldestSourceOf(source.local)
	if oldest != nil && oldest.isOlderThan(dated[1].Since) && (oldest.term != 0 || len(oldest.spells) > 0) {
		return
	}
	for i, f := range dated {
		p := spell{source.Tick(t), f.Since, f.describe(ownFlag(source.Labels))}
		if i > 0 {
			p.from = model.Ceil(f.Since, int64(source.Period))
		}
		source.spells = append(source.spells, p)
	}
	source.site = dated[0].Site
	source.spells[0].applyTo(&source.applied)
}

// isOlderThan tells whether a source has any time before t.
func (s *Source) isOlderThan(t int64) bool {
	began := earliest(s.Start, cmp.Or(s.first, model.Forever))
	return began < t || len(s.spells) > 0 && s.spells[0].from < t
}

// catchUpOnFlags gives a declared source a spell for each of the earlier flags that began after its last slot, which ends at next.
// A spell that the archive has a term for already changes nothing. used is [Tx.slotsUsed].
func (s *Spool) catchUpOnFlags(source *Source, next int64, used func() map[string]int64) {
	if source.hasCaughtUp || source.term == 0 || source.wantedPeriod == 0 || source.double {
		return
	}
	source.hasCaughtUp = true
	for i, f := range s.state.DatedFlags[:max(len(s.state.DatedFlags)-1, 0)] {
		n, applied := len(source.spells), source.applied
		isKnown := n > 0 && source.spells[n-1].noted >= f.Since || n == 0 && applied.site == f.Site && applied.labels == labelSum(f.Labels)
		if isKnown || f.Since+int64(source.Period) <= next || n == maxSpells {
			continue
		}
		from := model.Ceil(f.Since, int64(source.Period))
		if taken := used()[source.local]; taken <= from+int64(source.Period) { // no slot lies in two terms
			from = max(from, taken)
		}
		if from < source.Tick(s.state.DatedFlags[i+1].Since) {
			missed := spell{from, f.Since, f.describe(source.latestOwn())}
			source.spells, s.unsettled[source] = append(slices.Clip(source.spells), missed), true
		}
	}
}
