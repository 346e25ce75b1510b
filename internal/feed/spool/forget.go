package spool

import (
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/feed/spool/recordlog"
	"github.com/lacuna-archive/lacuna/model"
)

// Forgetting a source with nothing to send loses no reading. Should it come back, it begins a new epoch.

// forgetExpired forgets the sources of which the archive keeps nothing any more, and those that have
// handed everything over to a successor, once their facts are kept no more.
func (s *Spool) forgetExpired() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.forget(func(source *Source) bool {
		hasHandedOver := source.successor != 0 && time.Since(time.UnixMilli(source.Next)) > keepFor
		return (source.Next <= s.horizon || hasHandedOver) && time.Since(source.touched) > time.Hour
	})
}

// forgetIdle makes room for a new source, by forgetting those that have had no reading for a day.
// It spares those in use, and tells whether there is room.
func (s *Spool) forgetIdle(inUse map[*Source]Source) bool {
	if time.Since(s.searchedAt) < time.Second { // a request may name a million new sources
		return false
	}
	now := s.now()
	s.forget(func(source *Source) bool {
		_, used := inUse[source]
		return !used && source.Next+max(model.Day, 2*int64(source.Period)) < now
	})
	if len(s.sources) >= s.maxSources {
		s.searchedAt = time.Now()
	}
	return len(s.sources) < s.maxSources
}

// forget removes the sources that are idle, and have nothing to send.
func (s *Spool) forget(idle func(*Source) bool) {
	needed := map[uint64]bool{}
	for _, source := range s.sources {
		if source.successor != 0 {
			needed[source.successor] = true
		}
	}
	var changes []recordlog.Change
	for _, source := range s.sources {
		if source.waiting+len(source.retracted) == 0 && !source.isUnconfirmed() && !needed[source.id] && idle(source) {
			changes = append(changes, recordlog.Change{Key: sourceKey(source.id)})
		}
	}
	if err := s.commitToLog(slices.Concat(changes, s.listingsOf(changes))); err != nil {
		s.linkTrouble(err)
		return
	}
	for _, change := range changes {
		s.unregister(s.sources[change.ID])
	}
}

// listingsOf returns the deletions of the listings that only some deleted sources needed.
func (s *Spool) listingsOf(deleted []recordlog.Change) (changes []recordlog.Change) {
	gone, machines := map[uint64]bool{}, map[string]bool{}
	for _, change := range deleted {
		if machine := s.sources[change.ID].Machine; s.log.Size(listingKey(machine)) > 0 {
			gone[change.ID], machines[machine] = true, true
		}
	}
	for id, source := range s.sources {
		if !gone[id] {
			delete(machines, source.Machine)
		}
	}
	for machine := range machines {
		changes = append(changes, recordlog.Change{Key: listingKey(machine)})
	}
	return changes
}
