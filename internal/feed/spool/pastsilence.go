package spool

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// A silence can be over before the archive has its open tail, as without a link; see silent.go. So the reading that ends a silence
// leaves a sighting, and that time gets a tail with an end.

// findUnheard notes the machines that have had no reading since the newest flag was given.
func (s *Spool) findUnheard() {
	s.lastHeard = map[string]int64{}
	for _, source := range s.byName {
		if !source.isAside() && source.local != s.cfg.Unnamed && source.Next > s.horizon {
			s.lastHeard[source.local] = max(s.lastHeard[source.local], source.Next-int64(source.Period))
		}
	}
	newest := s.newestFlag()
	maps.DeleteFunc(s.lastHeard, func(_ string, last int64) bool { return last >= newest })
}

// newestFlag returns when the last of the present flags was given, or zero if none has a date.
func (s *Spool) newestFlag() (newest int64) {
	for _, since := range s.state.Selected {
		newest = max(newest, since)
	}
	return newest
}

// rulesGivenAfter returns what the flags that are newer than time t can give, by when they were given.
func (s *Spool) rulesGivenAfter(t int64) map[int64][]client.Rule {
	bySince := map[int64][]client.Rule{}
	for _, flag := range slices.Sorted(maps.Keys(s.selected)) {
		if since := s.state.Selected[flag]; since > t {
			bySince[since] = append(bySince[since], s.selected[flag]...)
		}
	}
	return bySince
}

// noteEndedSilences takes note of the silences that a transaction's readings end.
func (tx *Tx) noteEndedSilences() {
	s := tx.spool
	if len(s.lastHeard) == 0 {
		return
	}
	readings := slices.DeleteFunc(slices.Clone(tx.entries), func(e entry) bool { return e.isMark() || e.isInquiry() })
	slices.SortStableFunc(readings, func(a, b entry) int { return cmp.Compare(a.time, b.time) })
	for _, e := range readings {
		source := s.sources[e.source]
		last, isUnheard := s.lastHeard[source.local]
		if !isUnheard || source.isAside() || e.time <= last {
			continue
		}
		bySince := s.rulesGivenAfter(last)
		for _, since := range slices.Sorted(maps.Keys(bySince)) {
			if len(bySince[since]) > 0 && cadence.Silent(e.time-since, source.step().Milliseconds()) {
				source.see(sighting{model.Span{From: since, To: source.Tick(e.time)}, unheard, newTarget(&client.Target{Profile: bySince[since]})})
				s.redeclare(source)
			}
		}
		s.lastHeard[source.local] = e.time
		if e.time >= s.newestFlag() {
			delete(s.lastHeard, source.local)
		}
	}
}

// addPastSilences declares tails for the silences that a source has ended.
func (d *declarer) addPastSilences(wanted entries, source *Source) {
	terms := d.known[source.Machine]
	for _, seen := range source.seen {
		for i := 0; i < len(terms) && seen.grade == unheard; i++ {
			span := d.uncoveredSilence(&terms[i], seen)
			if !span.Empty() {
				own := client.Stream{Period: source.Period, Start: &span.From, End: &span.To}
				d.addUncounted(wanted, wire.SilentTarget, own, &terms[i], span, nil, seen.target.Profile)
			}
		}
	}
}

// uncoveredSilence returns the part of a silence that lies in a term, after any open tail that it has had, and before the
// machine's sources were retired.
func (d *declarer) uncoveredSilence(term *client.Machine, seen sighting) model.Span {
	span, retired := seen.Intersect(timeOf(term)), int64(0)
	for name, s := range term.Streams {
		reach := d.reachOf(term, name, s)
		isAside := wire.IsSubstitute(name) || s.Target != nil && s.Target.Aside
		switch {
		case name == silentTailOf(seen.From):
			span.From = max(span.From, reach.To)
		case !isUncounted(name, s) && !isAside && reach.From < span.To:
			retired = max(retired, reach.To)
		}
	}
	span.To = min(span.To, retired)
	return span
}
