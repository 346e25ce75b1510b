// Package gist reduces a source's readings in a window to the few figures that the rates and deltas need,
// so that those cross the network in place of the readings. journal/bounded-expressions.md has the reasons.
package gist

import (
	"encoding/binary"
	"math"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
)

// Gist stands for some consecutive readings. The zero Gist has none.
type Gist struct {
	Count           int64
	FirstAt, LastAt int64
	First, Last     float64
	// These are set only for a counter. Resets is the sum of the values that a lower one follows.
	Resets, Least, Greatest float64
}

// Join adds readings that come after d's.
func (w *Windows) Join(d, later *Gist) {
	switch {
	case later.Count == 0:
	case d.Count == 0:
		*d = *later
	default:
		if d.Resets += later.Resets; later.First < d.Last && w.Counter && !w.LastTwo {
			d.Resets += d.Last
		}
		if w.LastTwo {
			if d.FirstAt, d.First = d.LastAt, d.Last; later.Count > 1 {
				d.FirstAt, d.First = later.FirstAt, later.First
			}
		}
		d.Count, d.LastAt, d.Last = d.Count+later.Count, later.LastAt, later.Last
		d.Least, d.Greatest = min(d.Least, later.Least), max(d.Greatest, later.Greatest)
	}
}

// Windows says which gists are wanted of each source: one for each bucket.
type Windows struct {
	model.Grid
	Counter bool
	// LastTwo puts the last reading but one in the place of the first, and leaves the resets unsummed.
	LastTwo bool
}

// add adds runs to a source's gists. They must be in time order, and after those that the gists have.
func (w *Windows) add(gists []Gist, runs []model.Fact) {
	for i := range runs {
		w.addRun(gists, &runs[i])
	}
}

func (w *Windows) addRun(gists []Gist, run *model.Fact) {
	for i, end := w.Overlapping(model.Span{From: run.Time, To: run.Last() + 1}); i < end; i++ {
		window := w.Bucket(i)
		from, to := run.Before(window.From), run.Before(window.To)
		if from == to {
			continue
		}
		values := run.Values[from:to]
		d := Gist{
			Count: int64(to - from), FirstAt: run.At(from), LastAt: run.At(to - 1),
			First: values[0], Last: values[len(values)-1],
		}
		if w.LastTwo {
			prior := max(to-2, from)
			d.FirstAt, d.First = run.At(prior), run.Values[prior]
		} else if w.Counter {
			d.Resets = resets(values)
		}
		if w.Counter {
			d.Least, d.Greatest = vector.Extremes(values)
		}
		w.Join(&gists[i], &d)
	}
}

func resets(values []float64) (sum float64) {
	before := values[0]
	for _, v := range values[1:] {
		if v < before {
			sum += before
		}
		before = v
	}
	return sum
}

// Append appends the gist of window i.
func (w *Windows) Append(b []byte, i int, d *Gist) []byte {
	if b = binary.AppendUvarint(b, uint64(d.Count)); d.Count == 0 {
		return b
	}
	window := w.Bucket(i)
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(d.FirstAt-window.From)), uint64(window.To-d.LastAt))
	if b = appendFloat(appendFloat(b, d.First), d.Last); w.Counter {
		b = appendFloat(appendFloat(appendFloat(b, d.Resets), d.Least), d.Greatest)
	}
	return b
}

// Read undoes Append.
func (w *Windows) Read(r *codec.Reader, i int, d *Gist) {
	if *d = (Gist{Count: int64(r.Uvarint())}); d.Count == 0 {
		return
	}
	window := w.Bucket(i)
	d.FirstAt, d.LastAt = window.From+int64(r.Uvarint()), window.To-int64(r.Uvarint())
	if d.First, d.Last = readFloat(r), readFloat(r); w.Counter {
		d.Resets, d.Least, d.Greatest = readFloat(r), readFloat(r), readFloat(r)
	}
}

func appendFloat(b []byte, f float64) []byte {
	return binary.LittleEndian.AppendUint64(b, math.Float64bits(f))
}

func readFloat(r *codec.Reader) float64 { return math.Float64frombits(r.Uint64()) }
