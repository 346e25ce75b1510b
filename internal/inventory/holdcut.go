package inventory

import (
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// Where a term shortens a hold, a producer that was not told goes on at its old pace, and the machine would count as
// off between its readings. So the stream remembers its former hold. Before a fact that states no hold is saved, the
// stream is declared to have an unaware producer. Levels then doubt the pauses that the former hold would have bridged.

// noteHoldCuts gives the streams of a new term their former holds. No producer can have gone by a term that is declared
// in the same change. A whole entry for a term in the past, such as a listing's, says itself what former holds it has.
func (e *entry) noteHoldCuts(before, m *Machine) {
	for i := range m.Streams {
		s := &m.Streams[i]
		old, _ := before.Source(s.Metric)
		former := old.FormerHold
		if before.ID != 0 {
			former = max(former, old.Hold, old.Period)
		}
		listed := m.Since < e.now && e.in.Site != "" && e.in.Streams[e.metricName(s.Metric)].Period != 0
		s.FormerHold, s.HoldCut = 0, false
		if former > max(s.Hold, s.Period) && !listed && !e.restoring && e.base.Features >= CheckedFeatures {
			s.FormerHold = former
		}
	}
}

// declareHoldCut applies what an entry says of a stream's former hold and its producer. Both only make levels less sure.
func (e *entry) declareHoldCut(s Source, in wire.Stream) *wire.Error {
	if in.FormerHold == 0 && in.Unaware == nil {
		return nil
	}
	if e.base.Features < CheckedFeatures {
		return wire.Unavailablef(`"former_hold" and "unaware" need a newer lacuna on every node: finish the upgrade`)
	}
	if former := int64(in.FormerHold); former > max(s.Hold, s.Period) {
		s.FormerHold = max(s.FormerHold, former)
	}
	if m := s.Machine; in.Unaware != nil && s.FormerHold != 0 {
		if s.HoldCut = true; m.HoldsCut == 0 || *in.Unaware < m.HoldsCut {
			m.HoldsCut = max(*in.Unaware, 1)
		}
	}
	return nil
}

// Unaware returns the [wire.Stream.Unaware] that must be declared before a fact of some epoch is saved that states no
// hold, if any. The second time it is the source's start, so that a backlog costs no more declarations.
func (s Source) Unaware(epoch int64) (from int64, needed bool) {
	if s.Hold == 0 || s.FormerHold <= s.Hold {
		return 0, false
	}
	if from = max(epoch-s.FormerHold, s.Start, 1); !s.HoldCut {
		return from, true
	}
	return s.Start, from < s.Machine.HoldsCut
}

// Doubted returns the time in which the source's pauses are doubted. It is mostly empty.
func (s Source) Doubted() model.Span {
	if !s.HoldCut || s.Hold == 0 || s.FormerHold <= s.Hold {
		return model.Span{}
	}
	return model.Span{From: max(model.Floor(s.Machine.HoldsCut, s.Period), s.Start), To: s.End}
}
