// Package recount works out complete cells from their readings, and rounds only the results. It serves the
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
	// Window is the time that decides the result. Span is the part of it that the cell gathers: all, unless it is in
	// steps. It then leaves out what the cell before it has. Start is the earliest start of the sources.
	Window, Span model.Span
	Start        int64

	// Levels that must meet in time are kept by the span for which they last. Other figures are kept by their weight.
	terms map[model.Span]*term
	// last is the term that was asked for last. Sources mostly need theirs in the same order.
	last *term
	// idle is the time of a level of 0 that is in no term yet, since the next may go on from it.
	idle model.Span
}

// weight is the key of figures that count so many times, divided by a number.
func weight(times, over int64) model.Span { return model.Span{From: times, To: over} }

// term is the sum of some figures or, for the least or greatest across sources, that one.
type term struct {
	count   int64
	sum     model.Sum
	extreme float64
	key     model.Span
	next    *term // that was asked for after it
}

func (c *Cell) picks() bool { return c.Across == model.AcrossMin || c.Across == model.AcrossMax }

func (c *Cell) meansOverTime() bool { return c.Then == model.ThenAvg || c.Then == model.ThenIntegral }

// InSteps tells whether the sources must meet in time, so that the cell keeps each step of their levels.
func (c *Cell) InSteps() bool { return c.Level && (c.Across != model.AcrossSum || !c.meansOverTime()) }

func (c *Cell) term(key model.Span) *term {
	switch last := c.last; {
	case last == nil:
		c.terms = map[model.Span]*term{}
	case last.key == key:
		return last
	case last.next != nil && last.next.key == key:
		c.last = last.next
		return c.last
	}
	t := c.terms[key]
	if t == nil {
		t = &term{key: key}
		c.terms[key] = t
	}
	if c.last != nil {
		c.last.next = t
	}
	c.last = t
	return t
}

// Join adds the levels of another cell that is not in steps, as one term.
func (c *Cell) Join(other *Cell) {
	for key, t := range other.terms {
		c.term(weight(1, 1)).sum.AddTimes(&t.sum, key.From)
	}
}

// Terms returns the number of figures that the cell keeps apart. Each takes about [TermBytes].
func (c *Cell) Terms() int { return len(c.terms) }

// TermBytes is the memory of a term.
const TermBytes = 220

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
	part := Machine{count: int64(run.Len()), latest: run.Last(), value: run.Values[run.Len()-1]}
	switch over {
	case model.OverMin:
		part.value = slices.Min(run.Values)
	case model.OverMax:
		part.value = slices.Max(run.Values)
	case model.OverSum, model.OverAvg:
		for _, v := range run.Values {
			m.sum.Add(v)
		}
	}
	m.Join(over, &part)
}

// Join adds other readings of the machine.
func (m *Machine) Join(over model.Over, other *Machine) {
	if other.count == 0 {
		return
	}
	if m.count == 0 || over == model.OverLast && other.latest > m.latest ||
		over == model.OverMin && other.value < m.value || over == model.OverMax && other.value > m.value {
		m.latest, m.value = other.latest, other.value
	}
	m.count += other.count
	m.sum.AddParts(other.sum.Parts())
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

// AddStretch adds what a source's stretch has within a window and the cell's span.
func (c *Cell) AddStretch(st *model.Stretch, period int64, window model.Span) {
	switch in := st.Intersect(window).Intersect(c.Span); {
	case in.Empty():
	case st.Values != nil:
		for i := (in.From - st.From) / period; st.From+i*period < in.To; i++ {
			from := st.From + i*period
			c.addLevel(model.Span{From: max(from, in.From), To: min(from+period, in.To)}, st.Values[i])
		}
	case st.Held:
		c.addLevel(in, st.Value)
	}
}

// addLevel makes few terms of zeros, since most cells in doubt are idle.
func (c *Cell) addLevel(lasts model.Span, v float64) {
	switch {
	case v == 0 && c.Across == model.AcrossSum:
	case !c.InSteps():
		c.add(c.term(weight(lasts.Length(), 1)), v)
	case v != 0:
		c.add(c.term(lasts), v)
	case c.idle.To == lasts.From && !c.idle.Empty():
		c.idle.To = lasts.To
	default:
		c.endIdle()
		c.idle = lasts
	}
}

func (c *Cell) endIdle() {
	if !c.idle.Empty() {
		c.add(c.term(c.idle), 0)
	}
	c.idle = model.Span{}
}

// Append appends the cell for another node.
func (c *Cell) Append(b []byte) []byte {
	c.endIdle()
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

// figure returns the result of a cell that is not in steps.
func (c *Cell) figure() float64 {
	switch {
	case c.Level: // a level that adds up is 0 with no term
		return c.overTime(c.weighed(), max(c.Span.Intersect(model.Span{From: c.Start, To: model.Forever}).Length(), 0))
	case len(c.terms) == 0:
		return math.NaN()
	case c.picks():
		return c.terms[weight(1, 1)].extreme
	}
	var machines int64
	for _, t := range c.terms {
		machines += t.count
	}
	return quotient(c.weighed(), c.divisor(machines))
}

// divisor returns what the sum of so many sources' figures is divided by.
func (c *Cell) divisor(sources int64) int64 {
	if c.Across == model.AcrossAvg {
		return sources
	}
	return 1
}

// overTime returns the result, given the sum of the levels of so many milliseconds.
func (c *Cell) overTime(sum *big.Rat, length int64) float64 {
	switch {
	case length == 0:
		return math.NaN()
	case c.Then == model.ThenIntegral:
		return quotient(sum, 1000)
	}
	return quotient(sum, length)
}

// weighed returns the sum of terms that are kept by their weight.
func (c *Cell) weighed() *big.Rat {
	sum := new(big.Rat)
	for key, t := range c.terms {
		share := t.sum.Rat()
		sum.Add(sum, share.Mul(share, big.NewRat(key.From, key.To)))
	}
	return sum
}

func quotient(sum *big.Rat, over int64) float64 {
	f, _ := sum.Quo(sum, big.NewRat(over, 1)).Float64()
	return f
}

func compare(a, b model.Span) int {
	return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To))
}
