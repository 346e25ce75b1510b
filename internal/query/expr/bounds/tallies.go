package bounds

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// totals counts the usual points of some columns at each step, and may add them up.
type totals struct {
	counts []int32
	// least and most are in use only once a column has lost something.
	values, least, most exact.Sums
	lost                bool
	// Many groups have one series. So the first column is only kept, and is added once something needs the sums.
	first Column
	// isSole tells that the totals have no other column, and isPending that the sums lack it.
	isSole, isPending, isUsed bool
}

func (t *totals) reset(steps int) {
	t.counts, t.lost = buffers.Sized(t.counts, steps), false
	clear(t.counts)
	t.values.Reset(steps)
	t.isSole, t.isPending, t.isUsed = false, false, false
}

// settle adds the first column to the sums.
func (t *totals) settle() {
	if t.isPending {
		t.isPending = false
		t.addNow(t.first.figures(0, t.first.Len()), t.first.lost)
	}
}

// beginMore comes before the sums get anything but their first column.
func (t *totals) beginMore() {
	t.settle()
	t.isSole, t.isUsed = false, true
}

func (t *totals) beginLosses() {
	for _, sums := range [...]*exact.Sums{&t.least, &t.most} {
		if !t.lost {
			sums.Reset(len(t.counts))
			sums.Join(&t.values)
		}
	}
	t.lost = true
}

func (t *totals) count(f exact.Figures) { vector.CountNumbers(t.counts, f.Values) }

func (t *totals) add(f exact.Figures, lost bool) {
	if t.isUsed {
		t.beginMore()
		t.addNow(f, lost)
		return
	}
	t.first, t.isSole, t.isPending, t.isUsed = ColumnIn(buffers.Sized(t.first.values, ColumnFloats*len(f.Values))), true, true, true
	t.first.lost = lost
	copy(t.first.values, f.Values)
	if lost {
		copy(t.first.least, f.Least)
		copy(t.first.most, f.Most)
	}
}

func (t *totals) addNow(f exact.Figures, lost bool) {
	if lost {
		t.beginLosses()
	}
	t.values.Add(f.Values)
	for _, bound := range [...]struct {
		sums *exact.Sums
		of   []float64
	}{{&t.least, f.Least}, {&t.most, f.Most}} {
		if t.lost {
			bound.sums.AddWhere(bound.of, f.Values)
		}
	}
}

// widest returns the sums of the widest bounds.
func (t *totals) widest() (least, most *exact.Sums) {
	if t.lost {
		return &t.least, &t.most
	}
	return &t.values, &t.values
}

func (t *totals) join(o *totals) {
	t.beginMore()
	o.settle()
	for i, n := range o.counts {
		t.counts[i] += n
	}
	if o.lost {
		t.beginLosses()
	}
	t.values.Join(&o.values)
	if t.lost {
		least, most := o.widest()
		t.least.Join(least)
		t.most.Join(most)
	}
}

// addTo adds the points of a step to a tally.
func (t *totals) addTo(tally *Tally, step int) {
	count := t.counts[step]
	if count == 0 {
		return
	}
	t.settle()
	sum := t.values.At(step)
	least, most := sum, sum
	if t.lost {
		least, most = t.least.At(step), t.most.At(step)
	}
	if least == sum && most == sum {
		tally.sum.Include(&sum)
		tally.count += count
	} else {
		tally.unsure().certain.join(&terms{lower: sum, upper: sum, least: least, most: most, count: float64(count)})
	}
}

// finish is [Tally.Finish] for the points of a step, of which there is at least one.
func (t *totals) finish(p *Point, name string, step int) {
	per := int64(1)
	switch name {
	case "count":
		p.setUsual(float64(t.counts[step]), 0, 0)
		return
	case "avg":
		per = int64(t.counts[step])
	}
	if t.isSole {
		t.first.Get(step, p)
		return
	}
	v, side := t.values.Figure(step, per)
	least, below, most, above := v, side, v, side
	if t.lost {
		least, below = t.least.Figure(step, per)
		most, above = t.most.Figure(step, per)
	}
	if finite(least) && finite(most) {
		p.setUsual(v, min(v, stepped(least, below&exact.Below)), max(v, stepped(most, above&exact.Above)))
		return
	}
	var tally Tally
	t.addTo(&tally, step)
	*p = tally.Finish(name)
}

func (t *totals) append(b []byte, withSums bool) []byte {
	t.settle()
	b = slices.Grow(b, 4*len(t.counts))
	for _, n := range t.counts {
		b = binary.LittleEndian.AppendUint32(b, uint32(n))
	}
	switch {
	case !withSums:
		return b
	case t.lost:
		return t.most.Append(t.least.Append(t.values.Append(append(b, 1))))
	}
	return t.values.Append(append(b, 0))
}

// receive joins what append has written for so many steps, from one of those on. With sums it takes them all.
func (t *totals) receive(r *codec.Reader, steps, first int, withSums bool) {
	t.beginMore()
	counts := r.Bytes(4 * steps)
	for i := 0; i < len(t.counts) && r.Err() == nil; i++ {
		t.counts[i] += int32(binary.LittleEndian.Uint32(counts[4*(first+i):]))
	}
	if !withSums {
		return
	}
	lost := r.Byte() != 0
	if lost {
		t.beginLosses()
	}
	values := *r
	receiveSums(&t.values, r)
	for _, sums := range [...]*exact.Sums{&t.least, &t.most} {
		if lost {
			receiveSums(sums, r)
		} else if t.lost {
			receiveSums(sums, new(values))
		}
	}
}

