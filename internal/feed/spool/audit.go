package spool

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/feed/spool/recordlog"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// An audit asks the archive for its holes in the time of the kept facts, and sends again those that lie in one.
//
// An archive that goes back loses all that it acknowledged since some moment. So a routine audit covers only the last write before the
// previous audit, and those since. All the kept facts are audited at a start, after a sign that the archive has changed, and for as long
// as any is found missing. Audits are timed in steps of the sources, so that they stay a small share of the writes.

const (
	// A routine audit comes every routineSteps on average, and one that is urgent within urgentSteps.
	routineSteps = 120
	urgentSteps  = 10
	longestStep  = 30 * time.Second
	// auditAtOnce is the most sources that are listed together.
	auditAtOnce = 10_000
)

// audits is when the next is due.
type audits struct {
	// step is the shortest of any source.
	step time.Duration
	// It is due some steps after since, and begins at a place in the trail.
	since time.Time
	steps float64
	from  recordlog.Place
	// urgent is set from a sign until an audit begins.
	urgent bool
}

// doubtArchive takes note of a sign that the archive may lack what it has acknowledged.
func (s *Spool) doubtArchive() {
	if !s.audits.urgent {
		s.audits = audits{step: s.audits.step, since: time.Now(), steps: urgentSteps * rand.Float64(), urgent: true}
	}
}

// auditKept makes the audits, until ctx ends.
func (s *Spool) auditKept(ctx context.Context, archive *client.Client) error {
	for again := float64(urgentSteps); sleep.For(ctx, time.Second) == nil; {
		a, next := s.beginAudit(archive)
		if a == nil {
			continue
		}
		err := a.run(ctx)
		if err != nil && ctx.Err() == nil {
			s.warnAudit.Do(func() {
				s.cfg.Log.Warn("it is not known yet whether the archive still has all that it acknowledged", "error", err)
			})
		}
		s.mu.Lock()
		if a.whole || a.saved > 0 {
			s.doubtTakeIns()
		}
		plan := &s.audits
		switch spread := 0.5 + rand.Float64(); {
		case plan.urgent: // there has been another sign meanwhile
		case a.found:
			plan.since, plan.steps, plan.from, again = time.Now(), again*spread, 0, min(2*again, routineSteps)
		case err != nil:
			plan.since, plan.steps, again = time.Now(), again*spread, min(2*again, routineSteps)
		default:
			s.mayRefill = false
			plan.since, plan.steps, plan.from, again = time.Now(), routineSteps*spread, next, urgentSteps
		}
		// So facts outlast a loss of the link, and a wait for a restore or an administrator.
		if err == nil && a.now != 0 && len(s.lostTerms) == 0 && !s.awaitsDisplaced() {
			s.trimKept(time.UnixMilli(min(a.now, time.Now().UnixMilli())).Add(-keepFor))
		}
		s.mu.Unlock()
	}
	return ctx.Err()
}

// audit is one round.
type audit struct {
	*declarer
	each func(visit func(value []byte) error) error
	// whole says that it covers all the kept facts.
	whole bool
	// id is the archive's, and lacks has the destinations with holes.
	id    string
	lacks map[destination]*lack
	// diverted has copies of the sources that have stand-ins.
	diverted map[uint64]*Source
	// found says that the archive has lacked something, which calls for another look.
	found bool
	// doubtedUntil and redeclared are copies from the spool's state.
	doubtedUntil, redeclared int64
	// misfiled and doubted count the readings that lie in holes, and are not sent.
	saved, misfiled, doubted int64
}

// destination is where facts of a source go: to a stand-in, or if that is nil, to its own name.
type destination struct {
	source  uint64
	standIn *displacement
}

// lack is the holes of a destination, and how it is declared now.
type lack struct {
	name
	term  int
	terms []termHold
	// origin is the earliest epoch that it takes.
	origin int64
	holes  []hole
}

type hole struct {
	model.Span
	isTail bool
}

