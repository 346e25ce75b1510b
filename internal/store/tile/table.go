package tile

import (
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/model"
)

// Table gathers Buckets from pages and runs, in any order. Bucket i is [edges[i], edges[i+1]).
// It is complete after Finish.
type Table struct {
	Buckets
	// Period, unless it is 0, is the length of the slots that the edges cut. It divides a day.
	Period int64
	// Cut has each edge's slot. With it, a bucket's count tells how many of its slots have no reading.
	Cut []CutSlot
	// Unslotted has the columns of which Cut knows nothing, such as those whose rows are not these slots.
	Unslotted Set

	edges   []int64
	span    model.Span
	sources int
	filler  *filler
	// These two are room for addEvenRun.
	borders []int
	units   []int64
}

// CutSlot is the slot in which an edge lies.
type CutSlot struct {
	Slot   int64 // its number
	Offset int32 // of the edge in it
	// Early and Late have the columns with a reading in the slot before the edge, and at or after it.
	// Both are empty if the offset is 0.
	Early, Late Set
}

// Reset empties the table. Edges must rise, and are not copied. Period is that of most sources, or 0.
func (t *Table) Reset(sources int, edges []int64, stat Stat, period int64) {
	t.edges, t.sources, t.span = edges, sources, model.Span{From: edges[0], To: edges[len(edges)-1]}
	t.Buckets.Reset(sources, len(edges)-1, stat)
	t.Period, t.Unslotted = 0, Set{}
	if period <= 0 || model.Day%period != 0 || t.span.From < 0 || t.span.To > math.MaxInt64-model.Day {
		return
	}
	t.Period, t.span, t.Cut = period, t.span.Whole(period), buffers.Sized(t.Cut, len(edges))
	clear(t.Cut)
	for i, edge := range edges {
		t.Cut[i].Slot, t.Cut[i].Offset = edge/period, int32(edge%period)
	}
}

// Span returns the time of all the buckets, and of the slots that their edges cut.
func (t *Table) Span() model.Span { return t.span }

// bucketOf returns the bucket that has a time: -1 before the first, and their number after the last.
func (t *Table) bucketOf(time int64) int {
	edges := t.edges
	if time < edges[0] {
		return -1
	}
	if step := edges[1] - edges[0]; step > 0 { // most edges are evenly spaced
		if i := (time - edges[0]) / step; uint64(i) < uint64(len(edges)-1) && edges[i] <= time && time < edges[i+1] {
			return int(i)
		}
	}
	i, _ := slices.BinarySearch(edges, time+1)
	return i - 1
}

// AddRun adds a run of the source of some column.
func (t *Table) AddRun(column int, f *model.Fact) {
	if t.Period != 0 && f.Times == nil && (f.Step == t.Period || f.Len() == 1) {
		t.addEvenRun(column, f)
		return
	}
	if t.Period != 0 {
		t.noteCuts(column, f)
	}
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
		t.addValues(bucket*t.Stride+column, f.Values[i:j], f.At(j-1))
		i = j
	}
}

// noteCuts enters the readings of a run that lie in the slots of edges.
func (t *Table) noteCuts(column int, f *model.Fact) {
	last, i := f.Last(), 0
	for e := t.bucketOf(model.Floor(f.Time, t.Period)) + 1; e < len(t.edges); e++ {
		cut := &t.Cut[e]
		begins := cut.Slot * t.Period
		if begins > last {
			return
		}
		for near := i + 4; f.At(i) < begins; {
			if i++; i == near {
				i = f.Before(begins)
			}
		}
		switch at := f.At(i); {
		case cut.Offset == 0 || at >= begins+t.Period:
		case at < t.edges[e]:
			cut.Early.add(column, 1)
		default:
			cut.Late.add(column, 1)
		}
	}
}
