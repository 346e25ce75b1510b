package spool

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/model"
)

// Readings from before a source's start, or from between its terms, wait until they are admitted, or expire. See admit.go.

// isEarly tells whether an entry speaks of a time before the source's start.
func (s *Source) isEarly(e entry) bool {
	return e.time < s.Start || e.last() < s.Start && e.epoch < s.Start
}

// noteEarly has the archive told of an entry that waits for an administrator, if it is the earliest.
func (s *Spool) noteEarly(source *Source, e entry) {
	if source.displacedAt(e.last()) != nil || s.wasElsewhere(source, e) {
		return
	}
	if !source.isEarly(e) {
		s.noteStranded(source, e)
		return
	}
	// An epoch from before the first belongs to the machine's time at another site.
	from := max(source.shifted(e).epoch, min(cmp.Or(source.first, source.Next), source.Tick(e.last())), s.horizon)
	if source.term > 1 { // the epoch may be of an earlier term, which a restore has yet to bring back
		from = max(from, source.Tick(e.last()))
	}
	if from == 0 || earliest(source.early, from) == source.early {
		return
	}
	source.early = from
	s.redeclare(source)
	if source.isAside() || from >= s.now()-s.backdating && !source.double { // the spool admits that time itself
		return
	}
	s.warnEarly.Do(func() {
		s.cfg.Log.Warn("readings from before the source's start wait in the spool: "+
			"an administrator has them saved with lacuna machines admit", "machine", source.Machine, "metric", source.Metric)
	})
}

// noteStranded is noteEarly for a reading that lies in no term. Those after an end bring the machine back.
func (s *Spool) noteStranded(source *Source, e entry) {
	at := slices.IndexFunc(source.between, func(between span) bool { return between.contains(e.time) })
	if e.isMark() || at < 0 {
		return
	}
	slot, inStretch := source.slotAt(e.time), func(t model.Span) bool { return source.between[at].contains(t.To - 1) }
	if i := slices.IndexFunc(source.stranded, inStretch); i < 0 || slot.From < source.stranded[i].From {
		source.stranded = append(slices.DeleteFunc(slices.Clone(source.stranded), inStretch), slot)
		s.noteRan(source, slot)
	}
}

// watch asks, ever more rarely, whether early readings have been admitted, and what has expired. It
// also ends the disputes of sources that have fallen silent, and sees that retractions still stand.
func (s *Spool) watch(ctx context.Context, archive *client.Client) error {
	var askedAt time.Time
	for pause := time.Second; sleep.For(ctx, pause) == nil; pause = min(pause+pause/4, time.Minute) {
		s.mu.Lock()
		s.standInsSeen = false
		for _, source := range s.sources {
			if source.early != 0 || source.undecided || source.yields || source.lacksTail || source.keptOverQuota ||
				len(source.stranded)+len(source.overQuota) > 0 || source.has(refused) {
				s.redeclare(source)
			}
			if s.isUndecidable(source) {
				s.endDispute(source)
			}
		}
		s.mu.Unlock()
		if _, err := s.review(ctx, archive, s.hasTold); err != nil && ctx.Err() == nil {
			s.linkTrouble(err)
		}
		if time.Since(askedAt) < time.Hour {
			continue
		}
		if _, err := s.askTime(ctx, archive); err == nil { // the senders report a link that is down
			askedAt = time.Now()
			s.forgetExpired()
			s.retryOverQuota()
		}
	}
	return ctx.Err()
}
