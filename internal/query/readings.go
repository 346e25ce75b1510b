package query

import (
	"cmp"
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/query/render"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

const (
	// A page has at most so many sources and, unless one source has more, readings.
	pageSources  = 2048
	pageReadings = 1 << 19
	// pagesAhead is how many pages are fetched while one is written.
	pagesAhead = 3
	// A stream with more slots than bulkSlots, such as a backup's, is background work.
	bulkSlots = 1 << 17

	// usualSamples is how many a scrape is taken to have, until it is read.
	usualSamples = 1024

	readingBytes = 24
	readingCost  = 10 * time.Nanosecond
)

// WriteReadings streams the readings of a selection. It writes nothing before the first page has
// arrived. After an error, what it has written is no valid document.
func (e *Service) WriteReadings(ctx context.Context, asker string, s wire.Selection, format Format, w io.Writer) error {
	return e.writeReadings(ctx, asker, s, &render.ReadingsWriter{W: w, Format: format}, false)
}

// WritePlainReadings is WriteReadings for the first version of the binary encoding. That has one entry
// for a machine, so all its terms share it.
func (e *Service) WritePlainReadings(ctx context.Context, asker string, s wire.Selection, w io.Writer) error {
	return e.writeReadings(ctx, asker, s, &render.ReadingsWriter{W: w, Format: Binary}, true)
}

func (e *Service) writeReadings(
	ctx context.Context, asker string, s wire.Selection, out *render.ReadingsWriter, plain bool,
) error {
	stream := &readingsStream{asker: asker, plain: plain, each: out.Source, spellsSeries: out.Format != Binary}
	totals, err := e.readings(takingTargets(tolerating(ctx, copyDoubt)), s, stream)
	if err != nil {
		return err
	}
	if optionsOf(ctx).noNotes {
		totals.Corrections = nil
	}
	return out.End(totals)
}

// Readings calls each with every matched source in order, and returns the totals. A source with
// very many readings comes in several calls, of which only the first has its report. The argument
// is valid until each returns. Somebody waits for it, so it is never background work.
func (e *Service) Readings(
	ctx context.Context, asker string, s wire.Selection, each func(*wire.SourceReadings) error,
) (*wire.Readings, error) {
	return e.readings(ctx, s, &readingsStream{asker: asker, awaited: true, each: each})
}

// StoredReadings is Readings as a producer asks for them: of a stream or a target, and with no heed to voids.
func (e *Service) StoredReadings(ctx context.Context, asker string, s wire.Selection, each func(*wire.SourceReadings) error) error {
	_, err := e.readings(takingTargets(tolerating(ForProducer(AsStored(ctx)), copyDoubt)), s, &readingsStream{asker: asker, each: each})
	return err
}

// readings runs a copy of a stream on each plan.
func (e *Service) readings(ctx context.Context, s wire.Selection, like *readingsStream) (*wire.Readings, error) {
	if err := checkRange(s); err != nil {
		return nil, err
	}
	totals := &wire.Readings{Metric: s.Metric, From: s.From, To: s.To}
	err := e.withPlan(ctx, like.asker, s, view.OwnSpan, func(p *plan) error {
		leftOut, err := p.settleTargets(ctx, s.Metric, like.plain)
		if err := cmp.Or(err, checkOldBackup(ctx, p), checkUntoldBackup(ctx, p), checkBackupByTerms(ctx, p)); err != nil {
			return err
		}
		if err := p.checkIsMetric(s.Metric); err != nil && like.awaited {
			return err
		}
		if like.plain {
			if err := checkPlain(p, s); err != nil {
				return err
			}
		}
		stream := *like
		stream.Service, stream.plan, stream.span = e, p, model.Span{From: s.From, To: s.To}
		stream.selection = s
		stream.spelledOut = spelledOuts.Get().(*spelledOut)
		defer spelledOuts.Put(stream.spelledOut)
		err = stream.run(ctx)
		totals.Inventory, totals.Counts = p.snapshot.Version, render.Counts(stream.stored, stream.counts)
		totals.Corrections = nameOnce(p.corrections)
		totals.Complete = err == nil && totals.Missing == 0 && len(p.undeclared) == 0 && !leftOut && e.hasEnded(ctx, p, s.To)
		return err
	})
	if err != nil {
		return nil, err
	}
	totals.Sites, _ = SitesOf(ctx)
	return totals, nil
}

// WithoutNotes marks a request for readings as that of a client whose binary encoding has no corrections.
func WithoutNotes(ctx context.Context) context.Context {
	return withOptions(ctx, func(o *options) { o.noNotes = true })
}

// ForBackup marks a request for readings as that of a backup, which also gets the anchors that no hole or run tells.
func ForBackup(ctx context.Context) context.Context {
	return withOptions(ctx, func(o *options) { o.backup = true })
}

// ForOldBackup marks a request for readings as that of a backup which knows only the listings of the first set of features.
func ForOldBackup(ctx context.Context) context.Context {
	return withOptions(ctx, func(o *options) { o.oldBackup = true })
}

// ForUntoldBackup marks a request for readings as that of a backup without [wire.ToldListings].
func ForUntoldBackup(ctx context.Context) context.Context {
	return withOptions(ctx, func(o *options) { o.untoldBackup = true })
}

// ForBackupByTerms marks a request for readings as that of a backup without [wire.SinceListings].
func ForBackupByTerms(ctx context.Context) context.Context {
	return withOptions(ctx, func(o *options) { o.backupByTerms = true })
}

// checkBackupByTerms refuses such a backup the sources that begin before their terms.
func checkBackupByTerms(ctx context.Context, p *plan) error {
	for i := 0; i < len(p.selected) && optionsOf(ctx).backupByTerms; i++ {
		for _, source := range p.selected[i].Sources {
			if source.Resumed != 0 && source.Resumed < source.Machine.Seam(source.Period) {
				return wire.Invalidf("machine %q has readings from before their term, which this client's backup would leave out: "+
					"run the backup with the lacuna that the nodes have", source.Machine.Name)
			}
		}
	}
	return nil
}

// checkUntoldBackup refuses such a backup the sources of which it would leave something out.
func checkUntoldBackup(ctx context.Context, p *plan) error {
	if !optionsOf(ctx).untoldBackup {
		return nil
	}
	for _, selected := range p.selected {
		for _, source := range selected.Sources {
			if lost := p.snapshot.BeyondEarlierBackups(source); lost != "" {
				return wire.Invalidf("machine %q has %s, which this client's backup would leave out: "+
					"run the backup with the lacuna that the nodes have", source.Machine.Name, lost)
			}
		}
	}
	return nil
}

// checkOldBackup refuses such a backup the sources of which it would drop a part, and so restore false pauses as complete.
func checkOldBackup(ctx context.Context, p *plan) error {
	if !optionsOf(ctx).oldBackup {
		return nil
	}
	for _, selected := range p.selected {
		if i := slices.IndexFunc(selected.Sources, p.snapshot.NeedsWholeListing); i >= 0 {
			return wire.Invalidf("machine %q has a hold that was shortened or dropped, which this client's backup "+
				"would not keep: use a newer lacuna", selected.Sources[i].Machine.Name)
		}
	}
	return nil
}

// checkPlain refuses the first version of the encoding for time that is retracted, or in which readings wait. A backup
// by that version would keep neither, and so restore the time as complete.
func checkPlain(p *plan, s wire.Selection) error {
	for _, selected := range p.selected {
		for _, source := range selected.Sources {
			if !view.AsStored(&source, model.Span{From: s.From, To: s.To}) {
				return wire.Invalidf("machine %q has time that is retracted, or readings that wait, which this client "+
					"cannot tell from other time: use a newer lacuna", source.Machine.Name)
			}
		}
	}
	return nil
}

// readingsStream fetches sources a page at a time, so that its memory does not grow with the answer.
type readingsStream struct {
	*Service
	plan      *plan
	asker     string
	span      model.Span
	each      func(*wire.SourceReadings) error
	plain     bool
	selection wire.Selection
	// A stream that is not awaited is bulk if it is long.
	awaited, bulk bool
	// outline, if set, takes each source in place of each. The selection's range then says where the digests begin.
	outline func(*catalog.Source, *pageEntry) error

	// spellsSeries says that each unpacks the lists of scrapes.
	spellsSeries bool
	held         *memory.Reservation

	stored int64
	counts model.Counts
	out    wire.SourceReadings
	*spelledOut
}

// spelledOut is the memory for one source's readings.
type spelledOut struct {
	times  []int64
	values []float64
}

var spelledOuts = sync.Pool{New: func() any { return new(spelledOut) }}

// slots returns the most readings that one page can hold of a source.
func (r *readingsStream) slots(s *catalog.Source, now int64) int64 {
	life := r.span.Intersect(model.Span{From: s.Start, To: min(s.End, now+model.Hour)})
	slots := min(max(0, life.To-life.From)/s.Period+1, pageReadings)
	if r.selection.Scrapes {
		return min(slots*usualSamples, pageReadings)
	} else if r.givesSeries(s) {
		return min(slots*usualMatched, pageReadings)
	}
	return slots
}

// givesSeries tells whether a source is a target that answers for the metric.
func (r *readingsStream) givesSeries(s *catalog.Source) bool {
	return len(r.plan.targets) > 0 && s.Target != nil
}

// pages cuts the sources, in order, into pages. It also returns the sum of their slots.
func (r *readingsStream) pages() (pages [][]*catalog.Source, total int64) {
	all := make([]*catalog.Source, 0, r.plan.sources)
	for _, s := range r.plan.selected {
		for i := range s.Sources {
			all = append(all, &s.Sources[i])
		}
	}
	sources := byName(nil, &r.order, r.plan.snapshot, all,
		func(s **catalog.Source) uint32 { return (*s).ID.Machine() })
	sources = r.plan.addTargetsTo(sources)
	now, first, inPage := time.Now().UnixMilli(), 0, int64(0)
	for i, s := range sources {
		slots := r.slots(s, now)
		if (inPage+slots > pageReadings || i-first >= pageSources) && !r.sharesEntry(sources[max(i-1, 0)], s) {
			pages, first, inPage = append(pages, sources[first:i]), i, 0
		}
		inPage, total = inPage+slots, total+slots
	}
	return append(pages, sources[first:]), total
}

// sharesEntry tells whether the answer has one entry for two sources.
func (r *readingsStream) sharesEntry(a, b *catalog.Source) bool {
	return r.plain && a.Machine.Name == b.Machine.Name
}

func (r *readingsStream) run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	held := r.Account.Open(ctx, r.asker)
	defer held.Release()
	r.held = held
	if err := held.Grow(ctx, queryBytes+int64(r.plan.sources)*(sourceBytes+reportBytes)); err != nil {
		return err
	}
	pages, slots := r.pages()
	r.bulk = r.bulk || slots > bulkSlots && !r.awaited
	expected := min(slots, (pagesAhead+1)*pageReadings) * readingBytes
	if err := held.Grow(ctx, expected); err != nil {
		return err
	}
	type fetched struct {
		entries map[model.SourceID]*pageEntry
		err     error
	}
	var coming []chan fetched
	for i, page := range pages {
		for next := i + len(coming); len(coming) <= pagesAhead && next < len(pages); next++ {
			result := make(chan fetched, 1)
			coming = append(coming, result)
			fetch := func() {
				// Only the first page may send the plan back: nothing has been written yet.
				entries, err := r.fetch(ctx, pages[next], r.span, next > 0)
				result <- fetched{entries, err}
			}
			if len(pages) == 1 {
				fetch()
			} else {
				go fetch()
			}
		}
		got := <-coming[0]
		if coming = coming[1:]; got.err != nil {
			return got.err
		}
		// Readings between many holes take more. Only now can a refusal still be the reply.
		if i == 0 {
			if err := held.Grow(ctx, pageBytes(got.entries)*int64(1+len(coming))-expected); err != nil {
				return err
			}
		}
		for j := range page {
			if err := r.passOn(ctx, page, j, got.entries); err != nil {
				return err
			}
		}
	}
	return nil
}

