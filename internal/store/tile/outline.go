package tile

import "github.com/lacuna-archive/lacuna/internal/base/codec"

// EdgeAfter returns the end of the bucket that has a time, or the time itself if none has.
func (t *Table) EdgeAfter(time int64) int64 {
	if next := t.bucketOf(time) + 1; next > 0 && next < len(t.edges) {
		return t.edges[next]
	}
	return time
}

// AddOutlines adds readings that lie in the bucket of some time. Columns has that of each outline's slot.
func (t *Table) AddOutlines(time int64, outlines []codec.Outline, columns *[Lanes]int) {
	at := t.bucketOf(time) * t.Stride
	for i := range outlines {
		if o := &outlines[i]; o.Count > 0 {
			t.add(at+columns[o.Slot], o.Count, [...]float64{Sum: o.Sum, Min: o.Least, Max: o.Top, Last: o.Last}[t.Stat], o.LastTime)
		}
	}
}
