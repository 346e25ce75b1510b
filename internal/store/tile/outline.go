package tile

import (
	"math"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
)

// BeginOutlines returns the time of the buckets alone, and gives up on the slots that their edges cut: an outline
// does not tell which of those have a reading.
func (t *Table) BeginOutlines() model.Span {
	for i := range t.Unslotted {
		t.Unslotted[i] = math.MaxUint64
	}
	return model.Span{From: t.edges[0], To: t.edges[len(t.edges)-1]}
}

// EdgeAfter returns the end of the bucket that has a time, or the time itself if none has.
func (t *Table) EdgeAfter(time int64) int64 {
	if next := t.bucketOf(time) + 1; next > 0 && next < len(t.edges) {
		return t.edges[next]
	}
	return time
}

// AddOutlines adds readings that lie in the bucket of some time. Their sums are rounded, so they do not serve Sum.
// Columns has that of each outline's slot.
func (t *Table) AddOutlines(time int64, outlines []codec.Outline, columns *[Lanes]int) {
	at := t.bucketOf(time) * t.Stride
	for i := range outlines {
		if o := &outlines[i]; o.Count > 0 {
			figure := [...]float64{Min: o.Least, Max: o.Top, Last: o.Last}[t.Stat]
			t.add(at+columns[o.Slot], o.Count, figure, o.LastTime)
		}
	}
}
