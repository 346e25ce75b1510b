// Package gist reduces a source's readings in a window to the few figures that a rate or the like needs,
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
	// These are not set for Ends. Steps is a sum over the steps from each reading to the next, as the kind says.
	Steps, Least, Greatest float64
	// Rounded tells that Steps may have lost digits, or that the moments may overflow.
	Rounded bool
	Moments
}

// Kind says what a gist keeps.
type Kind uint8

// The kinds. The zero Kind is none.
const (
	// Ends has only the count, and the first and last readings.
	Ends Kind = iota + 1
	// LastTwo has the last reading but one in the place of the first, and no steps.
	LastTwo
	// Counter sums the values that a lower one follows.
	Counter
	// Resets counts the steps down, and Changes those up or down.
	Resets
	Changes
	// Line has the moments, and no steps. It does not travel.
	Line
)

// steps goes on with a sum over the steps from a value through some others. It adds them one by one, in the order of
// time, so that its rounding does not depend on how the readings are cut into runs.
func (k Kind) steps(sum, before float64, values ...float64) float64 {
	switch k {
	case Counter:
		for _, v := range values {
			fell := uint64(int64(math.Float64bits(v-before)) >> 63) // a branch would be taken at random
			sum, before = sum+math.Float64frombits(math.Float64bits(before)&fell), v
		}
	case Resets, Changes:
		n, up := 0, k == Changes
		for _, v := range values {
			if v < before || up && v > before {
				n++
			}
			before = v
		}
		sum += float64(n)
	}
	return sum
}

// addSteps is steps for values that the gist's extremes cover. Whole numbers add up alike in any order.
func (d *Gist) addSteps(k Kind, values []float64) {
	if k == Counter {
		sum, whole := vector.Falls(values)
		if whole && (sum == 0 && d.Least >= 0 || !d.Rounded && max(-d.Least, d.Greatest)*float64(d.Count) < wholeBelow) {
			d.Steps += sum
			return
		}
		d.Rounded = true
	}
	d.Steps = k.steps(d.Steps, values[0], values[1:]...)
}

const wholeBelow = 1 << 50

func isWhole(v float64) bool { return math.Abs(v) < wholeBelow && float64(int64(v)) == v }

// Join adds readings that come after d's.
func (w *Windows) Join(d, later *Gist) {
	switch {
	case later.Count == 0:
	case d.Count == 0:
		*d = *later
		d.Rounded = d.Rounded || !isWhole(d.Steps) // which is all that its bytes tell
	default:
		d.Steps = w.Kind.steps(d.Steps, d.Last, later.First) + later.Steps
		d.Rounded = d.Rounded || later.Rounded || w.Kind == Counter && (!isWhole(d.Steps) || later.First < d.Last && !isWhole(d.Last))
		if w.Kind == LastTwo {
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
	Kind Kind
}

// add adds runs to a source's gists. They must be in time order, and after those that the gists have.
func (w *Windows) add(gists []Gist, runs []model.Fact) {
	for i := range runs {
		w.addRun(gists, &runs[i])
	}
}

func (w *Windows) addRun(gists []Gist, run *model.Fact) {
	var d Gist
	to, before := 0, run.Time
	for i, end := w.Overlapping(model.Span{From: run.Time, To: run.Last() + 1}); i < end; i++ {
		window, from := w.Bucket(i), to
		if window.From != before {
			from = run.Before(window.From)
		}
		if to, before = run.Before(window.To), window.To; from == to {
			continue
		}
		values, first := run.Values[from:to], from
		if w.Kind == LastTwo {
			first = max(to-2, from)
		}
		d.Count, d.FirstAt, d.LastAt, d.First, d.Last = int64(to-from), run.At(first), run.At(to-1), run.Values[first], run.Values[to-1]
		if w.Kind != Ends {
			d.Least, d.Greatest = vector.Extremes(values)
		}
		switch w.Join(&gists[i], &d); {
		case w.Kind == Line:
			gists[i].addMoments(run, from, to)
		case d.Least < d.Greatest:
			gists[i].addSteps(w.Kind, values)
		}
	}
}

// Append appends the gist of window i.
func (w *Windows) Append(b []byte, i int, d *Gist) []byte {
	if b = binary.AppendUvarint(b, uint64(d.Count)); d.Count == 0 {
		return b
	}
	window := w.Bucket(i)
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(d.FirstAt-window.From)), uint64(window.To-d.LastAt))
	if b = appendFloat(appendFloat(b, d.First), d.Last); w.Kind != Ends {
		b = appendFloat(appendFloat(appendFloat(b, d.Steps), d.Least), d.Greatest)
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
	if d.First, d.Last = readFloat(r), readFloat(r); w.Kind != Ends {
		d.Steps, d.Least, d.Greatest = readFloat(r), readFloat(r), readFloat(r)
	}
}

func appendFloat(b []byte, f float64) []byte {
	return binary.LittleEndian.AppendUint64(b, math.Float64bits(f))
}

func readFloat(r *codec.Reader) float64 { return math.Float64frombits(r.Uint64()) }
