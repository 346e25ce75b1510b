package level

import (
	"cmp"
	"context"
	"math"
	"slices"
	"unsafe"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
)

// A source that is a group by itself meets no other in time, so it needs no curve. Its stretches go straight
// to the reduction, and for a peak the store's extremes stand for all its readings.

// maxHeldSlots bounds the memory of the percentiles that a worker has under way.
const maxHeldSlots = 1 << 21

// AloneTogether returns how many sources like one AddAlone may take at a time, for a question that is not additive.
// That is 0 if the buckets overlap.
func AloneTogether(grid *model.Grid, then model.Then, like *Source) int {
	switch {
	case grid.Width > grid.Step:
		return 0
	case then.Percent() == 0:
		return math.MaxInt
	}
	slots := mostSlots(then.Percent(), grid.Width, max(like.Period, like.Hold/maxFilled))
	return int(max(maxHeldSlots/max(slots, 1), 1))
}

// FewestJoined is the fewest sources that AddAlone needs, should any of its shares have several.
const FewestJoined = fewSources + 1

// Follows tells whether AddAlone may take an open source for the next term of another, in some buckets. Each of their readings then stands
// for its own slot, and their holes have the same bounds.
func (s *Source) Follows(earlier *Source, grid *model.Grid, then model.Then) bool {
	around := s.Around(grid.Span)
	return foldsAlone(then, grid.Width, s.Period) && s.Period == earlier.Period && s.Limits == earlier.Limits &&
		s.Life.From >= earlier.Life.To && s.kindIn(around) == plain && earlier.kindIn(around) == plain
}

// foldsAlone tells whether a plain source that is alone needs no walk, in buckets of some width.
func foldsAlone(then model.Then, width, period int64) bool {
	return then == model.ThenMin || then == model.ThenMax || then.Percent() > 0 && width >= siftedLength && Daily(period)
}

// AddAlone is Add for shares that each get one source and no other, and that are not sent to another node. A share may also
// have terms that each follow the last, if all sources have one period, and there are from FewestJoined to [tile.MaxColumns].
func (w *Worker) AddAlone(ctx context.Context, shares []Share, shareOf func(source int) int) error {
	w.alone = buffers.Sized(w.alone, len(shares))
	clear(w.alone[len(shares):cap(w.alone)]) // or each would keep the most memory that it ever needed
	for i := range shares {
		shares[i].reduced, w.alone[i].stored.budget = true, &w.Budget
	}
	err := w.Add(ctx, shares, shareOf)
	for i := range w.alone {
		w.alone[i].stored.release()
	}
	large, refusal := w.Budget.end()
	if large {
		clear(w.alone)
	}
	return cmp.Or(err, refusal)
}

// figuresOf returns the level of a lone source in a stretch, or where it is off with nil, and whether it may
// have none. Value stands for a stored reading.
func figuresOf(across model.Across, s *Source, st *model.Stretch, value float64) (f model.Figures, open bool) {
	none, limits := math.NaN(), s.Limits
	if across.Adds() {
		none = 0
	}
	if across == model.AcrossCount { // a count is a sum of ones
		value, limits = 1, model.Limits{Min: 1, Max: 1}
	}
	switch {
	case st == nil:
		return model.Figures{Observed: none, Lower: none, Upper: none}, false
	case !st.Doubtful:
		return model.Figures{Observed: value, Lower: value, Upper: value}, false
	}
	if f = (model.Figures{Observed: none, Lower: limits.Min, Upper: limits.Max}); st.Held {
		f.Observed = value
	}
	if across.Adds() {
		f.Lower, f.Upper = st.Bounds(limits)
	}
	return f, !across.Adds() && !st.Certain
}

// loner reduces the stretches of a source that is alone in its share, which come in time order.
type loner struct {
	source *Source
	share  *Share
	bucket int   // the first that is not finished
	at     int64 // all before is taken

	reducer model.Reducer
	// For a percentile: the stored slots, and the other levels of each figure.
	stored levels
	others [3][]timed
}

func (l *loner) reset(s *Source, share *Share) {
	l.source, l.share, l.bucket, l.at = s, share, 0, max(share.From, s.Life.From)
	l.begin()
}

func (l *loner) begin() {
	l.reducer.Reset(l.share.Then)
	l.stored.reset(l.share.Then.Percent(), l.share.Width)
	for k := range l.others {
		l.others[k] = l.others[k][:0]
	}
}

// add takes the stretches of a window, which follows the one before.
func (l *loner) add(stretches []model.Stretch, window model.Span) {
	for i := range stretches {
		st := &stretches[i]
		l.pass(nil, min(st.From, window.To))
		l.pass(st, min(st.To, window.To))
	}
	l.pass(nil, window.To)
}

// pass goes on to a time, through a stretch or, with nil, while the source is off.
func (l *loner) pass(st *model.Stretch, to int64) {
	for l.at < to && l.bucket < l.share.Buckets {
		b := l.share.Bucket(l.bucket)
		if in := b.Intersect(model.Span{From: l.at, To: to}); !in.Empty() {
			l.take(st, in)
		}
		if l.at = max(l.at, min(to, b.To)); l.at >= b.To {
			l.finish()
		}
	}
}