// passOn gives the asker source j of a page.
func (r *readingsStream) passOn(ctx context.Context, page []*catalog.Source, j int, entries map[model.SourceID]*pageEntry) error {
	s := page[j]
	if r.outline != nil {
		return r.outline(s, entries[s.ID])
	}
	if j == 0 || !r.sharesEntry(page[j-1], s) {
		r.report(page[j:], entries)
	}
	return r.write(ctx, s, entries[s.ID])
}

func (r *readingsStream) fetch(
	ctx context.Context, sources []*catalog.Source, span model.Span, final bool,
) (map[model.SourceID]*pageEntry, error) {
	if r.bulk {
		defer r.bulkPace.await(ctx)()
	}
	call, now := r.newCall(r.plan, r.asker, methodReadings), time.Now().UnixMilli()
	call.final, call.background = call.final || final, r.bulk
	wanted := map[int][]pageSource{}
	for _, s := range sources {
		shard := s.Machine.Shard
		wanted[shard] = append(wanted[shard], pageSourceOf(s))
		call.costs[shard] += time.Microsecond + time.Duration(r.slots(s, now))*readingCost
	}
	call.body = func(shards []int) message {
		body := &readingsRequest{Span: span}
		for _, shard := range shards {
			body.Sources = append(body.Sources, wanted[shard])
			body.Cost += call.costs[shard]
		}
		switch {
		case r.outline != nil:
			return specialRequest{body, wantsOutlines, new(digestFrom(r.selection.From))}
		case len(r.plan.targets) > 0:
			return specialRequest{body, wantsSeries, newSeriesRequest(r.selection, sources)}
		case r.selection.Scrapes:
			return specialRequest{body, wantsScrapes, nil}
		case optionsOf(ctx).backup:
			return specialRequest{body, wantsAnchors, nil}
		}
		return body
	}
	got := call.run(ctx)
	if err := got.failure(false); err != nil {
		return nil, err
	}
	entries := make(map[model.SourceID]*pageEntry, len(sources))
	err := r.runPage(ctx, sched.Job{Client: r.asker, Background: r.bulk, Tasks: 1, Run: func(int) error {
		for _, reply := range got.replies {
			if err := decodePage(entries, reply); err != nil {
				return internalError(err)
			}
		}
		if r.outline == nil {
			for _, entry := range entries {
				entry.takeSeamAnchor()
			}
		}
		return nil
	}})
	return entries, r.explain(err, span)
}

