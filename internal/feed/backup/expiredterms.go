package backup

import (
	"fmt"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// Before there were former holds, a longer hold left no trace once its term had expired. So unless its archive has been
// told what to make of them, a backup cannot say whether the pauses of such a stream are true.

// ofUnknownPace returns the sources with a hold whose stream was in a term that has expired. The terms of each machine
// are in order.
func ofUnknownPace(entries []client.Machine) map[sourceName]bool {
	unknown, carried := map[sourceName]bool{}, map[string]bool{}
	for i, m := range entries {
		first := i == 0 || m.Name != entries[i-1].Name
		if first {
			clear(carried)
		}
		for metric, s := range m.Streams {
			if first && m.Since != nil && s.Start != nil && *s.Start < *m.Since {
				carried[metric] = true
			}
			if carried[metric] && s.Hold != 0 {
				unknown[sourceName{m.Name, metric, m.Term}] = true
			}
		}
	}
	return unknown
}

// decideExpiredTerms applies the word on those sources to a backup's entries, and refuses them without one.
func (r *restorer) decideExpiredTerms(entries []client.Machine) error {
	unknown := ofUnknownPace(entries)
	switch {
	case len(unknown) == 0 || r.header.Corrections || r.TrustPauses:
		return nil
	case !r.DoubtPauses:
		names := map[string]bool{}
		for source := range unknown {
			names[source.machine] = true
		}
		return fmt.Errorf("nothing is restored yet. Earlier terms of some machines had expired (%d in all, such as %q), so the "+
			"backup cannot say whether a hold was shortened under a producer that kept its pace. If none was, add "+
			"--trust-pauses. Otherwise add --doubt-pauses, which makes their pauses unknown",
			len(names), slices.Min(slices.Collect(maps.Keys(names))))
	}
	for _, m := range entries {
		for metric, s := range m.Streams {
			if source := (sourceName{m.Name, metric, m.Term}); unknown[source] {
				s.FormerHold = wire.AnyFormerHold
				m.Streams[metric] = s
				r.unaware[source] = []client.Span{{From: r.lives[source].begin, To: model.Forever}}
			}
		}
	}
	return nil
}
