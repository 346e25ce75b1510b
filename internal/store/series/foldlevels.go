package series

import (
	"cmp"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// Standing says how the samples of a target give a level.
type Standing struct {
	// Span is the time that counts.
	model.Span
	Period, Hold int64
	// Ones makes each sample 1.
	Ones bool
}

// weigher is the memory that a fold needs for levels. All is of the scrapes that one file has, or the head.
type weigher struct {
	*Standing       // nil unless it is for levels
	longest   int64 // step within a chain
	// The last scrape so far has this place and slot, and its chain this beginning.
	last         int
	slot, begins int64
	times        []int64
	edges        []int // places of scrapes, rising
	weights      []weight
	ends         []weight
}

// weight is how long each scrape between two edges stands in a bucket. For an end, it has the last of a chain.
type weight struct {
	from, to, bucket int32
	each             int64
}

// FoldLevels is Fold for buckets that partition the range. It sets the areas that chains of scrapes have in each, and
// s.Chains, in order, with s.Ends. Those are empty unless the hold is longer than the period. Only the rows' names,
// areas and Stands mean anything.
func (s *Samples) FoldLevels(from Stored, span model.Span, grid *model.Grid, how *Standing, want func(name int32) bool) (*Folded, error) {
	l := &s.leveller
	s.folder.level.Standing, s.Chains, l.Samples, l.unmet = how, s.Chains[:0], s, l.unmet[:0]
	folded, err := s.Fold(from, span, grid, 0, want)
	s.folder.level.Standing = nil
	l.sortEnds()
	slices.SortFunc(s.Chains, func(a, b Chain) int { return cmp.Compare(a.From, b.From) })
	return folded, err
}

// weighClock finds the weights of the shown scrapes. It lays out their times only if their slots are uneven.
func (f *folder) weighClock() {
	k, w, shown := &f.clock, &f.level, f.piece.shown
	strays := func(e even) bool {
		tick := e.origin + int64(e.From)*k.step
		return (tick-k.early)/w.Period != (tick+k.late)/w.Period
	}
	if k.step%w.Period != 0 || slices.ContainsFunc(k.evens, strays) {
		w.times = k.times(w.times, Stretch{0, k.scrapes})
		if k.err == nil {
			f.weighTimes(w.times, shown)
		}
		return
	}
	w.begin(k.step)
	for _, e := range k.evens {
		if own := e.Intersect(shown); own.Len() > 0 {
			f.weighEven(own, model.Floor(e.origin+int64(own.From)*k.step, w.Period), k.step)
		}
	}
	f.endChain()
}

func (f *folder) weighTimes(times []int64, shown Stretch) {
	w := &f.level
	w.begin(int64(usualStep(times, w.Period)) * w.Period)
	for scrapes, slots := range EvenSlots(times[shown.From:shown.To], w.Period) {
		f.weighEven(Stretch{shown.From + scrapes.From, shown.From + scrapes.To}, slots.From, slots.Length())
	}
	f.endChain()
}

func (w *weigher) begin(step int64) {
	w.longest, w.last, w.edges, w.weights, w.ends = min(w.Hold, step*3/2), -1, append(w.edges[:0], 0), w.weights[:0], w.ends[:0]
}

// weighEven passes the next scrapes, given the slot of the first, and the step to each other.
func (f *folder) weighEven(scrapes Stretch, slot, step int64) {
	for w := &f.level; scrapes.Len() > 0; scrapes.From, slot = w.last+1, w.slot+step {
		if w.last >= 0 && slot > w.slot && slot-w.slot <= w.longest {
			f.weigh(Stretch{w.last, w.last + 1}, w.slot, slot-w.slot)
		} else {
			f.endChain()
			w.begins = slot
		}
		if w.last, w.slot = scrapes.From, slot; step <= w.longest && scrapes.Len() > 1 {
			w.last, w.slot = scrapes.To-1, slot+int64(scrapes.Len()-1)*step
			f.weigh(Stretch{scrapes.From, w.last}, slot, step)
		}
	}
}

func (f *folder) endChain() {
	w := &f.level
	if w.last < 0 {
		return
	}
	f.weigh(Stretch{w.last, w.last + 1}, w.slot, w.Period)
	if w.Hold > w.Period {
		w.ends = append(w.ends, weight{from: w.edge(w.last), to: w.edge(w.last + 1), bucket: int32(len(f.Chains))})
		f.Chains = append(f.Chains, Chain{Span: model.Span{From: w.begins, To: w.slot + w.Period}})
	}
}

// weigh adds the weights of scrapes that stand one after another from some time on, and each so long.
func (f *folder) weigh(scrapes Stretch, begins, each int64) {
	w := &f.level
	lasts := w.Intersect(model.Span{From: begins, To: begins + int64(scrapes.Len())*each})
	for i, j := f.grid.Overlapping(lasts); i < j; i++ {
		in := f.grid.Bucket(i).Intersect(lasts)
		add := func(from, to, each int64) {
			if from < to && each > 0 {
				w.weights = append(w.weights, weight{w.edge(scrapes.From + int(from)), w.edge(scrapes.From + int(to)), int32(i), each})
			}
		}
		first, end := (in.From-begins+each-1)/each, (in.To-begins)/each // of those that lie wholly in it
		if first > end {
			add(end, first, in.Length())
			continue
		}
		add(first-1, first, begins+first*each-in.From)
		add(first, end, each)
		add(end, end+1, in.To-begins-end*each)
	}
}

// edge returns the index of a place, which is one of the last edges or beyond them.
func (w *weigher) edge(place int) int32 {
	i := len(w.edges) - 1
	if w.edges[i] < place {
		w.edges = append(w.edges, place)
		return int32(i + 1)
	}
	for w.edges[i] > place {
		i--
	}
	return int32(i)
}

// addAreas adds a lane, given its running total at the edges.
func (f *folder) addAreas(row *Row, t *Running) error {
	units, places := t.Units, t.Places
	for _, w := range f.level.weights {
		switch n := t.Counts[w.to] - t.Counts[w.from]; {
		case n == 0:
			continue
		case f.level.Ones:
			row.Areas[w.bucket].AddDecimal(int64(n)*w.each, 0)
		default:
			row.Areas[w.bucket].GrowTimes(new(exact.Decimal(units[w.to]-units[w.from], places)), w.each)
		}
		row.Stands = true
	}
	l := &f.leveller
	for _, end := range f.level.ends {
		if t.Counts[end.to] > t.Counts[end.from] {
			l.unmet = append(l.unmet, End{row.Name, end.bucket, exact.Decimal(units[end.to]-units[end.from], places).Float()})
		}
	}
	if len(l.unmet) > mostFolded {
		return errNotPlain
	}
	return nil
}

// addHeadAreas is addAreas for a lane of the head, given its values.
func (f *folder) addHeadAreas(row *Row, present []Stretch) error {
	t := &f.running
	t.Counts = samplesBefore(t.Counts, present, f.level.edges)
	sums := Row{Units: zeroed(t.Units, len(t.Counts))}
	for i := 1; i < len(t.Counts); i++ {
		sums.Units[i] = sums.Units[i-1]
		if !sums.add(i, exact.Total(f.values[t.Counts[i-1]:t.Counts[i]])) {
			return errNotPlain
		}
	}
	t.Units, t.Places = sums.Units, sums.Places
	return f.addAreas(row, t)
}