// beginAudit returns one if it is due, and where the next routine one is to begin.
func (s *Spool) beginAudit(archive *client.Client) (_ *audit, next recordlog.Place) {
	s.mu.Lock()
	defer s.mu.Unlock()
	plan := &s.audits
	if time.Since(plan.since) < time.Duration(plan.steps*float64(plan.step)) {
		return nil, 0
	}
	plan.urgent = false
	for _, source := range s.sources {
		source.keptOverQuota = false
	}
	return &audit{
		declarer: &declarer{Spool: s, archive: archive}, each: s.kept.From(plan.from), whole: plan.from == 0,
		lacks: map[destination]*lack{}, diverted: map[uint64]*Source{},
	}, s.kept.Last()
}

func (a *audit) run(ctx context.Context) error {
	a.mu.Lock()
	empty := a.kept.Size() == 0
	if empty {
		a.learnKeptLists(nil)
	}
	a.mu.Unlock()
	if empty {
		return nil
	}
	now, err := a.askTime(ctx, a.archive) // first, so that no file is read while there is no link
	if err != nil {
		return err
	}
	reaches, err := a.reaches()
	if err != nil {
		return err
	}
	a.now = now
	a.mu.Lock()
	a.id, a.expired = a.answering, a.horizon
	ids := slices.DeleteFunc(slices.Collect(maps.Keys(reaches)), func(id uint64) bool {
		return a.sources[id] == nil || reaches[id].To <= a.expired
	})
	slices.SortFunc(ids, func(x, y uint64) int { return cmp.Compare(a.sources[x].Machine, a.sources[y].Machine) })
	a.mu.Unlock()
	for some := range slices.Chunk(ids, auditAtOnce) {
		if err := a.findHoles(ctx, some, reaches); err != nil {
			return err
		}
	}
	if len(a.lacks) == 0 {
		return nil
	}
	err = a.fill(ctx)
	if a.saved > 0 {
		a.cfg.Log.Warn("the archive had lost readings that it had acknowledged, and has them again", "readings", a.saved)
	}
	if a.misfiled > 0 {
		a.found = true
		a.cfg.Log.Error("the archive has lost readings and their term, so they stay a hole until you repeat the change "+
			"with lacuna machines change --backdate", "readings", a.misfiled)
	}
	if a.doubted > 0 {
		a.found = true
		a.cfg.Log.Error("the archive has lost readings that were kept before this spool was copied or damaged. They may have been "+
			"retracted since, so they are not sent again, and stay a hole", "readings", a.doubted)
	}
	return err
}

// reach is the time of a source's kept facts, and that of the first which is a reading.
type reach struct {
	model.Span
	firstReading int64
}

func (a *audit) reaches() (map[uint64]reach, error) {
	all, keptAt := map[uint64]reach{}, map[uint64]int64{}
	err := a.each(func(value []byte) error {
		write, err := decodeAcknowledged(value)
		for _, f := range write.facts {
			r := all[f.source]
			r.From, r.To = earliest(r.From, f.last()), max(r.To, f.last()+1)
			if !f.isMark() {
				r.firstReading = earliest(r.firstReading, f.time)
			}
			if f.scrape != nil {
				keptAt[f.scrape.key] = max(keptAt[f.scrape.key], write.sent)
			}
			all[f.source] = r
		}
		return err
	})
	if err == nil && a.whole {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.learnKeptLists(keptAt)
	}
	return all, err
}

