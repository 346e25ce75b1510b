package spool

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/listings"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// A spell gets the first of these places that the archive allows:
//
//  1. A term from its first slot. Once that has passed, it takes an administrator's token.
//  2. A term from now, with the one before ended where the spell begins. The readings between wait to be admitted.
//  3. A term from now, and a stand-in for the time before that; see displaced.go. That is all that a spell can get which is
//     over, or in whose time somebody else has fed the machine or begun a term.

// unknownLabels stands for the checksum of those last applied, once a source is declared without having applied any.
const unknownLabels = 1

// respelling is the first spell of a machine, on its way to a place.
type respelling struct {
	spell
	ask
	// next is the spell that follows, if any does.
	next *spell
	// old is the flags that were last applied. A spool that has applied none only adds its labels to those that are listed.
	old  flags
	adds bool
	// coming has the labels of later spells, if somebody else has declared the machine only since this one began.
	coming map[string]string
	// differs says that the spell is a change of those.
	differs bool
	// isRetiring says that the machine has an end, before which no spell is applied.
	isRetiring bool
	// standIn is the term that the spell's readings need, if the listed one of their time will not do.
	standIn *client.Machine
	// follows is the stand-in in whose time the spell begins, if any. Until its end, that has what the spell is a change of.
	follows *client.Machine
}

// respell finds places for the spells of the copies' machines that are listed.
func (d *declarer) respell(ctx context.Context) error {
	defer func() { // not for each machine, since a sweep reads all that waits
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.hasEndedSpells {
			d.resweep()
		}
		d.hasEndedSpells = false
	}()
	machines := map[string]bool{}
	for i := range d.copies {
		if source := &d.copies[i]; len(source.spells) > 0 && len(d.known[source.Machine]) > 0 && !d.spelt[source.Machine] {
			machines[source.Machine] = true
		}
	}
	for isFirst := true; len(machines) > 0; isFirst = false {
		d.mu.Lock()
		families := d.families(func(machine string) bool { return machines[machine] })
		d.mu.Unlock()
		clear(machines)
		var due []*respelling
		for _, machine := range slices.Sorted(maps.Keys(families)) {
			r, err := d.planSpell(ctx, families[machine], isFirst)
			if d.spelt[machine] = !d.returning[machine]; err != nil {
				return err
			} else if r != nil {
				due = append(due, r)
			}
		}
		d.rememberMoving(due)
		if err := d.placeSpells(ctx, due); err != nil {
			return err
		}
		for _, r := range due {
			if r.next != nil && !d.unspelt[r.entry.Name] && len(d.known[r.entry.Name]) > 0 {
				machines[r.entry.Name] = true
			}
		}
	}
	return nil
}

