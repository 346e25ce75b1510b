package spool

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
)

// A reading counts under the site and the labels of its term. So a source notes from when it was taken under others than were last
// applied, and holds those readings back until the archive has a place for them. respell.go finds that.

// spell is what a source's machine was said to be, from the slot at from until the next spell.
type spell struct {
	// from is Forever while the name may be another machine's. noted is when the spool learnt of the spell.
	from, noted int64
	description
}

// description has a site, the spool's labels and a machine's own ones, as [ownFlag] writes them.
type description struct{ site, labels, own string }

// maxSpells is as many as a machine may have terms.
const maxSpells = 1000

// all returns the spool's labels with the machine's own.
func (d description) all() map[string]string {
	labels := readOwn(d.labels)
	maps.Copy(labels, readOwn(d.own))
	return labels
}

// declared returns the labels of a machine, if the archive knows that by some name.
func (d description) declared(local, name string) map[string]string {
	labels := d.all()
	if local != name {
		labels[SharedNameLabel] = cmp.Or(labels[SharedNameLabel], local)
	}
	maps.DeleteFunc(labels, func(_, value string) bool { return value == "" })
	return labels
}

// relabel returns a machine's listed labels after a change of its own ones, from those last applied. Nobody at the
// site has asked for that change, so it leaves every other label as it is, such as one that was set by hand.
func (d description) relabel(listed map[string]string, applied string) map[string]string {
	labels, old, own, wanted := map[string]string{}, readOwn(applied), readOwn(d.own), d.all()
	maps.Copy(labels, listed)
	for name, value := range old {
		if own[name] == "" && labels[name] == value {
			labels[name] = wanted[name]
		}
	}
	for name, value := range own {
		if value != old[name] {
			labels[name] = value
		}
	}
	maps.DeleteFunc(labels, func(_, value string) bool { return value == "" })
	return labels
}

func (s *Spool) descriptionOf(source *Source) description {
	return description{s.cfg.Site, s.labelText, ownFlag(source.Labels)}
}

func (d description) applyTo(f *flags) {
	f.site, f.labels, f.own = d.site, labelSum(readOwn(d.labels)), d.own
}

// noteSpells begins one for each source of a transaction that is new, or is described otherwise than before.
func (tx *Tx) noteSpells() {
	s, now := tx.spool, tx.began.UnixMilli()
	var begun map[uint64]*spell
	used, outdated := sync.OnceValue(tx.slotsUsed), sync.OnceValue(s.underOtherFlags)
	for source, before := range tx.before {
		s.catchUpOnFlags(source, before.Next, used)
		n, present := len(source.spells), s.descriptionOf(source)
		isNew := source.term == 0 && source.Start == 0
		switch f := &source.applied; {
		case source.wantedPeriod == 0, source.double, n == maxSpells, n > 0 && source.spells[n-1].description == present:
		case n == 0 && !isNew && f.site == present.site && f.labels == s.labels && f.own == present.own:
		default:
			if begun == nil {
				begun = map[uint64]*spell{}
			}
			begun[source.id] = &spell{0, max(now, s.changes[source.local].noted), present}
		}
	}
	if begun == nil {
		return
	}
	first := map[uint64]entry{}
	for _, e := range tx.entries {
		source := s.sources[e.source]
		if begun[e.source] == nil || e.isMark() || e.isInquiry() || e.time < tx.before[source].Next {
			continue
		}
		// Flags say nothing of the samples from before they were given.
		ofFlags := source.term == 0 && len(source.spells) == 0 || source.applied.site != s.cfg.Site || source.applied.labels != s.labels ||
			s.hasOlderSpell(source) && !s.cfg.OwnMachine
		if known, has := first[e.source]; (!has || e.time < known.time) && (!ofFlags || e.time >= s.flagsSince) {
			first[e.source] = e
		}
	}
	for _, id := range slices.Sorted(maps.Keys(begun)) {
		source, next := s.sources[id], begun[id]
		e, has := first[id]
		isFirst := source.term == 0 && len(source.spells) == 0
		switch {
		case has:
			next.from = source.Tick(e.time)
		case !s.cfg.OwnMachine && isFirst && source.first != 0: // its samples may wait for their sum
			next.from = max(source.first, model.Ceil(s.flagsSince, int64(source.Period)))
		case s.cfg.OwnMachine || isFirst:
			next.from = max(tx.comingSlot(source), tx.before[source].Next)
		case source.has(unsaved) && source.reach() > max(source.Next, s.flagsSince): // a hole needs the right labels too
			next.from = source.Tick(source.reach() - 1)
		case source.isLive() && (source.applied.site != s.cfg.Site || source.applied.labels != s.labels || s.hasOlderSpell(source)):
			next.from = max(tx.before[source].Next, source.Tick(s.flagsSince)) // its next sample may lie in that slot
		case s.changes[source.local].description == next.description && s.changes[source.local].from < source.Next:
			next.from = s.changes[source.local].from // its backlog must not take a slot from the term that its machine waits for
		default:
			continue
		}
		next.from = max(next.from, source.LabelsSince)
		if !s.cfg.OwnMachine && (!isFirst || outdated()[source.local]) {
			s.joinChange(source, next, used)
		}
		if len(source.spells) == 1 && source.term == 0 && source.spells[0].from >= next.from { // a machine's first term cannot be empty
			source.spells = nil
		}
		source.spells, s.unsettled[source] = append(slices.Clip(source.spells), *next), true
	}
}

