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
	hours  [dayHours + 1]hour
	levels [dayHours][levelColumns]hourLevel
	kept   []hourLevel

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
	if len(members) > 0 && w.Sources[members[0]].Hold == period {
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
	lane := 0
	return w.eachSwept(w.pickAll(members), d.Span, func(p pick, runs []model.Fact) {
		d.byLane[lane] = d.addRuns(lane, runs)
		d.addStretches(levels, &w.Sources[p.source], w.stretches)
		d.addHoles(uint8(lane), w.holes)
		lane++
	})
}

// pickAll returns some sources as those of one share.
func (w *Worker) pickAll(sources []int) []pick {
	w.summed = w.summed[:0]
	for _, source := range sources {
		w.summed = append(w.summed, pick{source: source})
	}
	return w.summed
}

// deriveSummed is deriveEach for members whose hold is one period. The store sums their readings.
func (w *Worker) deriveSummed(levels *curve, members []int) error {
	d := &w.draft
	first, end := w.setGroups(w.pickAll(members))
	for lane, source := range members {
		w.laneOf[source-first] = uint8(lane)
	}
	w.Reader.Caching().PrefetchNewest(d.Span)
	w.slots.Reset(d.Span, d.period, w.groups, 1)
	if err := w.Reader.AddSlots(&w.slots, first, end); err != nil {
		return err
	}
	levels.columns[sure].Set(&w.slots.Sums[0])
	eachFlip(w.slots.Flips, func(column, slot int, comes bool) {
		d.flips[slot].Flip(int(w.laneOf[column]))
		d.changes[idle][slot] += 1 - 2*int32(index(comes))
	})
	for _, source := range members {
		w.fetcher.Add(w.Reader.Timeline(source))
	}
	w.fetcher.Fetch(d.Span, true)
	for lane, source := range members {
		s, column := &w.Sources[source], source-first
		d.byLane[lane] = phase{earliest: w.slots.Earliest[column], latest: w.slots.Latest[column]}
		d.addLife(s)
		holes := w.holesOf(source, d.Span)
		levels.putHoles(s, holes)
		d.addHoles(uint8(lane), holes)
	}
	return nil
}

func (d *draft) addLife(s *Source) {
	i, j := d.slotsOf(s.Life)
	d.count(alive, i, j, 1)
	d.count(idle, i, j, 1)
}

// addRuns adds the slots in which a lane has readings, and returns where in them those lie.
func (d *draft) addRuns(lane int, runs []model.Fact) phase {
	p, period := noPhase, uint32(d.period)
	for i := range runs {
		run := &runs[i]
		for j, end, n := run.Before(d.From), run.Before(d.To), 1; j < end; j += n {
			if run.Times == nil && run.Step == d.period {
				n = end - j
			}
			since := uint32(run.At(j) - d.From)
			slot, offset := int(since/period), int32(since%period)
			p.earliest, p.latest = min(p.earliest, offset), max(p.latest, offset)
			d.count(idle, slot, slot+n, -1)
			d.flips[slot].Flip(lane)
			d.flips[slot+n].Flip(lane)
		}
	}
	return p
}

// addStretches adds a source's life and its levels.
func (d *draft) addStretches(levels *curve, s *Source, stretches []model.Stretch) {
	d.addLife(s)
	for k := range stretches {
		st := &stretches[k]
		i, j := d.slotsOf(st.Span)
		if levels.put(i, j, st, st.Values, s.Limits); s.Reach() > 0 && (st.Held || st.Values != nil) {
			d.count(standing, i, j, 1)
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