// planSpell returns the first spell of a machine, unless that must wait, or is no matter for this file.
func (d *declarer) planSpell(ctx context.Context, family []Source, isFirst bool) (*respelling, error) {
	slices.SortFunc(family, func(a, b Source) int { // the first knows best what has been applied
		return cmp.Or(cmp.Compare(flag(a.isAside()), flag(b.isAside())), cmp.Compare(b.term, a.term), cmp.Compare(b.Next, a.Next), cmp.Compare(a.id, b.id))
	})
	spells, terms := d.spellsOf(family), d.known[family[0].Machine]
	latest := &terms[len(terms)-1]
	r := &respelling{ask: ask{family: family}, old: family[0].applied}
	r.adds = isFirst && family[0].term == 0 && !family[0].siteUnknown || r.old.labels == unknownLabels
	if len(spells) == 0 || latest.End != nil && *latest.End <= d.now && r.adds && len(spells) == 1 { // it returns under the present flags
		d.endSpell(r, false)
		return nil, nil
	}
	if last := spells[len(spells)-1]; !d.isPresent(last.description) { // the machine has been idle since the flags changed again
		spells = append(spells, spell{d.firstUnderFlags(&family[0]), model.Forever, description{d.cfg.Site, d.labelText, last.own}})
	}
	r.isRetiring = latest.End != nil && !r.adds
	if r.spell, r.old.own = spells[0], d.appliedOwn(&family[0]); len(spells) > 1 {
		r.next = &spells[1]
	}
	if r.adds {
		r.old.site = d.cfg.Site
	}
	if r.adds && r.from < *terms[0].Start {
		r.coming = map[string]string{}
		for _, later := range spells[1:] {
			maps.Copy(r.coming, later.all())
		}
	}
	if r.adds && !d.cfg.OwnMachine && r.next == nil && r.from == family[0].Tick(d.flagsSince) { // a lost spool may have used the slot in which this one began
		r.from = max(r.from, d.flagsSince)
	}
	r.differs = r.site != r.old.site || r.own != r.old.own || labelSum(readOwn(r.labels)) != r.old.labels
	if r.differs { // or else that stand-in goes on
		r.follows = d.standInAt(latest.Name, r.from)
	}
	r.entry = d.changeOf(latest, r)
	if latest.End != nil && r.from >= *latest.End {
		d.awaitReturn(r, *latest.End)
		return nil, nil
	}
	base := &terms[slices.IndexFunc(terms, func(m client.Machine) bool { return m.End == nil || *m.End > r.from })]
	change := d.changeOf(base, r)
	if change.Site == "" && change.Labels == nil {
		if r.adds || r.next != nil || latest.End != nil {
			r.entry.Site, r.entry.Labels = "", nil
		}
		return r, nil
	}
	r.standIn = &client.Machine{Name: base.Name, Site: cmp.Or(change.Site, base.Site), Labels: base.Labels, Streams: base.Streams}
	if change.Labels != nil {
		r.standIn.Labels = change.Labels
	}
	if has, err := d.hasName(ctx, r); !has {
		return nil, err
	}
	if latest.End != nil {
		d.standInUntilEnd(r, *latest.End)
		return nil, nil
	}
	hasBegun := slices.ContainsFunc(family, func(s Source) bool { return s.reach() > r.from })
	if r.from = max(r.from, d.expired); r.next == nil && !r.adds && !hasBegun && r.changes() {
		r.entry.Streams = d.otherChanges(latest, family)
	} else if r.own != r.old.own && r.next != nil && r.changes() {
		r.entry.Streams = targetsIn(latest, family, model.Span{From: r.from, To: r.next.from})
	}
	return r, nil
}

// otherChanges returns what else a term that is yet to begin can bring. A new period may put a term off, so that gets its own.
// So does a handover, whose stream must begin with it.
func (d *declarer) otherChanges(latest *client.Machine, family []Source) map[string]client.Stream {
	d.mu.Lock()
	defer d.mu.Unlock()
	streams := map[string]client.Stream{}
	for i := range family {
		source := &family[i]
		if listed, has := latest.Streams[source.Metric]; has && listed.End == nil && source.wantedPeriod != 0 {
			change := source.changeIn(listed, source.applied, d.flagsFor(source, source.wantedPeriod, source.Interval), source.Pace)
			handsOver := change.Target != nil && slices.ContainsFunc(slices.Collect(maps.Keys(d.limits)), func(metric string) bool {
				return listings.Answers(listed.Target, metric) && !listings.Answers(change.Target, metric)
			})
			if change != (client.Stream{}) && change.Period == 0 && !handsOver {
				streams[source.Metric] = change
			}
		}
	}
	return streams
}

// changeOf returns the entry of the term that a spell needs after a listed one. It has neither a site nor labels if that will do.
func (d *declarer) changeOf(listed *client.Machine, r *respelling) client.Machine {
	if r.follows == nil || timeOf(listed).From >= *r.follows.End {
		return d.changeFrom(listed, r)
	}
	before := *listed
	before.Site, before.Labels = r.follows.Site, maps.Clone(r.follows.Labels)
	if name := listed.Labels[SharedNameLabel]; name != "" { // which a stand-in lacks
		before.Labels[SharedNameLabel] = name
	}
	entry := d.changeFrom(&before, r)
	if entry.Labels == nil {
		entry.Labels = before.Labels
	}
	if maps.Equal(entry.Labels, listed.Labels) {
		entry.Labels = nil
	}
	entry.Site = cmp.Or(entry.Site, before.Site)
	if entry.Site == listed.Site {
		entry.Site = ""
	}
	return entry
}

