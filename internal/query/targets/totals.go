package targets

import (
	"cmp"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/store/series"
	"github.com/lacuna-archive/lacuna/model"
)

// This file adds up the levels of a slice's targets without a look at each: the store gives the total of their chains
// in each slot, and what lies between chains follows from the holes. Whatever that cannot serve, levels.go walks.

// leastTotalled returns the fewest targets that are worth it. With fewer, no file has their totals. Making those takes a
// look at every slot, which only a question that is not additive needs anyway.
func (q *Question) leastTotalled(s *catalog.Stream) int {
	if q.levelReduction().Additive() {
		return series.LeastLevelled * int(max(s.Interval/s.Period, 1))
	}
	return series.LeastLevelled
}

// mostTotals is the most slots, of all groups together, that are added up at a time.
const mostTotals = 1 << 18

// mayTotal tells whether totals can serve for a target.
func (q *Question) mayTotal(s *catalog.Stream) bool {
	return q.Level && !q.Scrapes && !q.Across.Picks() &&
		s.Hold != 0 && s.Reach() <= model.Hour && model.Day%s.Period == 0 && model.Day/s.Period <= mostTotals
}

// totalsWork is a worker's memory for them.
type totalsWork struct {
	// served has, for each window and then each source, the time from which totals have given its level.
	served  []int64
	classes []int32
	slots   model.Span
	levels  []*groupLevel
	used    int // of those
	crowded bool

	// last has the last chain that each source had before the slots, unless it was not served then.
	last   []lastChain
	chains []model.Chain
	values []float64
}

type groupLevel struct {
	series.Level
	group *group
}

type lastChain struct {
	model.Span
	known bool
	ends  []series.End
}

func (t *totalsWork) forget() {
	for _, l := range t.levels[:t.used] {
		l.group.level, l.group = nil, nil
	}
	t.used = 0
}

// unserved returns the part of a window that totals have not served for a source.
func (w *Worker) unserved(source, window int) model.Span {
	span := w.levels.windows[window]
	if served := w.levels.totals.served; len(served) > 0 {
		span.To = min(span.To, served[window*len(w.task.Sources)+source])
	}
	return span
}

// addTotals serves what it can of a task whose targets are alike.
func (w *Worker) addTotals() error {
	t, sources := &w.levels.totals, w.task.Sources
	if t.served = t.served[:0]; !w.task.alike || !w.names.treatsAlike(sources) {
		return nil
	}
	t.served = slices.Repeat([]int64{model.Forever}, len(w.levels.windows)*len(sources))
	t.last, t.crowded = zeroed(t.last, len(sources)), false
	first := model.Floor(w.grid.From, sources[0].Period)
	if err := w.findLast(model.Span{From: max(first-sources[0].Reach(), w.reader.Span().From), To: first}); err != nil {
		return err
	}
	for window := 0; window < len(w.levels.windows) && !t.crowded; window++ {
		if err := cmp.Or(w.ctx.Err(), w.serve(window), w.claim()); err != nil {
			return err
		}
	}
	return nil
}

// findLast finds the last chains in the slots that can reach into the range.
func (w *Worker) findLast(before model.Span) (err error) {
	t := &w.levels.totals
	for i := range t.last {
		t.last[i].known = true
	}
	for from := before.From; from < before.To && err == nil; from = t.slots.To {
		err = w.readTotals(model.Span{From: from, To: min(model.Floor(from, model.Day)+model.Day, before.To)})
		for source, chains := range w.chainsBySource() {
			w.keepLast(source, chains)
		}
	}
	return err
}

