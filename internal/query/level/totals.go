package level

import (
	"cmp"
	"context"
	"math"
	"math/bits"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/store/cache"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

const (
	// leastTotalledPeriod keeps a day of totals small beside the readings that it stands for.
	leastTotalledPeriod = 5000
	// MaxTotalledRange is the longest question that uses totals. A longer one would push out all others.
	MaxTotalledRange = 400 * model.Day
)

// Totalled tells whether sources of a period have totals. Their hours must be whole slots.
func Totalled(period int64) bool { return period >= leastTotalledPeriod && model.Hour%period == 0 }

// Totalled tells whether the source is in its slice's totals. Near a seam, a hold makes the counts of a
// bucket depend on the source, so such a source is left out.
func (s *Source) Totalled() bool {
	return Totalled(s.Period) && !s.Huge && s.Amendments.Retracted == nil &&
		(s.Reach() == 0 || s.Until == model.Forever && !s.Blind)
}

// TotalsSpan returns the time that the totals of a source are derived from, for a question's range.
func (s *Source) TotalsSpan(span model.Span) model.Span {
	return s.Around(s.Around(span).Whole(model.Hour))
}

// Cohort is the sources of one slice and metric that share a period and a hold, in a snapshot. Their
// totals are kept in the cache, and checked against the store's stamps at each use, so late data costs
// just the hours that it changed.
type Cohort struct {
	slice, metric uint32
	period, hold  int64
	sources       []int // in the worker
	// checksum covers all that is declared about them.
	checksum uint64
	start    int64

	first int64 // the time at which days begins
	days  []*day
	// lanes is the members of the days that have that checksum.
	lanes   []int
	lanesOf uint64
}

// Cohorts returns the cohorts of a slice, all of whose sources of one metric the worker has.
func (w *Worker) Cohorts(slice uint32) (cohorts []*Cohort) {
	var c *Cohort
	for i := range w.Sources {
		s := &w.Sources[i]
		if !s.Totalled() {
			continue
		}
		if has := func(c *Cohort) bool { return c.period == s.Period && c.hold == s.Hold }; c == nil || !has(c) {
			at := slices.IndexFunc(cohorts, has)
			if at < 0 {
				c = &Cohort{slice: slice, metric: s.ID.Metric(), period: s.Period, hold: s.Hold, start: model.Forever}
				at, cohorts, c.sources = len(cohorts), append(cohorts, c), make([]int, 0, len(w.Sources)-i)
			}
			c = cohorts[at]
		}
		c.sources, c.start, c.checksum = append(c.sources, i), min(c.start, s.Life.From), s.addTo(c.checksum, model.Forever)
	}
	return cohorts
}

// addTo adds to a checksum what is declared about the source before a time.
func (s *Source) addTo(sum uint64, before int64) uint64 {
	mix := func(a, b uint64) uint64 {
		hi, lo := bits.Mul64(a^0xa0761d6478bd642f, b^0xe7037ed1a0b428db)
		return hi ^ lo
	}
	own := mix(mix(uint64(s.ID), uint64(s.Life.From)), mix(uint64(min(s.Life.To, before)), math.Float64bits(s.Limits.Min)))
	return mix(sum, mix(own, math.Float64bits(s.Limits.Max)))
}

func (c *Cohort) reach() int64 { return max(c.hold-c.period, 0) }

func (c *Cohort) key(t int64) cache.Key { return Key(c.slice, c.metric, c.period, c.hold, t) }

// Key returns the name in the cache of a cohort's totals for the day that has a time.
func Key(slice, metric uint32, period, hold, t int64) cache.Key {
	return cache.Key{
		Kind: cache.Totals, A: uint64(slice)<<32 | uint64(metric), B: uint64(t/model.Day)<<32 | uint64(period), C: uint64(hold),
	}
}

// LastBytes returns the memory of the last day that is loaded.
func (c *Cohort) LastBytes() int64 {
	if d := c.days[len(c.days)-1]; d != nil {
		return int64(d.Bytes())
	}
	return 0
}

// members returns the sources that have a lane in a day, and their checksum. Machines that come and go
// after that day make no difference to it.
func (w *Worker) members(c *Cohort, midnight int64) (sources []int, checksum uint64) {
	sources = make([]int, 0, len(c.sources))
	for _, i := range c.sources {
		if s := &w.Sources[i]; s.Life.From < midnight+model.Day && s.Life.To > midnight-s.Reach() {
			sources, checksum = append(sources, i), s.addTo(checksum, midnight+model.Day)
		}
	}
	return sources, checksum
}

// Days is where a cohort's days are kept.
type Days interface {
	Get(cache.Key) cache.Entry
	Put(cache.Key, cache.Entry)
}

// Load gives a cohort its totals for a span, and derives the hours that are absent or out of date.
func (w *Worker) Load(ctx context.Context, c *Cohort, days Days, span model.Span) error {
	hours := w.Sources[c.sources[0]].Around(span).Whole(model.Hour)
	c.first = model.Floor(hours.From, model.Day)
	c.days = make([]*day, 0, (hours.To-c.first-1)/model.Day+1)
	for midnight := c.first; midnight < hours.To; midnight += model.Day {
		if midnight+model.Day <= c.start {
			c.days = append(c.days, nil)
			continue
		}
		d, err := w.loadDay(c, days, hours.Intersect(model.Span{From: midnight, To: midnight + model.Day}))
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		c.days = append(c.days, d)
	}
	return nil
}

// stamp returns the state of all that the levels in a span rest on.
func (w *Worker) stamp(c *Cohort, span model.Span) uint64 {
	return w.Reader.LatestStamp(model.Span{From: max(span.From-c.reach(), w.Reader.Span().From), To: span.To})
}

func (w *Worker) loadDay(c *Cohort, days Days, hours model.Span) (*day, error) {
	midnight := model.Floor(hours.From, model.Day)
	d, _ := days.Get(c.key(midnight)).(*day)
	var members []int
	if d == nil || d.cohort.Load() != c.checksum {
		var checksum uint64
		if members, checksum = w.members(c, midnight); d == nil || d.members != checksum {
			d = &day{members: checksum}
		}
		d.cohort.Store(c.checksum)
	}
	first, end := int((hours.From-midnight)/model.Hour), int((hours.To-midnight)/model.Hour)
	whole, stamp := end-first == dayHours, w.stamp(c, hours)
	if whole && d.current.Load() == stamp {
		return d, nil
	}
	var stamps [dayHours]uint64
	for hour := first; hour < end; hour++ {
		from := midnight + int64(hour)*model.Hour
		stamps[hour] = w.stamp(c, model.Span{From: from, To: from + model.Hour})
	}
	kept := d
	for from := first; from < end; from++ {
		to := from
		for to < end && d.stamps[to] != stamps[to] {
			to++
		}
		if to == from {
			continue
		}
		if members == nil {
			members, _ = w.members(c, midnight)
		}
		stale := model.Span{From: midnight + int64(from)*model.Hour, To: midnight + int64(to)*model.Hour}
		var err error
		if d, err = w.derive(d, members, stale, c.period); err != nil {
			return nil, err
		}
		copy(d.stamps[from:to], stamps[from:to])
		from = to
	}
	if whole {
		d.current.Store(stamp)
	}
	if d != kept {
		d.cohort.Store(c.checksum)
		days.Put(c.key(midnight), d)
	}
	return d, nil
}

// AddTotals adds a cohort to a share whose buckets lie in the span that was loaded.
func (w *Worker) AddTotals(c *Cohort, share *Share) error {
	p := &w.panes
	p.reset(&share.LevelRow, c.period, c.reach())
	w.sums = buffers.Sized(w.sums, 1)
	sums, slots := &w.sums[0], int(model.Hour/c.period)
	sums.reset(p)
	span, first := p.span(), exact
	if !share.Additive() {
		first, share.tracks = alive, append(share.tracks, c)
	}
	source := model.LevelSource{Period: c.period, Hold: c.hold, Life: model.Always, Until: model.Forever}
	for midnight, pane := model.Floor(span.From, model.Day), 0; midnight < span.To; midnight += model.Day {
		d, origin := c.dayAt(midnight), midnight/c.period
		if d == nil {
			continue
		}
		for p.cuts[pane+1] <= origin {
			pane++
		}
		if inside := pane + manyPanes; inside < len(p.cuts) && p.cuts[inside] < origin+dayHours*int64(slots) {
			d.prefetch(first)
		}
		for k := first; k < totalColumns; k++ {
			if d.columns[k] != nil {
				d.columns[k].addPanes(sums.column(k)[pane:], p.cuts[pane:], origin, slots)
			}
		}
		for i := range d.census.looseGaps {
			// A gap that touches several days is taken from the first.
			if h := &d.census.looseGaps[i].Hole; c.hold != 0 && model.Floor(max(h.From, span.From), model.Day) == midnight {
				share.AddMissing(&source, h, 1)
			}
		}
	}
	copy(sums.stored, sums.columns[alive])
	for _, k := range [...]column{inFullGap, inTail, idle} {
		for i, absent := range sums.columns[k] {
			sums.stored[i] -= absent
		}
	}
	if err := w.countEarly(c, sums.early); err != nil {
		return err
	}
	p.addTo(&share.LevelRow, sums, c.hold != 0)
	share.Start = min(share.Start, c.start)
	return nil
}

func (c *Cohort) dayAt(t int64) *day { return c.days[(t-c.first)/model.Day] }

func (c *Cohort) end(t int64) int64 { return model.Floor(t, model.Day) + model.Day }

func (c *Cohort) addTo(b *builder) {
	d := c.dayAt(b.From)
	for k := exact; k <= upper && d != nil; k++ {
		if d.columns[k] != nil {
			d.columns[k].addSlots(b.slots(c.period).column(k), int(b.From%model.Day/c.period), int(model.Hour/c.period))
		}
	}
}

// doubt is a reading that may lie on either side of an edge.
type doubt struct{ source, edge int }

// countEarly counts, for each edge, the cohort's readings that lie before it in its slot.
func (w *Worker) countEarly(c *Cohort, early []int64) error {
	var (
		doubts        []doubt
		d             *day
		origin, end   int64 // the slots of d
		offset        int64
		surely, maybe tile.Set
	)
	slots := uint32(model.Hour / c.period)
	for i, e := range w.panes.edges {
		if e.slot >= end {
			origin = model.Floor(e.slot, dayHours*int64(slots))
			d, end, offset = c.dayAt(origin*c.period), origin+dayHours*int64(slots), 0
		}
		if d == nil {
			continue
		}
		if e.offset != offset {
			offset = e.offset
			surely, maybe = d.presence.before(int32(offset))
		}
		present := d.presence.at(int(uint32(e.slot-origin)/slots), int(uint32(e.slot-origin)%slots))
		if early[i] = int64(countBoth(&present, &surely)); countBoth(&present, &maybe) == 0 {
			continue
		}
		members := w.lanesOf(c, d, origin*c.period)
		for _, ph := range d.presence.jittered {
			if lane := int(ph.lane); present.Has(lane) && maybe.Has(lane) {
				doubts = append(doubts, doubt{members[lane], i})
			}
		}
	}
	return w.settle(doubts, early)
}

// settle looks up the times of the readings in doubt, one source at a time.
func (w *Worker) settle(doubts []doubt, early []int64) error {
	slices.SortStableFunc(doubts, func(a, b doubt) int { return cmp.Compare(a.source, b.source) })
	p := &w.panes
	var times []int64
	for n := 0; len(doubts) > 0; doubts = doubts[n:] {
		times = times[:0]
		for n = 0; n < len(doubts) && doubts[n].source == doubts[0].source; n++ {
			e := p.edges[doubts[n].edge]
			if len(times) == 0 || times[len(times)-1] < e.slot*p.period {
				times = append(times, e.slot*p.period)
			}
			times = append(times, e.slot*p.period+e.offset)
		}
		if err := w.Reader.Fold(&w.table, doubts[0].source, doubts[0].source+1, times, tile.Count); err != nil {
			return err
		}
		var count int64
		for i, next := 1, 0; i < len(times); i++ {
			if times[i]%p.period == 0 {
				count = 0
				continue
			}
			count += int64(w.table.Count[(i-1)*w.table.Stride])
			early[doubts[next].edge] += count
			next++
		}
	}
	return nil
}
