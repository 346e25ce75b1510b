package spool

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"net/url"
	"regexp"
	"slices"
	"strconv"

	"github.com/lacuna-archive/lacuna/client"
)

// list learns which machines of the copies are declared. A machine is the spool's if it is at its site,
// or if the spool has fed it at the site of one of its terms.
func (d *declarer) list(ctx context.Context) error {
	d.mu.Lock()
	d.seen, d.setbacks = 0, d.state.Setbacks
	d.mu.Unlock()
	err := d.listOwn(ctx)
	for i := range d.copies {
		d.copies[i].ceded = d.copies[i].cededIn(d.known[d.copies[i].Machine])
	}
	return err
}

func (d *declarer) listOwn(ctx context.Context) (err error) {
	d.known, err = d.lookUpCopies(ctx)
	if d.noteForbiddenSite(ctx, err); err != nil {
		return err
	}
	elsewhere := map[string]bool{} // these may have other terms at other sites
	d.mu.Lock()
	for i := range d.copies {
		source := &d.copies[i]
		latest, known := d.latest(source.Machine)
		isAdded := source.term == 0 && d.log.Size(listingKey(source.Machine)) > 0 // to a machine that may have yet to move
		if latest.End != nil || known && latest.Term > len(d.known[source.Machine]) ||
			!known && (source.site != d.cfg.Site || source.siteUnknown || source.term > 1 || isAdded) {
			elsewhere[source.Machine] = true
		}
	}
	d.mu.Unlock()
	if len(elsewhere) == 0 {
		return nil
	}
	d.mu.Lock()
	families, remembered := d.families(func(machine string) bool { return elsewhere[machine] }), map[string][]client.Machine{}
	for machine := range elsewhere {
		remembered[machine] = d.remembered(machine)
	}
	d.mu.Unlock()
	for names := range slices.Chunk(slices.Sorted(maps.Keys(elsewhere)), 16) {
		found, err := d.listTerms(ctx, client.MatchMachines(names...))
		if err != nil {
			return err
		}
		for _, name := range names {
			terms := found[name]
			fed := continues(terms, remembered[name]) || slices.ContainsFunc(families[name], func(s Source) bool {
				return s.began(terms) || d.hasDeclared(&s, terms) || s.term != 0 &&
					slices.ContainsFunc(terms, func(m client.Machine) bool { return m.Site == s.site || *m.Start == s.recalled.born })
			})
			delete(d.known, name)
			if !d.foreign[name] && (fed || len(terms) > 0 && terms[len(terms)-1].Site == d.cfg.Site) {
				d.known[name] = terms
			}
		}
	}
	return nil
}

// began tells whether a source whose site is not known is that of some terms: it has their start.
func (s *Source) began(terms []client.Machine) bool {
	lives := livesOf(terms, s.Metric)
	return s.siteUnknown && len(lives) > 0 && lives[0].Start != nil && s.Tick(*lives[0].Start) == s.first
}

// hasDeclared tells whether the only term of a machine at a source's former site comes of a declaration whose reply the spool has not seen.
// A relay notes that a stream is not listed before it declares that, and an agent names itself as the feeder.
func (d *declarer) hasDeclared(source *Source, terms []client.Machine) bool {
	if source.term != 0 || source.site == d.cfg.Site || len(terms) != 1 || terms[0].Site != source.site || terms[0].End != nil ||
		len(livesOf(terms, source.Metric)) == 0 {
		return false
	}
	if d.cfg.OwnMachine {
		return d.ranHere(terms[0].Feeder)
	}
	return source.startIsGuess && terms[0].Feeder == relayFeeder
}

// learnSites gives the sources of format 1, and those that have missed their first listing, the site at which their machine was found,
// so that it can move from there.
func (d *declarer) learnSites() {
	found := map[string]string{}
	isUnaware := func(source *Source) bool { return source.siteUnknown || d.hasDeclared(source, d.known[source.Machine]) }
	d.mu.Lock()
	for i := range d.copies {
		source := &d.copies[i]
		if terms := d.known[source.Machine]; isUnaware(source) && len(terms) > 0 && terms[0].Site != d.cfg.Site {
			found[source.Machine] = terms[0].Site
		}
	}
	d.mu.Unlock()
	if len(found) == 0 {
		return
	}
	learn := func(source *Source) {
		if site := found[source.Machine]; site != "" && isUnaware(source) {
			source.site, source.applied.site, source.term, source.siteUnknown = site, site, 1, false
			source.first, source.wantsTerm = 0, d.runsNow(source)
		}
	}
	d.mu.Lock()
	families := d.families(func(machine string) bool { return found[machine] != "" })
	for i := range d.copies {
		learn(&d.copies[i])
	}
	d.mu.Unlock()
	d.change(slices.Concat(slices.Collect(maps.Values(families))...), learn)
}

// namesPerLookUp is in bytes of names, once escaped for a URL. Proxies commonly take a URL of 8 KiB.
const namesPerLookUp = 5000

// lookUpCopies returns the terms at this site of the copies' machines. It asks by name, since a listing of
// the whole site has every retired machine too, and would make each arrival cost as much as all of those.
func (d *declarer) lookUpCopies(ctx context.Context) (map[string][]client.Machine, error) {
	known := map[string][]client.Machine{}
	for names := range inLookUps(slices.Sorted(d.machines())) {
		found, err := d.lookUp(ctx, names...)
		if err != nil {
			return nil, err
		}
		maps.Copy(known, found)
	}
	return known, nil
}

// inLookUps yields some machines' names in parts that each fit a URL.
func inLookUps(names []string) iter.Seq[[]string] {
	return func(yield func([]string) bool) {
		for n := 0; len(names) > 0; names, n = names[n:], 0 {
			for size := 0; n < len(names) && size < namesPerLookUp; n++ {
				size += len(url.QueryEscape(strconv.Quote(regexp.QuoteMeta(names[n]))))
			}
			if !yield(names[:n]) {
				return
			}
		}
	}
}

// lookUp returns the terms at this site of the machines of some names.
func (d *declarer) lookUp(ctx context.Context, machines ...string) (map[string][]client.Machine, error) {
	return d.listTerms(ctx, fmt.Sprintf("{site=%q,%s", d.cfg.Site, client.MatchMachines(machines...)[1:]))
}

func (d *declarer) listTerms(ctx context.Context, match string) (map[string][]client.Machine, error) {
	known := map[string][]client.Machine{}
	listing, err := d.archive.Machines(ctx, match)
	if client.HasCode(err, client.CodeNoMatch) {
		return known, nil
	} else if err != nil {
		return nil, err
	}
	d.seen = min(cmp.Or(d.seen, listing.Inventory), listing.Inventory)
	for _, machine := range listing.Machines {
		known[machine.Name] = append(known[machine.Name], machine)
	}
	return known, nil
}