// readTotals sets the levels of some slots of a day, and the class of each source: 0 if it is in them, and otherwise -1.
func (w *Worker) readTotals(slots model.Span) error {
	t, like := &w.levels.totals, w.task.Sources[0]
	t.forget()
	t.slots, t.classes = slots, buffers.Sized(t.classes, len(w.task.Sources))
	for i := range t.classes {
		if t.classes[i] = 0; !w.reader.Sources[i].AllStandIn(model.Span{From: slots.From - like.Hold, To: slots.To + like.Hold}) {
			t.classes[i] = -1
		}
	}
	ok, err := false, error(nil)
	if slots.To <= model.Floor(slots.From, model.Day)+model.Day {
		ok, err = w.reader.Levels(&w.window.Samples, 0, t.classes, slots, like.Period, like.Hold, w.levelOf)
	}
	slices.SortFunc(w.window.Chains, func(a, b series.Chain) int { return cmp.Or(int(a.Target-b.Target), cmp.Compare(a.From, b.From)) })
	if err != nil || !ok || t.crowded || like.Reach() > 0 && !w.chainsHold() {
		w.window.Chains = nil
		for i := range t.classes {
			t.classes[i] = -1
		}
	}
	return err
}

func (w *Worker) levelOf(_, name int32) *series.Level {
	t, g := &w.levels.totals, w.names.of(name)
	if g == unmatched || g.level != nil {
		return g.level
	}
	slots := int(t.slots.Length() / w.task.Sources[0].Period)
	if t.crowded = t.crowded || (t.used+1)*slots > mostTotals || (t.used+1)*w.grid.Buckets > liveCells; t.crowded {
		return nil
	}
	if t.used == len(t.levels) {
		t.levels = append(t.levels, new(groupLevel))
	}
	l := t.levels[t.used]
	l.Sum.Reset(zeroed(l.Sum.Units, slots))
	l.Count.Reset(zeroed(l.Count.Units, slots))
	l.group, g.level, t.used = g, &l.Level, t.used+1
	return g.level
}

func (w *Worker) chainsBySource() func(func(int, []series.Chain) bool) {
	return func(yield func(int, []series.Chain) bool) {
		rest := w.window.Chains
		for source, n := 0, 0; source < len(w.task.Sources); source, rest, n = source+1, rest[n:], 0 {
			for n < len(rest) && int(rest[n].Target) == source {
				n++
			}
			if !yield(source, rest[:n]) {
				return
			}
		}
	}
}

// chainsHold tells whether no chain has a hole or another chain inside it. The store goes by times alone. A chain may reach
// beyond the reader's span, where no hole is loaded or changes the answer.
func (w *Worker) chainsHold() bool {
	for source, chains := range w.chainsBySource() {
		if len(chains) == 0 {
			continue
		}
		along := model.Span{From: chains[0].From, To: chains[len(chains)-1].To}
		w.holes = w.reader.Sources[source].Holes(w.holes[:0], along.Intersect(w.reader.Span()))
		if !areWhole(chains, w.holes) {
			return false
		}
	}
	return true
}

// areWhole is chainsHold for those of one source, in order.
func areWhole(chains []series.Chain, holes []model.Hole) bool {
	for i, c := range chains {
		for len(holes) > 0 && holes[0].To <= c.From {
			holes = holes[1:]
		}
		if i > 0 && chains[i-1].To > c.From || len(holes) > 0 && holes[0].From < c.To {
			return false
		}
	}
	return true
}

func (w *Worker) keepLast(source int, chains []series.Chain) {
	t := &w.levels.totals
	last := &t.last[source]
	last.known = last.known && t.classes[source] == 0 || t.classes[source] == 0 && t.slots.Length() >= w.task.Sources[source].Reach()
	for _, c := range slices.Backward(chains) {
		if c.To <= t.slots.To {
			last.Span, last.ends = c.Span, append(last.ends[:0], w.window.Ends[c.Ends.From:c.Ends.To]...)
			break
		}
	}
}

