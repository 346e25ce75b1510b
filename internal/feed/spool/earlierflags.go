package spool

import (
	"strconv"

	"github.com/lacuna-archive/lacuna/wire"
)

// An earlier release has no spells. Of a machine that it has never declared, it kept the first site, and a checksum of the first
// labels. If the present ones differ, nothing tells what those were, nor when they changed.

// recallFlags gives the sources of each such machine a spell, at the first start with flags that could matter.
func (s *Spool) recallFlags() error {
	described := map[string]bool{}
	for _, source := range s.sources {
		described[source.local] = described[source.local] || source.term != 0 || len(source.spells) > 0 || source.unheld
	}
	spells := map[*Source]*spell{}
	for _, source := range s.byName {
		if described[source.local] || source.first == 0 || source.isAside() {
			continue
		}
		was := description{source.applied.site, s.labelText, ownFlag(source.Labels)}
		if source.applied.labels != s.labels {
			was.labels = ownFlag(map[string]string{wire.LabelsUnknown: strconv.FormatUint(source.applied.labels, 16)})
			s.warnTerm.Do(func() {
				s.cfg.Log.Warn("an earlier release has taken readings under other labels, and has not kept those: "+
					"they count only by site", "machine", source.Machine)
			})
		}
		spells[source] = &spell{source.first, min(source.first, s.flagsSince-1), was}
	}
	for i := 0; i < len(s.bundles) && len(spells) > 0; i++ {
		stored, err := s.read(s.bundles[i])
		if err != nil {
			return err
		}
		for _, e := range stored.entries {
			if p := spells[s.sources[e.source]]; p != nil && e.time < p.from { // that release has already run at another site
				p.site = s.cfg.Site
			}
		}
	}
	for source, p := range spells {
		source.spells, s.unsaved[source] = []spell{*p}, true
	}
	return nil
}
