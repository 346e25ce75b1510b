package spool

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// declarer brings the archive's inventory into line with copies of some sources.
type declarer struct {
	*Spool
	planned time.Time // when its terms were
	archive *client.Client
	copies  []Source
	limits  map[string]Limits
	expired int64
	// backdating is a copy of [Spool.backdating], and unadmitted holds the machines whose admission has been refused.
	backdating int64
	unadmitted map[string]bool
	// now is the archive's time, and skew how far that is ahead of this machine's clock.
	now, skew int64
	// known holds the terms of the site's machines, or at least of those of the copies.
	known map[string][]client.Machine
	// seen is the earliest version of the inventory from which those come.
	seen uint64
	// setbacks is that of the state before they were asked for.
	setbacks int
	// tried holds the machines for which a term was considered, and foreign those that the token can
	// neither move nor bring back.
	tried, foreign map[string]bool
	// By the id of a source, holding says that it waits for the outcome of a term, and applied has the
	// flags that need none any more.
	holding map[uint64]bool
	applied map[uint64]flags
	// begun has the entry of each term that has been begun, by machine.
	begun map[string]client.Machine
	// spelt holds the machines whose spells have been looked at, and unspelt those of them that have some left.
	spelt, unspelt map[string]bool
	// hasEndedSpells says that entries may no longer wait for theirs.
	hasEndedSpells bool
	// firstSpells holds the earliest of each machine, once one has been asked for.
	firstSpells map[string]spell
	// returning holds the retired machines whose spells wait for their return.
	returning map[string]bool
	// unresumed holds the machines whose streams get no seams of their own this time.
	unresumed map[string]bool
	// taken holds the names that turned out to be another site's.
	taken map[string]bool
	// retracted holds the spans that the archive has accepted, by its names for the sources.
	retracted map[name][]client.Span
	// refused holds the machines of which the archive has turned an entry down.
	refused map[string]bool
	// limited holds those of which it has refused anything at a limit, and refusedTails those of which it has refused a tail.
	limited, refusedTails map[string]bool
	// sighted holds the sightings of the copies, by id.
	sighted map[uint64][]sighting
	// unsent is nil until [declarer.firstUnsent] is asked.
	unsent map[name]int64
	// aliased holds the machines that [declarer.findAliases] has found.
	aliased map[string]bool
	// awaited holds the machines that turned out to wait for terms; see [Spool.lostTerms].
	awaited map[string][]client.Machine
}

