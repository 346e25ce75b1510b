package web

import (
	"math"
	"slices"
	"strconv"

	"github.com/go-analyze/charts/chartdraw"

	"github.com/lacuna-archive/lacuna/wire"
)

// band is the chart library's view of a chart's series. A bucket is drawn as a level stretch over its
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

// Render draws the grid, the shading, the bands and the lines, in that order.
func (b *band) Render(r chartdraw.Renderer, area chartdraw.Box, xs, ys chartdraw.Range, _ chartdraw.Style) {
	b.area = area
	p := pen{
		r: r, buckets: len(b.Series.Observed), values: ys, pixel: (ys.GetMax()/2 - ys.GetMin()/2) / float64(area.Height()) * 2,
		x: func(edge int) int { return area.Left + xs.Translate(float64(b.edge(edge))) },
		y: func(v float64) int { return area.Bottom - ys.Translate(min(max(v, ys.GetMin()), ys.GetMax())) },
	}
	r.SetClassName("grid")
	for _, tick := range b.grid {
		p.trace([]point{{area.Left, p.y(tick.Value)}, {area.Right, p.y(tick.Value)}})
	}
	r.Stroke()
	// Shading fills the whole height, so it could not say whose hole it is. An expression has no kinds of hole.
	if len(b.Others) == 0 && b.Series.Presence == nil {
		p.shade(b.Series)
	}
	for _, layer := range []func(pen, series){pen.bounds, pen.line} {
		for i, s := range b.all() {
			p.hue = " hue" + strconv.Itoa(i)
			layer(p, s)
		}
	}
}

func top(int) float64    { return math.Inf(1) }
func bottom(int) float64 { return math.Inf(-1) }

func (s series) observed(i int) float64 { return s.Observed[i] }

// exact tells whether bucket i has one known value, or is known to have none.
func (s series) exact(i int) bool {
	if s.Presence != nil {
		return s.Presence[i] == wire.PresenceAbsent || !s.possible(i) && !math.IsNaN(s.Observed[i])
	}
	return s.Missing[i] == 0
}

// possible tells whether point i may be in an expression's result, or may not.
func (s series) possible(i int) bool {
	return s.Presence != nil && s.Presence[i] == wire.PresencePossible
}

func (p pen) shade(s series) {
	p.fill("gap", bottom, top, func(i int) bool { return s.Missing[i] > s.InTail[i] })
	p.fill("tail", bottom, top, func(i int) bool { return s.InTail[i] > 0 })
	// In a large group nearly every bucket lacks something, so the shading is faint unless much is absent.
	much := func(i int, absent int64) bool { return absent > 0 && 10*absent >= s.Stored[i]+s.Missing[i] }
	p.fill("wide-gap", bottom, top, func(i int) bool { return much(i, s.Missing[i]-s.InTail[i]) })
	p.fill("wide-tail", bottom, top, func(i int) bool { return much(i, s.InTail[i]) })
}

func (p pen) bounds(s series) {
	bounded := func(i int) bool { return !s.exact(i) && !math.IsNaN(s.Upper[i]-s.Lower[i]) }
	// The two edges of a narrower band would merge into what looks like an exact line.
	lacking := func(i int) float64 { return max(narrowestBand*p.pixel-(s.Upper[i]-s.Lower[i]), 0) }
	lower, upper := func(i int) float64 { return s.Lower[i] - lacking(i)/2 }, func(i int) float64 { return s.Upper[i] + lacking(i)/2 }
	p.fill("band", lower, upper, func(i int) bool { return bounded(i) && !s.possible(i) })
	p.fill("possible", lower, upper, func(i int) bool { return bounded(i) && s.possible(i) })
	p.stroke("unbounded", top, func(i int) bool { return s.Upper[i] > p.values.GetMax() })
	p.stroke("unbounded", bottom, func(i int) bool { return s.Lower[i] < p.values.GetMin() })
}

// narrowestBand is in pixels.
const narrowestBand = 5

func (p pen) line(s series) {
	p.stroke("incomplete", s.observed, func(i int) bool { return !s.exact(i) && !math.IsNaN(s.Observed[i]) })
	p.stroke("complete", s.observed, func(i int) bool { return s.exact(i) && !math.IsNaN(s.Observed[i]) })
}

// pen draws one path over the runs of buckets that meet a condition.
type pen struct {
	r       chartdraw.Renderer
	buckets int
	hue     string // added to class names
	x       func(edge int) int
	y       func(v float64) int
	// values are those that the chart shows, and pixel the difference between two of its rows.
	values chartdraw.Range
	pixel  float64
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
	p.r.SetClassName(class + p.hue)
	p.runs(where, func(first, end int) { p.trace(p.stairs(level, first, end)) })
	p.r.Stroke()
}

func (p pen) fill(class string, lower, upper func(int) float64, where func(int) bool) {
	p.r.SetClassName(class + p.hue)
	p.runs(where, func(first, end int) {
		back := p.stairs(lower, first, end)
		slices.Reverse(back)
		p.trace(append(p.stairs(upper, first, end), back...))
		p.r.Close()
	})
	p.r.Fill()
}
