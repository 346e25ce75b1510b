package dayfile

import (
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// settling is the memory in which a group's settled figures are worked out.
type settling struct {
	additions []addition
	events    []uint64 // slot × 2³² + addition × 2, plus 1 where it ends
	known     []model.Known
	holes     []model.Hole
	stretches []model.Stretch
	hours     [dayHours]Settled
}

// addition is what a lane adds in each slot of some span: to the three levels, and to the four counts of [Settled].
type addition struct {
	levels [3]float64
	counts [4]int8
}

// additionOf returns what a stretch without stored readings adds.
func additionOf(st *model.Stretch, limits model.Limits) (a addition) {
	lower, upper := st.Value, st.Value
	if st.Doubtful {
		lower, upper = st.Bounds(limits)
	}
	a.levels = [...]float64{st.Value, lower, upper}
	for i, bound := range a.levels[1:] {
		if math.IsInf(bound, 0) {
			a.levels[1+i], a.counts[i] = 0, 1
		}
	}
	return a
}

// holeAddition returns what a hole adds.
func holeAddition(full bool) addition {
	if full {
		return addition{counts: [...]int8{2: 1, 3: 1}}
	}
	return addition{counts: [4]int8{2: 1}}
}

// tailAddition returns what a tail adds in which nothing is held.
func tailAddition(limits model.Limits) addition {
	a := additionOf(&model.Stretch{Doubtful: true}, limits)
	a.counts[2] = 1
	return a
}

func (d *Declared) source(period int64) model.LevelSource {
	return model.LevelSource{Period: period, Hold: d.Hold, Life: model.Always, Until: model.Forever, Limits: d.Limits}
}

// findHoles sets the holes that a lane's own facts leave in a span. It fails if those are in conflict.
func (s *settling) findHoles(runs, marks []model.Fact, span model.Span) error {
	s.known = appendKnown(s.known[:0], runs)
	for i := range marks {
		if marks[i].Kind == model.Mark {
			s.known = append(s.known, marks[i].Known())
		}
	}
	line, err := model.NewTimeline(runs[0].Period, model.Ending{}, s.known)
	s.holes = line.Holes(s.holes[:0], model.Always, span)
	return err
}

// settle writes the settled record, if every lane's declaration is known, and has a hold that bridges its chains.
func (d *draft) settle() {
	s, e := &d.settling, &d.entry
	s.additions, s.events = s.additions[:0], s.events[:0]
	add := func(span model.Span, a addition) {
		if !span.Empty() && a != (addition{}) {
			i := uint64(2 * len(s.additions))
			s.additions = append(s.additions, a)
			s.events = append(s.events, uint64((span.From-d.day)/e.Period)<<32|i, uint64((span.To-d.day)/e.Period)<<32|i|1)
		}
	}
	var digest uint64
	for _, l := range d.lanes {
		source, span := l.declared.source(e.Period), l.span()
		if !l.declared.Known || source.Hold%e.Period != 0 || !source.Bridges(e.Bridge) || s.findHoles(l.runs, l.marks, span) != nil {
			return
		}
		digest += Digest(l.id, source.Hold, source.Limits)
		add(model.Span{From: d.day, To: span.From}, tailAddition(source.Limits))
		add(model.Span{From: span.To, To: d.day + model.Day}, tailAddition(source.Limits))
		for i := range s.holes {
			add(s.holes[i].Span().Intersect(span), holeAddition(s.holes[i].Full(e.Period)))
		}
		s.stretches = source.Between(s.stretches[:0], l.chains, s.holes, new(model.Amendments), span)
		for i := range s.stretches {
			add(s.stretches[i].Span, additionOf(&s.stretches[i], source.Limits))
		}
	}
	d.sweepEvents()
	day := dayOf(&s.hours)
	e.IsSettled, e.Digest, e.day, d.out = true, digest, day.append(e.day), appendSettled(d.out, &s.hours)
}

// sweepEvents works out the hours, from one change in what the lanes add to the next.
func (d *draft) sweepEvents() {
	s, hourSlots := &d.settling, d.levels.hourSlots
	slices.Sort(s.events)
	var now Settled // what is added in one slot
	for slot, events := 0, s.events; slot < dayHours*hourSlots; {
		for ; len(events) > 0 && int(events[0]>>32) == slot; events = events[1:] {
			now.change(&s.additions[uint32(events[0])/2], 1-2*int64(events[0]%2))
		}
		hour := slot / hourSlots
		end := (hour + 1) * hourSlots
		if len(events) > 0 {
			end = min(end, int(events[0]>>32))
		}
		least, greatest := d.extremes(slot, end)
		s.hours[hour].pass(&now, int64(end-slot), least, greatest, slot == hour*hourSlots)
		slot = end
	}
}

// change adds an addition to the figures of one slot, or with a sign of -1 takes it off.
func (s *Settled) change(a *addition, sign int64) {
	for i, level := range a.levels {
		if level != 0 {
			s.Added[i] = s.Added[i].Add(exact.Of(level * float64(sign)))
		}
	}
	for i, count := range s.counts() {
		*count += sign * int64(a.counts[i])
	}
}

// pass takes in some slots of an hour, which may be its first. Each adds the same to chains that have some extremes.
func (s *Settled) pass(each *Settled, slots int64, least, greatest exact.Sum, first bool) {
	if first {
		above, below := exact.Binary(math.Inf(1)), exact.Binary(math.Inf(-1))
		*s = Settled{Least: [...]exact.Sum{above, above, above}, Greatest: [...]exact.Sum{below, below, below}}
	}
	for i, count := range s.counts() {
		*count += *each.counts()[i] * slots
	}
	for i, infinite := range [...]int64{0, -each.NoLower, each.NoUpper} {
		added := each.Added[i]
		s.Added[i] = s.Added[i].Add(added.Times(slots))
		if infinite != 0 {
			added = exact.Binary(math.Inf(int(infinite)))
		}
		s.Least[i], s.Greatest[i] = exact.Min(s.Least[i], least.Add(added)), exact.Max(s.Greatest[i], greatest.Add(added))
	}
}
