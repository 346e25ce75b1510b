package tile

import (
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
)

// Stat is what a scan works out for each bucket, besides the number of readings.
type Stat uint8

// The statistics. Count is the cheapest.
const (
	Count Stat = iota
	Sum
	Min
	Max
	Last
)

// empty is, for each statistic, the value of a bucket with no reading.
var empty = [...]float64{Min: math.Inf(1), Max: math.Inf(-1), Last: 0}

// MaxColumns is the most sources in a table.
const MaxColumns = 4 * Lanes

// margin is the room before and after a table, into which the kernels may add nothing.
const margin = Lanes

// Buckets holds the readings of some sources side by side: what the source of column c has in bucket b
// is at index b·Stride + c. It reuses its memory.
type Buckets struct {
	Stat   Stat
	Stride int
	// Count is a float so that vectors can divide by it. It is exact: no source has 2^53 slots.
	Count []float64
	Value []float64 // the statistic; without a reading, +Inf for Min, -Inf for Max, and else 0
	Time  []int64   // for Last alone: the time of that reading

	counts, values []float64 // with their margins
}

// Reset makes room for some empty buckets.
func (b *Buckets) Reset(sources, buckets int, stat Stat) {
	if b.Stat, b.Stride = stat, sources; sources > fewLanes {
		b.Stride = (sources + 7) &^ 7
	}
	if b.Stride%32 == 0 {
		b.Stride += 8 // or one source's buckets would all fall in the same few cache sets
	}
	n := buckets * b.Stride
	b.counts, b.values = buffers.Sized(b.counts, n+2*margin), buffers.Sized(b.values, n+2*margin)
	b.Count, b.Value = b.counts[margin:], b.values[margin:]
	clear(b.Count[:n])
	if stat != Count {
		clear(b.Value[:n])
	}
	switch stat {
	case Min, Max:
		vector.Raise(b.Value[:n], empty[stat])
	case Last:
		b.Time = buffers.Sized(b.Time, n)
		clear(b.Time)
	}
}

// At returns one bucket of the columns from some on. What lies past the last column belongs to other
// buckets. For Count, the values mean nothing.
func (b *Buckets) At(bucket, column int) (counts, values *[Lanes]float64) {
	i := bucket*b.Stride + column
	return (*[Lanes]float64)(b.Count[i:]), (*[Lanes]float64)(b.Value[i:])
}

// add adds n > 0 readings, with their statistic and the time of the last, at an index.
func (b *Buckets) add(i, n int, v float64, time int64) {
	switch {
	case b.Stat == Sum:
		b.Value[i] += v
	case b.Stat == Last && time >= b.Time[i]:
		b.Value[i], b.Time[i] = v, time
	case b.Stat == Min && v < b.Value[i], b.Stat == Max && v > b.Value[i]:
		b.Value[i] = v
	}
	b.Count[i] += float64(n)
}

// Table gathers Buckets from pages and runs, in any order. Bucket i is [edges[i], edges[i+1]).
type Table struct {
	Buckets
	edges   []int64
	sources int
	cursor  *cursor
}

// Reset empties the table. Edges must rise, and are not copied.
func (t *Table) Reset(sources int, edges []int64, stat Stat) {
	t.edges, t.sources = edges, sources
	t.Buckets.Reset(sources, len(edges)-1, stat)
}

// Stored sets each source's number of readings in all the buckets.
func (t *Table) Stored(stored *[MaxColumns]float64) {
	all := stored[:t.sources]
	clear(all)
	for i := range len(t.edges) - 1 {
		vector.Add(all, all, t.Count[i*t.Stride:])
	}
}

// Span returns the time of all the buckets.
func (t *Table) Span() model.Span { return model.Span{From: t.edges[0], To: t.edges[len(t.edges)-1]} }

// Cuts tells whether an edge lies inside a span.
func (t *Table) Cuts(s model.Span) bool {
	next := t.bucketOf(s.From) + 1
	return next < len(t.edges) && t.edges[next] < s.To
}

// bucketOf returns the bucket that has a time: -1 before the first, and their number after the last.
func (t *Table) bucketOf(time int64) int {
	i, _ := slices.BinarySearch(t.edges, time+1)
	return i - 1
}

// AddRun adds a run of the source of some column.
func (t *Table) AddRun(column int, f *model.Fact) {
	i, end := f.Before(t.edges[0]), f.Before(t.edges[len(t.edges)-1])
	if i >= end {
		return
	}
	for bucket := t.bucketOf(f.At(i)); i < end; bucket++ {
		edge, j := t.edges[bucket+1], i+1
		if f.At(i) >= edge { // buckets are shorter than the step
			bucket = t.bucketOf(f.At(i))
			edge = t.edges[bucket+1]
		}
		for near := min(i+4, end); j < near && f.At(j) < edge; {
			j++
		}
		if j == i+4 {
			j = f.Before(edge)
		}
		t.add(bucket*t.Stride+column, j-i, reduce(t.Stat, f.Values[i:j]), f.At(j-1))
		i = j
	}
}

// reduce returns a statistic of one or more values.
func reduce(stat Stat, values []float64) (v float64) {
	switch stat {
	case Sum:
		for ; len(values) >= 8; values = values[4:] { // in pairs, so that few additions wait for the last
			v += (values[0] + values[1]) + (values[2] + values[3])
		}
		for _, x := range values {
			v += x
		}
	case Min:
		v, _ = vector.Extremes(values)
	case Max:
		_, v = vector.Extremes(values)
	case Last:
		v = values[len(values)-1]
	}
	return v
}
