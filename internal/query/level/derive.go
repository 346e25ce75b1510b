package level

import (
	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/store/tile"

	"github.com/lacuna-archive/lacuna/model"
)

// draft is the memory in which some hours of a day are derived.
type draft struct {
	model.Span
	period  int64
	first   int // its first slot, in the day
	members []int
	// changes has, for each column of counts, the difference from the slot before. A stretch of any
	// length then takes two writes.
	changes [countColumns][]int32
	flips   []tile.Set
	byLane  []phase

	// What the new day borrows until it is sealed.
	hours                            [dayHours + 1]hour
	levels                           [dayHours][levelColumns]hourLevel
	kept                             []hourLevel
	hourSums                         [levelColumns][dayHours]float64
	levelCodes, countCodes, presence []byte
	phases                           phases
	census                           census
}

func (d *draft) slotsOf(s model.Span) (i, j int) {
	s = s.Intersect(d.Span)
	if s.Empty() {
		return 0, 0
	}
	// A day's milliseconds fit 32 bits, in which a division is quicker.
	return int(uint32(s.From-d.From) / uint32(d.period)), int(uint32(s.To-d.From) / uint32(d.period))
}

func (d *draft) count(k, i, j int, by int32) {
	d.changes[k][i] += by
	d.changes[k][j] -= by
}

// derive returns a day that has some whole hours anew. Members are the sources of its lanes.
func (w *Worker) derive(old *day, members []int, hours model.Span, period int64) (*day, error) {
	d, slots := &w.draft, int(hours.Length()/period)
	d.Span, d.period, d.first = hours, period, int(hours.From%model.Day/period)
	d.flips, d.byLane = zeroed(d.flips, slots+1), buffers.Sized(d.byLane, len(members))
	for k := range d.changes {
		d.changes[k] = zeroed(d.changes[k], slots+1)
	}
	d.census.copyWithout(&old.census, hours, uint16(d.first), uint16(d.first+slots))
	levels := newCurve(model.AcrossSum, hours, period)
	defer levels.release()
	add := w.deriveEach
	if len(members) > 0 && w.Sources[members[0]].Reach() == 0 {
		add = w.deriveSummed
	}
	if err := add(levels, members); err != nil {
		return nil, err
	}
	return d.assemble(old, levels, &w.laneSums), nil
}

// deriveEach adds each member to the draft, reading by reading.
func (w *Worker) deriveEach(levels *curve, members []int) error {
	d := &w.draft
	for lane, source := range members {
		runs, err := w.sweep(source, d.Span)
		if err != nil {
			return err
		}
		d.byLane[lane] = phaseOf(runs, d.period)
		d.addStretches(levels, lane, &w.Sources[source], w.stretches, true)
		d.addHoles(uint8(lane), w.holes)
	}
	return nil
}

// deriveSummed is deriveEach for members whose readings the store can sum.
func (w *Worker) deriveSummed(levels *curve, members []int) error {
	d := &w.draft
	runs, err := w.summedRuns(members, d.Span)
	if err != nil {
		return err
	}
	copy(levels.column(exact), w.slots.Sums[0])
	for lane, source := range members {
		s, column := &w.Sources[source], source-members[0]
		w.holes = w.Reader.Timeline(source).Holes(w.holes[:0], s.Life, d.Span)
		w.stretches = s.Stretches(w.stretches[:0], runs[column], w.holes, d.Span)
		d.byLane[lane] = phase{earliest: w.slots.Earliest[column], latest: w.slots.Latest[column]}
		d.addStretches(levels, lane, s, w.stretches, false)
		d.addHoles(uint8(lane), w.holes)
	}
	return nil
}

// addStretches adds those of a lane. The values of its stored readings are added too if it says so.
func (d *draft) addStretches(levels *curve, lane int, s *Source, stretches []model.Stretch, withValues bool) {
	i, j := d.slotsOf(s.Life)
	d.count(alive, i, j, 1)
	d.count(idle, i, j, 1)
	for k := range stretches {
		st := &stretches[k]
		i, j := d.slotsOf(st.Span)
		if st.Values == nil || withValues {
			levels.put(i, j, st, st.Values, s.Limits)
		}
		if st.Values != nil {
			d.count(idle, i, j, -1)
			d.flips[i].Flip(lane)
			d.flips[j].Flip(lane)
		} else if st.Held {
			d.count(heldOver, i, j, 1)
		}
	}
}

func (d *draft) addHoles(lane uint8, holes []model.Hole) {
	for _, h := range holes {
		i, j := d.slotsOf(h.Span())
		switch part := (holePart{uint16(d.first + i), uint16(d.first + j), lane, h.From >= d.From}); {
		case i == j:
		case h.IsTail():
			d.count(inTail, i, j, 1)
			d.count(idle, i, j, -1)
			d.census.tails = append(d.census.tails, part)
		case h.Full(d.period):
			d.count(inFullGap, i, j, 1)
			d.count(idle, i, j, -1)
			d.census.fullGaps = append(d.census.fullGaps, part)
		default:
			d.count(inLooseGap, i, j, 1)
			d.census.looseGaps = append(d.census.looseGaps, looseGap{h, lane})
		}
	}
}

func phaseOf(runs []model.Fact, period int64) phase {
	p := noPhase
	for i := range runs {
		run, n := &runs[i], runs[i].Len()
		if run.Times == nil && run.Step%period == 0 {
			n = 1
		}
		for j, slot := 0, model.Floor(run.Time, period); j < n; j, slot = j+1, slot+period {
			offset := run.At(j) - slot
			if offset >= period {
				slot, offset = slot+offset-offset%period, offset%period
			}
			p.earliest, p.latest = min(p.earliest, int32(offset)), max(p.latest, int32(offset))
		}
	}
	return p
}
