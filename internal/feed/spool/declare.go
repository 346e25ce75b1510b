package spool

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// declarer brings the archive's inventory into line with copies of some sources.
type declarer struct {
	*Spool
	archive *client.Client
	copies  []Source
	limits  map[string]Limits
	expired int64
	// skew is how far the archive's clock is ahead of this machine's.
	skew int64
	// known holds the terms of the site's machines, or at least of those of the copies.
	known map[string][]client.Machine
	// tried holds the machines for which a term was considered, and foreign those that the token can
	// neither move nor bring back.
	tried, foreign map[string]bool
	// By the id of a source, holding says that it waits for the outcome of a term, and applied has the
	// flags that need none any more.
	holding map[uint64]bool
	applied map[uint64]flags
	// taken holds the names that turned out to be another site's.
	taken map[string]bool
	// retracted holds the spans that the archive has accepted, by its names for the sources.
	retracted map[name][]client.Span
}

// declare makes the archive know some sources, and learns their start, period and hold from it.
func (s *Spool) declare(ctx context.Context, archive *client.Client, sources []Source) error {
	now, err := s.askTime(ctx, archive)
	if err != nil {
		return err
	}
	s.mu.Lock()
	d := &declarer{Spool: s, archive: archive, limits: s.cfg.Limits, expired: s.horizon, taken: map[string]bool{}}
	s.mu.Unlock()
	d.skew, d.tried, d.foreign = now-time.Now().UnixMilli(), map[string]bool{}, map[string]bool{}
	d.holding, d.applied, d.retracted = map[uint64]bool{}, map[uint64]flags{}, map[name][]client.Span{}
	// To declare a machine whose readings have all expired would bring it back from retirement.
	d.copies = slices.DeleteFunc(sources, func(source Source) bool { return source.Next <= d.expired })
	if len(d.copies) == 0 {
		return nil
	}
	if err := d.list(ctx); err != nil {
		return err
	}
	if err := d.noteGuesses(); err != nil {
		return err
	}
	before := d.known
	// A term takes no reading from before its seam, so a stream that is new with it must be in the term before too.
	if added := slices.DeleteFunc(d.lacking(), d.addsNoStream); len(added) > 0 {
		if err := d.submitAndList(ctx, added); err != nil {
			return err
		}
	}
	if asked, err := d.beginTerms(ctx); err != nil {
		return err
	} else if asked {
		if err := d.list(ctx); err != nil {
			return err
		}
	}
	if wanted := d.lacking(); len(wanted) > 0 {
		if err := d.submitAndList(ctx, wanted); err != nil {
			return err
		}
	}
	shared, err := d.sharedSlots()
	if err != nil {
		return err
	}
	checked := map[uint64]int64{}
	for i := range d.copies {
		checked[d.copies[i].id] = d.copies[i].doubted
	}
	changed := d.copies
	for _, id := range slices.Concat(slices.Collect(maps.Keys(d.holding)), slices.Collect(maps.Keys(d.applied))) {
		if _, has := checked[id]; !has {
			changed, checked[id] = append(changed, Source{id: id}), 0
		}
	}
	return s.change(changed, func(source *Source) {
		if source.checked = max(source.checked, checked[source.id]); source.checked >= source.doubted {
			source.heldFrom = 0
		}
		if _, old := before[source.Machine]; !old {
			source.yieldUntil = time.Time{} // it came first to the name
		}
		for _, slots := range shared[source.id] {
			source.voids = append(slices.Clip(source.voids), void{s.nextID, slots})
		}
		d.adopt(source)
	})
}

// noteGuesses saves which sources are about to be declared from a guess. After a restart or a lost reply, the
// listing could not tell those from sources that an administrator has declared, whose start must stand.
func (d *declarer) noteGuesses() error {
	isGuess := func(source *Source) bool { return !d.cfg.OwnMachine && !source.double }
	var changed []Source
	for i := range d.copies {
		source := &d.copies[i]
		if source.startIsGuess != isGuess(source) && len(livesOf(d.known[source.Machine], source.Metric)) == 0 {
			changed = append(changed, *source)
		}
	}
	if len(changed) == 0 {
		return nil
	}
	return d.change(changed, func(source *Source) { source.startIsGuess = isGuess(source) })
}

// latest returns the latest term of a machine.
func (d *declarer) latest(machine string) (_ client.Machine, known bool) {
	terms := d.known[machine]
	if len(terms) == 0 {
		return client.Machine{}, false
	}
	return terms[len(terms)-1], true
}

