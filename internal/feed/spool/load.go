package spool

import (
	"bytes"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/feed/spool/recordlog"
	"github.com/lacuna-archive/lacuna/model"
)

// load reads the folder into memory.
func (s *Spool) load() error {
	if err := s.upgrade(); err != nil {
		return err
	}
	found := contents{sources: map[uint64]*Source{}, bundles: map[uint64]bool{}, notes: map[uint64]bool{}, lists: map[uint64]bool{}}
	log, damaged, err := recordlog.Open(s.cfg.Dir, found.replay)
	if err != nil {
		return err
	}
	s.log, s.nextSource, s.nextID = log, found.nextSource, found.nextBundle
	s.foundNotes = found.notes
	if found.err != nil {
		return found.err
	}
	if err := s.loadDisplaced(); err != nil {
		return err
	}
	s.state, s.storedState = found.state, found.state.encode()
	for _, p := range slices.Concat(slices.Collect(maps.Values(s.displaced))...) {
		p.isRefused = s.state.Refused.By != ""
	}
	s.archive, s.answering = s.state.Archive, s.state.Archive
	for _, id := range slices.Sorted(maps.Keys(found.sources)) {
		source := found.sources[id]
		s.register(source)
		for _, v := range source.voids {
			s.nextID = max(s.nextID, v.beforeBundle)
		}
	}
	s.reached, s.mayRefill = s.latest, s.state.Setbacks > 0
	isUndated := s.state.Flags == 0
	s.dateFlags()
	s.dateStreams()
	s.noteUnknownArchive()
	if err := s.saveLostTerms(); err != nil { // the next listing tells whether any are still lost
		s.linkTrouble(err)
	}
	for key := range found.lists {
		s.noteList(key, model.Forever)
		s.listsMayBeIdle = true
	}
	s.bundles, s.liveFrom = slices.Sorted(maps.Keys(found.bundles)), s.nextID
	for _, id := range s.bundles {
		stored, err := s.read(id)
		if err != nil {
			return err
		}
		s.size += stored.size
		s.count(stored.entries, 1)
	}
	if isUndated && s.state.Flags != 0 {
		if err := s.recallFlags(); err != nil {
			return err
		}
	}
	return s.distrust(damaged, found.stamp)
}

// distrust gives up the numbering of the sources for which it may be out of date.
func (s *Spool) distrust(damaged bool, stamp []byte) error {
	present, err := s.readStamp()
	// A failed write leaves no stamp at all. A copy of the whole disk has the original's, but not its hardware.
	otherCards, otherBoard := s.noteHardware(), s.noteBoard()
	isImage := otherCards || otherBoard || err == nil && !bytes.Equal(present, stamp)
	copied := isImage || err != nil
	s.isCopy, s.mayLackWrites = copied, damaged || isImage
	if err := s.openKept(s.log.LostCommits() || otherCards || otherBoard || isImage && !s.isSameStamp(stamp), isImage); err != nil {
		return err
	}
	var changes []recordlog.Change
	if isImage {
		s.state.StandIns = nil
	}
	if otherCards || otherBoard { // only the original may end it
		s.state.Refused = toldRefused{}
	}
	switch {
	case damaged:
		s.cfg.Log.Error("the spool is damaged, or a write to it was cut short: what it lost will show as a hole")
	case copied && len(s.sources) > 0:
		s.cfg.Log.Warn("the spool is a copy, or missed a write: every source begins a new epoch")
	}
	if damaged {
		s.noteDamage()
	}
	for _, source := range s.sources {
		s.noteLimits(source)
		s.audits.step = min(s.audits.step, source.step())
		s.correctSite(source)
		moved := source.applied.site != s.cfg.Site
		if moved { // should it be declared anew, that must not be from a time that it spent at the old site
			source.dateLimits()
			source.first = 0
		}
		if moved && isImage && source.term != 0 { // what waits is the other machine's, which sends it itself
			source.voids = append(source.voids, void{s.nextID, span{0, math.MaxInt64}})
			source.retracted, source.told, source.seen = nil, nil, nil
		}
		if moved && copied { // it came with an image of another machine, which must stay where it is
			source.site, source.applied.site, source.term, source.spells = s.cfg.Site, s.cfg.Site, 0, nil
			changes = append(changes, recordlog.Change{Key: listingKey(source.Machine)})
		}
		if s.cfg.OwnMachine {
			source.estrange(isImage)
			s.holdOverruled(source)
		}
		if copied { // the original may still hold what this one has lost
			source.lost, source.siteUnknown = nil, false
		}
		if source.waiting == 0 {
			s.noteDrained(source)
		}
		if damaged || copied || moved {
			source.Broken = true
		}
		if damaged || copied || moved || s.unsaved[source] {
			changes = append(changes, sourceChange(source))
		}
		// A source with nothing to send is left undeclared: its machine may be long gone.
		if source.waiting > 0 || len(source.claims) > 0 || len(source.retracted) > 0 || len(source.seen)+len(source.placings) > 0 || source.lostTo() > source.first {
			s.unsettled[source] = true
		}
	}
	s.state.ForbiddenSite = "" // the token may be another
	if err := s.storeDistrust(changes, copied); err != nil {
		// Only sending can free a full disk. Without the stamp, the next start distrusts every source too.
		s.cfg.Log.Error("the spool cannot be written: it sends what it holds, and takes more when it can", "error", err)
		return s.breakStamp()
	}
	if damaged {
		_ = s.log.Rewrite() // on a full disk the damage stays, and the next start finds it again
	}
	return nil
}

func (s *Spool) storeDistrust(changes []recordlog.Change, renewStamp bool) error {
	if renewStamp {
		renewed, err := s.renewStamp()
		if err != nil {
			return err
		}
		changes = append(changes, recordlog.Change{Key: stampKey, Value: renewed})
	}
	return s.log.Commit(append(changes, s.stateChanges()...))
}

// contents is what the records of a spool add up to.
type contents struct {
	sources map[uint64]*Source
	bundles map[uint64]bool
	notes   map[uint64]bool
	lists   map[uint64]bool
	stamp   []byte
	state   state
	// These lie beyond every id in any record, since damage may bring a deleted one back.
	nextSource, nextBundle uint64
	err                    error
}

func (c *contents) replay(change recordlog.Change) {
	var err error
	switch change.Kind {
	case kindStamp:
		c.stamp = slices.Clone(change.Value)
	case kindState:
		err = c.state.decode(change.Value)
	case kindListing, kindHealth: // they are read when they are needed
	case kindList:
		c.lists[change.ID] = true
	case kindSource:
		c.nextSource = max(c.nextSource, change.ID+1)
		if delete(c.sources, change.ID); change.Value != nil {
			c.sources[change.ID], err = decodeSource(change.ID, change.Value)
		}
	case kindBundle:
		c.nextBundle = max(c.nextBundle, change.ID+1)
		if delete(c.bundles, change.ID); change.Value != nil {
			var entries []entry
			entries, err = decodeBundle(change.Value)
			for _, e := range entries {
				c.nextSource = max(c.nextSource, e.source+1)
			}
			c.bundles[change.ID] = true
		}
	case kindNote:
		delete(c.notes, change.ID)
		if change.Value != nil {
			c.notes[change.ID] = true
		}
	default:
		err = errMalformed
	}
	if err != nil { // the checksum held, so this is no damage
		c.err = errors.Join(err, recordlog.ErrNewer)
	}
}
