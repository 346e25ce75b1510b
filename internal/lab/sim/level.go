package sim

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"
)

// The sources of a metric share a period, so a group's level changes only between slots. Unless they are
// relayed, they have a hold of one slot, and a source's level in a slot is that slot's reading.

// instant is a group in one slot.
type instant struct {
	// delivered and lost are the readings that were taken.
	delivered, lost tally
	// certain and optional are the upper limits of the sources that are in a hole: of those that are
	// known to have a reading there, and of those that may have one. Every lower limit is 0.
	certain, optional tally
}

func (i *instant) add(reading float64, lost bool) {
	if lost {
		i.lost.addOne(reading)
	} else {
		i.delivered.addOne(reading)
	}
}

// bounds returns the least and the greatest level that the stored facts allow.
// The instant is open if they also allow it to have none.
func (i *instant) bounds(across string) (lower, upper float64, open bool) {
	low, high := i.delivered, i.delivered
	low.merge(tally{n: i.certain.n})
	high.merge(i.certain)
	optional := float64(i.optional.n)
	switch {
	case across == "count":
		return float64(low.n), float64(low.n) + optional, false
	case across == "sum":
		return low.sum, high.sum + i.optional.sum, false
	case optional == 0:
		return low.reduce(across), high.reduce(across), false
	case low.n == 0:
		return 0, i.optional.max, true
	case across == "min":
		return 0, high.min, false
	case across == "max":
		return low.max, max(high.max, i.optional.max), false
	}
	most := float64(low.n) + optional
	return low.sum / most, max(high.reduce("avg"), (high.sum+optional*i.optional.max)/most), false
}

// level combines the readings of one slot. It is NaN if the group has no level there.
func (t tally) level(across string) float64 {
	if t.n == 0 && (across == "sum" || across == "count") {
		return 0
	}
	return t.reduce(across)
}

// stretch is a level that lasts so many milliseconds.
type stretch struct {
	level float64
	ms    int64
}

// reduceLevels applies a question's then to stretches in time order, of which some may have no level.
// It reorders them.
func reduceLevels(stretches []stretch, then string) float64 {
	if then == "last" && len(stretches) > 0 {
		return stretches[len(stretches)-1].level
	}
	stretches = slices.DeleteFunc(stretches, func(s stretch) bool { return math.IsNaN(s.level) })
	var levels tally
	var area float64
	var ms int64
	for _, s := range stretches {
		levels.addOne(s.level)
		area, ms = area+s.level*float64(s.ms), ms+s.ms
	}
	switch {
	case ms == 0:
		return math.NaN()
	case then == "avg":
		return area / float64(ms)
	case then == "integral":
		return area / 1000
	case then == "min" || then == "max":
		return levels.reduce(then)
	}
	percent, _ := strconv.ParseInt(strings.TrimPrefix(then, "p"), 10, 64)
	slices.SortFunc(stretches, func(a, b stretch) int { return cmp.Compare(a.level, b.level) })
	for below := stretches[0].ms; 100*below < percent*ms; below += stretches[0].ms {
		stretches = stretches[1:]
	}
	return stretches[0].level
}

// LevelCell is the truth about a group's level in one bucket.
type LevelCell struct {
	Cell
	// Lower and Upper are the loosest bounds that the archive may give, and Coverage is the share of the
	// sources' time that lies in no hole. They hold only if the census is Exact.
	Lower, Upper, Coverage float64
}

// Level combines sources in each slot, and reduces the result over the time in [from, to).
func (o *Oracle) Level(sources []Source, from, to int64, then, across string) LevelCell {
	cell := LevelCell{Cell: Cell{Census: Census{Exact: true}}, Coverage: 1}
	period, addLevels := Period, o.addReadings
	if len(sources) > 0 && sources[0].Metric == RelayedJobs {
		period, addLevels = relayPeriod, o.addHeld
	}
	touched := interval{from / period, (to + period - 1) / period}
	instants := make([]instant, touched.to-touched.from)
	earliest := Never
	var lived, inHoles int64
	for _, src := range sources {
		earliest = min(earliest, src.Start)
		addLevels(instants, touched, src)
		census, report := o.Report(src, from, to)
		cell.add(census)
		lived += overlap(interval{src.Start, src.End}, interval{from, to})
		_, limit := src.Limits()
		addHole := func(begin, end int64, full bool) {
			inHoles += overlap(interval{begin, end}, interval{from, to})
			for slot := max(begin/period, touched.from); slot < min(end/period, touched.to); slot++ {
				if at := &instants[slot-touched.from]; full {
					at.certain.addOne(limit)
				} else {
					at.optional.addOne(limit)
				}
			}
		}
		for _, g := range report.Gaps {
			addHole(g.From, g.To, g.Last-g.First+1 == (g.To-g.From)/Period)
		}
		for _, t := range report.Tails {
			addHole(t.From, cmp.Or(t.To, Never), false)
		}
	}
	if lived > 0 {
		cell.Coverage = float64(lived-inHoles) / float64(lived)
	}
	cell.reduce(instants, interval{max(from, earliest), to}, touched.from*period, period, then, across)
	return cell
}

// addReadings adds what a source takes in some slots to their instants.
func (o *Oracle) addReadings(instants []instant, slots interval, src Source) {
	o.spans = src.AppendSpans(o.spans[:0], slots.from, slots.to)
	for _, s := range o.spans {
		o.values = src.AppendValues(o.values[:0], s.Slot, s.N)
		at := instants[s.Slot-slots.from:]
		for i, v := range o.values {
			at[i].add(v, s.Lost)
		}
	}
}

// reduce works out the cell's figures over some milliseconds, from instants that begin at first, a period apart.
func (c *LevelCell) reduce(instants []instant, during interval, first, period int64, then, across string) {
	var taken, delivered, lower, upper []stretch
	var anyOpen, anyDelivered, anyHole bool
	for i := range instants {
		at, begin := &instants[i], first+int64(i)*period
		ms := overlap(interval{begin, begin + period}, during)
		if ms == 0 {
			continue
		}
		all := at.delivered
		all.merge(at.lost)
		lo, hi, open := at.bounds(across)
		taken = append(taken, stretch{all.level(across), ms})
		delivered = append(delivered, stretch{at.delivered.level(across), ms})
		lower, upper = append(lower, stretch{lo, ms}), append(upper, stretch{hi, ms})
		anyOpen, anyDelivered = anyOpen || open, anyDelivered || at.delivered.n > 0
		anyHole = anyHole || at.certain.n+at.optional.n > 0
	}
	c.True, c.Observed = reduceLevels(taken, then), reduceLevels(delivered, then)
	c.Lower, c.Upper = reduceLevels(lower, then), reduceLevels(upper, then)
	if anyHole && !anyDelivered {
		c.Observed = math.NaN()
	}
	if anyOpen {
		c.Lower, c.Upper = math.Inf(-1), math.Inf(1)
	}
}