// adopt gives a source what the archive has declared for it.
func (d *declarer) adopt(source *Source) {
	if d.taken[source.Machine] {
		source.Machine, source.Start, source.term = siteName(source.local, d.cfg.Site), 0, 0
		source.site, source.applied.site = d.cfg.Site, d.cfg.Site
		d.renamed[source.local] = source.Machine
		return
	}
	if applied, ok := d.applied[source.id]; ok {
		// A relay's senders can each name an interval. Should they disagree, the terms must not run out.
		if applied.period != source.applied.period || applied.interval != source.applied.interval {
			source.askAgain, source.restraint = time.Now().Add(source.restraint), 2*source.restraint+retryAfter
		}
		source.applied, source.wantsTerm = applied, false
	} else if d.tried[source.Machine] && (source.wantsTerm || d.holding[source.id]) {
		source.wantsTerm, source.askAgain = true, time.Now().Add(retryAfter)
	}
	machine, _ := d.latest(source.Machine)
	lives := livesOf(d.known[source.Machine], source.Metric)
	if len(lives) == 0 {
		source.retry = time.Now().Add(retryAfter)
		return
	}
	stream := lives[len(lives)-1].Stream
	if source.undecided = source.double && stream.History == nil; source.undecided && machine.End != nil {
		d.dropDouble(source)
		return
	}
	source.site, source.term, source.since = machine.Site, machine.Term, *cmp.Or(machine.Since, new(int64))
	source.Start = max(model.Floor(*cmp.Or(stream.History, stream.Start), int64(lives[0].Period)), 1)
	if between := betweenTerms(lives); !slices.Equal(between, source.between) {
		source.between, source.stranded = between, 0
	}
	if source.early >= source.Start || source.Start <= d.horizon {
		source.early = 0
	}
	// The limits, or the early readings, may have changed since the copy was made.
	if source.outdated = d.amendment(source, d.cfg.Limits) != (client.Stream{}); source.outdated {
		source.retry = time.Now().Add(retryAfter / 2)
	}
	d.dropRetracted(source)
	present, coming := source.presentLife(lives)
	if source.Hold, source.Seam, source.coming = present.Hold, 0, nil; present.Period != source.Period {
		d.warnRefused.Do(func() {
			d.cfg.Log.Warn("the source was declared with another period, which holds",
				"machine", source.Machine, "metric", source.Metric, "period", present.Period)
		})
		source.Period, source.Next, source.Broken = present.Period, model.Ceil(source.Next, int64(present.Period)), true
	}
	source.unheld = source.unheld && present.Hold == 0
	if coming != nil {
		source.expect(coming)
	}
}

// list learns which machines of the copies are declared. A machine is the spool's if it is at its site,
// or if the spool has fed it at the site of one of its terms.
func (d *declarer) list(ctx context.Context) (err error) {
	if d.known, err = d.lookUpCopies(ctx); err != nil {
		return err
	}
	elsewhere := map[string]bool{} // these may have other terms at other sites
	for i := range d.copies {
		source := &d.copies[i]
		latest, known := d.latest(source.Machine)
		if latest.End != nil || known && latest.Term > len(d.known[source.Machine]) ||
			!known && source.site != d.cfg.Site {
			elsewhere[source.Machine] = true
		}
	}
	if len(elsewhere) == 0 {
		return nil
	}
	d.mu.Lock()
	families := d.families(func(machine string) bool { return elsewhere[machine] })
	d.mu.Unlock()
	for names := range slices.Chunk(slices.Sorted(maps.Keys(elsewhere)), 16) {
		found, err := d.listTerms(ctx, client.MatchMachines(names...))
		if err != nil {
			return err
		}
		for _, name := range names {
			terms := found[name]
			fed := slices.ContainsFunc(families[name], func(s Source) bool {
				return s.term != 0 &&
					slices.ContainsFunc(terms, func(m client.Machine) bool { return m.Site == s.site })
			})
			delete(d.known, name)
			if !d.foreign[name] && (fed || len(terms) > 0 && terms[len(terms)-1].Site == d.cfg.Site) {
				d.known[name] = terms
			}
		}
	}
	return nil
}

// namesPerLookUp is in bytes of names, once escaped for a URL. Proxies commonly take a URL of 8 KiB.
const namesPerLookUp = 5000

