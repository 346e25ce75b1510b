package sim

import (
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
)

// tally reduces numbers, given in time order, in each way that a query can ask for.
type tally struct {
	n                   int64
	sum, min, max, last float64
}

func (t *tally) add(values ...float64) {
	if len(values) == 0 {
		return
	}
	if t.n == 0 {
		t.min, t.max = values[0], values[0]
	}
	sum, lo, hi := t.sum, t.min, t.max
	for _, v := range values {
		sum += v
		if v < lo {
			lo = v
		}
		if v > hi {
			hi = v
		}
	}
	*t = tally{t.n + int64(len(values)), sum, lo, hi, values[len(values)-1]}
}

// addOne is add for one number, and keeps no last.
func (t *tally) addOne(v float64) {
	if t.n == 0 || v < t.min {
		t.min = v
	}
	if t.n == 0 || v > t.max {
		t.max = v
	}
	t.n, t.sum = t.n+1, t.sum+v
}

// merge adds the numbers of o, and keeps no last.
func (t *tally) merge(o tally) {
	switch {
	case t.n == 0:
		*t = o
	case o.n > 0:
		*t = tally{n: t.n + o.n, sum: t.sum + o.sum, min: min(t.min, o.min), max: max(t.max, o.max)}
	}
}

func (t *tally) reduce(how string) float64 {
	if t.n == 0 {
		return math.NaN()
	}
	switch how {
	case "avg":
		return t.sum / float64(t.n)
	case "count":
		return float64(t.n)
	case "min":
		return t.min
	case "max":
		return t.max
	case "last":
		return t.last
	}
	return t.sum
}

// Cell is the truth about a group of sources in one bucket.
type Cell struct {
	// True is the result on every reading taken, and Observed on those that
	// are not lost. They are NaN if there are none.
	True, Observed float64
	Census
}

// Census counts the readings of a window.
type Census struct {
	// Taken counts them all, and Delivered those that are not lost.
	Taken, Delivered int64
	// Settled counts the delivered ones from before the time up to which the
	// archive is known to be loaded.
	Settled int64
	// Exact tells whether Counts holds: nothing sent later can change them.
	Exact bool
	// Counts are what the archive must report once all that is not lost has come.
	Counts client.Counts
}

func (c *Census) add(o Census) {
	c.Taken += o.Taken
	c.Delivered += o.Delivered
	c.Settled += o.Settled
	c.Exact = c.Exact && o.Exact
	addCounts(&c.Counts, o.Counts)
}

func addCounts(to *client.Counts, c client.Counts) {
	to.Stored += c.Stored
	to.Missing += c.Missing
	to.AtLeast += c.AtLeast
	to.InGaps += c.InGaps
	to.InTail += c.InTail
}

// Oracle works out answers by brute force. It is not safe for concurrent use.
type Oracle struct {
	// Settled is a time before whose slot the archive holds everything that is not lost.
	Settled int64

	spans  []Span
	values []float64
	report client.Report
}

// Cell reduces the readings that sources take in [from, to).
func (o *Oracle) Cell(sources []Source, from, to int64, over, across string) Cell {
	var allTaken, allDelivered tally
	cell := Cell{Census: Census{Exact: true}}
	for _, src := range sources {
		var taken, delivered tally
		first := src.SlotAt(from)
		o.spans = src.AppendSpans(o.spans[:0], first, src.SlotAt(to))
		for _, s := range o.spans {
			o.values = src.AppendValues(o.values[:0], s.Slot, s.N)
			taken.add(o.values...)
			if !s.Lost {
				delivered.add(o.values...)
			}
		}
		if taken.n > 0 {
			allTaken.add(taken.reduce(over))
		}
		if delivered.n > 0 {
			allDelivered.add(delivered.reduce(over))
		}
		census, _ := o.Report(src, from, to)
		cell.add(census)
	}
	cell.True, cell.Observed = allTaken.reduce(across), allDelivered.reduce(across)
	return cell
}

