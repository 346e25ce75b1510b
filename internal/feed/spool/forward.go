package spool

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/spool/recordlog"
	"github.com/lacuna-archive/lacuna/wire"
)

const (
	// A loan is cut off once its entries have this weight.
	liveEntries    = 20_000
	backlogEntries = 200_000
	// retryAfter is how long to wait before offering again what the archive turned down for now.
	retryAfter = 10 * time.Second
)

// Forward sends the spool's readings to an archive until ctx ends. It waits out any trouble with
// the archive or the disk.
func (s *Spool) Forward(ctx context.Context, archive *client.Client) error {
	ctx = s.exchangingClocks(client.AsStored(ctx))
	s.useReceipts(archive)
	s.forwardOnce.Do(func() { s.client = archive; close(s.forwarding) })
	group, running := errgroup.WithContext(ctx)
	group.Go(func() error { return archive.Drain(running, queue{s}, s.linkTrouble) })
	group.Go(func() error { return s.settle(running, archive) })
	group.Go(func() error { return s.watch(running, archive) })
	group.Go(func() error { return s.keepReviewing(running, archive) })
	group.Go(func() error { return s.auditKept(running, archive) })
	group.Go(func() error { return s.keepTakingIn(running, archive) })
	group.Go(func() error { return s.watchSilences(running, archive) })
	group.Go(func() error { return s.inquire(running, archive) })
	group.Go(func() error { return s.askAboutCollectors(running, archive) })
	group.Go(func() error { return s.lookForRival(running, archive) })
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

func (s *Spool) linkTrouble(err error) {
	s.warnLink.Do(func() { s.cfg.Log.Warn("readings stay in the spool until the archive takes them", "error", err) })
}

// queue is the spool as a [client.Queue].
type queue struct{ *Spool }

// Take implements [client.Queue].
func (q queue) Take(ctx context.Context, lane client.Lane) (client.Batch, error) {
	for {
		q.mu.Lock()
		if lane == client.Live && q.client != nil {
			q.tellBacklog()
		}
		l := q.lend(lane)
		empty := len(l.write.Runs)+len(l.write.Marks) == 0
		if empty && len(l.edits) > 0 { // at once, since a full spool would drop newer bundles in place of those that are lent
			q.endLoan(l, client.WriteResult{})
		}
		changed := q.changed
		q.mu.Unlock()
		switch {
		case len(l.edits) == 0:
		case !empty:
			done := func(result client.WriteResult) error {
				q.savePrefixes(ctx, l, result)
				q.settleLoan(l, result)
				return nil
			}
			return client.Batch{Write: l.write, Done: done, Return: func() bool { return q.cancelLoan(l) }}, nil
		default:
			continue
		}
		select {
		case <-ctx.Done():
			return client.Batch{}, ctx.Err()
		case <-changed:
		case <-time.After(retryAfter / 2):
		}
	}
}

// loan is some bundles, and the write made of them.
type loan struct {
	// edits holds each bundle, with the entries that stay in the spool.
	edits []edit
	write client.Write
	// sent is the archive's time when the loan began.
	sent int64
	// runs and marks hold the entries behind each fact of the write.
	runs, marks [][]lentEntry
	// renumbered has the numbers of the last refused reading that has got an epoch of its own.
	renumbered entry
}

type lentEntry struct {
	entry
	// bundle is the entry's place in the loan's edits.
	bundle int
}

// lend takes the fresh entries of the newest bundles for the live lane, and leaves the rest to the
// backlog lane, which goes from old to new. If the rest are few, they follow the fresh ones in the same loan.
func (s *Spool) lend(lane client.Lane) *loan {
	bundles := s.choose(lane)
	since, entries := int64(math.MinInt64), 0
	if lane == client.Live {
		since = liveSince(bundles, time.Now().UnixMilli())
	}
	for _, stored := range bundles {
		entries += weigh(stored.entries)
	}
	l := &loan{write: client.Write{Archive: s.archive}, sent: s.presentOfArchive()}
	var sent, following []lentEntry
	for _, stored := range bundles {
		var kept []entry
		old := 0
		for _, asStored := range stored.entries {
			e := asStored
			var sends bool
			kept, sends = s.sift(kept, s.route(stored.id, &e), &e)
			switch {
			case !sends:
			case e.time < since && entries <= wire.FewReadings:
				following = append(following, lentEntry{e, len(l.edits)})
			case e.time < since:
				kept, old = append(kept, asStored), old+1
			default:
				sent = append(sent, lentEntry{e, len(l.edits)})
			}
		}
		if old == 0 || old < len(stored.entries) {
			l.edits, s.lent[stored.id] = append(l.edits, edit{stored, kept}), true
		}
	}
	l.compose(s.sources, sent)
	l.compose(s.sources, following)
	return l
}

// sift tells whether an entry that was routed to a source can be sent. If not, it adds what stays in its place to kept.
func (s *Spool) sift(kept []entry, source *Source, e *entry) (_ []entry, sends bool) {
	switch {
	case source == nil:
		return kept, false
	case source.isCeded(*e):
		return append(kept, s.setEntryAside(source, *e)...), false
	case source.held(*e):
		s.noteEarly(source, *e)
		if e.scrape != nil && source.Start != 0 && (source.isEarly(*e) || source.isStranded(*e)) && !source.awaitsSpell(*e) &&
			s.readList(source, e.scrape) == nil && source.misfits(*e) {
			s.awaitsTail(source, *e) // it waits anyway, but its metrics need their tail meanwhile
		}
		return append(kept, *e), false
	}
	switch err := s.readList(source, e.scrape); {
	case errors.Is(err, recordlog.ErrDamaged):
		s.dropped++
		return kept, false
	case err != nil:
		s.linkTrouble(err)
		s.postpone(source, client.CodeUnavailable)
		return append(kept, *e), false
	case s.holdFailure(source, *e):
		return append(kept, *e), false
	case source.precedesReturn(*e):
		if !e.isMark() {
			s.noteRan(source, source.slotAt(e.time))
			s.redeclare(source)
			s.unsaved[source] = true
		}
		return append(kept, s.setEntryAside(source, *e)...), false
	case source.misfits(*e):
		if s.awaitsTail(source, *e) {
			return append(kept, *e), false
		}
		return append(kept, s.refit(source, *e)...), false
	}
	return kept, true
}

// choose reads the bundles of a lane's next loan, and moves the lane on.
func (s *Spool) choose(lane client.Lane) (chosen []bundle) {
	read := 0
	add := func(id uint64) {
		stored, err := s.read(id)
		if err != nil {
			s.linkTrouble(err) // a later sweep tries again
			return
		}
		chosen, read = append(chosen, stored), read+weigh(stored.entries)+1
	}
	live := s.position(s.liveFrom)
	if lane == client.Live {
		for i := len(s.bundles) - 1; i >= live && read < liveEntries; i-- {
			if id := s.bundles[i]; !s.lent[id] && !s.parked[id] {
				add(id)
			}
		}
		if s.liveFrom != s.nextID {
			s.liveFrom = s.nextID
			s.wake()
		}
		return chosen
	}
	if s.position(s.sweptTo) >= live && time.Since(s.sweptAt) >= retryAfter/2 {
		s.sweptTo, s.sweptAt = 0, time.Now()
	}
	for i := s.position(s.sweptTo); i < live && read < backlogEntries; i++ {
		id := s.bundles[i]
		if s.sweptTo = id + 1; !s.lent[id] && !s.parked[id] {
			add(id)
		}
	}
	return chosen
}

// liveSince returns the time from which entries go in the live lane. One older entry in front would make a node
// queue them all as backlog. If all are older, the newest still go ahead of the spool's own backlog.
func liveSince(bundles []bundle, now int64) int64 {
	newest := int64(0)
	for _, b := range bundles {
		for _, e := range b.entries {
			newest = max(newest, e.time)
		}
	}
	if age := client.LiveFor.Milliseconds(); newest < now-age {
		return newest - age
	}
	return now - client.LiveFor.Milliseconds()
}

// cancelLoan gives all that was lent back to the live lane, if newer bundles wait for that too.
func (s *Spool) cancelLoan(l *loan) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.liveFrom == s.nextID {
		return false
	}
	for _, e := range l.edits {
		s.takeBack(edit{e.bundle, e.entries})
		s.liveFrom = min(s.liveFrom, e.id)
	}
	return true
}

