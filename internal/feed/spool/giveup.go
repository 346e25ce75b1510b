package spool

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
)

// A hole looks the same to the archive whether its readings still wait here or are gone. So after a loss, once
// nothing of the source waits any more, the spool declares the time up to the loss as given up. That is only
// for availability reports, so it is not stored: after a restart, the next loss covers it.

const (
	// The spool looks for losses to declare every lookForLosses. Each declaration changes the inventory, so one
	// that was made is followed by a pause of betweenLosses.
	lookForLosses = time.Minute
	betweenLosses = time.Hour
)

// noteLoss notes that some of a source's time before t will stay a hole.
func (s *Source) noteLoss(t int64) { s.lostTo = max(s.lostTo, t) }

// noteDrained makes a source's loss due to be declared, at the moment when nothing of it waits. A look at some
// other moment could find a fresh reading every time.
func (s *Spool) noteDrained(source *Source) {
	if source.lostTo != 0 {
		s.losses[source.id], source.lostTo = max(s.losses[source.id], source.lostTo), 0
	}
}

// GiveUp says that the caller has numbered a reading before t that has no value.
func (tx *Tx) GiveUp(s *Source, t int64) { s.noteLoss(t) }

// noteDropped is noteLoss for an entry that leaves the spool without being saved.
func (s *Spool) noteDropped(e entry) {
	if source := s.sources[e.source]; source != nil {
		source.noteLoss(source.Tick(e.last()) + int64(source.Period))
	}
}

// giveUp declares the losses that are due.
func (s *Spool) giveUp(ctx context.Context, archive *client.Client) error {
	machines, told := s.lossesToDeclare(time.Now())
	if len(machines) == 0 {
		return nil
	}
	_, err := archive.Declare(ctx, client.Declaration{Machines: machines})
	if _, refused := lastingRefusal(err); err != nil && !refused {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.losses, func(source uint64, t int64) bool { return told[source] == t })
	s.giveUpAt = time.Now().Add(betweenLosses)
	return nil
}

// lossesToDeclare returns the declarations of the losses that are due, and those losses.
func (s *Spool) lossesToDeclare(now time.Time) (_ []client.Machine, told map[uint64]int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now.Before(s.giveUpAt) {
		return nil, nil
	}
	s.giveUpAt, told = now.Add(lookForLosses), map[uint64]int64{}
	machines := map[string]client.Machine{}
	for id, t := range s.losses {
		switch source := s.sources[id]; {
		case source == nil, source.successor != 0, t <= max(source.Start, s.horizon):
			delete(s.losses, id)
		case source.Start != 0 && len(told) < settleAtOnce:
			if machines[source.Machine].Name == "" {
				machines[source.Machine] = client.Machine{Name: source.Machine, Streams: map[string]client.Stream{}}
			}
			machines[source.Machine].Streams[source.Metric], told[id] = client.Stream{GivenUp: &t}, t
		}
	}
	return slices.Collect(maps.Values(machines)), told
}