// Report counts a source's readings in [from, to), and lists the holes that
// touch it. The report holds only if the census is Exact, and until the next call.
func (o *Oracle) Report(src Source, from, to int64) (Census, *client.Report) {
	touched := interval{from / Period, (to + Period - 1) / Period}
	first, end, settled := src.SlotAt(from), src.SlotAt(to), o.Settled/Period
	c := Census{Exact: o.surround(src, touched)}
	r := &o.report
	*r = client.Report{Machine: src.Name, Gaps: r.Gaps[:0], Tails: r.Tails[:0]}

	// Before the first reading in o.spans lies either the source's start or,
	// if that reading is before the window, nothing that matters.
	last := Span{Slot: src.Start / Period, Epoch: src.Start, Seq: 1}
	for _, s := range o.spans {
		n := max(0, min(s.End(), end)-max(s.Slot, first))
		c.Taken += n
		if s.Lost {
			continue
		}
		c.Delivered += n
		c.Settled += max(0, min(s.End(), end, settled)-max(s.Slot, first))
		if s.Epoch != last.Epoch {
			addTail(r, last, s.Epoch, touched)
			last = Span{Slot: s.Epoch / Period, Epoch: s.Epoch, Seq: 1}
		}
		addGap(r, last, s, from, to)
		last = s
	}
	addTail(r, last, src.End, touched)
	r.Stored, r.Missing = c.Delivered, r.InGaps+r.InTail
	r.GapCount, r.TailCount = int64(len(r.Gaps)), int64(len(r.Tails))
	c.Counts = r.Counts
	if src.Metric == RelayedJobs {
		c.Exact = o.unbroken(src, touched)
	}
	return c, r
}

// surround leaves in o.spans the window's spans, and enough on either side to
// find both ends of the holes that touch it. It reports whether they are settled.
func (o *Oracle) surround(src Source, w interval) bool {
	settled := o.Settled / Period
	for margin := int64(2); ; margin *= 8 {
		from, to := w.from-margin, w.to+margin
		o.spans = src.AppendSpans(o.spans[:0], from, to)
		if from > src.Start/Period && !slices.ContainsFunc(o.spans, func(s Span) bool { return !s.Lost && s.Slot < w.from }) {
			continue
		}
		closing := slices.IndexFunc(o.spans, func(s Span) bool { return !s.Lost && s.End() >= w.to })
		switch {
		case w.to <= src.Start/Period:
			return true
		case closing >= 0:
			return max(o.spans[closing].Slot, w.to-1) < settled
		case to >= src.End/Period:
			return src.End/Period <= settled
		case to >= settled:
			return false
		}
	}
}

func overlap(a, b interval) int64 { return max(0, min(a.to, b.to)-max(a.from, b.from)) }

// addTail records the unknown stretch from a span until a time.
func addTail(r *client.Report, last Span, until int64, touched interval) {
	if n := overlap(interval{last.End(), until / Period}, touched); n > 0 {
		r.InTail += n
		r.Tails = append(r.Tails, client.Tail{From: last.End() * Period, To: until % Never, Epoch: last.Epoch, Seq: last.Seq + last.N - 1})
	}
}

// addGap records the numbers skipped between two spans of one epoch, as seen from [from, to).
func addGap(r *client.Report, before, after Span, from, to int64) {
	hole, skipped := interval{before.End(), after.Slot}, after.Seq-before.Seq-before.N
	touch := overlap(hole, interval{from / Period, (to + Period - 1) / Period})
	if skipped == 0 || touch == 0 {
		return
	}
	inside := overlap(hole, interval{(from + Period - 1) / Period, to / Period})
	r.InGaps += min(skipped, touch)
	r.AtLeast += max(0, skipped-(hole.to-hole.from-inside))
	r.Gaps = append(r.Gaps, client.Gap{
		Epoch: after.Epoch, First: after.Seq - skipped, Last: after.Seq - 1, From: hole.from * Period, To: hole.to * Period,
	})
}
