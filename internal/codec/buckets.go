package codec

import (
	"math"
	"math/bits"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
)

// Stat is what a scan works out for each bucket, besides the number of readings.
type Stat uint8

// The statistics. Count needs no values, and is much the cheapest.
const (
	Count Stat = iota
	Sum
	Min
	Max
	Last
)

var identity = [...]float64{Min: math.Inf(1), Max: math.Inf(-1), Last: 0}

// Buckets gathers one source's readings, from blocks and runs in any order. Bucket i is
// [Edges[i], Edges[i+1]). It reuses its memory from one Reset to the next.
type Buckets struct {
	Edges []int64
	Stat  Stat
	Count []int64
	Value []float64 // the statistic, where Count is not 0; unused for Count
	Time  []int64   // for Last alone: the time of that reading

	// The readings being added: bucket first+i gets those from index cuts[i] to cuts[i+1]-1.
	first               int
	cuts                []int
	segs                []segment
	clocks              []clock // one for each uneven segment
	room                chunkRoom
	column              column
	values              []float64
	times, ints, totals []int64
}

// Reset empties the buckets. Edges must rise, and are not copied.
func (b *Buckets) Reset(edges []int64, stat Stat) {
	n := len(edges) - 1
	b.Edges, b.Stat, b.first = edges, stat, 0
	b.Count, b.Value = sized(b.Count, n), sized(b.Value, n)
	clear(b.Count)
	if stat == Min || stat == Max {
		for i := range b.Value {
			b.Value[i] = identity[stat]
		}
	} else {
		clear(b.Value)
	}
	if stat == Last {
		b.Time = sized(b.Time, n)
		clear(b.Time)
	}
}

func sized[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }

// seek moves to the bucket of the readings' first time, or to the first bucket if that is later.
// It tells whether any bucket overlaps the times from first to last.
func (b *Buckets) seek(first, last int64) bool {
	if last < b.Edges[0] || first >= b.Edges[len(b.Edges)-1] {
		return false
	}
	if first < b.Edges[b.first] || first >= b.Edges[b.first+1] {
		i, _ := slices.BinarySearch(b.Edges, first+1)
		b.first = max(i-1, 0)
	}
	return true
}

// cut finds the index of the first reading at or after each edge, from the current bucket on.
// The segments lie within one day.
func (b *Buckets) cut(segs []segment) {
	edges, cuts, clocks := b.Edges[b.first:], b.cuts[:0], b.clocks
	e, base := 0, 0
	for i := range segs {
		s := &segs[i]
		for ; e < len(edges) && edges[e] <= s.first; e++ {
			cuts = append(cuts, base)
		}
		if s.step == 0 {
			for j := 0; e < len(edges) && edges[e] <= s.last; e++ {
				j = clocks[0].search(edges[e], j, s.n)
				cuts = append(cuts, base+j)
			}
			clocks = clocks[1:]
		} else if e < len(edges) && edges[e] <= s.last {
			// Multiplying by this divides by twice the step, exactly, for numbers below 2^32.
			inverse := math.MaxUint64/uint64(2*s.step) + 1
			for ; e < len(edges) && edges[e] <= s.last; e++ {
				j, _ := bits.Mul64(uint64(edges[e]-s.first+s.step-1)*2, inverse)
				cuts = append(cuts, base+min(int(j), s.n))
			}
		}
		base += s.n
	}
	if e < len(edges) {
		cuts = append(cuts, base)
	}
	b.cuts = cuts
	counts := b.Count[b.first:][:len(cuts)-1]
	for i := range counts {
		counts[i] += int64(cuts[i+1] - cuts[i])
	}
}

// later calls take, in order, with the index of each cut bucket's last reading, unless the bucket
// has a later one already.
func (b *Buckets) later(segs []segment, take func(bucket, index int)) {
	base, clocks := 0, b.clocks
	for i, end := range b.cuts[1:] {
		if end == b.cuts[i] {
			continue
		}
		for ; end > base+segs[0].n; base, segs = base+segs[0].n, segs[1:] {
			if segs[0].step == 0 {
				clocks = clocks[1:]
			}
		}
		t := segs[0].first + int64(end-1-base)*segs[0].step
		if segs[0].step == 0 {
			t = clocks[0].at(end - 1 - base)
		}
		if bucket := b.first + i; t >= b.Time[bucket] {
			b.Time[bucket] = t
			take(bucket, end-1)
		}
	}
}

// AddRun adds a run that lies within one day.
func (b *Buckets) AddRun(f *model.Fact) {
	segs := [1]segment{{n: f.Len(), first: f.Time, last: f.Last(), step: f.Step}}
	if !b.seek(segs[0].first, segs[0].last) {
		return
	}
	if f.Times != nil {
		segs[0].step, b.clocks = 0, append(b.clocks[:0], clock{times: f.Times})
	}
	b.cut(segs[:])
	b.addValues(segs[:], f.Values)
}

func (b *Buckets) addValues(segs []segment, values []float64) {
	switch b.Stat {
	case Count:
	case Last:
		b.later(segs, func(bucket, index int) { b.Value[bucket] = values[index] })
	default:
		out := b.Value[b.first:][:len(b.cuts)-1]
		for i := range out {
			out[i] = reduce(b.Stat, out[i], values[b.cuts[i]:b.cuts[i+1]])
		}
	}
}

// reduce combines acc with values by Sum, Min or Max.
func reduce(stat Stat, acc float64, values []float64) float64 {
	switch stat {
	case Min:
		for _, v := range values {
			acc = min(acc, v)
		}
	case Max:
		for _, v := range values {
			acc = max(acc, v)
		}
	default:
		var sum float64
		for _, v := range values {
			sum += v
		}
		acc += sum
	}
	return acc
}

// merge combines one bucket's statistic with another, by Sum, Min or Max.
func (b *Buckets) merge(bucket int, v float64) {
	b.Value[bucket] = reduce(b.Stat, b.Value[bucket], []float64{v})
}
