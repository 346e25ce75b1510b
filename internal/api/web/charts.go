package web

import (
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/go-analyze/charts/chartdraw"

	"github.com/lacuna-archive/lacuna/wire"
)

// Limits of one chart.
const (
	maxBuckets    = 20_000
	maxSeries     = 12 // the style sheet has a hue for each
	maxChartBytes = 4 << 20
	minPixels     = 100
	maxPixels     = 10_000
)

// chartRequest is some series with the same buckets, and the size and the scale at which to draw them.
type chartRequest struct {
	From int64 `json:"from"`
	To   int64 `json:"to"`
	// Buckets are Step long, unless there are Edges, which run from From to To.
	Step  int64   `json:"step"`
	Edges []int64 `json:"edges"`
	// Zone is the IANA name of the time zone in which to label times. Default: UTC.
	Zone   string `json:"tz"`
	Width  int    `json:"width"`
	Height int    `json:"height"`
	// Scale has the least and the greatest value to show. The page chooses them, as its charts share scales.
	Scale  [2]float64 `json:"scale"`
	Series series     `json:"series"`
	// Others share the chart with Series.
	Others []series `json:"others"`
}

// series has a row for each bucket. It is from a query's answer, or from an expression's if it has a Presence.
type series struct {
	Labels map[string]string `json:"labels"` // never drawn
	// Observed, in an expression's series, has the exact values.
	Observed wire.Floats `json:"observed"`
	Lower    wire.Floats `json:"lower"`
	Upper    wire.Floats `json:"upper"`
	Stored   []int64     `json:"stored"`
	Missing  []int64     `json:"missing"`
	InTail   []int64     `json:"in_tail"`
	Presence []string    `json:"presence"`
}

// chart is a drawing. It holds no text from the request.
type chart struct {
	SVG string `json:"svg"`
	// Left and Right are where the range begins and ends, as fractions of the width.
	Left  float64 `json:"left"`
	Right float64 `json:"right"`
}

// Charts draws the series that the page posts to it.
func Charts() http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		drawn, problem := drawRequested(w, r)
		if problem != nil {
			w.WriteHeader(problem.Status)
			_ = json.NewEncoder(w).Encode(wire.ErrorBody{Error: problem})
			return
		}
		_ = json.NewEncoder(w).Encode(drawn)
	})
}

func drawRequested(w http.ResponseWriter, r *http.Request) (chart, *wire.Error) {
	var c chartRequest
	decoder := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxChartBytes))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&c); err != nil {
		if _, over := errors.AsType[*http.MaxBytesError](err); over {
			return chart{}, wire.TooLargef("the series is over %d bytes: choose a longer step", maxChartBytes)
		}
		return chart{}, wire.Invalidf("the body is not a series to draw: %.200s", err.Error())
	}
	if problem := c.check(); problem != nil {
		return chart{}, problem
	}
	zone, err := wire.LoadZone(c.Zone)
	if err != nil {
		return chart{}, wire.Invalidf("%.60q is no time zone: give a name such as Europe/London", c.Zone)
	}
	drawn, err := c.draw(zone)
	if err != nil {
		return chart{}, wire.Errorf(http.StatusInternalServerError, wire.CodeInternal, "drawing the chart: %v", err)
	}
	return drawn, nil
}

func (c *chartRequest) check() *wire.Error {
	if min(c.Width, c.Height) < minPixels || max(c.Width, c.Height) > maxPixels {
		return wire.Invalidf("width and height must be from %d to %d pixels", minPixels, maxPixels)
	}
	if c.From < 0 || c.From >= c.To || c.To > wire.MaxTime || c.Edges == nil && (c.Step < 1 || c.Step > wire.MaxTime) {
		return wire.Invalidf("from, to and step must be milliseconds, with from before to")
	}
	n := len(c.Edges) - 1
	if c.Edges == nil {
		n = int((c.To-c.From-1)/c.Step + 1)
	} else if n < 1 || c.Edges[0] != c.From || c.Edges[n] != c.To || !slices.IsSorted(c.Edges) {
		return wire.Invalidf("edges must rise from from to to")
	}
	if n > maxBuckets {
		return wire.Invalidf("the chart has %d buckets, limit %d: choose a longer step", n, maxBuckets)
	}
	if len(c.Others) >= maxSeries {
		return wire.Invalidf("the chart has %d series, limit %d", 1+len(c.Others), maxSeries)
	}
	for _, s := range c.all() {
		for _, length := range s.lengths() {
			if length != n {
				return wire.Invalidf("the range has %d buckets and a column of the series has %d: "+
					"send series of one range", n, length)
			}
		}
	}
	return nil
}

func (c *chartRequest) all() []series { return append([]series{c.Series}, c.Others...) }

// edge returns when bucket i begins, which is when the one before it ends.
func (c *chartRequest) edge(i int) int64 {
	if c.Edges != nil {
		return c.Edges[i]
	}
	return min(c.From+int64(i)*c.Step, c.To)
}

// lengths returns those of the columns that s is drawn from.
func (s series) lengths() []int {
	figures := []int{len(s.Observed), len(s.Lower), len(s.Upper)}
	if s.Presence != nil {
		return append(figures, len(s.Presence))
	}
	return append(figures, len(s.Stored), len(s.Missing), len(s.InTail))
}

func (c *chartRequest) draw(zone *time.Location) (chart, error) {
	// Room for each tick's label, in pixels.
	const tickWidth, tickHeight = 80, 28
	b := &band{chartRequest: c}
	times := timeAxis(c.From, c.To, max(2, c.Width/tickWidth), zone)
	values := valueAxis(c.Scale[0], c.Scale[1], min(c.Height/tickHeight, 8))
	b.grid = values.ticks
	// The library gives its grid lines inline styles, which the page's policy forbids.
	hidden := chartdraw.Hidden()
	labels := chartdraw.Style{ClassName: "axis", FontStyle: chartdraw.FontStyle{FontSize: 9}}
	var svg strings.Builder
	err := chartdraw.Chart{
		Width: c.Width, Height: c.Height,
		Background:     chartdraw.Style{ClassName: "background", Padding: chartdraw.Box{Top: 4, Left: 1, Right: 6, Bottom: 4, IsSet: true}},
		Canvas:         chartdraw.Style{ClassName: "background"},
		XAxis:          chartdraw.XAxis{Range: times, Style: labels, GridMajorStyle: hidden, GridMinorStyle: hidden},
		YAxis:          chartdraw.YAxis{Range: values, Style: labels, GridMajorStyle: hidden, GridMinorStyle: hidden, Zero: chartdraw.GridLine{Style: hidden}},
		YAxisSecondary: chartdraw.HideYAxis(),
		Series:         []chartdraw.Series{b},
	}.Render(chartdraw.SVG, &svg)
	width := float64(c.Width)
	return chart{SVG: svg.String(), Left: float64(b.area.Left) / width, Right: float64(b.area.Right) / width}, err
}
