package tile

import (
	"math"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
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