func receiveSums(sums *exact.Sums, r *codec.Reader) {
	length := sums.Receive(r.B)
	if length == 0 {
		r.Fail()
	}
	r.Bytes(length)
}

// sparse has an item for each of some steps. Its zero items take no memory.
type sparse[T any] struct {
	steps int
	// places is empty, or has one more than the index of each step's item.
	places []int32
	items  []T
}

func (s *sparse[T]) reset(steps int) { *s = sparse[T]{steps, s.places[:0], s.items[:0]} }

// find returns the item of a step, or nil. It is valid until an item is added.
func (s *sparse[T]) find(step int) *T {
	if len(s.places) == 0 || s.places[step] == 0 {
		return nil
	}
	return &s.items[s.places[step]-1]
}

// at is find, but adds the item if there is none.
func (s *sparse[T]) at(step int) *T {
	if len(s.places) == 0 {
		s.places = buffers.Sized(s.places, s.steps)
		clear(s.places)
	}
	if s.places[step] == 0 {
		var zero T
		if len(s.items) == cap(s.items) {
			s.items = slices.Grow(s.items, min(8+7*len(s.items), s.steps-len(s.items)))
		}
		s.items = append(s.items, zero)
		s.places[step] = int32(len(s.items))
	}
	return &s.items[s.places[step]-1]
}

// each yields the items in the order of their steps.
func (s *sparse[T]) each(yield func(int, *T) bool) {
	for step, place := range s.places {
		if place != 0 && !yield(step, &s.items[place-1]) {
			return
		}
	}
}

// Tallies has a [Tally] for each step of a group.
type Tallies struct {
	usual totals
	rest  sparse[Tally]
}

var spareTallies = sync.Pool{New: func() any { return new(Tallies) }}

// NewTallies returns so many tallies of nothing.
func NewTallies(steps int) *Tallies {
	t := spareTallies.Get().(*Tallies)
	t.usual.reset(steps)
	t.rest.reset(steps)
	return t
}

// Release ends their use, so that others can have their memory.
func (t *Tallies) Release() { spareTallies.Put(t) }

// At returns a tally to which more can be added for a step. It is valid until the next call.
func (t *Tallies) At(step int) *Tally { return t.rest.at(step) }

// Add adds the points of a column, perhaps only to give a count.
func (t *Tallies) Add(c *Column, onlyCounts bool) {
	f := c.figures(0, c.Len())
	t.usual.count(f)
	if !onlyCounts {
		t.usual.add(f, c.lost)
	}
	for step, p := range c.EachOdd {
		if onlyCounts {
			t.At(step).addCounted(p)
		} else {
			t.At(step).add(p)
		}
	}
}

// Join adds other tallies.
func (t *Tallies) Join(o *Tallies) {
	t.usual.join(&o.usual)
	for step, tally := range o.rest.each {
		t.At(step).Join(tally)
	}
}

// IsEmpty tells whether a step has no point.
func (t *Tallies) IsEmpty(step int) bool {
	rest := t.rest.find(step)
	return t.usual.counts[step] == 0 && (rest == nil || rest.IsEmpty())
}

// whole returns the tally of a step with all its points. That may be spare, which it then empties first.
func (t *Tallies) whole(step int, spare *Tally) *Tally {
	rest := t.rest.find(step)
	if rest != nil && t.usual.counts[step] == 0 {
		return rest
	}
	*spare = Tally{}
	t.usual.addTo(spare, step)
	if rest != nil {
		spare.Join(rest)
	}
	return spare
}

// Finish sets a point to the aggregation of some name, for a step that is not empty.
func (t *Tallies) Finish(p *Point, name string, step int) {
	var spare Tally
	if t.rest.find(step) == nil {
		t.usual.finish(p, name, step)
	} else {
		*p = t.whole(step, &spare).Finish(name)
	}
}

// FinishAll is Finish for some steps of a column.
func (t *Tallies) FinishAll(c *Column, name string, steps []bool) {
	var p Point
	onlyCounts := name == "count"
	for step, isWanted := range steps {
		switch {
		case !isWanted:
		case onlyCounts && t.rest.find(step) == nil:
			c.PutExactly(step, float64(t.usual.counts[step]))
		default:
			t.Finish(&p, name, step)
			c.Put(step, &p)
		}
	}
}

// columnsTag begins tallies that are in columns. No single tally begins so.
const columnsTag = 0x80

// Append appends the tallies.
func (t *Tallies) Append(b []byte) []byte {
	b = t.usual.append(append(b, columnsTag), true)
	for step, tally := range t.rest.each {
		b = tally.append(binary.AppendUvarint(b, uint64(step)), inWords)
	}
	return b
}

// AppendEach is Append for a node of the last release, which reads one tally after another.
func (t *Tallies) AppendEach(b []byte) []byte {
	var spare Tally
	for step := range t.usual.counts {
		b = t.whole(step, &spare).append(b, briefly)
	}
	return b
}

// Receive joins the tallies that [Tallies.Append] or [Tallies.AppendEach] has written, which are all that the reader has.
func (t *Tallies) Receive(r *codec.Reader) {
	steps := len(t.usual.counts)
	if len(r.B) == 0 || r.B[0] != columnsTag {
		for step := range steps {
			t.At(step).Receive(r)
		}
		return
	}
	r.Byte()
	t.usual.receive(r, steps, 0, true)
	for len(r.B) > 0 && r.Err() == nil {
		t.At(r.Int(steps - 1)).Receive(r)
	}
}