// report sets the report of the entry that begins with the first of some sources.
func (r *readingsStream) report(sources []*catalog.Source, entries map[model.SourceID]*pageEntry) {
	var counts model.Counts
	var stored int64
	var holes []model.Hole
	report := wire.Report{Machine: sources[0].Machine.Name}
	for i := 0; i == 0 || i < len(sources) && r.sharesEntry(sources[0], sources[i]); i++ {
		s, entry := sources[i], entries[sources[i].ID]
		correct := view.Corrected
		if r.plain {
			correct = view.CorrectedButForWaiting
		}
		own, absent := correct(s, entry.holes, r.span)
		counts.Add(absent)
		if entry.seamAnchor != nil && view.BeginsAsStored(s) { // the first hole begins with the source, so it is still the first
			own = slices.Insert(slices.Clip(own), 1, *entry.seamAnchor)
		}
		if stored += entry.stored; i == 0 {
			holes = slices.Clip(own)
		} else {
			holes = append(holes, own...)
		}
		_, broken := s.Limits(entry.least, entry.greatest)
		if r.givesSeries(s) {
			report.Target, broken = r.plan.snapshot.MetricName(s.Metric), s.Target.Breach(r.selection.Metric) != 0
		}
		report.LimitsBroken = report.LimitsBroken || broken
	}
	r.stored += stored
	r.counts.Add(counts)
	if !r.plain {
		report.Term = sources[0].Machine.ReportedTerm()
	}
	report.Counts, report.GapCount, report.TailCount = render.Counts(stored, counts), counts.Gaps, counts.Tails
	report.ListHoles(holes)
	r.out.Report = report
}

