package spool

import (
	"cmp"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
)

// An end never moves, and no term can begin before it. So a spell from before a machine's end gets a stand-in up to there,
// and a later one waits until the machine has returned.

// standInUntilEnd gives a stand-in to the part of a spell that lies before an end.
func (d *declarer) standInUntilEnd(r *respelling, end int64) {
	until := min(end, cmp.Or(r.next, &spell{from: end}).from)
	d.mu.Lock()
	if r.standIn.Since, r.standIn.End = new(max(r.from, d.expired)), &until; !d.isDisplaced(r.standIn) {
		d.cutStandIns(r)
		d.displaceTerm(r.standIn, r.family, false)
	}
	d.mu.Unlock()
	if until < end {
		d.endSpell(r, false)
		return
	}
	d.change(r.family, func(source *Source) {
		source.spells = slices.Clone(source.spells)
		for i := range source.spells {
			source.spells[i].from = max(source.spells[i].from, end)
		}
	})
}

// awaitReturn deals with a spell from an end on. It is looked at again after the machine's return has been considered.
func (d *declarer) awaitReturn(r *respelling, end int64) {
	// A return that the archive has refused is not tried in every round.
	hasRun := slices.ContainsFunc(r.family, func(source Source) bool { return source.Next > end })
	switch machine := r.entry.Name; {
	case end > d.now:
		d.postponeSpell(r, min(time.Duration(end-d.now)*time.Millisecond, retryAfter))
	case !d.returning[machine]:
		d.returning[machine] = true
	case d.tried[machine] || hasRun || r.next != nil:
		d.postponeSpell(r, retryAfter)
	default: // it begins anew with the machine's next reading
		d.endSpell(r, false)
	}
}

// returnAsThen has a machine return with the site and labels that it had at its first reading, if those have changed since.
func (d *declarer) returnAsThen(a *ask, latest *client.Machine) {
	spells := d.spellsOf(a.family)
	later := slices.IndexFunc(spells, func(p spell) bool { return p.from > a.returned })
	if a.returned == 0 || later < 0 {
		return
	}
	a.entry.Site, a.entry.Labels = "", nil
	for i := range a.wanted {
		old := &a.family[i].applied
		a.wanted[i].site, a.wanted[i].labels, a.wanted[i].own = old.site, old.labels, old.own
	}
	if later > 0 {
		oldest := slices.MaxFunc(a.family, func(a, b Source) int { return a.term - b.term })
		then := d.changeOf(latest, &respelling{spell: spells[later-1], ask: ask{family: []Source{oldest}}, old: oldest.applied, adds: oldest.term == 0})
		a.entry.Site, a.entry.Labels = then.Site, then.Labels
	}
}
