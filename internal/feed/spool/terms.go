package spool

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// The spool asks for a new term of a machine when its flags have changed, when a stream lacks a hold,
// when a target is not listed as it is scraped, for a handover, and when a retired machine or stream runs again.
//
//  1. It chooses a since that lies after all that it has numbered, and holds back what it takes from then
//     on. One such fact in the old term would have the new one refused.
//  2. It asks. If the reply is lost, the next listing tells the outcome.
//  3. It keeps the old period until the seam; see seam.go.

const (
	// A term is asked for with the least lead, which doubles whenever the archive is slower than that.
	leastLead = 2 * time.Second
	mostLead  = time.Minute
)

// ask is a request for a term.
type ask struct {
	entry client.Machine
	// family has copies of all the spool's sources of the machine, and wanted the flags of each.
	family []Source
	wanted []flags
	// returned is the slot of a retired machine's first reading after its end, or 0.
	returned int64
	// resumed is the same for its streams that have ends of their own, if the term is for nothing else.
	resumed int64
	// ends is the end of the term before, if there is to be time between the two.
	ends int64
	handover
	// resuming has the streams that are to get seams of their own, and awaiting those that may wait for that. The request
	// at hand has one of the two as resumes, and waits if that is the second; see resume.go.
	resuming, awaiting, resumes resumptions
	waits                       bool
	// awaitsRoom says that it has been refused at a quota.
	awaitsRoom bool
}

// beginTerms asks for a term for the machines of those copies that need one, lists them again, and tells whether it has asked.
func (d *declarer) beginTerms(ctx context.Context, needsOne func(*Source) bool) (asked bool, err error) {
	d.mu.Lock()
	for i := range d.copies { // the first request may have stalled for many scrapes
		if source := d.sources[d.copies[i].id]; source != nil && source.has(scraped) {
			d.copies[i].unsee(func(seen sighting) bool { return seen.grade == scraped })
			d.copies[i].seen = append(d.copies[i].seen, slices.DeleteFunc(slices.Clone(source.seen), func(seen sighting) bool { return seen.grade != scraped })...)
		}
	}
	d.mu.Unlock()
	if asked, err = d.askForTerms(ctx, needsOne); asked && err == nil {
		err = d.list(ctx)
	}
	return asked, err
}

func (d *declarer) askForTerms(ctx context.Context, needsOne func(*Source) bool) (asked bool, _ error) {
	asks, err := d.planTerms(needsOne)
	if err != nil {
		return false, err
	}
	var due, returning []*ask
	for _, a := range asks {
		switch {
		case a.returned != 0 || a.resumed != 0:
			returning = append(returning, a)
		case a.changes() || len(a.resuming) > 0:
			due = append(due, a)
		default:
			d.settleFlags(a)
		}
	}
	for _, a := range returning {
		a.entry.Since = new(cmp.Or(a.returned, a.resumed))
	}
	asked = len(due)+len(returning) > 0
	d.noteAsks(returning)
	// An administrator's token can bring a machine back from its first reading on. So can any other, if that is still ahead.
	for _, isPast := range []bool{false, true} {
		some := slices.DeleteFunc(slices.Clone(returning), func(a *ask) bool { return isPast != (*a.entry.Since <= d.now) })
		if err := d.submitTerms(ctx, some, isPast, func(a *ask, _ *client.Error) { due = append(due, a) }); err != nil {
			return false, err
		}
	}
	if due, err = d.resume(ctx, due); err != nil {
		return false, err
	}
	due = slices.DeleteFunc(due, func(a *ask) bool {
		isNeedless := a.returned == 0 && !a.changes()
		if isNeedless {
			d.settleFlags(a)
		}
		return isNeedless
	})
	d.holdBack(due)
	d.noteAsks(due)
	return asked, d.submitTerms(ctx, due, false, d.termRefused)
}