// write passes on one source, and fetches the rest of its readings if a page could not hold them.
func (r *readingsStream) write(ctx context.Context, s *catalog.Source, first *pageEntry) error {
	for entry := first; ; {
		forLists, err := r.reserveLists(entry)
		if err != nil {
			return err
		}
		r.setRuns(outside(entry.runs, first.holes))
		err = r.each(&r.out)
		r.held.Shrink(forLists)
		r.out.Report = wire.Report{Machine: r.out.Machine, Term: r.out.Term, Target: r.out.Target}
		if err != nil || entry.until >= r.span.To {
			return err
		}
		more, err := r.fetch(ctx, []*catalog.Source{s}, model.Span{From: entry.until, To: r.span.To}, true)
		if err != nil {
			return err
		}
		entry = more[s.ID]
	}
}

// reserveLists does not wait, since the entry is here already.
func (r *readingsStream) reserveLists(entry *pageEntry) (int64, error) {
	bytes, largest := entry.listBytes()
	if r.spellsSeries {
		bytes += largest
	}
	bytes *= listCopies
	if r.held.TryGrow(bytes) != nil { // a hedge at this node may still hold some of the request's memory
		return 0, cmp.Or(r.Account.Check(bytes), error(overloaded()))
	}
	return bytes, nil
}

