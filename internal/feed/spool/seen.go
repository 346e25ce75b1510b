package spool

import (
	"encoding/binary"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/feed/listings"
	"github.com/lacuna-archive/lacuna/model"
)

// A reading that does not count leaves a hole only within a source that is declared as it was taken. So each source keeps what
// it has seen, until the listing is known to cover that. lacks.go compares the two.

// sighting is some time of a source.
type sighting struct {
	model.Span
	grade grade
	// target is what was scraped then, or nil if any listed one will do.
	target *Target
}

// grade is what is known of a sighting's time. Grades are bits, so that one value can name several.
type grade int64

const (
	// due means that readings should have come. It does not say that the machine ran.
	due grade = 1 << iota
	// unsaved means that the machine ran, and that no entry says so.
	unsaved
	// scraped means that scrapes were taken or tried, for a target that their term may not have.
	scraped
	// refused means that the archive has declined to cover it. Its target has only the rules that are lacking.
	refused
	// unheard means that the machine was silent under new flags. Its target has what those can give; see pastsilence.go.
	unheard
)

// maxSightings is the most that a source keeps apart of one grade and target. Beyond that the nearest are joined.
const maxSightings = 32

func (s sighting) isLike(other sighting) bool {
	return s.grade == other.grade && (s.target == other.target || s.target != nil && other.target != nil && s.target.text == other.target.text)
}

// see adds a sighting to those like it.
func (s *Source) see(next sighting) {
	var spans []model.Span
	for _, old := range s.seen {
		if old.isLike(next) && s.mayJoin(old, next) {
			next.Span = hull(old.Span, next.Span)
		} else if old.isLike(next) {
			spans = append(spans, old.Span)
		}
	}
	s.unsee(next.isLike)
	for _, next.Span = range model.Union(append(spans, next.Span), maxSightings) {
		s.seen = append(s.seen, next)
	}
}

// mayJoin tells whether the time between two like sightings may pass for theirs. Only scrapes and refusals may, since a retirement
// or a handover could lie in that time. They may not if another target lies in it.
func (s *Source) mayJoin(a, b sighting) bool {
	return a.grade&(due|unsaved|unheard) == 0 && !slices.ContainsFunc(s.seen, func(other sighting) bool {
		return other.grade == a.grade && !other.isLike(a) && min(a.To, b.To) <= other.From && other.From < max(a.From, b.From)
	})
}

// nextTargetAfter returns when the source was first scraped for another target than a sighting's, or zero. Until then that one was wanted.
func (s *Source) nextTargetAfter(seen sighting) (next int64) {
	for _, later := range s.seen {
		if later.grade == scraped && later.From > seen.From {
			next = earliest(next, later.From)
		}
	}
	return next
}

func hull(a, b model.Span) model.Span {
	return model.Span{From: min(a.From, b.From), To: max(a.To, b.To)}
}

func (s *Source) unsee(isOver func(sighting) bool) {
	s.seen = slices.DeleteFunc(slices.Clone(s.seen), isOver)
}

// has tells whether the source has a sighting of any of some grades.
func (s *Source) has(grades grade) bool {
	return slices.ContainsFunc(s.seen, func(seen sighting) bool { return seen.grade&grades != 0 })
}

// isUnconfirmed tells whether the source has time without readings that the archive is not known to count.
func (s *Source) isUnconfirmed() bool { return s.has(due | unsaved) }

// reach returns the end of the time of which the source has anything to say.
func (s *Source) reach() int64 {
	reach := s.Next
	for _, seen := range s.seen {
		if seen.grade&(due|unsaved) != 0 {
			reach = max(reach, seen.To)
		}
	}
	return reach
}

// noteSightings takes note of a transaction's scrapes, so that it matters no more what becomes of their entries.
func (tx *Tx) noteSightings() {
	for _, e := range tx.entries {
		if e.scrape != nil && e.scrape.list != nil && !e.isInquiry() {
			tx.spool.noteScraped(tx.spool.sources[e.source], e.scrape.list.target, e.time)
		}
	}
}

// noteScraped takes note of a scrape that was taken or tried at time t. If its term has another target, the source's entries
// wait until the archive has been asked for a place.
func (s *Spool) noteScraped(source *Source, taken *Target, t int64) {
	if taken == nil || taken.Aside {
		return
	}
	declared, shape := source.declaredAt(t)
	if shape != taken.shape || source.Start == 0 || source.has(scraped) {
		source.see(sighting{source.slotAt(t), scraped, taken})
	}
	if shape != taken.shape && declared != nil && source.Start != 0 && !source.passes[taken.shape].Contains(t) {
		source.lacksTail = true
		s.redeclare(source)
	}
}

