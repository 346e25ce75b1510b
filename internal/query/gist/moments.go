package gist

import (
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
)

// Moments are the sums for a line of least squares. X is a reading's milliseconds after the first, and Y its value less
// that one's. They are added in the order of time, so their rounding does not depend on how the readings are cut into runs.
type Moments struct{ X, Y, XX, XY float64 }

// OfLine returns the gist of the kind [Line] for one reading or more.
func OfLine(times []int64, values []float64) Gist {
	last := len(times) - 1
	d := Gist{Count: int64(len(times)), FirstAt: times[0], LastAt: times[last], First: values[0], Last: values[last]}
	d.Least, d.Greatest = vector.Extremes(values)
	d.addTimed(times, values)
	return d
}

func (m Moments) with(x, y float64) Moments {
	return Moments{m.X + x, m.Y + y, m.XX + float64(x*x), m.XY + float64(x*y)}
}

func (d *Gist) addTimed(times []int64, values []float64) {
	m := d.Moments
	for i, v := range values[:len(times)] {
		m = m.with(float64(times[i]-d.FirstAt), v-d.First)
	}
	d.Moments = m
}

func (d *Gist) addMoments(run *model.Fact, from, to int) {
	d.Rounded = max(-d.Least, d.Greatest) > 0x1p800
	if run.Times != nil {
		d.addTimed(run.Times[from:to], run.Values[from:to])
		return
	}
	m, x, step := d.Moments, float64(run.At(from)-d.FirstAt), float64(run.Step)
	for _, v := range run.Values[from:to] {
		m, x = m.with(x, v-d.First), x+step
	}
	d.Moments = m
}