// standInAt returns the site, the labels and the end of the term whose stand-in has all of a machine's readings of time t, or nil.
func (d *declarer) standInAt(machine string, t int64) *client.Machine {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, p := range slices.Backward(d.displaced[machine]) {
		if p.IsWhole && *p.Start <= t && t < *p.End {
			term := p.lostTerm()
			term.End = p.End
			return &term
		}
	}
	return nil
}

// changeFrom returns the entry that applies a spell's change to the site and the labels of a term.
func (d *declarer) changeFrom(listed *client.Machine, r *respelling) client.Machine {
	entry, source := client.Machine{Name: listed.Name, Term: listed.Term + 1}, &r.family[0]
	if r.site != r.old.site && r.site != listed.Site && (listed.Site == source.site || listed.Site == r.old.site) {
		entry.Site = r.site
	}
	labels := r.relabel(listed.Labels, r.old.own)
	if r.adds && entry.Site == "" {
		delete(labels, wire.LabelsUnknown)
		maps.DeleteFunc(labels, func(name, _ string) bool { return r.coming[name] != "" })
		maps.Copy(labels, r.all())
	} else if r.adds || labelSum(readOwn(r.labels)) != r.old.labels {
		labels = r.declared(source.local, source.Machine)
	}
	maps.DeleteFunc(labels, func(_, value string) bool { return value == "" })
	if !maps.Equal(labels, listed.Labels) {
		entry.Labels = labels
	}
	return entry
}

// hasName tells whether a spool that may be a clone's has its machine's name to itself. Otherwise it must not change that machine.
func (d *declarer) hasName(ctx context.Context, r *respelling) (bool, error) {
	source := &r.family[0]
	d.mu.Lock()
	mayShare, isOverruled := d.mayShareName(source), d.overruledFrom(source) != 0
	d.mu.Unlock()
	hasWon := source.savedEpoch != 0 && !slices.ContainsFunc(r.family, func(s Source) bool { return s.disputed != 0 || s.suspected })
	switch wait := time.Until(time.UnixMilli(r.noted-d.Correction())) + source.step()*3/2; {
	case isOverruled:
		d.postponeSpell(r, source.step())
		return false, nil
	case !mayShare || hasWon:
		if r.isContested() {
			r.from, r.noted = source.Next, d.now
		}
		return true, nil
	case r.isContested():
		d.postponeSpell(r, source.step())
		return false, nil
	case wait > 0 && wait <= 2*source.step(): // for another's next reading
		d.postponeSpell(r, wait)
		return false, nil
	}
	for i := range r.family {
		runs, err := readingsSince(ctx, d.archive, &r.family[i], r.noted)
		if err != nil {
			return false, err
		}
		if len(runs) > 0 { // its readings go, so that their conflicts decide; see rival.go
			d.change(r.family, func(source *Source) {
				if n := len(source.spells); n > 0 {
					source.spells = []spell{{model.Forever, r.noted, source.spells[n-1].description}}
				}
			})
			d.postponeSpell(r, source.step())
			return false, nil
		}
	}
	return true, nil
}

