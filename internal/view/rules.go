package view

import (
	"iter"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/model"
)

// Rules says how the holes and readings of one source count.
type Rules struct {
	period     int64
	stands     int64 // for how long a reading does, in a level
	life       model.Span
	amendments model.Amendments
}

// RulesOf returns those of a stream. One that is no longer declared, and so nil, may have a reading at any time.
func RulesOf(s *catalog.Stream) (r Rules) {
	if s == nil {
		return Rules{period: 1, life: model.Always}
	}
	r.set(s)
	return r
}

func (r *Rules) set(s *catalog.Stream) {
	r.period, r.life, r.amendments = s.Period, model.Span{From: s.Start, To: s.End}, s.Amendments()
	r.stands = max(s.Hold, s.Period)
}

// SlotLength returns the source's period.
func (r *Rules) SlotLength() int64 { return r.period }

// Interval returns the source's interval, or 0.
func (r *Rules) Interval() int64 { return r.amendments.Interval }

// Plain tells whether the source's timeline and readings count as they are.
func (r *Rules) Plain() bool { return r.amendments.Interval <= r.period && r.AllStand() }

// PlainIn is Plain for a window.
func (r *Rules) PlainIn(window model.Span) bool {
	return r.amendments.Interval <= r.period && r.AllStandIn(window)
}

// AllStand tells whether nothing is retracted. Only the counts of its holes may then differ from a plain source's.
func (r *Rules) AllStand() bool { return len(r.amendments.Retracted) == 0 }

// AllStandIn is AllStand for a window.
func (r *Rules) AllStandIn(window model.Span) bool {
	return r.AllStand() || len(r.amendments.RetractedIn(window)) == 0
}

// Standing returns the readings of some runs that give figures.
func (r *Rules) Standing(runs []model.Fact) []model.Fact { return r.amendments.Standing(runs) }

// The methods below take holes as [Facts.Holes] or [Corrected] gives them.

// Absent returns what some holes may hide in a window.
func (r *Rules) Absent(holes []model.Hole, window model.Span) model.Counts {
	return r.amendments.Counts(holes, r.period, window)
}

// InSilence returns what a tail that covers a window may hide there, if nothing is retracted.
func InSilence(period, interval int64, window model.Span) int64 {
	a := model.Amendments{Interval: interval}
	return a.Counts([]model.Hole{{To: model.Ceil(window.To, period)}}, period, window).InTail
}

// AddAbsent adds what [Rules.Absent] returns to the window's bucket.
func (r *Rules) AddAbsent(b *model.Bucket, holes []model.Hole, window model.Span) {
	r.amendments.AddAbsent(b, holes, r.period, window)
}

// Parts yields, in order, the parts of a hole that lie in a window, and whether each counts as a tail.
func (r *Rules) Parts(h model.Hole, window model.Span) iter.Seq2[model.Span, bool] {
	return r.amendments.Parts(h, window)
}

// BySlot returns some holes as a level takes them: each full gap is cut into full gaps and tails.
func (r *Rules) BySlot(holes []model.Hole) []model.Hole {
	return r.amendments.SplitFull(holes, r.period)
}

// Stretches is [model.LevelSource.Stretches] for standing runs.
func (r *Rules) Stretches(
	dst []model.Stretch, s *model.LevelSource, runs []model.Fact, holes []model.Hole, window model.Span,
) []model.Stretch {
	return s.Stretches(dst, runs, holes, &r.amendments, window)
}

// Between is [model.LevelSource.Between] for chains of standing readings.
func (r *Rules) Between(
	dst []model.Stretch, s *model.LevelSource, chains []model.Chain, holes []model.Hole, window model.Span,
) []model.Stretch {
	return s.Between(dst, chains, holes, &r.amendments, window)
}
