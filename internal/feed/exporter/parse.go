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
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// exported goes before a name of the exporter's that the scraper has too.
const exported = "exported_"

// falseEnd is what the parser of the text format takes for the end, whatever follows.
var falseEnd = regexp.MustCompile(`(?m)^[ \t]*\x00`)

// parse returns the selected samples, and the number of all. Any times that they have of their own are ignored.
func (e *Exporter) parse(body []byte, format string) (_ *scrape.Scrape, scraped float64, _ error) {
	if bytes.IndexByte(body, 0) >= 0 && falseEnd.Match(body) {
		return nil, 0, errors.New("what it sends is not in a format of Prometheus: a line begins with a zero byte")
	}
	parser, err := textparse.New(body, format, nil, textparse.ParserOptions{FallbackContentType: "text/plain", IgnoreNativeHistograms: true})
	if parser == nil {
		return nil, 0, err
	}
	if e.known == nil {
		e.known = map[string]scrape.Series{}
	}
	samples, count, err := e.read(parser)
	if len(e.known) > 2*count {
		e.known = nil
	}
	if err != nil {
		return nil, 0, err
	}
	built, err := e.builder.Build(samples)
	if err != nil {
		built, err = e.builder.Build(withoutRepeats(samples))
	}
	if err != nil {
		return nil, 0, err
	}
	if built.List != e.advised {
		e.advised = built.List
		series, _ := built.List.Series() // it has just been packed
		e.adviser.Saw(e.Labels(), series)
	}
	return &built, float64(count), nil
}

func (e *Exporter) read(parser textparse.Parser) (samples []scrape.Sample, count int, _ error) {
	for {
		kind, err := parser.Next()
		switch {
		case errors.Is(err, io.EOF):
			return samples, count, nil
		case err != nil:
			return nil, count, fmt.Errorf("what it sends is not in a format of Prometheus: %.300s", err.Error())
		case kind != textparse.EntrySeries:
			continue
		}
		count++
		text, _, value := parser.Series()
		series, known := e.known[string(text)]
		if !known {
			series, err = e.selectSeries(parser)
			if err != nil {
				return nil, count, err
			}
			e.known[string(text)] = series
		}
		if series != "" {
			samples = append(samples, scrape.Sample{Series: series, Value: value})
		}
	}
}

// selectSeries returns the series at which the parser stands, or nothing if that is not selected.
func (e *Exporter) selectSeries(parser textparse.Parser) (scrape.Series, error) {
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
	if selection.IsReport(metric) {
		metric = exported + metric
	}
	series, err := scrape.NewSeries(metric, own...)
	if series != "" && !e.set.Selects(series, target) {
		if e.LeftOut != nil {
			e.LeftOut(metric)
		}
		return "", nil
	}
	return series, err
}

// withoutRepeats leaves one sample of each series. If they differ, its value is unknown.
func withoutRepeats(samples []scrape.Sample) (kept []scrape.Sample) {
	places := map[scrape.Series]int{}
	for _, s := range samples {
		if at, repeated := places[s.Series]; !repeated {
			places[s.Series], kept = len(kept), append(kept, s)
		} else if kept[at].Value != s.Value {
			kept[at].Value = math.NaN()
		}
	}
	return kept
}