// serve adds the level of a window.
func (w *Worker) serve(window int) error {
	t, span, like := &w.levels.totals, w.levels.windows[window], w.task.Sources[0]
	if err := w.readTotals(span.Whole(like.Period)); err != nil {
		return err
	}
	for source, chains := range w.chainsBySource() {
		if t.classes[source] == 0 {
			own := span
			if !t.last[source].known && like.Reach() > 0 { // its first slots are walked, up to a chain
				own.From = t.slots.From + like.Reach()
				if i := slices.IndexFunc(chains, func(c series.Chain) bool { return c.To > t.slots.From }); i >= 0 {
					own.From = max(min(own.From, chains[i].From), span.From)
				}
			}
			t.served[window*len(t.classes)+source] = own.From
			if err := w.addBetween(source, window, own, chains); err != nil {
				return err
			}
		}
		w.keepLast(source, chains)
	}
	if !slices.Contains(t.classes, 0) {
		return nil
	}
	for _, l := range t.levels[:t.used] {
		if !slices.ContainsFunc(l.Count.Units, func(n float64) bool { return n > 0 }) {
			continue
		}
		r, err := w.levelRowOf(l.group)
		if err == nil {
			err = w.grow(r.AddSlots(span, like.Period, &l.Sum, &l.Count))
		}
		if err != nil {
			return err
		}
	}
	return w.makeRoom(liveCells / w.grid.Buckets)
}

func (w *Worker) levelRowOf(g *group) (*levelRow, error) {
	r, err := w.rowOf(0, g)
	return r.(*levelRow), err
}

// addBetween adds what a source has outside its chains, in a span of a window.
func (w *Worker) addBetween(source, window int, span model.Span, chains []series.Chain) error {
	l, t, s := &w.levels, &w.levels.totals, &w.counter.Sources[source]
	if span.Empty() || s.Reach() == 0 && w.levelReduction().Additive() {
		return nil
	}
	last := &t.last[source]
	if t.chains = t.chains[:0]; last.known && !last.Empty() && (len(chains) == 0 || last.To <= chains[0].From) {
		t.chains = append(t.chains, model.Chain{Span: last.Span, Last: -1})
	}
	for i, c := range chains {
		t.chains = append(t.chains, model.Chain{Span: c.Span, Last: float64(i)})
	}
	w.holes = s.Holes(w.holes[:0], s.Around(span))
	l.stretches = s.Rules.Between(l.stretches[:0], &s.LevelSource, t.chains, w.holes, span.Whole(s.Period))
	err := w.noteDoubts(source, window, span)
	for i := 0; i < len(l.stretches) && err == nil; i++ {
		st, ends := &l.stretches[i], last.ends
		if st.Held && st.Value >= 0 {
			of := chains[int(st.Value)].Ends
			ends = w.window.Ends[of.From:of.To]
		}
		if st.Held {
			err = w.addHeld(source, window, st, ends)
		}
	}
	return err
}

// addHeld adds the last samples of a chain, while they are held beyond it.
func (w *Worker) addHeld(source, window int, st *model.Stretch, ends []series.End) error {
	t, span := &w.levels.totals, w.levels.windows[window]
	slices.SortFunc(ends, func(a, b series.End) int { return cmp.Compare(w.names.of(a.Name).key, w.names.of(b.Name).key) })
	for len(ends) > 0 {
		g := w.names.of(ends[0].Name)
		for t.values = t.values[:0]; len(ends) > 0 && w.names.of(ends[0].Name) == g; ends = ends[1:] {
			t.values = append(t.values, ends[0].Value)
		}
		r, err := w.levelRowOf(g)
		if err != nil {
			return err
		}
		r.BeginSlots(span, w.task.Sources[source].Period)
		w.addHeldValues(r, source, st, span)
		if err := w.grow(r.End()); err != nil {
			return err
		}
	}
	return nil
}

// addHeldValues adds the samples of a group that have been gathered, for the part that a stretch has of a span.
func (w *Worker) addHeldValues(r *levelRow, source int, st *model.Stretch, span model.Span) {
	if values := w.levels.totals.values; st.Doubtful {
		r.AddDoubts(new(w.Across.Held(values, w.limits[source])), st.Intersect(span))
	} else {
		r.AddHeld(st.Intersect(span), values)
	}
}