// route returns the source under which an entry of a bundle is to be sent, and renumbers the entry if
// that is a successor. It returns nil for an entry that is given up.
func (s *Spool) route(bundle uint64, e *entry) *Source {
	source := s.sources[e.source]
	if source == nil { // damage took its record
		s.noteOrphan(*e)
	}
	for source != nil && !source.isVoid(bundle, *e) && e.time >= s.horizon {
		if !source.handsOver(*e) {
			if p := source.displacedAt(e.last()); p != nil {
				if !s.divert(source, p, e) {
					return nil
				}
				return source
			}
			if source.outlastsHold(*e) {
				return source.sendApart(e)
			}
			if e.attempt != inRun || !source.misnumbered.contains(e.last()) {
				return source
			}
			if e.isMark() {
				return nil
			}
			e.attempt, e.ownEpoch = inOwnEpoch, source.slotOf(e.time)
			return source
		}
		if e.isMark() {
			return nil
		}
		if e.source = source.successor; !e.isInquiry() {
			e.attempt, e.ownEpoch = inOwnEpoch, source.Tick(e.time)
		}
		source = s.sources[e.source]
	}
	if !e.isMark() && !e.isInquiry() {
		s.dropped++
	}
	return nil
}

// compose joins entries into runs.
func (l *loan) compose(sources map[uint64]*Source, sent []lentEntry) {
	slices.SortFunc(sent, func(a, b lentEntry) int {
		return cmp.Or(cmp.Compare(a.source, b.source), cmp.Compare(a.time, b.time))
	})
	for len(sent) > 0 {
		source, n := sources[sent[0].source], 1
		if sent[0].isMark() {
			l.write.Marks, l.marks = append(l.write.Marks, source.mark(sent[0].entry)), append(l.marks, sent[:n])
		} else {
			run := client.Run{Machine: source.Machine, Metric: source.Metric, Belief: source.belief(sent[0].entry)}
			if p := source.displacedAt(sent[0].time); p != nil {
				run.Machine = p.Name
			}
			for n = 0; n < len(sent) && (n == 0 || sent[n].joins(sent[0].entry) && source.belief(sent[n].entry) == run.Belief); n++ {
				if !extend(&run, source.shifted(sent[n].entry)) {
					break
				}
			}
			l.write.Runs, l.runs = append(l.write.Runs, run), append(l.runs, sent[:n])
		}
		sent = sent[n:]
	}
}

// joins tells whether an entry may be in the run that another begins, if their numbers fit.
func (e entry) joins(first entry) bool {
	return e.source == first.source && e.attempt == inRun && first.attempt == inRun && !e.isMark()
}
