package codec

import (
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

// Buckets holds the readings of up to PageSources sources, side by side: what source s has in
// bucket b is at index b·Stride + s. It reuses its memory.
type Buckets struct {
	Stat   Stat
	Stride int
	Count  []int64
	Value  []float64 // the statistic; 0 where there is no reading, and for Count
	Time   []int64   // for Last alone: the time of that reading
}

// Reset makes room for some empty buckets.
func (b *Buckets) Reset(sources, buckets int, stat Stat) {
	b.Stat, b.Stride = stat, sources
	if sources%16 == 0 {
		b.Stride += 8 // or one source's buckets would all fall in the same few cache sets
	}
	n := buckets * b.Stride
	b.Count, b.Value = sized(b.Count, n+PageSources), sized(b.Value, n+PageSources)
	clear(b.Count[:n])
	clear(b.Value[:n])
	if stat == Last {
		b.Time = sized(b.Time, n+PageSources)
		clear(b.Time[:n])
	}
}

// At returns one bucket of every source. What lies past the last source belongs to other buckets.
func (b *Buckets) At(bucket int) (counts *[PageSources]int64, values *[PageSources]float64) {
	return (*[PageSources]int64)(b.Count[bucket*b.Stride:]), (*[PageSources]float64)(b.Value[bucket*b.Stride:])
}

// add adds n > 0 readings, with their statistic and the time of the last, at an index.
func (b *Buckets) add(i int, n int64, v float64, time int64) {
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

// Table gathers Buckets from pages and runs, in any order. Bucket i is [edges[i], edges[i+1]).
type Table struct {
	Buckets
	// Stored is the number of each source's readings in all the buckets.
	Stored [PageSources]int64

	edges         []int64
	lanes         lanes
	clock         clock
	chunk         chunk
	unfolded      unfolded
	cuts          []uint8
	memo, earlier *Memo  // for the grid's track, and for the one before
	ahead         *Table // scans the next track
	recorder      *Table // makes records for it
	ranks         list   // of the extremes in the loaded tile
	draft         []byte
}

// Reset empties the table. Edges must rise, and are not copied.
func (t *Table) Reset(sources int, edges []int64, stat Stat) {
	t.edges = edges
	clear(t.Stored[:sources])
	t.Buckets.Reset(sources, len(edges)-1, stat)
}

func (t *Table) span() model.Span { return model.Span{From: t.edges[0], To: t.edges[len(t.edges)-1]} }

// edgeAfter returns the index of the first edge after a time.
func (t *Table) edgeAfter(time int64) int {
	i, _ := slices.BinarySearch(t.edges, time+1)
	return i
}
