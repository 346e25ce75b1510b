package spool

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// A hole looks the same to the archive whether its readings still wait here or are gone. So after a loss, once
// nothing of the source waits any more, the spool declares it as given up. That is only for availability reports.
// An agent gives up all the time before its loss. A relay gives up only what it lost, since its sender may yet
// fill any silence.

const (
	// The spool looks for losses to declare every lookForLosses. Each declaration changes the inventory, so one
	// that was made is followed by a pause of betweenLosses.
	lookForLosses = time.Minute
	betweenLosses = time.Hour
)

// noteLoss notes that the holes in some of a source's time will stay.
func (s *Spool) noteLoss(source *Source, from, to int64) {
	if s.cfg.OwnMachine {
		from = 0
	}
	source.lost = model.Union(append(slices.Clip(source.lost), model.Span{From: from, To: to}), wire.MaxRetracted)
}

// lostTo returns the end of the latest loss that the archive has not been told of, or zero.
func (s *Source) lostTo() int64 {
	if len(s.lost) == 0 {
		return 0
	}
	return s.lost[len(s.lost)-1].To
}

// noteDrained makes a source's losses due to be declared, at the moment when nothing of it waits. A look at some
// other moment could find a fresh reading every time.
func (s *Spool) noteDrained(source *Source) {
	if len(source.lost) > 0 {
		s.losses[source.id] = source.lost
	}
}

// GiveUp says that the caller has numbered a reading that has no value, in an epoch, before the slot boundary t.
func (tx *Tx) GiveUp(s *Source, epoch, t int64) { tx.spool.noteLoss(s, epoch, t) }

// noteDropped is noteLoss for an entry that leaves the spool without being saved. An epoch has no silence in it, so
// the loss may reach back to its beginning, and on towards its next reading.
func (s *Spool) noteDropped(source *Source, e entry) {
	slot := source.Tick(e.last())
	to := slot + int64(source.Period)
	if !s.cfg.OwnMachine && e.epoch == source.Epoch {
		to = max(to, min(slot+int64(source.Interval), source.Next))
	}
	s.noteLoss(source, min(e.epoch, slot), to)
}

// giveUp declares the losses that are due.
func (s *Spool) giveUp(ctx context.Context, archive *client.Client) error {
	machines, told := s.lossesToDeclare(time.Now())
	if len(machines) == 0 {
		return nil
	}
	err := s.tell(ctx, archive, client.Declaration{Machines: machines})
	if _, refused := lastingRefusal(err); err != nil && !refused {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	var changed []*Source
	for id, lost := range told {
		if source := s.sources[id]; source != nil {
			s.forgetLosses(source, lost)
			changed = append(changed, source)
		}
	}
	s.giveUpAt = time.Now().Add(betweenLosses)
	return s.commit(changed, nil)
}

// forgetLosses forgets some of a source's losses, but none that has grown since.
func (s *Spool) forgetLosses(source *Source, lost []model.Span) {
	if slices.Equal(s.losses[source.id], lost) {
		delete(s.losses, source.id)
	}
	source.lost = slices.DeleteFunc(slices.Clone(source.lost),
		func(span model.Span) bool { return slices.Contains(lost, span) })
}

// lossesToDeclare returns the declarations of the losses that are due, and those losses.
func (s *Spool) lossesToDeclare(now time.Time) (_ []client.Machine, told map[uint64][]model.Span) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now.Before(s.giveUpAt) {
		return nil, nil
	}
	s.giveUpAt, told = now.Add(lookForLosses), map[uint64][]model.Span{}
	machines := map[string]client.Machine{}
	for id, lost := range s.losses {
		switch source, end := s.sources[id], lost[len(lost)-1].To; {
		case source == nil:
			delete(s.losses, id)
		case source.successor != 0, end <= max(source.Start, s.horizon):
			s.forgetLosses(source, lost)
		case source.Start != 0 && len(told) < settleAtOnce:
			m, ok := machines[source.Machine]
			if !ok {
				m = client.Machine{
					Name: source.Machine, Streams: map[string]client.Stream{}, GivenUp: map[string][]client.Span{},
				}
			}
			if machines[m.Name], told[id] = m, lost; s.cfg.OwnMachine {
				m.Streams[source.Metric] = client.Stream{GivenUp: &end}
				continue
			}
			for _, span := range lost {
				// What a wrong clock has put far ahead would have the whole declaration refused.
				if span.To = min(span.To, now.UnixMilli()+client.MaxAhead); !span.Empty() {
					m.GivenUp[source.Metric] = append(m.GivenUp[source.Metric], client.Span(span))
				}
			}
		}
	}
	return slices.Collect(maps.Values(machines)), told
}
