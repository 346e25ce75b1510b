package tile

import (
	"math"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model/exact"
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

// hasFigure tells whether the statistic is one that blocks have a figure for.
func (s Stat) hasFigure() bool { return s != Count && s != Last }

// combiners has how the heights are tallied for each statistic.
var combiners = [Last + 1]vector.Combiner{Min: vector.Least, Max: vector.Greatest}

// empty is, for each statistic, the value of a bucket with no reading.
var empty = [...]float64{Min: math.Inf(1), Max: math.Inf(-1), Last: 0}

// MaxColumns is the most sources in a table.
const MaxColumns = vector.BucketPages * Lanes

// fewLanes is the most that are quicker one by one.
const fewLanes = 4

// margin is the room before and after a table, into which the kernels may add nothing.
const margin = Lanes

// Buckets holds the readings of some sources side by side: what the source of column c has in bucket b
// is at index b·Stride + c. It reuses its memory.
type Buckets struct {
	Stat   Stat
	Stride int
	// Count is a float so that vectors can divide by it. It is exact: no source has 2^53 slots.
	Count []float64
	// Value is the statistic; without a reading, +Inf for Min, -Inf for Max, and else 0. For Sum it is the units of Sums.
	Value []float64
	Sums  vector.Sums
	Time  []int64 // for Last alone: a time in the slot of that reading, and not after it

	counts, values []float64 // with their margins
	times          []int64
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
	case Sum:
		b.Sums.Reset(b.Value[:n])
	case Min, Max:
		vector.Raise(b.Value[:n], empty[stat])
	case Last:
		b.times = buffers.Sized(b.times, n+2*margin)
		b.Time = b.times[margin:]
		clear(b.Time[:n])
	}
}

// At returns one bucket of the columns from some on. What lies past the last column belongs to other
// buckets. For Count, the values mean nothing.
func (b *Buckets) At(bucket, column int) (counts, values *[Lanes]float64) {
	i := bucket*b.Stride + column
	return (*[Lanes]float64)(b.Count[i:]), (*[Lanes]float64)(b.Value[i:])
}

// Figure returns the statistic at an index that has a reading.
func (b *Buckets) Figure(i int) exact.Sum {
	switch b.Stat {
	case Count:
		return exact.Sum{}
	case Sum:
		return b.Sums.At(i)
	}
	return exact.Of(b.Value[i])
}

// bucketIn returns one bucket of a column of figures.
func bucketIn[T any](figures []T, bucket, stride int) []T { return figures[bucket*stride:][:stride] }

// Copy sets a bucket to one of some buckets with the same sources and statistic. Of sums it takes only the units.
func (b *Buckets) Copy(bucket int, from *Buckets, other int) {
	n := b.Stride
	copy(bucketIn(b.Count, bucket, n), bucketIn(from.Count, other, n))
	if b.Stat != Count {
		copy(bucketIn(b.Value, bucket, n), bucketIn(from.Value, other, n))
	}
	if b.Stat == Last {
		copy(bucketIn(b.Time, bucket, n), bucketIn(from.Time, other, n))
	}
}

// Append is like Copy, but adds the other bucket's readings, which are later. Sums must be [vector.Sums.Addable], and be loaded anew afterwards.
func (b *Buckets) Append(bucket int, from *Buckets, other int) {
	n := b.Stride
	counts, later := bucketIn(b.Count, bucket, n), bucketIn(from.Count, other, n)
	vector.Add(counts, counts, later)
	if b.Stat.hasFigure() {
		combiners[b.Stat].Each(bucketIn(b.Value, bucket, n), bucketIn(from.Value, other, n))
	}
	for column := 0; column < n && b.Stat == Last; column++ {
		if later[column] > 0 {
			b.Value[bucket*n+column], b.Time[bucket*n+column] = from.Value[other*n+column], from.Time[other*n+column]
		}
	}
}

// addValues adds one or more readings at an index, given the time of the last.
func (b *Buckets) addValues(i int, values []float64, time int64) {
	v := values[len(values)-1]
	switch b.Stat {
	case Sum:
		b.Sums.AddAll(i, values)
	case Min:
		v, _ = vector.Extremes(values)
	case Max:
		_, v = vector.Extremes(values)
	}
	b.add(i, len(values), v, time)
}

// add adds n > 0 readings, with the time of the last, at an index. It takes their statistic, unless that is Sum.
func (b *Buckets) add(i, n int, v float64, time int64) {
	switch {

	case b.Stat == Last && time >= b.Time[i]:
		b.Value[i], b.Time[i] = v, time
	case b.Stat == Min && v < b.Value[i], b.Stat == Max && v > b.Value[i]:
		b.Value[i] = v
	}
	b.Count[i] += float64(n)
}