// placeSpells tries each kind of place for all the spells that have none yet.
func (d *declarer) placeSpells(ctx context.Context, all []*respelling) error {
	left, asked := slices.DeleteFunc(slices.Clone(all), func(r *respelling) bool { return !r.changes() }), false
	try := func(backdate bool, suits func(*respelling) bool, prepare func([]*ask), refuse func(*ask, *client.Error)) error {
		var asks []*ask
		placed := map[*ask]bool{}
		for _, r := range left {
			if suits(r) {
				asks, placed[&r.ask], asked = append(asks, &r.ask), true, true
			}
		}
		prepare(asks)
		err := d.submitTerms(ctx, asks, backdate, func(a *ask, refusal *client.Error) { delete(placed, a); refuse(a, refusal) })
		left = slices.DeleteFunc(left, func(r *respelling) bool { return placed[&r.ask] })
		return err
	}
	for _, isPast := range []bool{false, true} {
		err := try(isPast, func(r *respelling) bool {
			if r.entry.Since = &r.from; r.entry.Term == 2 && *d.known[r.entry.Name][0].Start == r.from { // the first term stays empty
				r.ends = r.from
			}
			return (d.followsLatest(r) || d.replacesLatest(r)) && (isPast || r.from > d.now)
		}, func([]*ask) {}, d.spellRefused)
		if err != nil {
			return err
		}
	}
	err := try(false, d.endsAtSpell, d.holdBack, func(*ask, *client.Error) {})
	if err == nil {
		err = try(false, func(r *respelling) bool {
			r.ends, r.entry.Streams = 0, nil
			return r.next == nil
		}, d.holdBack, d.termRefused)
	}
	if err == nil && asked {
		err = errors.Join(d.list(ctx), d.confirmArchive(ctx, d.archive)) // another one's listing would end the spells
	}
	if err == nil {
		err = d.showWaiting(ctx, all)
	}
	// Once a spell has ended, only the listing knows of it.
	if err == nil && (asked || slices.ContainsFunc(all, func(r *respelling) bool { return r.differs && !r.adds })) {
		d.mu.Lock()
		if d.rememberListings(func(string) bool { return true }); d.listedOverSetback() {
			err = errOtherArchive
		}
		d.mu.Unlock()
	}
	for i := 0; i < len(all) && err == nil; i++ {
		d.concludeSpell(all[i], !slices.Contains(left, all[i]))
	}
	return err
}

// spellRefused takes note of a full quota, which would refuse a stand-in too.
func (d *declarer) spellRefused(a *ask, refusal *client.Error) {
	a.awaitsRoom = refusal.Code == client.CodeTooLarge
	if a.awaitsRoom {
		d.termRefused(a, refusal)
	}
}

// followsLatest tells whether a spell begins in its machine's latest term, and no further ahead than that takes readings.
func (d *declarer) followsLatest(r *respelling) bool {
	latest, _ := d.latest(r.entry.Name)
	return timeOf(&latest).From < r.from && r.from <= d.now+r.family[0].step().Milliseconds()+client.MaxAhead
}

// replacesLatest readies the ask of a spell that begins just as its machine's latest term does. No two terms begin together, so
// that one is left empty, and the streams resume before the next.
func (d *declarer) replacesLatest(r *respelling) bool {
	latest, _ := d.latest(r.entry.Name)
	if timeOf(&latest).From != r.from {
		return false
	}
	streams := map[string]client.Stream{}
	for metric, s := range latest.Streams {
		if change := r.entry.Streams[metric]; s.End == nil {
			change.Since = new(model.Ceil(r.from, int64(s.Period)))
			streams[metric] = change
		}
	}
	r.ends, r.entry.Since, r.entry.Streams = r.from, new(r.from+1), streams
	return true
}

// endsAtSpell readies an ask for the second kind of place, if that is the one to try.
func (d *declarer) endsAtSpell(r *respelling) bool {
	if r.next != nil || !d.followsLatest(r) {
		return false
	}
	latest, _ := d.latest(r.entry.Name)
	r.ends, r.entry.Streams = r.from, waitingIn(&latest, &latest, r.from)
	return true
}

// waitingIn says of the streams that a term has from the one before that their readings wait from a time on.
func waitingIn(term, before *client.Machine, from int64) map[string]client.Stream {
	streams := map[string]client.Stream{}
	for metric, s := range before.Streams {
		since := max(from, slotsOf(before, s).From)
		if s.End == nil && (s.Target == nil || !s.Target.Aside) && (term == before || *cmp.Or(term.Streams[metric].Waiting, &since) < from) {
			streams[metric] = client.Stream{Waiting: &since}
		}
	}
	return streams
}

