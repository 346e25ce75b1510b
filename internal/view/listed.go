package view

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// A long stream of readings outlives the snapshots that other nodes keep. So there the work is shared: the replica is
// told a source's life, and lists the holes in it, and the node that asked corrects those.

// Outline is what a replica is told of a source.
type Outline struct {
	ID         model.SourceID
	Start, End int64
	// Retracted is needed only where the replica makes figures.
	Retracted []model.Span
	// StoredAs and Vouched are set only for a part that a void has left.
	StoredAs model.SourceID
	Vouched  int64
}

// OutlineOf returns that of a source, without [Outline.Retracted].
func OutlineOf(s *catalog.Source) Outline {
	o := Outline{ID: s.ID, Start: s.Start, End: s.End}
	if s.IsPart() {
		o.StoredAs, o.Vouched = s.StoredAs(), s.Vouched
	}
	return o
}

// RetractedIn returns [Outline.Retracted] for a span.
func RetractedIn(s *catalog.Source, span model.Span) []model.Span {
	a := s.Amendments()
	return a.RetractedIn(span)
}

// OpenOutlined is [Reader.Open] for sources that are known by their outlines. The snapshot, which is the one that they
// were made from or a later one, says what a reset has vouched for. Without one, nothing is vouched for.
func (r *Reader) OpenOutlined(shard Shard, sources []Outline, span model.Span, snapshot *inventory.Snapshot) error {
	r.size(len(sources))
	life := func(i int) model.Span { return model.Span{From: sources[i].Start, To: sources[i].End} }
	for i := range sources {
		r.ids[i] = sources[i].ID
		if s := &sources[i]; s.StoredAs != 0 {
			r.borrow(i, s.StoredAs, life(i), span)
		}
	}
	if err := r.read(shard, span); err != nil {
		return err
	}
	r.confineBorrowers(life)
	for i := range sources {
		s := &sources[i]
		r.Sources[i].Rules = Rules{life: life(i), amendments: model.Amendments{Retracted: s.Retracted}}
		if err := r.confine(i, s.vouched(snapshot)); err != nil {
			r.Close()
			return err
		}
	}
	return nil
}

func (s *Outline) vouched(snapshot *inventory.Snapshot) int64 {
	if s.End == catalog.NoEnd || snapshot == nil || s.StoredAs != 0 {
		return s.Vouched
	}
	if m := snapshot.MachineByID(s.ID.Machine()); m != nil {
		if source, ok := m.Source(s.ID.Metric()); ok {
			return source.Vouched
		}
	}
	return 0
}

// Listed appends the holes in a span that the replica of an outlined source lists, for [Corrected].
func (f *Facts) Listed(dst []model.Hole, span model.Span) []model.Hole {
	return f.Timeline.Holes(dst, f.life, span)
}

// ListedIn returns those of a life that touch any of some spans, which are in order and may have expired.
func ListedIn(shard Shard, id model.SourceID, life model.Span, spans []model.Span) (holes []model.Hole, _ error) {
	var r Reader
	noReadings := model.Span{From: model.MaxTime - 1, To: model.MaxTime}
	if err := r.OpenOutlined(shard, []Outline{{ID: id, End: catalog.NoEnd}}, noReadings, nil); err != nil {
		return nil, err
	}
	defer r.Close()
	for _, span := range spans {
		if err := r.store.Widen(0, span); err != nil {
			return nil, err
		}
	}
	r.Sources[0].life = life
	if err := r.confine(0, 0); err != nil {
		return nil, err
	}
	for _, span := range spans {
		holes = r.Sources[0].Listed(holes, span)
	}
	return slices.Compact(holes), nil
}

// Corrected returns the holes that count in a span, and what they may hide there, given those that a replica has
// listed. It may change the list.
func Corrected(s *catalog.Source, listed []model.Hole, span model.Span) ([]model.Hole, model.Counts) {
	model.DoubtBefore(listed, s.Admitted())
	return CorrectedButForWaiting(s, listed, span)
}

// CorrectedButForWaiting is [Corrected] for a client that cannot be told of readings that wait. The span must be [AsStored].
func CorrectedButForWaiting(s *catalog.Source, listed []model.Hole, span model.Span) ([]model.Hole, model.Counts) {
	r := RulesOf(s.Stream)
	holes := r.amendments.Retract(listed, r.period, span.Intersect(r.life))
	return holes, r.Absent(holes, span)
}

// AsStored tells whether a copy of a source's facts in a span, without its corrections, would say the same.
func AsStored(s *catalog.Source, span model.Span) bool {
	r := RulesOf(s.Stream)
	return r.AllStandIn(span) && span.Intersect(model.Span{From: s.Start, To: s.Admitted()}).Empty()
}

// BeginsAsStored tells whether the first hole of a source keeps its epoch and numbers.
func BeginsAsStored(s *catalog.Source) bool { return s.Admitted() <= s.Start }

// Sieve tells which of the readings that follow a report give figures.
type Sieve struct{ retracted []model.Span }

// SieveOf returns that of a report, which lists its holes.
func SieveOf(report *wire.Report) (s Sieve) {
	for _, tail := range report.Tails {
		if tail.Retracted() {
			s.retracted = append(s.retracted, model.Span{From: tail.From, To: tail.To})
		}
	}
	return s
}

// Stands tells that of the reading at a time. Times must rise from call to call.
func (s *Sieve) Stands(t int64) bool {
	for len(s.retracted) > 0 && s.retracted[0].To <= t {
		s.retracted = s.retracted[1:]
	}
	return len(s.retracted) == 0 || t < s.retracted[0].From
}