// lookUpCopies returns the terms at this site of the copies' machines. It asks by name, since a listing of
// the whole site has every retired machine too, and would make each arrival cost as much as all of those.
func (d *declarer) lookUpCopies(ctx context.Context) (map[string][]client.Machine, error) {
	names := make([]string, len(d.copies))
	for i := range d.copies {
		names[i] = d.copies[i].Machine
	}
	slices.Sort(names)
	known := map[string][]client.Machine{}
	for names = slices.Compact(names); len(names) > 0; {
		n := 0
		for size := 0; n < len(names) && size < namesPerLookUp; n++ {
			size += len(url.QueryEscape(strconv.Quote(regexp.QuoteMeta(names[n]))))
		}
		found, err := d.lookUp(ctx, names[:n]...)
		if err != nil {
			return nil, err
		}
		maps.Copy(known, found)
		names = names[n:]
	}
	return known, nil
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
	for _, machine := range listing.Machines {
		known[machine.Name] = append(known[machine.Name], machine)
	}
	return known, nil
}

// lacking returns the declarations that add the unknown sources, and amend the others.
func (d *declarer) lacking() []client.Machine {
	wanted := map[string]client.Machine{}
	for i := range d.copies {
		source := &d.copies[i]
		_, machineKnown := d.latest(source.Machine)
		stream := d.newStream(source)
		if len(livesOf(d.known[source.Machine], source.Metric)) > 0 {
			stream = d.amendment(source, d.limits)
		}
		if stream == (client.Stream{}) && len(source.retracted) == 0 {
			continue
		}
		machine, ok := wanted[source.Machine]
		if !ok {
			machine = client.Machine{Name: source.Machine, Streams: map[string]client.Stream{}}
		}
		if !machineKnown {
			machine.Site = d.cfg.Site
		}
		// An archive that has lost the machine gets its term back, so that a backup's terms fit before it.
		if !machineKnown && source.term > 1 && source.site == d.cfg.Site && !d.foreign[source.Machine] {
			machine.Term, machine.Since = source.term, new(max(source.since, d.expired))
		}
		if !machineKnown && (machine.Start == nil || stream.Start != nil && *stream.Start < *machine.Start) {
			machine.Labels, machine.Start = d.declaredLabels(source, source.Machine), stream.Start
		}
		if !machineKnown && source.double {
			machine.Labels[MaybeDoubleLabel] = "true"
		}
		if addRetracted(&machine, source); stream != (client.Stream{}) {
			machine.Streams[source.Metric] = stream
		}
		wanted[source.Machine] = machine
	}
	return slices.SortedFunc(maps.Values(wanted), func(a, b client.Machine) int { return cmp.Compare(a.Name, b.Name) })
}

// declaredLabels returns the labels of a source's machine, if the archive knows that by some name.
func (d *declarer) declaredLabels(source *Source, declared string) map[string]string {
	labels := d.labelsOf(source)
	if source.local != declared {
		labels[SharedNameLabel] = cmp.Or(labels[SharedNameLabel], source.local)
	}
	maps.DeleteFunc(labels, func(_, value string) bool { return value == "" })
	return labels
}

func (d *declarer) newStream(source *Source) client.Stream {
	limits, start := d.limits[source.Metric], source.first
	if start < d.expired { // the machine may have been away, and retired, for most of the time since
		start = max(source.Epoch, d.expired)
	}
	hold := holdFor(source.Interval, source.Period)
	stream := client.Stream{Period: source.Period, Hold: hold, Min: limits.Min, Max: limits.Max, Start: &start}
	stream.Interval = intervalFor(source.Pace, source.Period)
	if source.unheld && source.term <= 1 {
		stream.Hold = 0
	}
	if source.double { // it starts now, so that there is always a history for an administrator to admit
		stream.Start, stream.Waiting = nil, &start
	}
	return stream
}

// amendment returns what a source's stream lacks in the latest term: wider limits, and word of its early readings.
func (d *declarer) amendment(source *Source, byMetric map[string]Limits) (stream client.Stream) {
	latest, _ := d.latest(source.Machine)
	old, limits := latest.Streams[source.Metric], byMetric[source.Metric]
	if old.Interval != 0 && intervalFor(source.Pace, old.Period) < old.Interval {
		stream.Interval = intervalFor(source.Pace, old.Period)
	}
	if old.Min != nil && limits.Min != nil && *limits.Min < *old.Min {
		stream.Min = limits.Min
	}
	if old.Max != nil && limits.Max != nil && *limits.Max > *old.Max {
		stream.Max = limits.Max
	}
	known := cmp.Or(old.Waiting, old.History, old.Start)
	if source.early != 0 && known != nil && source.early < *known {
		if source.startIsGuess {
			stream.History = new(source.early)
		} else {
			stream.Waiting = new(source.early)
		}
	} else if latest.Since != nil && old.Period != 0 && source.stranded != 0 &&
		source.stranded < *cmp.Or(old.Waiting, latest.Since) &&
		source.stranded >= d.expired {
		stream.Waiting = new(source.stranded)
	}
	return stream
}

