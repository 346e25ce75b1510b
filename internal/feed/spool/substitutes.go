package spool

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// A whole reading that has no place in its term, for whatever reason, keeps its numbers and goes to a [wire.Substitute]. Once it
// is saved there, the archive is asked to take it in.

// The pause between two such requests doubles for as long as there are new readings. Without any, there is one an hour.
const leastTakeInPause, mostTakeInPause, idleTakeInPause = time.Second, 20 * time.Second, time.Hour

// maxUnwanted is how many stretches the spool remembers of each stream.
const maxUnwanted = 32

func (s *Source) isSubstitute() bool { return wire.IsSubstitute(s.Metric) }

// substitute returns the entry that takes the place of a reading whose list has been read, unless that may not count.
func (s *Spool) substitute(source *Source, e entry) (_ entry, ok bool) {
	isDoubtful := source.isAside() || source.double || source.disputed != 0 || source.displacedAt(e.time) != nil ||
		slices.ContainsFunc(slices.Concat(source.told, source.retracted), func(wrong model.Span) bool { return wrong.Contains(e.time) })
	if !s.isDated() || e.isMark() || e.isInquiry() || isDoubtful || e.scrape != nil && e.scrape.count > wire.DefaultQuota {
		return e, false
	}
	sub := s.substituteFor(source, e)
	if sub == nil {
		return e, false
	}
	moved, slot := source.shifted(e), sub.Tick(e.time)
	if moved.epoch < s.horizon || slices.ContainsFunc(source.claims, e.follows) {
		moved.epoch, moved.seq = slot, 1
	}
	moved.source, moved.attempt, moved.hold = sub.id, inRun, sub.Interval
	if e.scrape != nil {
		moved.scrape = sub.pack(sub.target, e.scrape.unpack())
	}
	// Its Epoch is its first slot with a reading, so that no earlier term needs it.
	sub.first, sub.Epoch, sub.Next = earliest(sub.first, moved.epoch), earliest(sub.Epoch, slot), max(sub.Next, slot+int64(sub.Period))
	if moved.epoch < sub.Start || sub.Epoch == slot { // no sweep may come to this entry before the archive has room
		sub.heldFrom = 1
		s.redeclare(sub)
	}
	s.unsaved[sub], s.unsettled[sub] = true, true
	return moved, true
}

// substituteFor returns the source that is described as a reading was taken, or nil if it can have no name.
func (s *Spool) substituteFor(source *Source, e entry) *Source {
	period := cmp.Or(termAt(source.holds, e.time).period, source.Period)
	hold, named := holdFor(cmp.Or(e.hold, source.meantHold(e.time)), period), wire.Substitute{For: source.Metric}
	var target *Target
	if e.scrape != nil {
		taken := e.scrape.list.target
		target = newTarget(&client.Target{Labels: taken.Labels, Profile: taken.Profile, Aside: true})
		for _, metric := range slices.Sorted(maps.Keys(s.state.Unwanted)) {
			if taken.Allows()(metric) && s.wasUnwanted(name{source.local, metric}, e.time) {
				named.Streams = append(named.Streams, metric)
			}
		}
	}
	metric := named.Name(xxh3.HashString(fmt.Sprint(period, hold, target.sum(), source.summed)))
	sub := s.byName[name{source.local, metric}]
	if sub == nil && metric != "" {
		sub = s.newSource(source.local, metric, period)
		sub.target, sub.Interval, sub.summed, sub.plain = target, hold, source.summed, source.plain
	}
	if sub != nil {
		sub.Labels = source.Labels
	}
	return sub
}

// wasUnwanted tells whether a scrape of time t was taken while the caller did not have a stream. A backlog is taken after its time.
func (s *Spool) wasUnwanted(stream name, t int64) bool {
	return slices.ContainsFunc(s.state.Unwanted[stream.metric], func(in client.Span) bool {
		if source := s.byName[stream]; source != nil && in.To == model.MaxTime {
			in.From = min(in.From, source.Next)
		}
		return model.Span(in).Contains(t)
	})
}

// substitutesOf returns the substitutes of a source.
func (s *Spool) substitutesOf(source *Source) (all []*Source) {
	for sub := range s.substitutes {
		if named, _ := wire.ParseSubstitute(sub.Metric); sub.local == source.local && named.For == source.Metric {
			all = append(all, sub)
		}
	}
	return all
}

// retractSubstitutes retracts some time of a source from those of its substitutes that have readings around it.
func (s *Spool) retractSubstitutes(source *Source, wrong ...model.Span) {
	for _, sub := range s.substitutesOf(source) {
		for _, span := range wrong {
			span = span.Intersect(model.Span{From: sub.Epoch, To: sub.Next})
			if !span.Empty() {
				s.retract(sub, span)
				s.unsaved[sub] = true
			}
		}
	}
}

// dateStreams notes, at a start, which streams the caller no longer has, and which it has again. Only while a stream was
// unwanted can series of its name stand for it.
func (s *Spool) dateStreams() {
	if s.cfg.Limits == nil {
		return
	}
	now, unwanted := s.openedAt(), map[string][]client.Span{}
	for _, source := range s.byName {
		if _, isDone := unwanted[source.Metric]; isDone || source.target != nil || source.isAside() {
			continue
		}
		spans := s.state.Unwanted[source.Metric]
		_, isWanted := s.cfg.Limits[source.Metric]
		if wasWanted := len(spans) == 0 || spans[len(spans)-1].To != model.MaxTime; wasWanted && !isWanted {
			spans = append(spans[max(len(spans)-maxUnwanted, 0):], client.Span{From: now, To: model.MaxTime})
		} else if !wasWanted && isWanted {
			spans[len(spans)-1].To = now
		}
		unwanted[source.Metric] = spans
	}
	maps.DeleteFunc(unwanted, func(_ string, spans []client.Span) bool { return len(spans) == 0 })
	s.state.Unwanted = unwanted
}

// keepTakingIn asks the archive to take in the substitutes, until ctx ends.
func (s *Spool) keepTakingIn(ctx context.Context, archive *client.Client) error {
	var askedAt time.Time
	for pause := leastTakeInPause; sleep.For(ctx, pause) == nil; {
		machines := map[string]bool{}
		s.mu.Lock()
		for sub := range s.substitutes {
			if sub.awaitsTakeIn || sub.Next > s.horizon && time.Since(askedAt) > idleTakeInPause {
				machines[sub.Machine], sub.awaitsTakeIn = true, false
			}
		}
		s.mu.Unlock()
		pause = min(2*pause, mostTakeInPause)
		if len(machines) == 0 {
			pause = leastTakeInPause
			continue
		}
		askedAt = time.Now()
		for names := range inLookUps(slices.Sorted(maps.Keys(machines))) {
			_, err := archive.TakeIn(ctx, client.TakeIn{Match: client.MatchMachines(names...)})
			if err != nil && ctx.Err() == nil && !client.HasCode(err, client.CodeNoMatch) {
				s.warnAside.Do(func() {
					s.cfg.Log.Warn("readings that are set aside count once the archive takes them in", "error", err)
				})
				askedAt = time.Time{}
			}
		}
	}
	return ctx.Err()
}

// doubtTakeIns has every substitute taken in again, as the archive may have lost that.
func (s *Spool) doubtTakeIns() {
	for sub := range s.substitutes {
		sub.awaitsTakeIn = true
	}
}
