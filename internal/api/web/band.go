package web

import (
	"math"
	"slices"

	"github.com/go-analyze/charts/chartdraw"
)

// band is the chart library's view of one series. A bucket is drawn as a level stretch over its
// whole width, and nothing is drawn across a bucket that has no value. Shapes carry class names
// and no colours: the page's style sheet paints them.
type band struct {
	*chartRequest
	// grid has the values at which to rule lines.
	grid []chartdraw.Tick
	// area is where the library put the plot. Render fills it in.
	area chartdraw.Box
}

func (*band) GetName() string               { return "" }
func (*band) GetYAxis() chartdraw.YAxisType { return chartdraw.YAxisPrimary }
func (*band) GetStyle() chartdraw.Style     { return chartdraw.Style{} }
func (*band) Validate() error               { return nil }

// extent returns the least and the greatest finite figure, or +Inf and -Inf if there is none.
//
// A last bucket that is still filling has a band so wide that it would flatten all the others. That
// band may run off the chart, as long as some of it shows.
func (b *band) extent() (lo, hi float64) {
	lo, hi = math.Inf(1), math.Inf(-1)
	s := b.Series
	for i := range s.Observed {
		if i == len(s.Observed)-1 && s.InTail[i] > 0 && lo <= hi && s.Lower[i] <= hi && s.Upper[i] >= lo {
			break
		}
		for _, v := range [...]float64{s.Observed[i], s.Lower[i], s.Upper[i]} {
			if !math.IsNaN(v) && !math.IsInf(v, 0) {
				lo, hi = min(lo, v), max(hi, v)
			}
		}
	}
	return lo, hi
}

// Render draws the grid, the shading, the band and the line, in that order.
func (b *band) Render(r chartdraw.Renderer, area chartdraw.Box, xs, ys chartdraw.Range, _ chartdraw.Style) {
	b.area = area
	s := b.Series
	p := pen{
		r: r, buckets: len(s.Observed),
		x: func(edge int) int {
			return area.Left + xs.Translate(float64(min(b.From+int64(edge)*b.Step, b.To)))
		},
		y: func(v float64) int { return area.Bottom - ys.Translate(min(max(v, ys.GetMin()), ys.GetMax())) },
	}
	top := func(int) float64 { return math.Inf(1) }
	bottom := func(int) float64 { return math.Inf(-1) }
	observed := func(i int) float64 { return s.Observed[i] }
	lower := func(i int) float64 { return s.Lower[i] }
	upper := func(i int) float64 { return s.Upper[i] }

	r.SetClassName("grid")
	for _, tick := range b.grid {
		p.trace([]point{{area.Left, p.y(tick.Value)}, {area.Right, p.y(tick.Value)}})
	}
	r.Stroke()
	p.fill("gap", bottom, top, func(i int) bool { return s.Missing[i] > s.InTail[i] })
	p.fill("tail", bottom, top, func(i int) bool { return s.InTail[i] > 0 })
	// In a large group nearly every bucket lacks something, so the shading is faint unless much is absent.
	much := func(i int, absent int64) bool { return absent > 0 && 10*absent >= s.Stored[i]+s.Missing[i] }
	p.fill("wide-gap", bottom, top, func(i int) bool { return much(i, s.Missing[i]-s.InTail[i]) })
	p.fill("wide-tail", bottom, top, func(i int) bool { return much(i, s.InTail[i]) })
	p.fill("band", lower, upper, func(i int) bool { return s.Missing[i] > 0 && !math.IsNaN(lower(i)) && !math.IsNaN(upper(i)) })
	p.stroke("unbounded", top, func(i int) bool { return math.IsInf(upper(i), 1) })
	p.stroke("unbounded", bottom, func(i int) bool { return math.IsInf(lower(i), -1) })
	p.stroke("incomplete", observed, func(i int) bool { return s.Missing[i] > 0 && !math.IsNaN(observed(i)) })
	p.stroke("complete", observed, func(i int) bool { return s.Missing[i] == 0 && !math.IsNaN(observed(i)) })
}

// pen draws one path over the runs of buckets that meet a condition.
type pen struct {
	r       chartdraw.Renderer
	buckets int
	x       func(edge int) int
	y       func(v float64) int
}

// point is a position in the picture.
type point struct{ x, y int }

// runs calls draw for each longest run [first, end) of buckets where the condition holds.
func (p pen) runs(where func(int) bool, draw func(first, end int)) {
	for i := 0; i < p.buckets; i++ {
		if first := i; where(i) {
			for i < p.buckets && where(i) {
				i++
			}
			draw(first, i)
		}
	}
}

// stairs returns the corners of a level over a run. They span a pixel at least, so that no hole
// is too short to see.
func (p pen) stairs(level func(int) float64, first, end int) []point {
	last := point{p.x(first), p.y(level(first))}
	corners := []point{last}
	for i := first + 1; i < end; i++ {
		if next := (point{p.x(i), p.y(level(i))}); next.y != last.y {
			corners = append(corners, point{next.x, last.y}, next)
			last = next
		}
	}
	return append(corners, point{max(p.x(end), corners[0].x+1), last.y})
}

func (p pen) trace(corners []point) {
	p.r.MoveTo(corners[0].x, corners[0].y)
	for _, c := range corners[1:] {
		p.r.LineTo(c.x, c.y)
	}
}

func (p pen) stroke(class string, level func(int) float64, where func(int) bool) {
	p.r.SetClassName(class)
	p.runs(where, func(first, end int) { p.trace(p.stairs(level, first, end)) })
	p.r.Stroke()
}

func (p pen) fill(class string, lower, upper func(int) float64, where func(int) bool) {
	p.r.SetClassName(class)
	p.runs(where, func(first, end int) {
		back := p.stairs(lower, first, end)
		slices.Reverse(back)
		p.trace(append(p.stairs(upper, first, end), back...))
		p.r.Close()
	})
	p.r.Fill()
}
