package web

import (
	"encoding/json"
	"errors"
	"net/http"
	"strings"

	"github.com/go-analyze/charts/chartdraw"

	"github.com/lacuna-archive/lacuna/wire"
)

// Limits of one chart.
const (
	maxBuckets    = 20_000
	maxChartBytes = 4 << 20
	minPixels     = 100
	maxPixels     = 10_000
)

// chartRequest is one series of an answer, and the size at which to draw it.
type chartRequest struct {
	From   int64       `json:"from"`
	To     int64       `json:"to"`
	Step   int64       `json:"step"`
	Width  int         `json:"width"`
	Height int         `json:"height"`
	Series wire.Series `json:"series"`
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
	drawn, err := c.draw()
	if err != nil {
		return chart{}, wire.Errorf(http.StatusInternalServerError, wire.CodeInternal, "drawing the chart: %v", err)
	}
	return drawn, nil
}

func (c *chartRequest) check() *wire.Error {
	if min(c.Width, c.Height) < minPixels || max(c.Width, c.Height) > maxPixels {
		return wire.Invalidf("width and height must be from %d to %d pixels", minPixels, maxPixels)
	}
	if c.From < 0 || c.From >= c.To || c.To > wire.MaxTime || c.Step < 1 || c.Step > wire.MaxTime {
		return wire.Invalidf("from, to and step must be milliseconds, with from before to")
	}
	n, s := int((c.To-c.From-1)/c.Step+1), c.Series
	if n > maxBuckets {
		return wire.Invalidf("the chart has %d buckets, limit %d: choose a longer step", n, maxBuckets)
	}
	for _, length := range []int{len(s.Observed), len(s.Lower), len(s.Upper), len(s.Stored), len(s.Missing), len(s.InTail)} {
		if length != n {
			return wire.Invalidf("the range has %d buckets and a column of the series has %d: send one series of one answer", n, length)
		}
	}
	return nil
}

func (c *chartRequest) draw() (chart, error) {
	// Room for each tick's label, in pixels.
	const tickWidth, tickHeight = 80, 28
	b := &band{chartRequest: c}
	lo, hi := b.extent()
	times, values := timeAxis(c.From, c.To, max(2, c.Width/tickWidth)), valueAxis(lo, hi, min(c.Height/tickHeight, 8))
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