// declare makes the archive know some sources, and learns their start, period and hold from it.
func (s *Spool) declare(ctx context.Context, archive *client.Client, sources []Source) error {
	now, err := s.askTime(ctx, archive)
	if err != nil {
		return err
	}
	s.mu.Lock()
	s.enterArchive()
	d := &declarer{Spool: s, archive: archive, limits: s.cfg.Limits, expired: s.horizon, taken: map[string]bool{}}
	d.backdating, d.unadmitted = s.backdating, map[string]bool{}
	s.mu.Unlock()
	d.skew, d.tried, d.foreign = now-time.Now().UnixMilli(), map[string]bool{}, map[string]bool{}
	d.holding, d.applied, d.retracted = map[uint64]bool{}, map[uint64]flags{}, map[name][]client.Span{}
	d.now, d.refused, d.sighted = now, map[string]bool{}, map[uint64][]sighting{}
	d.limited, d.refusedTails = map[string]bool{}, map[string]bool{}
	// To declare a machine whose readings have all expired would bring it back from retirement.
	d.copies = slices.DeleteFunc(sources, func(source Source) bool { return source.reach() <= d.expired })
	if len(d.copies) == 0 {
		return nil
	}
	if err := d.list(ctx); err != nil {
		return err
	}
	if err := d.meetPredecessors(ctx); err != nil {
		return err
	}
	if err := d.checkSpellings(ctx); err != nil {
		return err
	}
	d.awaited, d.begun = map[string][]client.Machine{}, map[string]client.Machine{}
	if err := d.restate(ctx); err != nil {
		return err
	}
	d.setAside()
	if err := d.endSilences(ctx); err != nil {
		return err
	}
	d.learnSites()
	d.adoptTargetNames()
	d.noteGuesses()
	d.endContests()
	err = d.settleOverruled(ctx)
	if err != nil {
		return err
	}
	before := d.known
	if err := d.addStreams(ctx); err != nil {
		return err
	}
	d.returning = map[string]bool{}
	d.spelt, d.unspelt, d.unresumed = map[string]bool{}, map[string]bool{}, map[string]bool{}
	if err := d.respell(ctx); err != nil {
		return err
	}
	if err := d.addStreams(ctx); err != nil { // of the machines that have moved
		return err
	}
	if _, err := d.beginTerms(ctx, d.needsTerm); err != nil {
		return err
	}
	d.noteTakeOvers()
	if wanted := d.lacking(); len(wanted) > 0 {
		if err := d.submitAndList(ctx, wanted); err != nil {
			return err
		}
	}
	if err := d.respell(ctx); err != nil { // of the machines that are new
		return err
	}
	for i, asked := 0, true; asked && i < mostResumptions; i++ {
		if asked, err = d.beginTerms(ctx, d.mayResume); err != nil {
			return err
		}
	}
	if err := d.admit(ctx); err != nil {
		return err
	}
	d.settlePlacings()
	d.completeDisplaced()
	if err := d.widenTargets(ctx); err != nil {
		return err
	}
	release, err := d.declareUncounted(ctx)
	if err != nil {
		return err
	}
	if err := d.tellHeard(ctx); err != nil {
		return err
	}
	shared, err := d.sharedSlots()
	if err != nil {
		return err
	}
	if err := d.leaveUnsentAtTheirSite(); err != nil {
		return err
	}
	s.mu.Lock()
	s.state.ForbiddenSite = ""
	d.rememberListings(func(string) bool { return true })
	s.mu.Unlock()
	checked := map[uint64]int64{}
	for i := range d.copies {
		checked[d.copies[i].id], d.sighted[d.copies[i].id] = d.copies[i].doubted, d.copies[i].seen
	}
	changed := d.copies
	for _, id := range slices.Concat(slices.Collect(maps.Keys(d.holding)), slices.Collect(maps.Keys(d.applied))) {
		if _, has := checked[id]; !has {
			changed, checked[id] = append(changed, Source{id: id}), 0
		}
	}
	s.change(changed, func(source *Source) {
		if source.checked = max(source.checked, checked[source.id]); source.checked >= source.doubted {
			source.heldFrom = 0
		}
		if _, old := before[source.Machine]; !old {
			source.yieldUntil = time.Time{} // it came first to the name
		}
		for _, slots := range shared[source.id] {
			source.voids = append(slices.Clip(source.voids), void{s.nextID, slots})
		}
		release(source)
		d.adopt(source)
		s.holdOverruled(source)
	})
	return nil
}

// addStreams declares the new ones of listed machines. A term takes no reading from before its seam, so a stream that is new with it
// must be in the term before too.
func (d *declarer) addStreams(ctx context.Context) error {
	lacking := d.lacking()
	olderSpells := d.withOlderSpells()
	added := slices.DeleteFunc(lacking, func(entry client.Machine) bool { return d.refused[entry.Name] || d.addsNoStream(entry, olderSpells) })
	if len(added) == 0 {
		return nil
	}
	if err := d.declareInEarlierTerms(ctx, added); err != nil {
		return err
	}
	return d.submitAndList(ctx, added)
}

