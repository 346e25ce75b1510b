package backup

import (
	"cmp"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// A restore takes whatever lies between a source's readings and holes for a pause. That is false where an object is lost.
// The numbers on both sides tell which readings the object had, so the source gets the holes that it would have if those
// had never arrived. A restore of a sound copy fills them later.

// salvager adds such holes to one source, month after month.
type salvager struct {
	period int64
	// known is the end of the last run or hole.
	known anchor
	// lost has the times of the objects that were lost since then, in order.
	lost []model.Span
}

func newSalvager(period int64) salvager {
	return salvager{period: period, known: anchor{epoch: model.NoEpoch}}
}

// next takes the stored holes that end in a month, its sound runs, and the times of its lost objects. It returns all the holes.
func (s *salvager) next(holes []model.Hole, runs []client.StoredRun, lost []model.Span) (all []model.Hole) {
	for _, span := range lost {
		s.lost = append(slices.Clip(s.lost), span.Whole(s.period)) // an earlier copy of the salvager may be used again
	}
	s.lost = model.Union(s.lost, len(s.lost))
	runs = slices.SortedFunc(slices.Values(runs), func(a, b client.StoredRun) int { return cmp.Compare(a.Times[0], b.Times[0]) })
	for len(holes)+len(runs) > 0 {
		if len(runs) == 0 || len(holes) > 0 && holes[0].From <= runs[0].Times[0] {
			h := holes[0]
			all = append(s.bridge(all, anchor{h.Epoch, h.Before, h.From}), h)
			s.known, holes = anchor{h.Epoch, h.Before + h.Count, h.To}, holes[1:]
			if h.IsTail() { // the next epoch begins at its end
				s.known = anchor{h.To, 0, h.To}
			}
			continue
		}
		run, n := runs[0], len(runs[0].Times)
		all = s.bridge(all, anchor{run.Epoch, run.Seq - 1, model.Floor(run.Times[0], s.period)})
		s.known, runs = anchor{run.Epoch, run.Seq + int64(n) - 1, model.Floor(run.Times[n-1], s.period) + s.period}, runs[1:]
	}
	s.lost = within(s.lost, model.Span{From: s.known.at, To: model.Forever})
	return all
}

// bridge appends the holes that the lost objects leave between the last anchor and the next.
func (s *salvager) bridge(holes []model.Hole, next anchor) []model.Hole {
	lost := within(s.lost, model.Span{From: s.known.at, To: next.at})
	if len(lost) == 0 {
		return holes
	}
	from, to := s.known, lost[len(lost)-1].To
	if from.epoch == next.epoch {
		from.at = lost[0].From
	} else if from.at <= next.epoch { // the epoch's end is lost, or has expired
		holes = append(holes, model.Hole{Epoch: from.epoch, From: from.at, To: next.epoch, Before: from.seq})
		from = anchor{next.epoch, 0, next.epoch}
	}
	if from.seq < next.seq {
		holes = append(holes, model.Hole{Epoch: next.epoch, From: from.at, To: to, Before: from.seq, Count: next.seq - from.seq})
	}
	return holes
}