// underOtherFlags returns the machines that were declared under other flags than the present ones, by the caller's name. The first spell of a
// new source is a change of such a machine.
func (s *Spool) underOtherFlags() map[string]bool {
	machines := map[string]bool{}
	if s.state.Flags == 0 {
		return machines
	}
	for _, source := range s.byName {
		if source.term != 0 && !source.isAside() && (source.applied.site != s.cfg.Site || source.applied.labels != s.labels) {
			machines[source.local] = true
		}
	}
	return machines
}

// Expect says that the next readings will have time t, whose slot may have begun already.
func (tx *Tx) Expect(t int64) { tx.expected = t }

// comingSlot returns the first slot in which a source can take a reading after the transaction.
func (tx *Tx) comingSlot(source *Source) int64 {
	next := source.firstSlotAfter(tx.began)
	return min(next, source.Tick(cmp.Or(tx.expected, next)))
}

// slotsUsed returns how far each machine's sources had come before the transaction, by the caller's name.
func (tx *Tx) slotsUsed() map[string]int64 {
	used := map[string]int64{}
	for _, source := range tx.spool.byName {
		next := source.Next
		if before, has := tx.before[source]; has {
			next = before.Next
		}
		used[source.local] = max(used[source.local], next)
	}
	return used
}

// joinChange fits a relayed source's new spell to those of its machine's others. No slot lies in two terms, so one that any of
// them has used before the change stays with the old labels.
func (s *Spool) joinChange(source *Source, next *spell, used func() map[string]int64) {
	c := s.changes[source.local]
	if c.description != next.description {
		c = c.followedBy(spell{model.Forever, next.noted, next.description}, used()[source.local])
	}
	slack := int64(source.Period)
	if next.own == source.latestOwn() { // flags change by this machine's clock, and the sender's may be ahead
		slack += mostLead.Milliseconds()
	}
	if next.from < c.used && c.used <= next.from+slack {
		next.from = c.used
	}
	c.from = min(c.from, next.from)
	if next.from <= c.from+2*source.step().Milliseconds() { // or its reading before that would take a slot from the term
		next.from = c.from
	}
	s.changes[source.local] = c
}

// change is a spell of a whole machine, and how far its sources had come before that.
type change struct {
	spell
	used int64
	// earlier has the times at which the last changes before it began.
	earlier []int64
}

// mostCrossed is how many of those are kept.
const mostCrossed = 16

func (c change) followedBy(next spell, used int64) change {
	return change{next, used, append(slices.Clip(c.earlier[max(len(c.earlier)-mostCrossed, 0):]), c.from)}
}

// latestOwn returns the machine's own labels as the source last had them.
func (s *Source) latestOwn() string {
	if n := len(s.spells); n > 0 {
		return s.spells[n-1].own
	}
	return s.applied.own
}