// outside returns the readings that lie in none of some holes. Readings arrive only in holes, so
// this turns a later state of a source back into the state that had those holes.
func outside(runs []model.Fact, holes []model.Hole) (kept []model.Fact) {
	for _, run := range runs {
		for len(holes) > 0 && holes[0].To <= run.Time {
			holes = holes[1:]
		}
		free := model.Span{From: run.Time, To: run.Last() + 1}
		for i := 0; i < len(holes) && holes[i].From < free.To; i++ {
			if before, ok := run.Within(model.Span{From: free.From, To: holes[i].From}); ok {
				kept = append(kept, before)
			}
			free.From = holes[i].To
		}
		if rest, ok := run.Within(free); ok {
			kept = append(kept, rest)
		}
	}
	return kept
}

// setRuns spells out the times of runs, and joins those whose numbers follow on, so that the answer
// does not show how the readings arrived or are filed.
func (r *readingsStream) setRuns(runs []model.Fact) {
	n := 0
	for i := range runs {
		n += runs[i].Len()
	}
	times, values := slices.Grow(r.times[:0], n), slices.Grow(r.values[:0], n)
	out, start := r.out.Runs[:0], 0
	for i := range runs {
		f := &runs[i]
		last := len(out) - 1
		if last < 0 || out[last].Epoch != f.Epoch || out[last].Seq+int64(len(out[last].Times)) != f.Seq {
			out, start = append(out, wire.StoredRun{Epoch: f.Epoch, Seq: f.Seq}), len(times)
		}
		for j := range f.Len() {
			times = append(times, f.At(j))
		}
		values = append(values, f.Values...)
		out[len(out)-1].Times, out[len(out)-1].Values = times[start:], values[start:]
		if run := &out[len(out)-1]; (r.selection.Scrapes || len(r.plan.targets) > 0) && f.Scrapes != nil {
			run.Values, run.Scrapes = nil, append(run.Scrapes, f.Scrapes...)
		}
	}
	r.out.Runs, r.times, r.values = out, times, values
}
