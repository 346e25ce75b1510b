package spool

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/feed/spool/recordlog"
)

const (
	// bundleEntries is about the greatest weight of a bundle, which is the unit of sending and of dropping.
	bundleEntries = 2000
	// bundleOverhead is roughly what the log and its index add to each bundle.
	bundleOverhead = 32
)

// bundle is some entries as they are stored.
type bundle struct {
	id      uint64
	size    int64
	entries []entry
}

// edit replaces the entries of a bundle, or removes it if there are none. A new bundle has only an id.
type edit struct {
	bundle
	kept []entry
}

// read returns a stored bundle. One that is damaged has no entries.
func (s *Spool) read(id uint64) (bundle, error) {
	b := bundle{id: id, size: int64(s.log.Size(bundleKey(id))) + bundleOverhead}
	value, err := s.log.Get(bundleKey(id))
	if errors.Is(err, recordlog.ErrDamaged) {
		s.warnDamage.Do(func() { s.cfg.Log.Error("some readings in the spool are damaged, and will show as a hole") })
		return b, nil
	} else if err != nil {
		return b, fmt.Errorf("reading the spool in %s: %w", s.cfg.Dir, err)
	}
	b.entries, err = decodeBundle(value)
	return b, err
}

// count adds each entry to its source's number of waiting ones, or takes it away.
func (s *Spool) count(entries []entry, sign int) {
	for _, e := range entries {
		if e.scrape != nil {
			s.countList(e.scrape.key, sign)
		}
		if source := s.sources[e.source]; source != nil {
			if e.isInquiry() {
				source.inquiring += sign
			} else if e.attempt != inRun {
				source.resent += sign
			}
			if source.waiting += sign; source.waiting == 0 {
				source.voids, source.early, source.stranded, source.overQuota = nil, 0, nil, nil
				s.noteDrained(source)
			}
		}
	}
}

// add stores new entries with their sources.
func (s *Spool) add(sources []*Source, entries []entry) error {
	var edits []edit
	for len(entries) > 0 {
		n := 0
		for weight := 0; n < len(entries) && weight < bundleEntries; n++ {
			weight += entries[n].weight()
		}
		edits, entries = append(edits, edit{bundle{id: s.nextID + uint64(len(edits))}, entries[:n:n]}), entries[n:]
	}
	if err := s.commit(sources, edits); err != nil {
		return err
	}
	for _, e := range edits {
		s.bundles, s.nextID = append(s.bundles, e.id), e.id+1
	}
	return nil
}

// drop gives up the first of some bundles, until it has freed a number of bytes. It spares those being sent.
func (s *Spool) drop(ids []uint64, excess int64) {
	var edits []edit
	losers, unanswered := map[*Source]bool{}, map[*Source][]int64{}
	unneeded := map[uint64]int{} // the scrapes that go, by their list
	for _, id := range ids {
		if excess <= 0 {
			break
		}
		if !s.lent[id] {
			stored, _ := s.read(id) // it is dropped even if it cannot be read
			edits, excess = append(edits, edit{bundle: stored}), excess-stored.size
			s.dropped += int64(len(stored.entries))
			for _, e := range stored.entries {
				if p := e.scrape; p != nil {
					if unneeded[p.key]++; unneeded[p.key] == s.lists[p.key].waiting {
						excess -= s.lists[p.key].size
					}
				}
				source := s.sources[e.source]
				if source == nil {
					s.noteOrphan(e)
					continue
				}
				if !e.isMark() && !source.isVoid(id, e) && !source.handsOver(e) {
					s.noteUnsaved(source, e)
				}
				if losers[source] = true; e.isInquiry() {
					unanswered[source] = append(unanswered[source], e.time)
				} else {
					s.noteDropped(source, e)
				}
			}
		}
	}
	s.retractSlots(unanswered)
	s.shrink(slices.Collect(maps.Keys(losers)), edits)
}

// shrink commits edits that take entries away. If the disk is too full for that, it gives up the
// emptied bundles all the same: should they come back, sending them again does no harm.
func (s *Spool) shrink(sources []*Source, edits []edit) {
	err := s.commit(sources, edits)
	if err == nil {
		return
	}
	s.linkTrouble(err)
	edits = slices.DeleteFunc(edits, func(e edit) bool { return len(e.kept) > 0 })
	keys := make([]recordlog.Key, len(edits))
	for i, e := range edits {
		keys[i] = bundleKey(e.id)
	}
	s.log.Abandon(keys)
	s.account(edits)
}

// commit writes sources and edits of bundles, durably and at once.
func (s *Spool) commit(sources []*Source, edits []edit) error {
	changes := make([]recordlog.Change, 0, len(sources)+len(edits))
	for _, source := range slices.AppendSeq(slices.Clip(sources), maps.Keys(s.unsaved)) {
		changes, s.latest = append(changes, sourceChange(source)), max(s.latest, source.Next)
	}
	changes = append(append(changes, s.noted...), s.newLists(edits)...)
	var added int64
	for _, e := range edits {
		change := recordlog.Change{Key: bundleKey(e.id)}
		if len(e.kept) > 0 {
			change.Value = encodeBundle(e.kept)
			added += int64(len(change.Value)) + bundleOverhead
		}
		changes = append(changes, change)
	}
	state := s.stateChanges()
	changes = append(append(changes, state...), s.displacedChanges()...)
	for key, value := range s.unsavedListings {
		changes = append(changes, recordlog.Change{Key: key, Value: value})
	}
	err := s.commitToLog(changes)
	if errors.Is(err, recordlog.ErrRemoved) {
		err = s.recreate(changes)
	}
	if err != nil {
		return fmt.Errorf("writing to the spool in %s: %w", s.cfg.Dir, err)
	}
	if len(state) > 0 {
		s.storedState = state[0].Value
	}
	s.size, s.displacedChanged = s.size+added, false
	clear(s.unsaved)
	clear(s.unsavedListings)
	s.account(edits)
	s.trimKept(time.Time{})
	s.wake()
	return nil
}

// account takes the old entries of some edits off the books, and counts the kept ones.
func (s *Spool) account(edits []edit) {
	removed, from := map[uint64]bool{}, len(s.bundles)
	for _, e := range edits {
		s.count(e.kept, 1)
	}
	for _, e := range edits {
		s.size -= e.size
		if s.count(e.entries, -1); len(e.kept) == 0 {
			removed[e.id], from = true, min(from, s.position(e.id))
			delete(s.parked, e.id)
			s.stalled.remove(e.id)
			delete(s.inquiring, e.id)
		}
	}
	rest := slices.DeleteFunc(s.bundles[from:], func(id uint64) bool { return removed[id] })
	if s.bundles = s.bundles[:from+len(rest)]; len(removed) > 0 && len(s.bundles) == 0 {
		s.size = 0 // the log may have forgotten the size of a damaged bundle
	}
}

// position returns the place of the first bundle from an id on.
func (s *Spool) position(id uint64) int {
	i, _ := slices.BinarySearch(s.bundles, id)
	return i
}
