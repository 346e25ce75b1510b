package level

import (
	"math"
	"math/bits"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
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
	return Totalled(s.Period) && s.AllStand() &&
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
	// checksum covers all that is declared about them, and changed is the stamp of their last change.
	checksum, changed uint64
	start             int64

	first int64 // the time at which days begins
	days  []*day
	// Derived counts the days that loading has derived any hours of.
	Derived int
	// lanes is the members of the days that have that checksum.
	lanes, room []int
	lanesOf     uint64
}

// Cohorts returns the cohorts of a slice, all of whose sources of one metric the worker has. They serve
// it until the next call.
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
				if at, cohorts = len(cohorts), append(cohorts, c); at == 0 { // mostly the only one
					n := len(w.Sources)
					w.indexes = buffers.Sized(w.indexes, 2*n)
					c.sources, c.room = w.indexes[:0:n], w.indexes[n:n]
				}
			}
			c = cohorts[at]
		}
		c.sources, c.checksum = append(c.sources, i), s.addTo(c.checksum, model.Forever)
		c.start, c.changed = min(c.start, s.Life.From), max(c.changed, w.Reader.Caching().Changed(i))
	}
	return cohorts
}

// addTo adds to a checksum what is declared about the source before a time.
func (s *Source) addTo(sum uint64, before int64) uint64 {
	mix := func(a, b uint64) uint64 {
		hi, lo := bits.Mul64(a^0xa0761d6478bd642f, b^0xe7037ed1a0b428db)
		return hi ^ lo
	}
	end := s.Life.To
	if end >= before {
		end = model.Forever
	}
	own := mix(mix(uint64(s.ID), uint64(s.Life.From)), mix(uint64(end), math.Float64bits(s.Limits.Min)))
	if s.Digest != 0 {
		own = mix(own, s.Digest)
	}
	return mix(sum, mix(own, math.Float64bits(s.Limits.Max)))
}

func (c *Cohort) reach() int64 { return max(c.hold-c.period, 0) }

// LastBytes returns the memory of the last day that is loaded.
func (c *Cohort) LastBytes() int64 { return int64(c.days[len(c.days)-1].bytes) }

// members appends the sources that have a lane in a day. Machines that come and go after that day make no
// difference to it.
func (w *Worker) members(sources []int, c *Cohort, midnight int64) []int {
	for _, i := range c.sources {
		if life := w.Sources[i].Life; life.From < midnight+model.Day && life.To > midnight-c.reach() {
			sources = append(sources, i)
		}
	}
	return sources
}

// checksum returns that of a day's members. Days between which no machine came or went have the same.
func (w *Worker) checksum(members []int, midnight int64) (sum uint64) {
	for _, i := range members {
		sum = w.Sources[i].addTo(sum, midnight+model.Day)
	}
	return sum
}

// lanesOf returns the source of each of a day's lanes, until it is called for a day with other members.
func (w *Worker) lanesOf(c *Cohort, d *day, midnight int64) []int {
	if d.lanes() == len(c.sources) {
		return c.sources
	}
	if c.lanes == nil || c.lanesOf != d.members {
		c.lanes, c.lanesOf = w.members(c.room[:0], c, midnight), d.members
		c.room = c.lanes
	}
	return c.lanes
}

func (c *Cohort) dayAt(t int64) *day { return c.days[(t-c.first)/model.Day] }

func (c *Cohort) end(t int64) int64 { return model.Floor(t, model.Day) + model.Day }

func (c *Cohort) addTo(b *builder) {
	if d := c.dayAt(b.From); d.columns > 0 {
		d.addSlots(b.slots(c.period), int(b.From%model.Day/c.period))
	}
}