// addsNoStream tells whether an entry is other than one that adds a stream to an open term at this site.
func (d *declarer) addsNoStream(entry client.Machine) bool {
	latest, _ := d.latest(entry.Name)
	isNew := func(s client.Stream) bool { return s.Period != 0 }
	return latest.Site != d.cfg.Site || latest.End != nil ||
		!slices.ContainsFunc(slices.Collect(maps.Values(entry.Streams)), isNew)
}

func (d *declarer) submitAndList(ctx context.Context, machines []client.Machine) error {
	if err := d.submit(ctx, machines); err != nil {
		return err
	}
	return d.list(ctx)
}

// submit declares machines. One that the archive will not have is left out, so that it does not hold
// up the others.
func (d *declarer) submit(ctx context.Context, machines []client.Machine) error {
	err := d.declareFromFirst(ctx, machines)
	if err == nil {
		d.noteRetracted(machines)
	}
	refused, ok := lastingRefusal(err)
	if !ok {
		return err
	}
	if half := len(machines) / 2; half > 0 {
		if err := d.submit(ctx, machines[:half]); err != nil {
			return err
		}
		return d.submit(ctx, machines[half:])
	}
	if refused.Code == client.CodeConflict || refused.Code == client.CodeForbidden {
		if handled, err := d.tryAnotherName(ctx, machines[0]); handled || err != nil {
			return err
		}
	}
	d.warnRefused.Do(func() {
		d.cfg.Log.Error("the archive refused to declare a machine, whose readings stay in the spool",
			"machine", machines[0].Name, "error", err)
	})
	return nil
}

// declareFromFirst declares machines from their first reading on. If that has passed, only an
// administrator may; for anyone else they start now. So they do if it is far ahead.
func (d *declarer) declareFromFirst(ctx context.Context, machines []client.Machine) error {
	_, err := d.archive.Declare(ctx, client.Declaration{Machines: machines})
	startNow := client.HasCode(err, client.CodeFuture)
	if client.HasCode(err, client.CodeBackdated) {
		_, err = d.archive.Declare(ctx, client.Declaration{Machines: machines, Backdate: true})
		startNow = client.HasCode(err, client.CodeBackdated) || client.HasCode(err, client.CodeForbidden)
	}
	if startNow {
		_, err = d.archive.Declare(ctx, client.Declaration{Machines: startingNow(machines)})
	}
	return err
}

// tryAnotherName declares a machine as NAME@SITE, if its name was refused and is not this site's.
// If that is refused too, the token is at fault, and there is no use in trying other machines.
func (d *declarer) tryAnotherName(ctx context.Context, machine client.Machine) (handled bool, err error) {
	refused := machine.Name
	source := &d.copies[slices.IndexFunc(d.copies, func(s Source) bool { return s.Machine == refused })]
	local := source.local
	machine.Name = siteName(local, d.cfg.Site)
	machine.Labels, machine.Term, machine.Since = d.declaredLabels(source, machine.Name), 0, nil
	ours, err := d.lookUp(ctx, refused)
	if terms := ours[refused]; err != nil || machine.Site == "" || machine.Name == refused ||
		len(terms) > 0 && terms[len(terms)-1].End == nil {
		return false, err
	}
	declared, err := d.lookUp(ctx, machine.Name)
	if err == nil && len(declared) == 0 {
		err = d.declareFromFirst(ctx, []client.Machine{machine})
	}
	if client.HasCode(err, client.CodeInvalid) || client.HasCode(err, client.CodeConflict) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	d.taken[refused] = true
	d.cfg.Log.Warn("another site has a machine of this name, so this one takes another",
		"machine", local, "now", machine.Name)
	return true, nil
}

// startingNow says in the same declaration that the earlier readings wait, so that no answer is complete without them.
func startingNow(machines []client.Machine) []client.Machine {
	machines = slices.Clone(machines)
	for i := range machines {
		streams := map[string]client.Stream{}
		for metric, stream := range machines[i].Streams {
			stream.Waiting = cmp.Or(stream.History, stream.Waiting, stream.Start)
			stream.Start, stream.History = nil, nil
			streams[metric] = stream
		}
		machines[i].Start, machines[i].Since, machines[i].Streams = nil, nil, streams
	}
	return machines
}