// take adds the part of a stretch that lies in one bucket.
func (l *loner) take(st *model.Stretch, in model.Span) {
	switch {
	case st == nil:
		l.takeLevel(nil, 0, in.Length())
		return
	case st.Values == nil || l.share.Across == model.AcrossCount:
		l.takeLevel(st, st.Value, in.Length())
		return
	}
	period, values := l.source.Period, st.Values
	if in == st.Span {
		l.takeSlots(st, values)
		return
	}
	first, last := (in.From-st.From)/period, (in.To-1-st.From)/period
	if first == last {
		l.takeLevel(st, values[first], in.Length())
		return
	}
	l.takeLevel(st, values[first], st.From+(first+1)*period-in.From)
	l.takeSlots(st, values[first+1:last])
	l.takeLevel(st, values[last], in.To-st.From-last*period)
}

func (l *loner) takeLevel(st *model.Stretch, value float64, length int64) {
	f, open := figuresOf(l.share.Across, l.source, st, value)
	if l.share.Then.Percent() == 0 {
		l.reducer.Add(f, open, length)
		return
	}
	for k, t := range [...]timed{{f.Observed, length, false}, {f.Lower, length, open}, {f.Upper, length, open}} {
		room := cap(l.others[k])
		if l.others[k] = addTimed(l.others[k], t); cap(l.others[k]) > room {
			l.stored.budget.take(int64(cap(l.others[k])-room) * int64(unsafe.Sizeof(t)))
		}
	}
}

// takeSlots adds the values of whole slots.
func (l *loner) takeSlots(st *model.Stretch, values []float64) {
	period := l.source.Period
	switch then, length := l.share.Then, int64(len(values))*period; {
	case length == 0:
	case then.Percent() > 0:
		l.stored.add(values, period)
	case then == model.ThenMin, then == model.ThenMax:
		l.takeLevel(st, extreme(then, values), length)
	case then == model.ThenLast:
		l.takeLevel(st, values[len(values)-1], length)
	default:
		l.reducer.AddSlots(values, period)
	}
}

// extreme returns the floor or the peak of some values.
func extreme(then model.Then, values []float64) float64 { return peakCombiner(then).Of(values) }

func (l *loner) finish() {
	c := &l.share.Cells[l.bucket]
	if l.share.Then.Percent() == 0 {
		c.Figures = l.reducer.Figures()
	} else {
		c.Observed = l.stored.percentile(l.others[0], false)
		if c.Lower = c.Observed; !slices.Equal(l.others[1], l.others[0]) {
			c.Lower = l.stored.percentile(l.others[1], false)
		}
		if c.Upper = c.Observed; !slices.Equal(l.others[2], l.others[0]) {
			c.Upper = l.stored.percentile(l.others[2], true)
		}
	}
	l.bucket++
	l.begin()
}

// reduceFolded sets the figures of plain sources that are alone, once their sums are in the cells.
func (w *Worker) reduceFolded(ctx context.Context, shares []Share, c *cohort) error {
	for _, p := range c.picks {
		w.alone[p.share].reset(&w.Sources[p.source], &shares[p.share])
	}
	for i := range w.panes.buckets {
		if shares[0].sifts() {
			b := shares[0].Bucket(i)
			if err := w.sift(ctx, c, model.Span{From: model.Ceil(b.From, c.period), To: model.Floor(b.To, c.period)}); err != nil {
				return err
			}
		}
		for _, p := range c.picks {
			if l := &w.alone[p.share]; l.bucket == i { // else another of its terms has finished the bucket
				l.takePanes(&w.panes, &w.sums[p.share])
			}
		}
	}
	return nil
}

// takePanes finishes a bucket. If the share sifts, the readings of its whole slots have been taken already.
func (l *loner) takePanes(p *panes, sums *paneSums) {
	b, bucket := &p.buckets[l.bucket], l.share.Bucket(l.bucket)
	take := func(st *model.Stretch, value float64, length int64) {
		if length > 0 {
			l.takeLevel(st, value, length)
		}
	}
	for pane := b.first; pane <= b.last; pane++ {
		outside := b.head*int64(index(pane == b.first)) + b.tail*int64(index(pane == b.last))
		if outside > 0 || !l.share.sifts() {
			take(&storedSlots, sums.peaks[pane], (sums.standing[pane+1]-sums.standing[pane])*(p.period-outside))
		}
	}
	_, stored := p.within(b, sums.standing)
	_, full := p.within(b, sums.inGaps)
	holed := l.share.Cells[l.bucket].Holed
	take(&fullGap, 0, full)
	take(&otherHole, 0, holed-full)
	take(nil, 0, bucket.Intersect(model.Span{From: l.share.Start, To: model.Forever}).Length()-stored-holed)
	l.finish()
}

// The kinds of stretch of a source whose readings stand for their own slots.
var (
	storedSlots = model.Stretch{}
	fullGap     = model.Stretch{Doubtful: true, Certain: true}
	otherHole   = model.Stretch{Doubtful: true}
)

func peakCombiner(then model.Then) vector.Combiner {
	if then == model.ThenMin {
		return vector.Least
	}
	return vector.Greatest
}
