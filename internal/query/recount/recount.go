// Package recount works out one complete cell from its readings, and rounds only the result. It serves the
// few cells in which terms of both signs have all but cancelled, so that the usual sums may be far off.
package recount

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"math/big"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
)

// Doubt names a group by the ID of any member, and some of its buckets in order.
type Doubt struct {
	Machine uint32
	Buckets []int
}

// Cell gathers the sources of one group in one bucket. Cells over disjoint sets of machines add up in any order.
type Cell struct {
	model.Reduction
	// Level tells that Then takes the place of Over.
	Level bool
	Then  model.Then
	// Span is the bucket, and Start the earliest start of the sources.
	Span  model.Span
	Start int64

	// Levels that must meet in time are kept by the span for which they last. Other figures are kept by their weight.
	terms map[model.Span]*term
}

// weight is the key of figures that count so many times, divided by a number.
func weight(times, over int64) model.Span { return model.Span{From: times, To: over} }

// term is the sum of some figures or, for the least or greatest across sources, that one.
type term struct {
	count   int64
	sum     model.Sum
	extreme float64
}

func (c *Cell) picks() bool { return c.Across == model.AcrossMin || c.Across == model.AcrossMax }

func (c *Cell) meansOverTime() bool { return c.Then == model.ThenAvg || c.Then == model.ThenIntegral }

func (c *Cell) additive() bool { return c.Across == model.AcrossSum && c.meansOverTime() }

func (c *Cell) term(key model.Span) *term {
	t := c.terms[key]
	if t == nil {
		if t = new(term); c.terms == nil {
			c.terms = map[model.Span]*term{}
		}
		c.terms[key] = t
	}
	return t
}

// Terms returns the number of figures that the cell keeps apart. Each takes about [TermBytes].
func (c *Cell) Terms() int { return len(c.terms) }

// TermBytes is the memory of a term.
const TermBytes = 200

func (c *Cell) add(t *term, v float64) {
	if c.picks() {
		c.join(t, &term{count: 1, extreme: v})
		return
	}
	t.count++
	t.sum.Add(v)
}

func (c *Cell) join(t, other *term) {
	if t.count == 0 || other.extreme < t.extreme == (c.Across == model.AcrossMin) {
		t.extreme = other.extreme
	}
	t.count += other.count
	t.sum.AddParts(other.sum.Parts())
}

// Machine reduces the readings of one machine in a bucket of an over question. They may come in any order.
type Machine struct {
	count, latest int64
	sum           model.Sum
	value         float64
}

// Add adds readings.
func (m *Machine) Add(over model.Over, run *model.Fact) {
	switch first := m.count == 0; over {
	case model.OverLast:
		if first || run.Last() > m.latest {
			m.latest, m.value = run.Last(), run.Values[run.Len()-1]
		}
	case model.OverMin:
		if v := slices.Min(run.Values); first || v < m.value {
			m.value = v
		}
	case model.OverMax:
		if v := slices.Max(run.Values); first || v > m.value {
			m.value = v
		}
	default:
		for _, v := range run.Values {
			m.sum.Add(v)
		}
	}
	m.count += int64(run.Len())
}

// AddMachine adds all that a machine has in the bucket of an over question.
func (c *Cell) AddMachine(m *Machine) {
	over := int64(1)
	if c.Over == model.OverAvg {
		over = m.count
	}
	switch {
	case m.count == 0:
	case !c.Over.Sums():
		c.add(c.term(weight(1, 1)), m.value)
	case c.picks():
		c.add(c.term(weight(1, 1)), m.sum.Over(over))
	default:
		c.join(c.term(weight(1, over)), &term{count: 1, sum: m.sum})
	}
}

// AddStretch adds what a source's stretch has within a window and the bucket.
func (c *Cell) AddStretch(st *model.Stretch, period int64, window model.Span) {
	in := st.Intersect(window).Intersect(c.Span)
	if c.Then == model.ThenLast {
		in.From = max(in.From, c.Span.To-1)
	}
	if in.Empty() || st.Values == nil && !st.Held {
		return
	}
	if st.Values == nil {
		c.add(c.term(c.keyOf(in)), st.Value)
		return
	}
	var key model.Span
	var t *term
	for i := (in.From - st.From) / period; st.From+i*period < in.To; i++ {
		from := st.From + i*period
		for st.Values[i] == 0 && st.From+(i+1)*period < in.To && st.Values[i+1] == 0 { // most cells in doubt are idle
			i++
		}
		if next := c.keyOf(in.Intersect(model.Span{From: from, To: st.From + (i+1)*period})); next != key {
			key, t = next, c.term(next)
		}
		c.add(t, st.Values[i])
	}
}