// crossChanges does what [Tx.Cross] does, where the caller could not know of the seam: a machine's term begins with the first of
// its sources to change, between two readings of the others.
func (tx *Tx) crossChanges() {
	if len(tx.spool.changes) == 0 {
		return
	}
	reached := map[*Source]anchor{}
	for _, e := range tx.entries {
		source := tx.spool.sources[e.source]
		change, has := tx.spool.changes[source.local]
		if !has || e.attempt != inRun {
			continue
		}
		before := tx.before[source].Counter
		last := cmp.Or(reached[source], anchor{before.Epoch, before.Seq, before.Next})
		isEpoch := func(from int64) bool { return e.epoch == model.Ceil(from, int64(source.Period)) }
		if e.epoch > last.epoch && slices.ContainsFunc(change.earlier, isEpoch) { // the caller has crossed that seam
			last = anchor{e.epoch, 0, e.epoch}
		}
		isNext := e.epoch == last.epoch && e.seq == last.seq+flag(!e.isMark())
		for _, from := range append(slices.Clip(change.earlier), change.from) {
			if seam := model.Ceil(from, int64(source.Period)); isNext && e.epoch < seam && last.through <= seam && seam <= e.last() {
				tx.Put(source, last.epoch, last.seq, seam, math.NaN())
				source.shifts, last.through = append(slices.Clip(source.shifts), anchor{last.epoch, last.seq, seam}), seam+1
			}
		}
		if e.last() >= last.through {
			reached[source] = anchor{e.epoch, e.seq, e.last() + 1}
		}
	}
}

// dateFlags finds out since when the spool has had its site and labels. A relay may restart before it takes a sample under them, so
// that is stored if they could change any machine.
func (s *Spool) dateFlags() {
	s.resumeCorrection()
	sum := labelSum(map[string]string{s.cfg.Site: s.labelText})
	s.flagsSince = s.openedAt()
	if sum == s.state.Flags {
		s.flagsSince = min(s.flagsSince, s.state.FlagsSince)
	}
	matters := s.labels != 0 || s.state.Flags != 0 || len(s.state.DatedFlags) > 0
	for _, source := range s.sources {
		matters = matters || source.applied.site != s.cfg.Site || source.applied.labels != 0
	}
	if matters {
		s.state.Flags, s.state.FlagsSince = sum, s.flagsSince
		s.rememberFlags()
	}
}

// hasOlderSpell tells whether a source has one from before the present flags.
func (s *Spool) hasOlderSpell(source *Source) bool {
	return slices.ContainsFunc(source.spells, func(p spell) bool { return !s.isPresent(p.description) })
}

func (s *Spool) isPresent(d description) bool { return d.site == s.cfg.Site && d.labels == s.labelText }

// firstUnderFlags returns the first slot of a source that the present flags can describe.
func (s *Spool) firstUnderFlags(source *Source) int64 {
	return max(source.Next, model.Ceil(s.flagsSince, int64(source.Period)))
}

// awaitsSpell tells whether an entry was taken under a description for which the archive may have no place. Another source
// of its machine may have begun that a slot earlier.
func (s *Source) awaitsSpell(e entry) bool {
	reach := e.last()
	if s.term != 0 {
		reach += int64(s.Period)
	}
	return slices.ContainsFunc(s.spells, func(p spell) bool { return p.from <= reach })
}

// spellsOf returns those of all a machine's sources, in order, and none like the one before it.
func (s *Spool) spellsOf(family []Source) (spells []spell) {
	var own *string // a new source has yet to be shown its machine's labels
	for i := range family {
		if family[i].term != 0 && !family[i].isAside() {
			own = &family[i].applied.own
		}
	}
	for i := range family {
		for k, p := range family[i].spells {
			if k > 0 || family[i].term != 0 || own == nil || p.own == *own || p.own != "" {
				spells = append(spells, p)
			}
		}
	}
	slices.SortFunc(spells, func(a, b spell) int {
		return cmp.Or(cmp.Compare(a.noted, b.noted), cmp.Compare(flag(s.isPresent(a.description)), flag(s.isPresent(b.description))), cmp.Compare(a.from, b.from))
	})
	for i := len(spells) - 1; i > 0; i-- {
		spells[i-1].from = min(spells[i-1].from, spells[i].from)
	}
	return slices.CompactFunc(spells, func(a, b spell) bool { return a.description == b.description })
}

func (p spell) isContested() bool { return p.from == model.Forever }

func appendSpells(b []byte, spells []spell) []byte {
	b = binary.AppendUvarint(b, uint64(len(spells)))
	for _, p := range spells {
		b = appendTexts(appendInts(b, p.from, p.noted), p.site, p.labels, p.own)
	}
	return b
}

func readSpells(r *codec.Reader) (spells []spell) {
	for range r.Int(len(r.B)) {
		spells = append(spells, spell{r.Varint(), r.Varint(), description{string(r.Sized()), string(r.Sized()), string(r.Sized())}})
	}
	return spells
}
