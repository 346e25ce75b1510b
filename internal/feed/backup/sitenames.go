package backup

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/internal/feed/listings"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/model"
)

// A machine becomes NAME@SITE if another site has its name first. So one archive may have its history as NAME, and another as
// NAME@SITE. They may also be two machines with one name, so only a person knows whether both are to count.

// findSecondNames returns the clashes of the backup's new machines with those that the archive has at their sites under the other name.
func (r *restorer) findSecondNames(machines []terms) (untold []Clash) {
	for _, m := range machines {
		site := m[0].Site
		given := strings.TrimSuffix(m.name(), spool.NameAtSite("", site))
		atSite, other := spool.NameAtSite(given, site), given
		if m.name() == given {
			other = atSite
		}
		known := r.target.machines[other]
		if known == nil || r.taken[other] || sharesSite(r.listed[other], known) || slices.Contains(r.TwoMachines, atSite) {
			continue
		}
		var both []model.Span
		for _, span := range within(known.timeAt(site), model.Span{From: r.horizon, To: r.header.Began}) {
			both = append(both, within(m.timeAt(site), span)...)
		}
		if len(both) > 0 {
			untold = append(untold, Clash{atSite, SecondName, fmt.Sprintf("the backup has %s and the archive has %s, both at %s from %s to %s",
				m.name(), other, site, spellTime(both[0].From), spellTime(both[len(both)-1].To))})
		}
	}
	return untold
}

// isSiteName tells whether the backup has a machine NAME@SITE of some name.
func (r *restorer) isSiteName(name string) bool {
	m := r.listed[name]
	return m != nil && strings.HasSuffix(name, spool.NameAtSite("", m[0].Site))
}

// timeAt returns, in order, the time in which a machine has a stream at a site that no void hides.
func (t terms) timeAt(site string) (spans []model.Span) {
	for source, l := range livesOf(t) {
		if t.at(l.since).Site == site && l.begin < l.end {
			spans = append(spans, model.Subtract([]model.Span{{From: l.begin, To: l.end}}, listings.VoidedIn(t, source.metric))...)
		}
	}
	return model.Union(spans, math.MaxInt)
}
