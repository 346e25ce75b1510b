package spool

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/lacuna-archive/lacuna/client"
)

// A spool may hold readings from other sites than its own. They must not count at this one, and its token may not be for those.

// noteForbiddenSite learns from the outcome of a request whether the token is refused for the spool's site, so that one of the two is
// a mistake. Without a link that is not known, since the token may have been replaced.
func (s *Spool) noteForbiddenSite(ctx context.Context, err error) {
	site := ""
	if client.HasCode(err, client.CodeForbidden) && strings.Contains(err.Error(), strconv.Quote(s.cfg.Site)) {
		site = s.cfg.Site
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if site != s.state.ForbiddenSite && ctx.Err() == nil {
		s.state.ForbiddenSite = site
		s.keptTrouble(s.commit(nil, nil))
	}
}

// correctSite puts the spool's site in the place of one that was forbidden, and has then been changed.
func (s *Spool) correctSite(source *Source) {
	wrong := s.state.ForbiddenSite
	if wrong == "" || wrong == s.cfg.Site || source.term != 0 && source.site == wrong {
		return
	}
	sites := []*string{&source.site, &source.applied.site}
	for i := range source.spells {
		sites = append(sites, &source.spells[i].site)
	}
	for _, site := range sites {
		if *site == wrong {
			*site, s.unsaved[source] = s.cfg.Site, true
		}
	}
}

// wasElsewhere tells whether an entry belongs to a spell at another site.
func (s *Spool) wasElsewhere(source *Source, e entry) bool {
	for _, p := range slices.Backward(source.spells) {
		if p.from <= e.last() {
			return p.site != s.cfg.Site
		}
	}
	return false
}

// isLeftBehind tells whether a reading of time t belongs to the name that a machine had before it could not move.
func (s *Spool) isLeftBehind(source *Source, t int64) bool {
	return t < source.first && source.Machine == siteName(source.local, s.cfg.Site)
}

// rememberMoving stores the listings of the machines that are about to move. At another site, only that tells them from namesakes.
func (d *declarer) rememberMoving(all []*respelling) {
	moving := map[string]bool{}
	for _, r := range all {
		if r.entry.Site != "" {
			moving[r.entry.Name] = true
		}
	}
	if len(moving) > 0 {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.rememberListings(func(machine string) bool { return moving[machine] })
	}
}

// leaveUnsentAtTheirSite is for the machines that could not move, and take other names. Their unsent readings from before get a spell.
func (d *declarer) leaveUnsentAtTheirSite() error {
	if len(d.taken) == 0 {
		return nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	unsent, err := d.unsentSlots()
	if err != nil {
		return err
	}
	for _, source := range d.byName {
		from, spells := unsent[name{source.Machine, ""}], source.spells
		if !d.taken[source.Machine] || source.term == 0 || source.site == d.cfg.Site {
			continue
		}
		if len(spells) == 0 {
			spells = []spell{{cmp.Or(source.first, d.firstUnderFlags(source)), d.flagsSince, d.descriptionOf(source)}}
		}
		source.unsee(func(seen sighting) bool { return seen.grade&(due|unsaved) != 0 && seen.To <= spells[0].from })
		before := spell{from, min(from, spells[0].noted-1), description{source.site, spells[0].labels, source.applied.own}}
		if terms := d.remembered(source.Machine); len(terms) > 0 {
			before.labels = ownFlag(terms[len(terms)-1].Labels)
		}
		if from != 0 && from < spells[0].from {
			source.spells, d.unsaved[source] = slices.Concat([]spell{before}, spells), true
		}
	}
	return nil
}