func (a *ask) changes() bool {
	return a.entry.Site != "" || a.entry.Labels != nil || len(a.entry.Streams)+len(a.ending) > 0
}

// needsTerm tells whether a source of a listed machine may need one.
func (d *declarer) needsTerm(source *Source) bool {
	latest, _ := d.latest(source.Machine)
	stream, has := latest.Streams[source.Metric]
	lacksHold := has && stream.Hold == 0 && stream.End == nil && d.runsNow(source)
	end, _ := d.endOf(source)
	return source.wantsTerm || lacksHold || end != 0 && source.Next > end || d.runsAgain(source) || d.isWantedAgain(source) ||
		d.ranAfterEnd(source) != 0 || d.takesOver(source) || d.needsTermFor(source) || d.mayResume(source)
}

// planTerms returns an ask for each machine that may need a term.
func (d *declarer) planTerms(needsOne func(*Source) bool) ([]*ask, error) {
	inUse := map[string]*Source{} // a source of each such machine
	for i := range d.copies {
		source := &d.copies[i]
		mayAsk := len(d.known[source.Machine]) > 0 && !source.double && source.successor == 0 && !d.unspelt[source.Machine]
		if mayAsk && !time.Now().Before(source.askAgain) && needsOne(source) {
			inUse[source.Machine], d.tried[source.Machine] = source, true
		}
	}
	if len(inUse) == 0 {
		return nil, nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.planned = d.correctedTime()
	families := d.families(func(machine string) bool { return inUse[machine] != nil })
	for name, family := range families { // a spell that has begun meanwhile goes first, or its labels would come too late
		if !d.returning[name] && d.hasSpell(family) {
			delete(families, name)
			delete(d.tried, name)
		}
	}
	returns, err := d.firstAfterEnd(families)
	var asks []*ask
	for _, name := range slices.Sorted(maps.Keys(families)) {
		latest, _ := d.latest(name)
		source, returned := inUse[name], int64(0)
		for i := 0; i < len(families[name]) && latest.End != nil; i++ {
			if first := returns[families[name][i].id]; first != 0 {
				returned = earliest(returned, max(first, *latest.End))
			}
		}
		if returned == 0 && d.runsAgain(source) { // its first reading is due in the next slot
			returned = max(source.Tick(source.touched.UnixMilli())+int64(source.Period), *latest.End)
		}
		if returned != 0 && source.isAhead(d.now) { // it runs now, whatever its clock says
			returned = min(returned, max(source.Tick(d.now), *latest.End))
		}
		if latest.End == nil || returned != 0 {
			a := d.planTerm(&latest, source, families[name], returned)
			d.returnAsThen(a, &latest)
			d.planReturns(a, returns)
			asks = append(asks, a)
		} else {
			d.dropReports(families[name], *latest.End)
		}
	}
	return asks, errors.Join(err, d.planResumptions(asks))
}

// hasSpell tells whether a declared machine has one. It begins one if the flags have changed, and no source has had a reading under
// them yet: those may come in a backlog.
func (d *declarer) hasSpell(family []Source) (has bool) {
	if slices.ContainsFunc(family, func(s Source) bool { return len(s.spells) > 0 && (s.term != 0 || s.LabelsSince != 0) }) {
		return true
	}
	latest, _ := d.latest(family[0].Machine)
	newest := slices.MaxFunc(family, func(a, b Source) int { return cmp.Compare(a.Next, b.Next) })
	for i := 0; i < len(family) && latest.End == nil; i++ {
		source := d.sources[family[i].id]
		if f := &source.applied; source.term != 0 && !source.isAside() && (f.site != d.cfg.Site || f.labels != d.labels) {
			from := max(d.firstUnderFlags(source), newest.Next)
			source.spells = []spell{{from, d.Spool.now(), description{d.cfg.Site, d.labelText, f.own}}}
			d.unsaved[source], d.unsettled[source], has = true, true, true
			d.wake()
		}
	}
	return has
}

// isReport tells whether a source has what a relay or its sender says of their scrapes of another machine. Those go on when it is dead.
func (s *Spool) isReport(source *Source) bool {
	_, report := cutReport(source.Metric)
	return !s.cfg.OwnMachine && source.target != nil && selection.IsReport(strings.TrimPrefix(report, "/"))
}

// showsLife tells whether a reading shows that its machine ran. Of the reports, only an up of 1 does.
func (s *Spool) showsLife(source *Source, e entry) bool {
	if !s.isReport(source) || e.scrape == nil {
		return !s.isReport(source)
	}
	values, _, _ := scrape.ReadValues(e.scrape.values, e.scrape.count) // they lay under a checksum
	return strings.HasSuffix(source.Metric, "/"+selection.Up) && slices.Contains(values, 1)
}

// dropReports gives up those that wait after the end of a machine which has shown no life since.
func (s *Spool) dropReports(family []Source, end int64) {
	for i := range family {
		if source := s.sources[family[i].id]; s.isReport(source) && source.waiting > 0 {
			source.voids = append(slices.Clip(source.voids), void{s.nextID, span{model.Ceil(end, int64(source.Period)), math.MaxInt64}})
			s.resweep()
		}
	}
}

// runsAgain tells whether an agent runs on a machine whose end has passed.
func (d *declarer) runsAgain(source *Source) bool {
	latest, _ := d.latest(source.Machine)
	return d.cfg.OwnMachine && source.wantedPeriod != 0 && latest.End != nil &&
		*latest.End <= time.Now().UnixMilli()+d.skew
}

// isWantedAgain tells whether an agent has been started with a stream that was ended while it did not feed that.
func (d *declarer) isWantedAgain(source *Source) bool {
	end, isOwn := d.endOf(source)
	return isOwn && d.cfg.OwnMachine && source.wantedPeriod != 0 && source.Start == 0 && end <= d.now &&
		(source.Next <= end || source.term == 0)
}

// planReturns adds to an ask the streams that have run since their own ends.
func (d *declarer) planReturns(a *ask, returns map[uint64]int64) {
	isAlone := !a.changes()
	for i := range a.family {
		source := &a.family[i]
		if _, isOwn := d.endOf(source); !isOwn || returns[source.id] == 0 {
			continue
		}
		stream := d.newStream(source)
		stream.Start, stream.Waiting = nil, nil
		a.entry.Streams[source.Metric], a.wanted[i].period = stream, source.Period
		if r := (resumption{returns[source.id], stream}); a.returned == 0 {
			a.resuming[source.Metric], a.awaiting[source.Metric] = r, r
		}
		if isAlone {
			a.resumed = earliest(a.resumed, returns[source.id])
		}
	}
}

// families returns copies of the sources of some machines, by the archive's names for those.
func (s *Spool) families(wanted func(machine string) bool) map[string][]Source {
	families := map[string][]Source{}
	for _, source := range s.byName {
		if wanted(source.Machine) {
			families[source.Machine] = append(families[source.Machine], *source)
		}
	}
	return families
}

// firstAfterEnd returns, by id, the first slot after its end in which each source is known to have run.
func (d *declarer) firstAfterEnd(families map[string][]Source) (map[uint64]int64, error) {
	first, ends := map[uint64]int64{}, map[uint64]int64{}
	for _, family := range families {
		for _, source := range family {
			if ran := d.ranAfterEnd(&source); ran != 0 {
				first[source.id] = ran
			} else if d.isWantedAgain(&source) {
				first[source.id] = source.firstSlotAfter(source.touched)
			}
			if end, _ := d.endOf(&source); end != 0 && source.waiting > 0 {
				ends[source.id] = max(end, d.horizon)
			}
		}
	}
	for i := 0; i < len(d.bundles) && len(ends) > 0; i++ {
		stored, err := d.read(d.bundles[i])
		if err != nil {
			return nil, err
		}
		for _, e := range stored.entries {
			end, ended := ends[e.source]
			if source := d.sources[e.source]; ended && e.time >= end && !e.isMark() && !source.isVoid(stored.id, e) &&
				source.displacedAt(e.time) == nil && d.showsLife(source, e) {
				first[source.id] = earliest(first[source.id], source.Tick(e.time))
			}
		}
	}
	return first, nil
}

// planTerm returns the ask that applies the flags of a source in use to all its machine's sources.
func (d *declarer) planTerm(latest *client.Machine, inUse *Source, family []Source, returned int64) *ask {
	a := &ask{family: family, returned: returned, resuming: resumptions{}, awaiting: resumptions{}}
	a.entry = client.Machine{Name: latest.Name, Term: latest.Term + 1, Streams: map[string]client.Stream{}}
	// A source that has not been heard from lately may have the machine's old labels.
	newest := slices.MaxFunc(family, func(a, b Source) int {
		return cmp.Or(a.touched.Compare(b.touched), cmp.Compare(a.Next, b.Next))
	})
	labels, own := latest.Labels, ""
	for i := range family {
		source := &family[i]
		source.Labels = newest.Labels
		source.applied.own = d.appliedOwn(source)
		own = cmp.Or(own, source.applied.own)
	}
	for i := range family {
		source := &family[i]
		old, pace := source.applied, source.Pace
		old.own = cmp.Or(old.own, own) // the labels are the machine's, so a new metric brings no change of them
		now := d.flagsFor(source, old.period, old.interval)
		switch {
		case source.wantedPeriod != 0:
			now.period, now.interval = source.wantedPeriod, source.Interval
		case old.period == inUse.applied.period && old.interval == inUse.applied.interval && inUse.wantedPeriod != 0:
			// It has yet to be heard from.
			now.period, now.interval, pace = inUse.wantedPeriod, inUse.Interval, inUse.Pace
		}
		if returned != 0 { // what waits was taken at the old period, so that changes in a term of its own
			now.period, now.interval = old.period, old.interval
		}
		replaces := now.labels != old.labels
		if returned != 0 && source.term == 0 { // the name has gone to a new machine
			replaces, old.min, old.max = now.labels != 0 || now.own != "", math.Inf(-1), math.Inf(1)
		}
		a.wanted = append(a.wanted, now)
		if now.site != old.site && latest.Site == source.site && latest.Site != now.site {
			a.entry.Site = now.site
		}
		if replaces {
			labels = d.declaredLabels(source, source.Machine)
		} else if now.own != old.own {
			labels = d.descriptionOf(source).relabel(labels, old.own)
		}
		if listed, has := latest.Streams[source.Metric]; has && listed.End == nil && now.period != 0 {
			change := source.changeIn(listed, old, now, pace)
			if change.Target != nil && d.mayAbandon(source, latest) {
				change.Target, a.wanted[i].target = nil, old.target
			}
			if change != (client.Stream{}) {
				a.entry.Streams[source.Metric] = change
			}
		}
	}
	if !maps.Equal(labels, latest.Labels) {
		a.entry.Labels = labels
	}
	d.planHandover(latest, a)
	return a
}

// changeIn returns what a new term must say of a source's listed stream, for a change of flags.
func (s *Source) changeIn(listed client.Stream, old, now flags, pace client.Duration) client.Stream {
	change := changedStream(listed, old, now)
	if change.Target = s.changedTarget(listed.Target, old, now); change.Hold != 0 {
		change.Interval = intervalFor(pace, cmp.Or(change.Period, listed.Period))
	}
	return change
}

// holdBack gives each ask its since, and holds back what its sources take from then on.
func (d *declarer) holdBack(asks []*ask) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, a := range asks {
		latest, _ := d.latest(a.entry.Name)
		since := max(time.Now().Add(d.lead).UnixMilli()+d.skew, *cmp.Or(latest.Since, latest.Start)+1, a.ends)
		var sources []*Source
		for i := range a.family {
			if source := d.sources[a.family[i].id]; source != nil {
				// What a clock has numbered too far ahead is not saved, and the term would stay there when that is put right.
				if sources = append(sources, source); !source.isAhead(d.now) {
					since = max(since, source.Next)
				}
			}
		}
		// The archive would round it like this. The sources must know their seams before they reach them.
		common := int64(1)
		for metric, stream := range a.entry.Streams {
			if stream.Period != 0 && latest.Streams[metric].Period != 0 {
				common = model.CommonMultiple(
					model.CommonMultiple(common, int64(stream.Period)),
					int64(latest.Streams[metric].Period),
				)
			}
		}
		for _, metric := range a.ending {
			if s := latest.Streams[metric]; isOpenTail(metric, s) { // it may start after a stream's planned end
				since = max(since, slotsOf(&latest, s).From)
			}
		}
		if len(a.ending)+len(a.beginning) > 0 {
			since = model.Ceil(since, a.commonSeam(&latest, common))
		}
		a.entry.Since = &since
		for _, source := range sources {
			source.heldFrom, source.Seam = since, model.Ceil(model.Ceil(since, common), int64(source.Period))
			source.coming, d.unsettled[source] = nil, true
			d.holding[source.id] = true
		}
	}
}