func (c *Cell) keyOf(lasts model.Span) model.Span {
	if c.additive() {
		return weight(lasts.Length(), 1)
	}
	return lasts
}

// Append appends the cell for another node.
func (c *Cell) Append(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(c.Start))
	for _, key := range slices.SortedFunc(maps.Keys(c.terms), compare) {
		t := c.terms[key]
		small, large := t.sum.Parts()
		for _, n := range [...]int64{key.From, key.To, t.count} {
			b = binary.AppendUvarint(b, uint64(n))
		}
		if c.picks() {
			small = []float64{t.extreme}
		}
		for _, values := range [...][]float64{small, large} {
			b = binary.AppendUvarint(b, uint64(len(values)))
			for _, v := range values {
				b = binary.LittleEndian.AppendUint64(b, math.Float64bits(v))
			}
		}
	}
	return b
}

// Receive adds a cell that [Cell.Append] wrote for the same question and bucket.
func (c *Cell) Receive(data []byte) error {
	r := codec.Reader{B: data}
	list := func(values []float64) []float64 {
		for range r.Int(len(r.B) / 8) {
			values = append(values, math.Float64frombits(r.Uint64()))
		}
		return values
	}
	var small, large []float64
	for c.Start = min(c.Start, int64(r.Uvarint())); len(r.B) > 0 && r.Err() == nil; {
		t := c.term(model.Span{From: int64(r.Uvarint()), To: int64(r.Uvarint())})
		other := term{count: int64(r.Uvarint())}
		if small, large = list(small[:0]), list(large[:0]); c.picks() && len(small) == 1 {
			other.extreme = small[0]
		} else {
			t.sum.AddParts(small, large)
		}
		c.join(t, &other)
	}
	return r.Err()
}

// Figure returns the result of a cell that has its whole group, or NaN if there is none.
func (c *Cell) Figure() float64 {
	span := c.Span.Intersect(model.Span{From: c.Start, To: model.Forever})
	switch {
	case len(c.terms) == 0 && (!c.Level || c.Across != model.AcrossSum || span.Empty()): // a level that adds up is 0 with none
		return math.NaN()
	case c.Level && c.additive():
		return c.overTime(span.Length())
	case c.Level:
		return c.reduce(span)
	case c.picks():
		return c.terms[weight(1, 1)].extreme
	}
	var machines int64
	for _, t := range c.terms {
		machines += t.count
	}
	return c.weighed(c.divisor(machines))
}

// divisor returns what the sum of so many sources' figures is divided by.
func (c *Cell) divisor(sources int64) int64 {
	if c.Across == model.AcrossAvg {
		return sources
	}
	return 1
}

// overTime returns the result, given that the terms are weighed by milliseconds, of which so many have a level.
func (c *Cell) overTime(length int64) float64 {
	if c.Then == model.ThenIntegral {
		return c.weighed(1000)
	}
	return c.weighed(length)
}

func (c *Cell) weighed(over int64) float64 {
	sum := new(big.Rat)
	for key, t := range c.terms {
		share := t.sum.Rat()
		sum.Add(sum, share.Mul(share, big.NewRat(key.From, key.To)))
	}
	f, _ := sum.Quo(sum, big.NewRat(over, 1)).Float64()
	return f
}

// reduce combines the levels at each instant of a span, and then over time.
func (c *Cell) reduce(span model.Span) float64 {
	if c.Then == model.ThenLast {
		span.From = span.To - 1
	}
	weighed := Cell{Then: c.Then}
	var reducer model.Reducer
	var length int64
	reducer.Reset(c.Then, c.Span.Length())
	c.eachStep(span, func(t *term, lasts int64) {
		if t.count == 0 && c.Across != model.AcrossSum {
			return
		}
		if length += lasts; c.picks() {
			t.sum.Add(t.extreme)
		}
		if c.meansOverTime() {
			weighed.term(weight(lasts, c.divisor(t.count))).sum.AddParts(t.sum.Parts())
			return
		}
		v := t.sum.Over(c.divisor(t.count))
		reducer.Add(model.Figures{Observed: v, Lower: v, Upper: v}, false, lasts)
	})
	if c.meansOverTime() {
		return weighed.overTime(length)
	}
	return reducer.Figures().Observed
}

func compare(a, b model.Span) int {
	return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To))
}