// showWaiting repeats that for the streams whose readings also wait before their start. The archive takes an entry that names a
// term for a listing's, which means only those.
func (d *declarer) showWaiting(ctx context.Context, all []*respelling) error {
	var lacking []client.Machine
	for _, r := range all {
		terms := d.known[r.entry.Name]
		if n := len(terms); n > 1 && timeOf(&terms[n-2]).To == r.from && r.from < timeOf(&terms[n-1]).From {
			if streams := waitingIn(&terms[n-1], &terms[n-2], r.from); len(streams) > 0 {
				lacking = append(lacking, client.Machine{Name: r.entry.Name, Streams: streams})
			}
		}
	}
	if len(lacking) == 0 {
		return nil
	}
	return d.submitAndList(ctx, lacking)
}

// concludeSpell gives a stand-in to as much of a spell's time as has no term, and lets its readings go.
func (d *declarer) concludeSpell(r *respelling, hasTerm bool) {
	terms := d.known[r.entry.Name]
	if len(terms) == 0 { // the token cannot move the machine, which takes another name
		d.endSpell(r, false)
		return
	}
	if !hasTerm && (r.next == nil || r.awaitsRoom) {
		d.postponeSpell(r, retryAfter)
		return
	}
	if r.isPlaced() {
		d.endSpell(r, hasTerm)
		return
	}
	until := int64(model.Forever)
	if r.next != nil {
		until = r.next.from
	}
	for i := range slices.Backward(terms) {
		if change := d.changeOf(&terms[i], r); timeOf(&terms[i]).To > r.from && change.Site == "" && change.Labels == nil {
			until = min(until, timeOf(&terms[max(i-1, 0)]).To, timeOf(&terms[i]).From)
		} else if until != model.Forever && timeOf(&terms[i]).From < until { // this one would take its readings
			break
		}
	}
	d.mu.Lock()
	d.cutStandIns(r)
	if r.standIn != nil && until > r.from && until != model.Forever {
		r.standIn.Since, r.standIn.End = &r.from, &until
		d.displaceTerm(r.standIn, r.family, false)
	}
	d.mu.Unlock()
	d.endSpell(r, hasTerm)
}

// cutStandIns ends that of the spell before, which may reach up to a planned term or end.
func (d *declarer) cutStandIns(r *respelling) {
	for _, p := range d.displaced[r.entry.Name] {
		if *p.Start < r.from && r.from < *p.End && (r.differs || r.isRetiring) {
			p.End, d.displacedChanged = new(r.from), true
		}
	}
}

// endSpell takes a spell from the sources that had it when they were copied.
func (d *declarer) endSpell(r *respelling, isApplied bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for i := range r.family {
		source := d.sources[r.family[i].id]
		if source == nil {
			continue
		}
		source.spells = slices.DeleteFunc(slices.Clone(source.spells), func(p spell) bool {
			return slices.Contains(r.family[i].spells, p) && (r.next == nil || p.noted < r.next.noted || p.noted == r.next.noted && p.description == r.description)
		})
		if r.adds && r.next != nil { // the flags of a source that is new say nothing of the listing
			source.applied.labels = unknownLabels
		}
		if d.unsaved[source] = true; isApplied {
			r.applyTo(&source.applied)
			source.asked = askedLabels{}
			if planned, has := d.applied[source.id]; has { // for an earlier term of this declaration
				r.applyTo(&planned)
				d.applied[source.id] = planned
			}
		}
	}
	d.hasEndedSpells = true
}

func (d *declarer) postponeSpell(r *respelling, wait time.Duration) {
	d.unspelt[r.family[0].Machine] = true
	d.mu.Lock()
	defer d.mu.Unlock()
	for i := range r.family {
		if source := d.sources[r.family[i].id]; source != nil {
			if source.respellAt = time.Now().Add(wait); r.adds {
				source.applied.labels, d.unsaved[source] = unknownLabels, true
			}
		}
	}
}