// submitTerms makes some asks. One that the archive refuses does not hold up the others.
func (d *declarer) submitTerms(
	ctx context.Context,
	asks []*ask,
	backdate bool,
	refuse func(*ask, *client.Error),
) error {
	if len(asks) == 0 {
		return nil
	}
	declaration := client.Declaration{Backdate: backdate}
	for _, a := range asks {
		declaration.Machines = append(declaration.Machines, a.entries()...)
	}
	err := d.tell(ctx, d.archive, declaration)
	refused, isRefused := lastingRefusal(err)
	switch half := len(asks) / 2; {
	case err == nil:
		for _, a := range asks {
			d.cfg.Log.Info("the machine begins a new term",
				"machine", a.entry.Name, "term", a.entry.Term, "since", time.UnixMilli(*a.entry.Since).UTC())
			d.settleFlags(a)
			d.begun[a.entry.Name] = a.entry
		}
	case !isRefused:
		return err
	case half > 0 && refused.Code != client.CodeBackdated && (!backdate || refused.Code != client.CodeForbidden || d.backdating > 0):
		return errors.Join(
			d.submitTerms(ctx, asks[:half], backdate, refuse),
			d.submitTerms(ctx, asks[half:], backdate, refuse),
		)
	default:
		if refused.Code == client.CodeBackdated {
			d.lead = min(2*d.lead, mostLead)
		}
		for _, a := range asks {
			refuse(a, refused)
		}
	}
	return nil
}

// lastingRefusal returns the archive's refusal of a declaration, if asking again would not help.
func lastingRefusal(err error) (*client.Error, bool) {
	refused, ok := errors.AsType[*client.Error](err)
	return refused, ok && !refused.Temporary() && refused.Status != http.StatusUnauthorized && refused.Status < 500
}

func (d *declarer) settleFlags(a *ask) {
	for i := range a.wanted {
		d.applied[a.family[i].id] = a.wanted[i]
	}
}

func (d *declarer) termRefused(a *ask, refusal *client.Error) {
	d.noteLimit(&a.entry, refusal)
	d.warnTerm.Do(func() {
		d.cfg.Log.Error("the archive refused a new term of a machine, which stays as it is declared",
			"machine", a.entry.Name, "error", refusal)
	})
	// A token for one site cannot move a machine, nor see a later term of it at another site.
	wasFed := slices.ContainsFunc(a.family, func(s Source) bool { return s.term != 0 })
	if refusal.Code == client.CodeForbidden && (a.entry.Site != "" || !wasFed) {
		d.foreign[a.entry.Name] = true
	}
}
