package spool

import (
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
	if n := len(dated); !s.cfg.OwnMachine && (n == 0 || dated[n-1].Since != s.flagsSince) {
		s.state.DatedFlags = append(dated[max(n+1-maxDatedFlags, 0):], datedFlags{s.flagsSince, s.cfg.Site, s.cfg.Labels})
	}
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
			missed := spell{from, f.Since, description{f.Site, ownFlag(f.Labels), source.latestOwn()}}
			source.spells, s.unsettled[source] = append(slices.Clip(source.spells), missed), true
		}
	}
}