// Ran says that a source's machine ran in some time, for which the caller has no reading.
func (tx *Tx) Ran(s *Source, ran model.Span) {
	tx.spool.noteRan(s, model.Span{From: s.Tick(ran.From), To: ran.To})
	if ran.To > max(s.scrapedAt, tx.spool.openedAt()) { // an earlier scrape may have been for another target
		tx.spool.noteScraped(s, s.target, ran.To-1)
	}
	newest := tx.spool.newestFlag()
	for _, t := range []int64{max(ran.From, newest), ran.To - 1} {
		if newest != 0 && newest < ran.To && s.outgrowsTermAt(t) { // whatever its labels, it was scraped under the present flags
			tx.spool.noteScraped(s, s.target, t)
		}
	}
}

// outgrowsTermAt tells whether the source's target allows more than the one that is declared for time t.
func (s *Source) outgrowsTermAt(t int64) bool {
	declared, _ := s.declaredAt(t)
	return s.target != nil && declared != nil && len(listings.Beyond(&s.target.Target, declared)) > 0
}

// Saw says that the caller has taken a reading at time t, for which the spool had no room.
func (tx *Tx) Saw(s *Source, t int64) {
	tx.spool.noteRan(s, s.slotAt(t))
	tx.spool.noteScraped(s, s.target, t)
}

// noteUnsaved is [Tx.Saw] for a reading that leaves the spool, and counts nowhere.
func (s *Spool) noteUnsaved(source *Source, e entry) {
	s.noteRan(source, source.slotAt(e.time))
	if e.scrape != nil && s.readList(source, e.scrape) == nil { // its term may have been lost since
		s.noteScraped(source, e.scrape.list.target, e.time)
	}
}

// Due says that a source should have had readings since time t. It is declared from then on, and again if the
// archive loses it. Unlike Ran, it brings no retired machine back.
func (tx *Tx) Due(s *Source, t int64) {
	s.see(sighting{Span: s.slotAt(earliest(s.Start, t)), grade: due})
	s.see(sighting{Span: s.slotAt(t), grade: due}) // the stream may have ended at a handover since its start
	if tx.spool.unsettled[s] = true; t < s.Start {
		tx.spool.redeclare(s)
	}
	if t > s.scrapedAt {
		tx.spool.noteScraped(s, s.target, max(t, tx.spool.openedAt()))
	}
}

func (s *Spool) noteRan(source *Source, ran model.Span) {
	source.see(sighting{Span: ran, grade: unsaved})
	s.unsettled[source] = true
	if ran.From < source.Start || source.isStranded(entry{time: ran.To - 1}) {
		s.redeclare(source)
	}
}

// slotAt returns the slot of time t, up to t: it says nothing of an end or a seam later in the slot.
func (s *Source) slotAt(t int64) model.Span { return model.Span{From: s.Tick(t), To: t + 1} }

// noteDamage says that any source may have lost readings of its present epoch.
func (s *Spool) noteDamage() {
	for _, source := range s.byName {
		if source.Seq > 0 {
			s.noteRan(source, model.Span{From: source.Epoch, To: source.Next - int64(source.Period) + 1})
		}
	}
}

// The ways in which a sighting's target is stored.
const (
	noTarget = iota
	ownTarget
	otherTarget
)

func appendSightings(b []byte, s *Source) []byte {
	b = binary.AppendUvarint(b, uint64(len(s.seen)))
	for _, seen := range s.seen {
		switch b = appendInts(b, seen.From, seen.To, int64(seen.grade)); {
		case seen.target == nil:
			b = appendInts(b, noTarget)
		case s.target != nil && seen.target.text == s.target.text:
			b = appendInts(b, ownTarget)
		default:
			b = appendTexts(appendInts(b, otherTarget), seen.target.text)
		}
	}
	return b
}

func readSightings(r *codec.Reader, own *Target) (all []sighting) {
	for range r.Int(len(r.B)) {
		seen := sighting{Span: model.Span{From: r.Varint(), To: r.Varint()}, grade: grade(r.Varint())}
		switch r.Varint() {
		case ownTarget:
			seen.target = own
		case otherTarget:
			seen.target = readTarget(r)
		}
		all = append(all, seen)
	}
	return all
}