// noteGuesses saves which sources are about to be declared from a guess. After a restart or a lost reply, the
// listing could not tell those from sources that an administrator has declared, whose start and period must stand.
func (d *declarer) noteGuesses() {
	isGuess := func(source *Source) bool { return (!d.cfg.OwnMachine || source.isAside()) && !source.double }
	var changed []Source
	for i := range d.copies {
		source := &d.copies[i]
		isNews := source.startIsGuess != isGuess(source) || source.applied.period != source.Period
		if isNews && len(livesOf(d.known[source.Machine], source.Metric)) == 0 {
			changed = append(slices.Grow(changed, len(d.copies)-i), *source) // a source is too large to be copied again and again
		}
	}
	if len(changed) > 0 {
		d.change(changed, func(source *Source) {
			source.startIsGuess = isGuess(source)
			source.beginsAtItsPeriod()
		})
	}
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
	if source.unlisted = false; d.taken[source.Machine] {
		source.Machine, source.Start, source.term = siteName(source.local, d.cfg.Site), 0, 0
		source.site, source.applied.site = d.cfg.Site, d.cfg.Site
		d.renamed[source.local], source.stranger = source.Machine, d.cfg.OwnMachine
		return
	}
	if applied, ok := d.applied[source.id]; ok {
		// A relay's senders can each name an interval. Should they disagree, the terms must not run out.
		if applied.period != source.applied.period || applied.interval != source.applied.interval {
			source.askAgain, source.restraint = time.Now().Add(source.restraint), 2*source.restraint+retryAfter
		}
		d.noteRetargeted(source)
		// Labels that have changed since the term was planned need another.
		source.applied, source.wantsTerm = applied, source.touched.After(d.planned) && d.runsNow(source) && d.flagsFor(source, 0, 0).own != applied.own
	} else if d.tried[source.Machine] && (source.wantsTerm || d.holding[source.id]) {
		source.wantsTerm, source.askAgain = true, time.Now().Add(retryAfter)
	}
	machine, _ := d.latest(source.Machine)
	// The labels with which it was declared are applied. They must not be taken for a change after one by hand.
	if _, planned := d.applied[source.id]; !planned {
		source.applied.own = d.appliedOwn(source)
	}
	source.asked = askedLabels{}
	if source.applied.own == "" && maps.Equal(machine.Labels, d.descriptionOf(source).relabel(machine.Labels, "")) {
		source.applied.own = d.flagsFor(source, 0, 0).own
	}
	lives := livesOf(d.known[source.Machine], source.Metric)
	source.ceded = source.cededIn(d.known[source.Machine])
	source.neverBegins = len(lives) == 0 && source.awaitsHandover() && d.isDropped(source)
	if _, isCopied := d.sighted[source.id]; isCopied {
		d.notePlace(source)
	}
	if len(lives) == 0 && d.isDueAfterEnd(source) {
		source.refused, source.first, source.seen, source.retry = false, 0, nil, time.Now().Add(retryAfter)
		return
	}
	again := source.refused
	if source.refused = len(lives) == 0 && d.refused[source.Machine]; len(lives) == 0 {
		if source.retry = time.Now().Add(retryAfter); source.refused && again {
			d.standIn(source)
		} else if source.refused { // somebody may just have changed the machine
			source.retry = time.Now().Add(retryAfter / 10)
		}
		return
	}
	stream := lives[len(lives)-1].Stream
	if source.undecided = source.double && stream.History == nil; source.undecided && machine.End != nil {
		d.dropDouble(source)
		return
	}
	d.state.Archive = d.Spool.archive
	quota := source.quota
	source.adoptHolds(lives)
	if source.keptOverQuota && source.quota != quota {
		d.doubtArchive()
	}
	if source.double && !source.undecided { // it has been admitted as a machine of its own
		source.double, d.renamed[source.local] = false, source.Machine
	}
	if source.siteUnknown = false; d.cfg.OwnMachine && machine.Feeder != "" {
		d.feeders[source.Machine] = machine.Feeder
	}
	d.yieldToNewTerm(source, &machine)
	source.site, source.term, source.recalled = machine.Site, machine.Term, recalled{}
	if len(source.stranded) > 0 && !slices.Equal(betweenTerms(lives), source.between) || originOf(lives) < source.Start {
		d.doubtArchive() // kept facts may have been admitted too
	}
	source.Start, source.unwanted = originOf(lives), afterOwnEnds(lives)
	if between := betweenTerms(lives); !slices.Equal(between, source.between) {
		source.between, source.stranded = between, nil
	}
	if source.early >= source.Start || source.Start <= d.horizon {
		source.early = 0
	}
	// The limits, or the early readings, may have changed since the copy was made.
	amended := source.isAmendedIn(lives)
	if source.outdated = !amended || source.lacksTail || source.owesTail() || d.reachBack(source) != (client.Stream{}); source.outdated {
		source.retry = time.Now().Add(retryAfter / 10)
	}
	if d.refused[source.Machine] {
		source.retry = time.Now().Add(retryAfter / 2)
	}
	if source.quickened = source.quickened && !amended && !d.refused[source.Machine]; amended {
		d.settleLimits(source, lives[len(lives)-1].term)
	}
	d.noteAwaitedTerm(source, &lives[len(lives)-1])
	d.noteForeignStreams(source, &machine)
	d.confirmSightings(source)
	d.settleParts(source)
	d.settlePremature(source)
	d.dropRetracted(source)
	present, coming := source.presentLife(lives)
	if source.Hold = present.Hold; present.Period != source.Period {
		d.warnRefused.Do(func() {
			d.cfg.Log.Warn("the source was declared with another period, which holds",
				"machine", source.Machine, "metric", source.Metric, "period", present.Period)
		})
		source.Period, source.Next, source.Broken = present.Period, model.Ceil(source.Next, int64(present.Period)), true
	}
	source.unheld = source.unheld && present.Hold == 0
	source.expect(coming)
}
