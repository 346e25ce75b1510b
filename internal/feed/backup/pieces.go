package backup

import (
	"cmp"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// A night is restored month by month, since a source's years need not fit in memory, and nodes file readings by day. Each
// piece of a source is a state that a file could have had, so the same rules restore it: it ends in a tail after its last
// reading, and the next piece begins with that reading.

// piece is a source as a file has it, or a stretch of that.
type piece struct {
	*client.SourceReadings
	// continues says that the piece begins with its first reading, which was the last of the piece before.
	continues bool
}

// cutter cuts a source into pieces. A copy is a snapshot.
type cutter struct {
	name    sourceName
	life    life
	horizon int64
	// last is the last reading so far, and holes has the stored ones after it.
	last     []client.StoredRun
	holes    []model.Hole
	salvager salvager
}

// next takes further holes as they are stored, and the readings up to the next hole after those, in any order, less those
// of some lost times. It returns no piece unless there is a reading, or the last hole.
func (c *cutter) next(holes []model.Hole, runs []client.StoredRun, lost []model.Span) (_ piece, found bool) {
	holes = slices.Concat(c.holes, c.salvager.next(holes, runs, lost))
	isLast := len(holes) > 0 && holes[len(holes)-1].To == model.Forever
	if len(runs) == 0 && !isLast {
		c.holes = holes
		return piece{}, false
	}
	p := piece{&client.SourceReadings{Runs: slices.Concat(c.last, runs)}, len(c.last) > 0}
	slices.SortFunc(p.Runs, func(a, b client.StoredRun) int { return cmp.Compare(a.Times[0], b.Times[0]) })
	p.Machine, p.Term = c.name.machine, c.name.term
	for _, run := range p.Runs {
		p.Stored += int64(len(run.Times))
	}
	if !isLast {
		run := p.Runs[len(p.Runs)-1]
		n := len(run.Times) - 1
		seq, end := run.Seq+int64(n), model.Floor(run.Times[n], c.life.period)+c.life.period
		c.last = []client.StoredRun{{Epoch: run.Epoch, Seq: seq, Times: []int64{run.Times[n]}, Values: []float64{run.Values[n]}}}
		before, _ := slices.BinarySearchFunc(holes, end, func(h model.Hole, t int64) int { return cmp.Compare(h.From, t) })
		c.holes = slices.Clone(holes[before:])
		holes = append(holes[:before], model.Hole{Epoch: run.Epoch, From: end, To: model.Forever, Before: seq})
	}
	p.ListHoles(c.listed(holes))
	dropRetracted(p.SourceReadings, c.life)
	return p, true
}

// listed returns some stored holes as the archive lists them for a file.
func (c *cutter) listed(stored []model.Hole) []model.Hole {
	l, gap := c.life, stored[endingAfter(stored, c.life.begin)]
	timeline, _ := new(model.Restorer).Restore(l.period, model.Ending{}, stored, nil) // only what is added can conflict
	holes := timeline.Holes(nil, model.Span{From: l.begin, To: l.end}, model.Span{From: c.horizon, To: model.MaxTime})
	model.DoubtBefore(holes, l.admitted)
	if !gap.IsTail() && gap.From < l.begin && l.admitted <= l.begin && len(holes) > 0 && holes[0].To == gap.To {
		holes = slices.Insert(holes, 1, model.Hole{Epoch: gap.Epoch, From: gap.To, To: gap.To, Before: gap.Before + gap.Count}) // see isAnchor
	}
	return holes
}

// from returns the time from which a piece is restored, if its source is from some other.
func (p piece) from(l life, source int64) int64 {
	if p.continues {
		return max(source, model.Floor(p.Runs[0].Times[0], l.period))
	}
	return source
}

// addPiece is [facts.add], less the reading that a piece has from the one before.
func (w *facts) addPiece(metric string, s *client.SourceReadings, l life, from int64, continues bool) {
	first := len(w.runs)
	w.add(metric, s, l, from)
	if !continues || len(w.runs) == first || w.runs[first].Times[0] != s.Runs[0].Times[0] {
		return
	}
	run := &w.runs[first]
	run.Seq, run.Times, run.Values = run.Seq+1, run.Times[1:], run.Values[1:]
	if len(run.Times) == 0 {
		w.runs = slices.Delete(w.runs, first, first+1)
	}
}
