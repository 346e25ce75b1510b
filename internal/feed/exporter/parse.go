package exporter

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/textparse"

	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// exported goes before a name of the exporter's that the scraper has too.
const exported = "exported_"

// falseEnd is what the parser of the text format takes for the end, whatever follows.
var falseEnd = regexp.MustCompile(`(?m)^[ \t]*\x00`)

// knownSeries is a series of the exporter. It has no name unless it is selected or tells of the exporter's health.
type knownSeries struct {
	series                  scrape.Series
	isSelected, tellsHealth bool
}

// point is a sample, and any time that it has of its own.
type point struct {
	knownSeries
	value float64
	stamp int64
}

// parse reads a reply. The value of a sample is unknown if it has a time of its own that lies outside the present.
func (e *Exporter) parse(body []byte, format string, present model.Span) (result Result, _ error) {
	if bytes.IndexByte(body, 0) >= 0 && falseEnd.Match(body) {
		return Result{}, errors.New("what it sends is not in a format of Prometheus: a line begins with a zero byte")
	}
	parser, err := textparse.New(body, format, nil, textparse.ParserOptions{FallbackContentType: "text/plain", IgnoreNativeHistograms: true})
	if parser == nil {
		return Result{}, err
	}
	if e.known == nil {
		e.known = map[string]knownSeries{}
	}
	points, count, err := e.read(parser)
	if len(e.known) > 2*count {
		e.known = nil
	}
	if err != nil {
		return Result{}, err
	}
	built, err := e.builder.Build(result.take(points, present))
	if err != nil {
		built, err = e.builder.Build(result.take(withoutRepeats(points), present))
	}
	if err != nil {
		return Result{}, err
	}
	if built.List != e.advised {
		e.advised = built.List
		series, _ := built.List.Series() // it has just been packed
		e.adviser.Saw(e.Labels(), series)
	}
	result.own, result.count = &built, count
	return result, nil
}

// take returns the selected samples of some points, and notes what they say of the exporter.
func (r *Result) take(points []point, present model.Span) []scrape.Sample {
	selected := make([]scrape.Sample, 0, len(points))
	r.Stale, r.health = "", nil
	for _, p := range points {
		if p.stamp != unstamped && !present.Contains(p.stamp) {
			r.Stale, p.value = p.series, math.NaN()
		}
		if p.isSelected {
			selected = append(selected, scrape.Sample{Series: p.series, Value: p.value})
		}
		if p.tellsHealth {
			r.health = append(r.health, scrape.Sample{Series: p.series, Value: p.value})
		}
	}
	return selected
}

// unstamped is the time of a point that has none of its own.
const unstamped = math.MaxInt64

func (e *Exporter) read(parser textparse.Parser) (points []point, count int, _ error) {
	for {
		kind, err := parser.Next()
		switch {
		case errors.Is(err, io.EOF):
			return points, count, nil
		case err != nil:
			return nil, count, fmt.Errorf("what it sends is not in a format of Prometheus: %.300s", err.Error())
		case kind != textparse.EntrySeries:
			continue
		}
		count++
		text, stamp, value := parser.Series()
		series, known := e.known[string(text)]
		if !known {
			series, err = e.selectSeries(parser)
			if err != nil {
				return nil, count, err
			}
			e.known[string(text)] = series
		}
		if stamp == nil || e.IgnoresStamps {
			stamp = new(int64(unstamped))
		}
		if series.series != "" {
			points = append(points, point{series, value, *stamp})
		}
	}
}

// selectSeries returns the series at which the parser stands.
func (e *Exporter) selectSeries(parser textparse.Parser) (knownSeries, error) {
	var parsed labels.Labels
	var own []scrape.Label
	parser.Labels(&parsed)
	metric, target := parsed.Get(selection.NameLabel), e.Labels()
	parsed.Range(func(l labels.Label) {
		for clashes := target[l.Name] != ""; clashes; clashes = parsed.Has(l.Name) {
			l.Name = exported + l.Name
		}
		if l.Name != selection.NameLabel {
			own = append(own, scrape.Label(l))
		}
	})
	if selection.IsReport(metric) || metric == scrape.FailedMetric {
		metric = exported + metric
	}
	series, err := scrape.NewSeries(metric, own...)
	known := knownSeries{series, series == "" || e.set.Selects(series, target), err == nil && e.checks.Reads(metric)}
	if known.isSelected {
		return known, err
	}
	if e.LeftOut != nil {
		e.LeftOut(metric)
	}
	if !known.tellsHealth {
		known.series = ""
	}
	return known, nil
}

// withoutRepeats leaves the latest point of each series. If several are as late and differ, its value is unknown.
func withoutRepeats(points []point) (kept []point) {
	places := map[scrape.Series]int{}
	for _, p := range points {
		switch at, repeated := places[p.series]; {
		case !repeated:
			places[p.series], kept = len(kept), append(kept, p)
		case p.stamp > kept[at].stamp:
			kept[at] = p
		case p.stamp == kept[at].stamp && p.value != kept[at].value:
			kept[at].value = math.NaN()
		}
	}
	return kept
}