// findHoles adds the lacks of some sources.
func (a *audit) findHoles(ctx context.Context, ids []uint64, reaches map[uint64]reach) error {
	a.mu.Lock()
	a.copies = a.copies[:0]
	for _, id := range ids {
		if source := a.sources[id]; source != nil {
			a.copies = append(a.copies, *source)
		}
	}
	a.mu.Unlock()
	if err := a.list(ctx); err != nil {
		return err
	}
	byMetric := map[string]map[string]destination{}
	for _, source := range a.declaredAsBefore(reaches) {
		if byMetric[source.Metric] == nil {
			byMetric[source.Metric] = map[string]destination{}
		}
		byMetric[source.Metric][source.Machine] = destination{source: source.id}
		for _, p := range a.admittedOf(source) {
			byMetric[source.Metric][p.Name] = destination{source.id, p}
		}
	}
	for metric, sources := range byMetric {
		for names := range inLookUps(slices.Sorted(maps.Keys(sources))) {
			selection := client.Selection{Metric: metric, Match: client.MatchMachines(names...), From: model.Forever}
			for _, name := range names {
				r := reaches[sources[name].source]
				selection.From, selection.To = min(selection.From, max(r.From, a.expired)), max(selection.To, r.To)
			}
			_, err := a.archive.StreamReadings(ctx, selection, func(held *client.SourceReadings) error {
				if to, asked := sources[held.Machine]; asked {
					a.addHoles(to, name{held.Machine, metric}, &held.Report)
				}
				return nil
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// admittedOf notes a source's stand-ins, and returns those that take readings. An admission calls for another audit.
func (a *audit) admittedOf(source *Source) []*displacement {
	if len(source.displaced) == 0 {
		return nil
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.diverted[source.id] = new(*source)
	return slices.DeleteFunc(slices.Clone(source.displaced), func(p *displacement) bool { return !p.admitted })
}

// declaredAsBefore returns the copies of which the listing lacks nothing. A fact could make time complete that was retracted, so the
// others are declared again first, and wait for the next audit.
func (a *audit) declaredAsBefore(reaches map[uint64]reach) (ready []*Source) {
	a.mu.Lock()
	defer a.mu.Unlock()
	intact := a.listedAsBefore()
	a.found = a.found || len(intact) < len(a.copies)
	for _, copied := range intact {
		source := a.sources[copied.id]
		lives := livesOf(a.known[source.Machine], source.Metric)
		if len(source.retracted) > 0 || !source.isAmendedIn(lives) || !slices.Equal(source.told, copied.told) {
			a.redeclare(source)
			a.found = true
			continue
		}
		begins := max(lives[0].seam, originOf(lives))
		if first := reaches[source.id].firstReading; a.expired <= first && first != 0 && first < begins && !a.isLeftBehind(source, first) {
			a.noteRan(source, source.slotAt(first)) // they wait for an administrator, as unsaved ones would
			a.found = true
		}
		for _, l := range lives { // nothing tells when they are admitted
			a.found = a.found || l.Waiting != nil && reaches[source.id].From < l.seam
		}
		ready = append(ready, copied)
	}
	return ready
}

func (a *audit) addHoles(to destination, of name, report *client.Report) {
	var holes []hole
	for _, gap := range report.Gaps {
		holes = append(holes, hole{Span: model.Span{From: gap.From, To: gap.To}})
	}
	for _, tail := range report.Tails {
		if !tail.Retracted() {
			holes = append(holes, hole{model.Span{From: tail.From, To: cmp.Or(tail.To, model.Forever)}, true})
		}
	}
	if len(holes) == 0 {
		return
	}
	l := a.lacks[to]
	if l == nil {
		terms := a.known[of.machine]
		if to.standIn != nil {
			terms = []client.Machine{{Start: to.standIn.Start, Streams: to.standIn.Streams}}
		}
		lives := livesOf(terms, of.metric)
		l = &lack{name: of, term: terms[len(terms)-1].Term, terms: termHolds(lives, of.metric), origin: originOf(lives)}
		if to.standIn != nil {
			l.terms[0].checksum = to.standIn.checksum(of.metric)
		}
		a.lacks[to] = l
	}
	l.holes = append(l.holes, holes...)
	slices.SortFunc(l.holes, func(x, y hole) int { return cmp.Compare(x.From, y.From) })
}

// has tells whether a fact would make one of the holes smaller.
func (l *lack) has(f *keptFact) bool {
	at := sort.Search(len(l.holes), func(i int) bool { return l.holes[i].From > f.last() }) - 1
	return at >= 0 && f.last() < l.holes[at].To && (!f.isMark() || f.time != l.holes[at].To || l.holes[at].isTail)
}

// isOutdatedFor tells whether the term in a fact's time is one that the fact's own term had replaced. Any other has the last word
// on that time: it was declared since, or a newer backup has brought it.
func (l *lack) isOutdatedFor(f *keptFact) bool {
	term := termAt(l.terms, f.last())
	isOwn := func(t termHold) bool { return t.checksum == f.filed && t.seam == f.seam }
	return term.checksum != f.filed && term.seam < f.seam && !slices.ContainsFunc(l.terms, isOwn)
}

// takes tells whether the term in a fact's time has room for it. Numbers mean nothing under another hold, so there a reading gets
// an epoch of its own.
func (l *lack) takes(f *keptFact) bool {
	term := termAt(l.terms, f.last())
	if term.checksum != f.filed && (term.hold != f.hold || f.isMark() && f.time%int64(term.period) != 0) {
		f.epoch, f.seq, f.hold = f.time, 1, cmp.Or(term.hold, f.hold)
		return !f.isMark() && f.time >= max(term.seam, l.origin)
	}
	return f.last() >= max(term.seam, l.origin) && (!f.isMark() || f.epoch >= l.origin)
}

func (a *audit) destinationOf(f *keptFact) destination {
	if source := a.diverted[f.source]; source != nil {
		return destination{f.source, source.displacedAt(f.last())}
	}
	return destination{source: f.source}
}

// readies tells whether a fact that was first sent at some time is to be sent now, and renumbers one that goes to a stand-in.
func (a *audit) readies(f *keptFact, sent int64) bool {
	to := a.destinationOf(f)
	l := a.lacks[to]
	if l == nil || f.time < a.expired || !l.has(f) {
		return false
	}
	if sent < a.doubtedUntil {
		a.doubted += flag(!f.isMark())
		return false
	}
	if to.standIn != nil && a.diverted[f.source].hasListed(f) { // it was saved under labels that have turned out wrong
		f.filed = l.terms[0].checksum
	}
	if f.scrape != nil && termAt(l.terms, f.time).shape != f.scrape.list.target.shape && l.isOutdatedFor(f) {
		return true // it is still set aside
	}
	if l.isOutdatedFor(f) && sent > a.redeclared {
		a.misfiled += flag(!f.isMark())
		return false
	}
	if !l.takes(f) {
		return false
	}
	if to.standIn == nil {
		return true
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	source := a.sources[f.source]
	if source == nil || !a.divert(source, to.standIn, &f.entry) {
		return false
	}
	a.found, f.hold = true, source.belief(f.entry).Hold
	return to.standIn.admitted && len(source.retracted) == 0 // or else the machine could count twice
}

// fill sends the kept facts that lie in holes.
func (a *audit) fill(ctx context.Context) error {
	var batch []acknowledged
	a.mu.Lock()
	size := 0
	a.doubtedUntil, a.redeclared = a.state.Doubted.Until, a.state.Redeclared
	a.mu.Unlock()
	err := a.each(func(value []byte) error {
		write, err := decodeAcknowledged(value)
		all := write.facts
		write.facts = nil
		for i := range all {
			if a.findList(&all[i]) && a.readies(&all[i], write.sent) && a.fits(&all[i]) {
				write.facts = append(write.facts, all[i])
			}
		}
		if len(write.facts) > 0 {
			batch = append(batch, write)
		}
		for _, f := range write.facts {
			size += f.weight()
		}
		if err == nil && size >= backlogEntries {
			err = a.send(ctx, batch)
			batch, size = nil, 0
		}
		return err
	})
	if err != nil || len(batch) == 0 {
		return err
	}
	return a.send(ctx, batch)
}

// findList tells whether a fact has all that it needs to be sent, if it lies in a hole.
func (a *audit) findList(f *keptFact) bool {
	if f.scrape == nil {
		return true
	}
	if l := a.lacks[a.destinationOf(f)]; l == nil || !l.has(f) {
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	f.scrape.values = slices.Clone(f.scrape.values) // or its whole file would stay in memory
	return a.sources[f.source] != nil && a.readList(a.sources[f.source], f.scrape) == nil
}

// fits sets a scrape aside if a term with another target has its time. There it would say that series are absent which
// were only not selected.
func (a *audit) fits(f *keptFact) bool {
	if f.scrape == nil || termAt(a.lacks[a.destinationOf(f)].terms, f.time).shape == f.scrape.list.target.shape {
		return true
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if source := a.sources[f.source]; source != nil {
		err := a.update(func(tx *Tx) {
			tx.touch(source)
			if source.displacedAt(f.time) != nil && source.misfits(f.entry) {
				tx.entries = append(tx.entries, a.refit(source, f.entry)...)
				return
			}
			a.noteUnsaved(source, f.entry)
			tx.entries = append(tx.entries, a.setEntryAside(source, f.entry)...)
		})
		a.found = a.found || err != nil
	}
	return false
}

// inOwnEpochs returns a run for each reading of one, which rests on no other's number.
func inOwnEpochs(run client.Run) (apart []client.Run) {
	for i, t := range run.Times {
		one := client.Run{Machine: run.Machine, Metric: run.Metric, Belief: run.Belief, Epoch: t, Seq: 1, Times: []int64{t}}
		if run.Scrapes != nil {
			one.Scrapes = run.Scrapes[i : i+1]
		} else {
			one.Values = run.Values[i : i+1]
		}
		apart = append(apart, one)
	}
	return apart
}

// send writes the facts of some earlier writes as one. A reset drops only what was sent before it, so if it refuses any, they go in halves.
func (a *audit) send(ctx context.Context, batch []acknowledged) error {
	write := a.compose(batch)
	result, err := a.archive.Write(ctx, &write)
	if err != nil {
		return err
	}
	a.saved, a.found = a.saved+result.Saved, a.found || result.Saved > 0
	dropped, apart := false, client.Write{Archive: write.Archive, FirstSent: write.FirstSent}
	for _, refusal := range result.Refused {
		switch refusal.Code {
		case wire.CodeDropped:
			dropped = true
		case client.CodeConflict:
			if refusal.Run != nil {
				apart.Runs = append(apart.Runs, inOwnEpochs(write.Runs[*refusal.Run])...)
			}
		case client.CodeExpired:
		case client.CodeQuota:
			a.found = true
			a.awaitQuota(&write, refusal)
		default:
			a.found = true
		}
	}
	if len(apart.Runs) > 0 { // a restore may have put another epoch where theirs began
		again, err := a.archive.Write(ctx, &apart)
		if err != nil {
			return err
		}
		a.saved += again.Saved
	}
	if half := len(batch) / 2; dropped && half > 0 {
		a.saved -= result.Saved
		if err := a.send(ctx, batch[:half]); err != nil {
			return err
		}
		return a.send(ctx, batch[half:])
	}
	return nil
}

// awaitQuota has the source of a refused run watch for another quota, which calls for an audit.
func (a *audit) awaitQuota(write *client.Write, refusal client.Refusal) {
	if refusal.Run == nil {
		return
	}
	run := &write.Runs[*refusal.Run]
	a.mu.Lock()
	defer a.mu.Unlock()
	for to, l := range a.lacks {
		if source := a.sources[to.source]; source != nil && l.name == (name{run.Machine, run.Metric}) {
			source.keptOverQuota = true
			a.warnOfQuota(source, refusal)
		}
	}
}

func (a *audit) compose(batch []acknowledged) client.Write {
	write := client.Write{Archive: a.id}
	var facts []keptFact
	for _, earlier := range batch {
		write.FirstSent, facts = earliest(write.FirstSent, max(earlier.sent, 1)), append(facts, earlier.facts...)
	}
	slices.SortFunc(facts, func(x, y keptFact) int { return cmp.Or(cmp.Compare(x.source, y.source), cmp.Compare(x.time, y.time)) })
	var origins []int64
	var last *keptFact // of the last run
	for i := range facts {
		f, l := &facts[i], a.lacks[a.destinationOf(&facts[i])]
		belief := client.Belief{Term: l.term, Hold: f.hold}
		if f.isMark() {
			write.Marks = append(write.Marks,
				client.Mark{Machine: l.machine, Metric: l.metric, Epoch: f.epoch, Seq: f.seq, Through: f.time, Belief: belief})
			continue
		}
		joins := last != nil && a.destinationOf(last) == a.destinationOf(f) && last.hold == f.hold && last.filed == f.filed
		if !joins || !extend(&write.Runs[len(write.Runs)-1], f.entry) {
			run := client.Run{Machine: l.machine, Metric: l.metric, Belief: belief}
			extend(&run, f.entry)
			write.Runs, origins = append(write.Runs, run), append(origins, l.origin)
		}
		last = f
	}
	for i := range write.Runs {
		if run := &write.Runs[i]; run.Epoch < origins[i] { // so it rests on no earlier number
			run.Epoch, run.Seq = run.Times[0], 1
		}
	}
	return write
}
