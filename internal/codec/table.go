package codec

import (
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
)

// Stat is what a scan works out for each bucket, besides the number of readings.
type Stat uint8

// The statistics. Count needs no values, and is the cheapest.
const (
	Count Stat = iota
	Sum
	Min
	Max
	Last
)

// Buckets is one source's readings. Bucket i is [Edges[i], Edges[i+1]).
type Buckets struct {
	Edges []int64
	Stat  Stat
	Count []int64
	Value []float64 // the statistic, where Count is not 0; unused for Count
	Time  []int64   // for Last alone: the time of that reading
}

// Table gathers the Buckets of several sources, from pages and runs in any order. It reuses its memory.
type Table struct {
	all    Buckets // row after row
	stride int
	scratch
}

// Reset empties the table, and gives it some rows. Edges must rise, and are not copied.
func (t *Table) Reset(rows int, edges []int64, stat Stat) {
	b := &t.all
	t.stride = len(edges) | 1 // a power of two would put all rows in the same few cache sets
	n := rows * t.stride
	b.Edges, b.Stat, b.Count, b.Value = edges, stat, sized(b.Count, n), sized(b.Value, n)
	clear(b.Count)
	clear(b.Value)
	if stat == Last {
		b.Time = sized(b.Time, n)
		clear(b.Time)
	}
}

// Row sets out to a row. It shares the table's memory.
func (t *Table) Row(row int, out *Buckets) {
	from, to := row*t.stride, row*t.stride+len(t.all.Edges)-1
	*out = Buckets{Edges: t.all.Edges, Stat: t.all.Stat, Count: t.all.Count[from:to:to], Value: t.all.Value[from:to:to]}
	if out.Stat == Last {
		out.Time = t.all.Time[from:to:to]
	}
}

// add adds n readings, with their statistic and the time of the last, to the bucket at an index of all.
func (t *Table) add(i int, n int64, v float64, time int64) {
	b := &t.all
	switch first := b.Count[i] == 0; {
	case b.Stat == Sum:
		b.Value[i] += v
	case b.Stat == Last && time >= b.Time[i]:
		b.Value[i], b.Time[i] = v, time
	case first, b.Stat == Min && v < b.Value[i], b.Stat == Max && v > b.Value[i]:
		b.Value[i] = v
	}
	b.Count[i] += n
}

// edgeAfter returns the index of the first edge after a time.
func (t *Table) edgeAfter(time int64) int {
	i, _ := slices.BinarySearch(t.all.Edges, time+1)
	return i
}

// AddRun adds a run to a row.
func (t *Table) AddRun(row int, f *model.Fact) {
	edges := t.all.Edges
	for e, i := 0, f.Before(edges[0]); i < f.Len(); {
		if e++; e < len(edges) && edges[e] <= f.At(i) {
			e = t.edgeAfter(f.At(i))
		}
		if e == len(edges) {
			return
		}
		j := f.Before(edges[e])
		t.add(row*t.stride+e-1, int64(j-i), reduce(t.all.Stat, f.Values[i:j]), f.At(j-1))
		i = j
	}
}

// reduce returns a statistic of one or more values.
func reduce(stat Stat, values []float64) (v float64) {
	switch stat {
	case Sum:
		for _, x := range values {
			v += x
		}
	case Min:
		v, _ = Extremes(values, math.Inf(1), math.Inf(-1))
	case Max:
		_, v = Extremes(values, math.Inf(1), math.Inf(-1))
	default:
		v = values[len(values)-1]
	}
	return v
}
